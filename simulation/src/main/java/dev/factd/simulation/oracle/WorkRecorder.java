package dev.factd.simulation.oracle;

import static dev.factd.simulation.runtime.Invariant.P3_COMMIT_HOLDS_LEASE;
import static dev.factd.simulation.runtime.Invariant.P3_ONE_COMMIT_PER_VERSION_SET;
import static dev.factd.simulation.runtime.Invariant.P5_MINORITY_REFUSES;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.Input;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.RunStart;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import dev.factd.simulation.model.Values;
import dev.factd.simulation.oracle.History.Grant;
import dev.factd.simulation.oracle.History.LeaseId;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/** Records one Work stream, and decides which of its leases have certainly ended. */
final class WorkRecorder {
  /** Covers the time that an unpaused node needs to pass a message between its loops. */
  private static final long PROCESSING_MARGIN_NANOS = 20 * MILLISECOND;

  /** The time that the worker protocol adds to the timeout of a lease without a start. */
  private static final long MAX_QUEUED_MILLIS = 300_000;

  private record OpenLease(Grant grant, long timeoutMillis) {}

  private final NodeProbe probe;
  private final History history;
  private final List<OpenLease> openLeases = new ArrayList<>();
  private final IdentityHashMap<Grant, Long> startNanosByGrant = new IdentityHashMap<>();
  private final long openNanos;
  private WorkerHello hello = WorkerHello.getDefaultInstance();
  private long lastRequestNanos;

  WorkRecorder(NodeProbe probe, History history) {
    this.probe = probe;
    this.history = history;
    this.openNanos = history.scheduler.getTimeNanos();
  }

  void recordRequest(WorkRequest request) {
    if (request.hasHello()) {
      hello = request.getHello();
    }
    markExpiredLeases();
    lastRequestNanos = history.scheduler.getTimeNanos();
    for (RunStart start : request.getStartsList()) {
      startNanosByGrant.putIfAbsent(
          getGrant(start.getShard(), start.getTerm(), start.getCounter()), lastRequestNanos);
    }
    for (ReadRequest read : request.getReadsList()) {
      getGrant(read.getShard(), read.getTerm(), read.getCounter()).requestedKeys =
          read.getKeysList();
    }
    request.getReadsList().stream()
        .flatMap(read -> read.getDefinitionsList().stream())
        .forEach(definition -> history.addDefineAttempt(definition.getKey()));
    for (ResultBatch batch : request.getResultsList()) {
      for (Result result : batch.getResultsList()) {
        Grant grant = getGrant(batch.getShard(), batch.getTerm(), result.getCounter());
        switch (result.getKind()) {
          case RESULT_KIND_COMMIT -> recordCommit(grant, result);
          case RESULT_KIND_FAIL, RESULT_KIND_RELEASE -> grant.markEnded("the worker returned it");
          default -> {}
        }
      }
    }
  }

  /** A paused node may process a renewal long after its arrival, so its leases are not judged. */
  private void markExpiredLeases() {
    openLeases.removeIf(
        lease ->
            lease.grant.commitArrival != null
                || lease.grant.endReason != null
                || !probe.getProcess().isUndisturbedSince(lease.grant.timeNanos));
    for (OpenLease lease : openLeases) {
      if (hasElapsed(Math.max(lease.grant.timeNanos, lastRequestNanos), hello.getLeaseMs())) {
        lease.grant.markEnded("the stream was silent for longer than lease_ms");
      } else if (hasTimedOut(lease)) {
        lease.grant.markEnded("the function exceeded timeout_ms");
      }
    }
  }

  private boolean hasTimedOut(OpenLease lease) {
    if (!hello.getReportsStarts()) {
      return hasElapsed(lease.grant.timeNanos, lease.timeoutMillis);
    }
    Long startNanos = startNanosByGrant.get(lease.grant);
    return startNanos == null
        ? hasElapsed(lease.grant.timeNanos, lease.timeoutMillis + MAX_QUEUED_MILLIS)
        : hasElapsed(startNanos, lease.timeoutMillis);
  }

  private boolean hasElapsed(long startNanos, long durationMillis) {
    return history.scheduler.getTimeNanos() - startNanos
        > probe.getProcess().toSchedulerNanos(durationMillis * MILLISECOND)
            + PROCESSING_MARGIN_NANOS;
  }

  private void recordCommit(Grant grant, Result result) {
    if (grant.commitArrival != null) {
      return;
    }
    grant.commitArrival = history.getInstant();
    grant.value = Values.decodeValue(result.getValue());
    for (int index = 0; index < grant.inputs.size(); index++) {
      if (!result.getUnreadIndexesList().contains(index)) {
        grant.readInputs.add(grant.inputs.get(index));
      }
    }
  }

