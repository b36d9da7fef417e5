package dev.factd.core.repair;

import com.google.common.base.Ascii;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.worker.MoveCounter;
import dev.factd.core.repair.worker.ResultList;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.table.NativeMemory;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkResponse;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks the results of workers against their fencing tokens, and applies those that pass. */
final class ResultValidator {
  private static final int PREFETCH_COUNT = 32;
  private static final int MAX_FAILURE_LENGTH = 2000;
  private static final long MAX_REPORTED_MICROS = TimeUnit.HOURS.toMicros(1);
  // No repair waits for an outcome, so it can travel with the next lease.
  private static final long OUTCOME_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final LeaseTable leases;
  private final StarvedTasks starvedTasks;
  private final WorkerPool workers;
  private final CommitWriter commits;

  private final RecordBuffer recordBuffer = new RecordBuffer();
  private final LongArrayList upcomingHashes = new LongArrayList();
  private final Map<Outcome, Long> rejectionCounts = new EnumMap<>(Outcome.class);

  ResultValidator(
      LeaderTerm term,
      TaskTable tasks,
      LeaseTable leases,
      StarvedTasks starvedTasks,
      WorkerPool workers,
      CommitWriter commits) {
    this.term = term;
    this.tasks = tasks;
    this.leases = leases;
    this.starvedTasks = starvedTasks;
    this.workers = workers;
    this.commits = commits;
  }

