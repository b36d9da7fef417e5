package dev.factd.core.shard;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkResponse;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Validates the results of workers against their fencing tokens, and writes commits. */
final class Committer {
  // A larger closure becomes a segment, which dependents refer to instead of copying it.
  private static final int MAX_INLINE_CLOSURE_SIZE = 40;
  private static final int MAX_FAILURE_LENGTH = 2000;
  private static final long MAX_COMPUTE_MICROS = TimeUnit.HOURS.toMicros(1);

  // In flush intervals. No repair waits for an outcome, so it can travel with the next lease.
  private static final int OUTCOME_DELAY_FACTOR = 25;
  private static final long MIN_DELAY_UNIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ShardLeader leader;
  private final Map<Outcome, Long> rejectionCounts = new EnumMap<>(Outcome.class);
  private long commitCount;
  private long cutoffCount;

  Committer(ShardLeader leader) {
    this.leader = leader;
  }

  /** Call only after a barrier and a leadership check that started after the batch arrived. */
  void receiveResults(WorkerSession session, ResultBatch batch) {
    OutcomeBatch.Builder outcomes =
        OutcomeBatch.newBuilder().setShard(batch.getShard()).setTerm(batch.getTerm());
    for (Result result : batch.getResultsList()) {
      long now = leader.loop.getNanoTime();
      ActiveLease lease = leader.leases.findLive(batch.getTerm(), result.getCounter(), now);
      long version = leader.log.getNextVersion();
      Outcome outcome;
      if (lease != null && lease.task.hash == result.getFactId()) {
        outcome = applyResult(lease, result);
      } else {
        leader.leases.recordLateResult(batch.getTerm(), result);
        FactRecord record = leader.log.getLatest(result.getFactId());
        outcome = judgeLateResult(batch.getTerm(), result, record);
        version = record == null ? 0 : record.getCommitVersion();
      }
      boolean isAccepted = outcome == Outcome.OUTCOME_ACCEPTED;
      if (!isAccepted) {
        rejectionCounts.merge(outcome, 1L, Long::sum);
      }
      outcomes
          .addCounters(result.getCounter())
          .addOutcomes(outcome)
          .addVersions(isAccepted && isCommit(result) ? version : 0);
    }
    leader.log.addCallback(
        () ->
            session.sink.sendDeferrableResponse(
                WorkResponse.newBuilder().addOutcomes(outcomes).build(),
                OUTCOME_DELAY_FACTOR
                    * Math.max(MIN_DELAY_UNIT_NANOS, leader.getFlushIntervalNanos())),
        () -> session.sink.sendResponse(withUnknownCommits(outcomes)));
  }

  private static boolean isCommit(Result result) {
    return result.getKind() == ResultKind.RESULT_KIND_COMMIT;
  }

  private static WorkResponse withUnknownCommits(OutcomeBatch.Builder outcomes) {
    for (int index = 0; index < outcomes.getVersionsCount(); index++) {
      if (outcomes.getVersions(index) != 0) {
        outcomes.setOutcomes(index, Outcome.OUTCOME_UNKNOWN).setVersions(index, 0);
      }
    }
    return WorkResponse.newBuilder().addOutcomes(outcomes).build();
  }

  /** Answers a result whose lease has ended. A retried commit gets the first one's answer. */
  private Outcome judgeLateResult(long term, Result result, @Nullable FactRecord record) {
    Outcome cause = leader.leases.findEndCause(term, result.getCounter());
    if (cause != null || !isCommit(result)) {
      return Objects.requireNonNullElse(cause, Outcome.OUTCOME_TOKEN_SUPERSEDED);
    }
    // Without a committed record, the fact may have been deleted after the first attempt.
    int order = 1;
    if (record != null && record.isCommitted()) {
      order =
          record.getTokenTerm() != term
              ? Long.compare(record.getTokenTerm(), term)
              : Long.compare(record.getTokenCounter(), result.getCounter());
    }
    if (order == 0) {
      return Outcome.OUTCOME_ACCEPTED;
    }
    return order > 0 && result.getIsRetry()
        ? Outcome.OUTCOME_UNKNOWN
        : Outcome.OUTCOME_TOKEN_SUPERSEDED;
  }