  void recordResponse(WorkResponse response) {
    for (LeaseBatch batch : response.getLeasesList()) {
      history.checkInvariant(
          P5_MINORITY_REFUSES,
          !probe.isInMinoritySince(openNanos),
          () -> "node " + probe.getNodeId() + " granted " + batch + " in a minority");
      for (Lease lease : batch.getLeasesList()) {
        recordGrant(createLeaseId(batch.getShard(), batch.getTerm(), lease.getCounter()), lease);
      }
    }
    for (ReadResponse read : response.getReadsList()) {
      Grant grant = getGrant(read.getShard(), read.getTerm(), read.getCounter());
      grant.inputs.addAll(read.getInputsList());
      read.getInputsList().forEach(this::recordInput);
      if (read.getOutcome() == Outcome.OUTCOME_PARKED
          || read.getOutcome() == Outcome.OUTCOME_DEFINITION_REFUSED) {
        grant.refusalNanos = Math.min(grant.refusalNanos, history.scheduler.getTimeNanos());
      }
      if (read.getOutcome() != Outcome.OUTCOME_ACCEPTED) {
        grant.markEnded("a read returned " + read.getOutcome());
      }
    }
    for (OutcomeBatch batch : response.getOutcomesList()) {
      for (int index = 0; index < batch.getCountersCount(); index++) {
        Grant grant = getGrant(batch.getShard(), batch.getTerm(), batch.getCounters(index));
        recordOutcome(grant, batch.getOutcomes(index), batch.getVersions(index));
      }
    }
  }

  private void recordGrant(LeaseId id, Lease lease) {
    FunctionOffer offer = hello.getFunctions(lease.getFunctionIndex());
    Grant grant =
        new Grant(
            lease.getKey(),
            history.scheduler.getTimeNanos(),
            offer.getVersion(),
            lease.getInputsList());
    history.checkInvariant(
        P3_COMMIT_HOLDS_LEASE,
        history.grants.put(id, grant) == null,
        () -> "the fencing token " + id + " was granted twice");
    openLeases.add(new OpenLease(grant, offer.getTimeoutMs()));
    lease.getInputsList().forEach(this::recordInput);
    LeaseId previousId = history.newestLeaseIds.get(lease.getKey());
    if (previousId != null && previousId.token().getTerm() > id.token().getTerm()) {
      grant.markEnded("a later leader had already granted a lease");
      return;
    }
    history.newestLeaseIds.put(lease.getKey(), id);
    if (previousId != null) {
      Objects.requireNonNull(history.grants.get(previousId)).markEnded("a newer lease exists");
    }
  }

  private void recordInput(Input input) {
    long version = input.getVersion();
    if (input.getKind() == KeyKind.KEY_KIND_FACT) {
      history.recordVersion(input.getKey(), version, FactStatus.FACT_STATUS_VALID);
      history.factValues.add(
          new History.FactValue(input.getKey(), version, Values.decodeValue(input.getValue())));
    } else if (version != 0) {
      history.recordRevision(version);
      history.evidenceReads.add(
          new History.EvidenceRead(
              input.getKey(), version, Values.decodeValue(input.getValue()), version));
    }
  }

  private void recordOutcome(Grant grant, Outcome outcome, long version) {
    if (grant.commitArrival == null) {
      return;
    }
    grant.outcomes.add(outcome);
    if (version == 0) {
      return;
    }
    history.checkInvariant(
        P3_COMMIT_HOLDS_LEASE,
        grant.endReason == null,
        () -> grant.key + " committed version " + version + " although " + grant.endReason);
    history.checkInvariant(
        P3_ONE_COMMIT_PER_VERSION_SET,
        grant.committedVersion == 0 || grant.committedVersion == version,
        () -> "one lease of " + grant.key + " committed a second version, " + version);
    grant.committedVersion = version;
    history.factValues.add(new History.FactValue(grant.key, version, grant.value));
    history.recordVersion(grant.key, version, FactStatus.FACT_STATUS_VALID);
  }

  private Grant getGrant(int shard, long term, long counter) {
    LeaseId id = createLeaseId(shard, term, counter);
    return Objects.requireNonNull(history.grants.get(id), () -> "no lease has the token " + id);
  }

  private static LeaseId createLeaseId(int shard, long term, long counter) {
    return new LeaseId(shard, FencingToken.newBuilder().setTerm(term).setCounter(counter).build());
  }
}
