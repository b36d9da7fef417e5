package dev.factd.core.repair;

import com.google.common.base.Ascii;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.worker.MoveCounter;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkResponse;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks the results of workers against their fencing tokens, and applies those that pass. */
final class ResultValidator {
  private static final int MAX_FAILURE_LENGTH = 2000;
  private static final long MAX_REPORTED_MICROS = TimeUnit.HOURS.toMicros(1);
  // No repair waits for an outcome, so it can travel with the next lease.
  private static final long OUTCOME_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final LeaseTable leases;
  private final WorkerPool workers;
  private final CommitWriter commits;

  private final Map<Outcome, Long> rejectionCounts = new EnumMap<>(Outcome.class);

  ResultValidator(
      LeaderTerm term,
      TaskTable tasks,
      LeaseTable leases,
      WorkerPool workers,
      CommitWriter commits) {
    this.term = term;
    this.tasks = tasks;
    this.leases = leases;
    this.workers = workers;
    this.commits = commits;
  }

  /** Call only after a barrier and a leadership check that started after {@code arrivalNanos}. */
  void receiveResults(WorkerSession session, ResultBatch batch, long arrivalNanos) {
    OutcomeBatch.Builder outcomes =
        OutcomeBatch.newBuilder().setShard(batch.getShard()).setTerm(batch.getTerm());
    for (Result result : batch.getResultsList()) {
      long now = term.loop().getNanoTime();
      ActiveLease lease = leases.findLive(batch.getTerm(), result.getCounter(), now);
      // The report of the run's start may have been delayed, or overtaken by this result.
      if (lease != null
          && lease.offer.getSession().hello.getReportsStarts()
          && result.getComputeMicros() >= lease.offer.getTimeoutNanos() / 1000) {
        leases.revoke(lease, Outcome.OUTCOME_LEASE_EXPIRED);
        lease = null;
      }
      long version = term.log().getNextVersion();
      Outcome outcome;
      if (lease != null && lease.task.hash == result.getFactId()) {
        // One sample for each batch, since a pause delays all its results alike.
        if (result.getHeldMicros() > 0 && outcomes.getCountersCount() == 0) {
          long heldNanos = toNanos(result.getHeldMicros());
          workers.recordRoundTrip(
              lease.offer.getWorker(), arrivalNanos - lease.grantedNanos - heldNanos);
        }
        outcome = applyResult(lease, result, now);
      } else {
        recordLateResult(batch.getTerm(), result);
        FactRecord record = term.log().getLatest(result.getFactId());
        outcome = resolveLateResult(batch.getTerm(), result, record);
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
    term.log()
        .addCallback(
            () ->
                session.sink.sendDeferrableResponse(
                    WorkResponse.newBuilder().addOutcomes(outcomes).build(), OUTCOME_DELAY_NANOS),
            () -> session.sink.sendResponse(withUnknownCommits(outcomes)));
  }

  /** Ends the leases of results that were not admitted, since their worker is done with them. */
  void discardResults(ResultBatch batch, int maxValueBytes) {
    for (Result result : batch.getResultsList()) {
      long now = term.loop().getNanoTime();
      ActiveLease lease = leases.findLive(batch.getTerm(), result.getCounter(), now);
      if (lease != null && lease.task.hash == result.getFactId()) {
        leases.release(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
        lease.task.function.recordResultSize(maxValueBytes);
      }
    }
  }

  private static long toNanos(long reportedMicros) {
    return 1000 * Math.clamp(reportedMicros, 0, MAX_REPORTED_MICROS);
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

  /**
   * The function of an ended lease has returned: it frees its slot, and shows how long it takes.
   */
  private void recordLateResult(long tokenTerm, Result result) {
    Task task = tasks.get(result.getFactId());
    if (task == null || task.history == null || result.getKind() == ResultKind.RESULT_KIND_RENEW) {
      return;
    }
    if (tokenTerm == term.number() && result.getCounter() == task.history.preemptedCounter) {
      task.history.preemptedCounter = 0;
    }
    if (isCommit(result)) {
      task.function.recordComputeTime(toNanos(result.getComputeMicros()));
    }
  }

  /** Answers a result whose lease has ended. A retried commit gets the first one's answer. */
  private Outcome resolveLateResult(long tokenTerm, Result result, @Nullable FactRecord record) {
    Outcome cause = leases.findEndCause(tokenTerm, result.getCounter());
    if (cause != null || !isCommit(result)) {
      return Objects.requireNonNullElse(cause, Outcome.OUTCOME_TOKEN_SUPERSEDED);
    }
    // Without a committed record, the fact may have been deleted after the first attempt.
    int order = 1;
    if (record != null && record.isCommitted()) {
      order =
          record.getTokenTerm() != tokenTerm
              ? Long.compare(record.getTokenTerm(), tokenTerm)
              : Long.compare(record.getTokenCounter(), result.getCounter());
    }
    if (order == 0) {
      return Outcome.OUTCOME_ACCEPTED;
    }
    return order > 0 && result.getIsRetry()
        ? Outcome.OUTCOME_UNKNOWN
        : Outcome.OUTCOME_TOKEN_SUPERSEDED;
  }

  private Outcome applyResult(ActiveLease lease, Result result, long now) {
    Computation computation =
        lease.computation.selectInputs(result.getUnreadIndexesList(), result.getReadOrderList());
    switch (result.getKind()) {
      case RESULT_KIND_COMMIT -> {
        lease.task.clearCrashedAttempts();
        lease.task.function.recordComputeTime(toNanos(result.getComputeMicros()));
        lease.task.function.recordResultSize(result.getValue().size());
        recordSuccess(lease, now);
        return commitResult(lease, computation, result);
      }
      case RESULT_KIND_FAIL -> {
        lease.task.clearCrashedAttempts();
        lease.task.function.recordFailedRunTime(toNanos(result.getComputeMicros()));
        String message = Ascii.truncate(result.getFailureMessage(), MAX_FAILURE_LENGTH, "...");
        leases.fail(lease, computation, message, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      }
      case RESULT_KIND_RELEASE -> leases.release(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      case RESULT_KIND_RENEW, UNRECOGNIZED -> {}
    }
    return Outcome.OUTCOME_ACCEPTED;
  }

  private static void recordSuccess(ActiveLease lease, long now) {
    lease.offer.resetFailures();
    Attempt attempt = lease.task.attempt;
    if (attempt != null && attempt.failedOffer != null) {
      attempt.failedOffer.recordSuccessElsewhere(now);
    }
  }

  private Outcome commitResult(ActiveLease lease, Computation computation, Result result) {
    Task task = lease.task;
    int valueBytes = result.getValue().size();
    if (valueBytes > Limits.MAX_VALUE_BYTES) {
      String message =
          "the value has " + valueBytes + " bytes; the limit is " + Limits.MAX_VALUE_BYTES;
      leases.fail(lease, computation, message, Outcome.OUTCOME_LIMIT_EXCEEDED);
      return Outcome.OUTCOME_LIMIT_EXCEEDED;
    }
    FactRecord stored =
        task.record != null ? task.record : Objects.requireNonNull(term.log().getLatest(task.hash));
    if (term.store().isCurrent(stored, task.cause.keyHash)) {
      leases.end(lease, Outcome.OUTCOME_FACT_CURRENT);
      tasks.remove(task);
      return Outcome.OUTCOME_FACT_CURRENT;
    }
    long changedHash =
        lease.isSuperseded
            ? StaleFinder.UNKNOWN_KEY
            : commits.writeCommit(task, stored, computation, result.getValue(), lease.counter);
    if (changedHash == CommitWriter.LACKS_MEMORY) {
      leases.failForMemory(lease, computation, "a value of " + valueBytes + " bytes");
      return Outcome.OUTCOME_LIMIT_EXCEEDED;
    }
    if (changedHash == CommitWriter.AWAITS_MEMORY_REPORT) {
      leases.deferForMemory(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      return Outcome.OUTCOME_TOKEN_SUPERSEDED;
    }
    if (changedHash != CommitWriter.COMMITTED) {
      tasks.setHints(task, computation.getInputRefs());
      tasks.recordSupersededRun(task, changedHash);
      task.getOrCreateHistory().supersededRunNanos = term.loop().getNanoTime() - lease.grantedNanos;
      leases.release(lease, Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
      return Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
    }
    MoveCounter moves = task.function.findMoveCounter(term.evidence());
    if (moves != null) {
      moves.recordCommit(stored, result.getValue(), task.function.getHash(), term.evidence());
    }
    leases.end(lease, null);
    tasks.remove(task);
    return Outcome.OUTCOME_ACCEPTED;
  }

  void fillStatus(LeaderStatus.Builder status) {
    rejectionCounts.forEach((outcome, count) -> status.putRejectionCounts(outcome.name(), count));
  }
}