  private Outcome applyResult(ActiveLease lease, Result result) {
    Computation computation = lease.computation.withoutInputs(result.getUnreadIndexesList());
    switch (result.getKind()) {
      case RESULT_KIND_COMMIT -> {
        return commitResult(lease, computation, result);
      }
      case RESULT_KIND_FAIL -> {
        String message = Ascii.truncate(result.getFailureMessage(), MAX_FAILURE_LENGTH, "...");
        failLease(lease, computation, message, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      }
      case RESULT_KIND_RELEASE -> leader.leases.release(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      case RESULT_KIND_RENEW, UNRECOGNIZED -> {}
    }
    return Outcome.OUTCOME_ACCEPTED;
  }

  /** Ends the lease, and makes the fact FAILED until a retry succeeds or an input changes. */
  void failLease(ActiveLease lease, Computation computation, String message, Outcome cause) {
    Task task = lease.task;
    if (lease.isSuperseded) {
      leader.leases.release(lease, cause);
      return;
    }
    leader.leases.end(lease, cause);
    task.hints = computation.getInputRefs();
    Task.Attempt attempt = leader.tasks.recordAttempt(task, computation, LongSets.EMPTY_SET);
    leader.tasks.setFailure(task, message);
    leader.tasks.backOff(task, ++attempt.count);
  }

  private Outcome commitResult(ActiveLease lease, Computation computation, Result result) {
    Task task = lease.task;
    if (result.getValue().size() > Limits.MAX_VALUE_BYTES) {
      String message =
          String.format(
              Locale.ROOT,
              "the value has %d bytes; the limit is %d",
              result.getValue().size(),
              Limits.MAX_VALUE_BYTES);
      failLease(lease, computation, message, Outcome.OUTCOME_LIMIT_EXCEEDED);
      return Outcome.OUTCOME_LIMIT_EXCEEDED;
    }
    long computeNanos = 1000 * Math.clamp(result.getComputeMicros(), 0, MAX_COMPUTE_MICROS);
    task.function.recordComputeTime(computeNanos);
    if (task.priority == Task.NORMAL) {
      task.function.recordTurnaround(Math.max(0, leader.getTickNanos() - lease.grantedNanos));
    }
    FactRecord stored =
        task.record != null ? task.record : Objects.requireNonNull(leader.log.getLatest(task.hash));
    if (leader.store.isCurrent(stored, task.lane.cause)) {
      leader.leases.end(lease, Outcome.OUTCOME_FACT_CURRENT);
      leader.tasks.remove(task);
      return Outcome.OUTCOME_FACT_CURRENT;
    }
    if (lease.isSuperseded
        || !writeCommit(task, stored, computation, result.getValue(), lease.counter)) {
      task.hints = computation.getInputRefs();
      task.preemptionCount = 0;
      if (++task.supersededCount > 1) {
        task.lane.requiredNanos =
            Math.max(task.lane.requiredNanos, computeNanos * Math.min(task.supersededCount, 4));
      }
      leader.leases.release(lease, Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
      return Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
    }
    leader.leases.end(lease, null);
    leader.tasks.remove(task);
    return Outcome.OUTCOME_ACCEPTED;
  }

  /** Early cutoff: commits the stored value with new input versions, and no worker runs. */
  void recommit(Task task, FactRecord stored, Computation computation) {
    // No barrier has followed these reads, so another leader's commit may be ahead of the table.
    // The commit would then claim a revision at which it was not current.
    if (computation.getNewestRevision() > leader.evidence.getRevision()) {
      leader.tasks.setState(task, Task.State.BACKOFF);
      leader.tasks.setTimer(task, 0, () -> leader.tasks.wake(task));
    } else if (writeCommit(
        task, stored, computation, stored.getValue(), leader.leases.takeCounter())) {
      cutoffCount++;
      leader.tasks.remove(task);
    } else {
      leader.tasks.enqueue(task, true);
    }
  }

  /** Validates the closure and, in the same step, marks the fact pending. */
  private boolean writeCommit(
      Task task, FactRecord stored, Computation computation, ByteString value, long counter) {
    long revision = leader.evidence.getRevision();
    ClosureBuilder builder = leader.closureBuilder;
    computation.addTo(builder);
    boolean isWide = builder.getSize() > MAX_INLINE_CLOSURE_SIZE;
    byte[] encoding = builder.takeBytes();
    Closure closure = new Closure(encoding, 0);
    if (!leader.store.getSegments().isCurrent(closure, computation.changeCount())) {
      long changedKey = closure.findChangedEntry(leader.evidence);
      leader.queue.linkLanes(changedKey == 0 ? Lane.UNKNOWN_CAUSE : changedKey, task.lane);
      return false;
    }
    if (isWide) {
      byte[] token =
          leader
              .writer
              .writeLong(leader.shard)
              .writeLong(leader.term)
              .writeLong(counter)
              .takeBytes();
      long segmentId = KeyHash.of(KeyHash.SEGMENT, token);
      addSegment(segmentId, encoding);
      builder.addSegment(segmentId);
      computation.addOwnEntries(builder);
      closure = builder.takeClosure();
    }
    long version = leader.log.getNextVersion();
    boolean isUnchanged =
        stored.hasPublishedValue(value)
            // A subscriber may hold the value of a commit that a recovery has lost.
            && stored.getValidatedRevision() >= leader.evidence.getRecoveryEpoch();
    RecordEncoder.Commit commit =
        new RecordEncoder.Commit(
            version,
            isUnchanged ? stored.getValueVersion() : version,
            computation.getDepth(),
            revision,
            leader.term,
            counter,
            value,
            closure,
            computation.getInputRefs());
    FactRecord record = leader.encoder.commit(stored, commit);
    leader.log.writeFact(
        task.hash,
        record,
        Notice.newBuilder()
            .setKeyBytes(record.getKey())
            .setRevision(revision)
            .setIsUnchanged(isUnchanged));
    if (!hasSameDependencies(stored, record, commit.inputs())) {
      leader.finder.indexFact(task.hash, leader.expandClosure(stored), closure);
    }
    task.lane.committedDepth = Math.max(task.lane.committedDepth, task.getDepth());
    commitCount++;
    leader.statistics.recordCommit(task.createdNanos, leader.getTickNanos());
    return true;
  }

  /** Whether both commits need the same postings in the reverse index. */
  private static boolean hasSameDependencies(
      FactRecord stored, FactRecord next, List<InputRef> nextInputs) {
    List<InputRef> storedInputs = stored.getInputs();
    if (!stored.isCommitted() || storedInputs.size() != nextInputs.size()) {
      return false;
    }
    for (int index = 0; index < nextInputs.size(); index++) {
      if (storedInputs.get(index).getHash() != nextInputs.get(index).getHash()) {
        return false;
      }
    }
    return stored.getListedClosure().hasSameHashes(next.getListedClosure());
  }

  void addSegment(long segmentId, byte[] encoding) {
    leader.log.openEntry().addSegment(segmentId, encoding);
    leader.store.getSegments().addPending(segmentId, encoding);
    leader.finder.indexSegment(segmentId, null, new Closure(encoding, 0));
  }

  void fillStatus(LeaderStatus.Builder status) {
    status.setCommitCount(commitCount).setCutoffCount(cutoffCount);
    rejectionCounts.forEach((outcome, count) -> status.putRejectionCounts(outcome.name(), count));
  }
}