  /** Call only after a barrier and a leadership check that started after {@code arrivalNanos}. */
  void receiveResults(WorkerSession session, ResultList batch, long arrivalNanos) {
    OutcomeBatch.Builder outcomes =
        OutcomeBatch.newBuilder().setShard(batch.getShard()).setTerm(batch.getTerm());
    long now = term.loop().getNanoTime();
    workers.recordValidationDelay(now - arrivalNanos);
    for (int index = 0; index < batch.getCount(); index++) {
      if (index % PREFETCH_COUNT == 0) {
        prefetchResults(batch, index);
      }
      ResultList result = batch.moveTo(index);
      ActiveLease lease =
          selectPermitted(leases.find(batch.getTerm(), result.getCounter()), session);
      Outcome outcome = CommitRule.validateToken(lease, result, now);
      long version = term.log().getNextVersion();
      if (lease != null && outcome == Outcome.OUTCOME_ACCEPTED) {
        // One sample for each batch, since a pause delays all its results alike.
        if (result.getHeldMicros() > 0 && outcomes.getCountersCount() == 0) {
          long heldNanos = toNanos(result.getHeldMicros());
          workers.recordRoundTrip(
              lease.offer.getWorker(), arrivalNanos - lease.grantedNanos - heldNanos);
        }
        outcome = applyResult(lease, result, now);
      } else {
        if (lease != null && outcome == Outcome.OUTCOME_LEASE_EXPIRED) {
          leases.revokeLease(lease, outcome);
        }
        recordLateResult(session, batch.getTerm(), result);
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
    recordBuffer.release();
    term.log()
        .addCallback(
            () ->
                session.sink.sendDeferrableResponse(
                    WorkResponse.newBuilder().addOutcomes(outcomes).build(), OUTCOME_DELAY_NANOS),
            () -> session.sink.sendResponse(withUnknownCommits(outcomes)));
  }

  /**
   * Returns null unless {@code session} may end the lease. A fencing token can be guessed, and a
   * worker may send a result on a new stream, so the sender must offer the lease's function.
   */
  private static @Nullable ActiveLease selectPermitted(
      @Nullable ActiveLease lease, WorkerSession session) {
    return lease == null
            || lease.offer.getSession().equals(session)
            || session.offersFunction(lease.task.function.getName())
        ? lease
        : null;
  }

  /** Starts to load the leases and records of the results from {@code startIndex} on. */
  private void prefetchResults(ResultList batch, int startIndex) {
    int endIndex = Math.min(batch.getCount(), startIndex + PREFETCH_COUNT);
    upcomingHashes.clear();
    for (int index = startIndex; index < endIndex; index++) {
      upcomingHashes.add(batch.moveTo(index).getFactId());
    }
    for (int index = startIndex; index < endIndex; index++) {
      ActiveLease lease = leases.find(batch.getTerm(), batch.moveTo(index).getCounter());
      if (lease != null) {
        NativeMemory.retainLoad(lease.task.hash);
        lease.computation.inputs().prefetch();
      }
    }
    term.store().getTable().prefetchAll(upcomingHashes);
  }

  /** Ends the leases of results that were not admitted, since their worker is done with them. */
  void discardResults(WorkerSession session, ResultList batch) {
    int maxValueBytes = 0;
    for (int index = 0; index < batch.getCount(); index++) {
      maxValueBytes = Math.max(maxValueBytes, batch.moveTo(index).getValueLength());
    }
    long now = term.loop().getNanoTime();
    for (int index = 0; index < batch.getCount(); index++) {
      ResultList result = batch.moveTo(index);
      ActiveLease lease =
          selectPermitted(leases.findLive(batch.getTerm(), result.getCounter(), now), session);
      if (lease != null && lease.task.hash == result.getFactId()) {
        leases.releaseLease(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
        lease.task.function.recordResultSize(maxValueBytes);
      }
    }
  }

  private static long toNanos(long reportedMicros) {
    return 1000 * Math.clamp(reportedMicros, 0, MAX_REPORTED_MICROS);
  }

  private static boolean isCommit(ResultList result) {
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
  private void recordLateResult(WorkerSession session, long tokenTerm, ResultList result) {
    Task task = tasks.get(result.getFactId());
    if (task == null
        || task.history == null
        || result.getKind() == ResultKind.RESULT_KIND_RENEW
        || !session.offersFunction(task.function.getName())) {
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
  private Outcome resolveLateResult(
      long tokenTerm, ResultList result, @Nullable FactRecord record) {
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
    return order > 0 && result.getOtherFields().getIsRetry()
        ? Outcome.OUTCOME_UNKNOWN
        : Outcome.OUTCOME_TOKEN_SUPERSEDED;
  }

  private Outcome applyResult(ActiveLease lease, ResultList result, long now) {
    Computation computation =
        lease.computation.selectInputs(
            result.getOtherFields().getUnreadIndexesList(),
            result.getOtherFields().getReadOrderList());
    switch (result.getKind()) {
      case RESULT_KIND_COMMIT -> {
        lease.task.clearCrashedAttempts();
        lease.task.function.recordComputeTime(toNanos(result.getComputeMicros()));
        lease.task.function.recordResultSize(result.getValueLength());
        recordSuccess(lease, now);
        return commitResult(lease, computation, result, now);
      }
      case RESULT_KIND_FAIL -> {
        lease.task.clearCrashedAttempts();
        lease.task.function.recordFailedRunTime(toNanos(result.getComputeMicros()));
        String message =
            Ascii.truncate(result.getOtherFields().getFailureMessage(), MAX_FAILURE_LENGTH, "...");
        leases.failLease(lease, computation, message, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      }
      case RESULT_KIND_RELEASE -> leases.releaseLease(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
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

  private Outcome commitResult(
      ActiveLease lease, Computation computation, ResultList result, long now) {
    Task task = lease.task;
    int valueBytes = result.getValueLength();
    if (valueBytes > Limits.MAX_VALUE_BYTES) {
      String message =
          "the value has " + valueBytes + " bytes; the limit is " + Limits.MAX_VALUE_BYTES;
      leases.failLease(lease, computation, message, Outcome.OUTCOME_LIMIT_EXCEEDED);
      return Outcome.OUTCOME_LIMIT_EXCEEDED;
    }
    RecordView stored = Objects.requireNonNull(term.log().readLatest(task.hash, recordBuffer));
    CommitWriter.Status status =
        commits.writeCommit(
            task, stored, computation, result.getValue(), lease.counter, lease.isSuperseded, now);
    if (status != CommitWriter.Status.COMMITTED) {
      return rejectCommit(lease, computation, status, valueBytes, now);
    }
    MoveCounter moves = task.function.findMoveCounter(term.evidence());
    if (moves != null) {
      moves.recordCommit(stored.toRecord(), result.getValue(), task.function.getHash(), term);
    }
    leases.endLease(lease, null);
    tasks.remove(task);
    return Outcome.OUTCOME_ACCEPTED;
  }

  private Outcome rejectCommit(
      ActiveLease lease,
      Computation computation,
      CommitWriter.Status status,
      int valueBytes,
      long now) {
    Task task = lease.task;
    return switch (status) {
      case FACT_CURRENT -> {
        leases.endLease(lease, Outcome.OUTCOME_FACT_CURRENT);
        tasks.remove(task);
        yield Outcome.OUTCOME_FACT_CURRENT;
      }
      case LACKS_MEMORY -> {
        String subject = "a value of " + valueBytes + " bytes";
        leases.failForMemory(lease, computation, subject, commits.getRefusalReason());
        yield Outcome.OUTCOME_LIMIT_EXCEEDED;
      }
      case AWAITS_MEMORY_REPORT -> {
        leases.deferForMemory(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
        yield Outcome.OUTCOME_TOKEN_SUPERSEDED;
      }
      default -> {
        tasks.setHints(task, computation.getInputRefs());
        starvedTasks.recordSupersededRun(
            task,
            lease.isSuperseded ? StaleFinder.UNKNOWN_KEY : commits.findChangedKey(computation));
        task.getOrCreateHistory().supersededRunNanos = now - lease.grantedNanos;
        leases.releaseLease(lease, Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
        yield Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
      }
    };
  }

  void fillStatus(LeaderStatus.Builder status) {
    rejectionCounts.forEach((outcome, count) -> status.putRejectionCounts(outcome.name(), count));
  }
}
