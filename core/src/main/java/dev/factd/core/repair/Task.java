package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RecordView;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.policy.Repair;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.wire.InputStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The repair of one stale fact. It exists only while the fact is in the {@link TaskWindow}. */
final class Task implements Repair {

  enum State {
    QUEUED,
    /** Waits for an input fact. */
    WAITING,
    /** Waits for a short time, for example for this node's log or evidence table. */
    DEFERRED,
    LEASED,
    BACKOFF,
    NO_WORKER,
    /** Waits for the end of a guard on evidence that it reads. */
    GUARDED,
    DONE;

    boolean mayPrecede(State next) {
      return switch (this) {
        case QUEUED -> true;
        case LEASED -> next == QUEUED || next == BACKOFF || next == DONE;
        case WAITING -> next == QUEUED || next == DEFERRED || next == DONE;
        case DEFERRED, BACKOFF, NO_WORKER, GUARDED -> next == QUEUED || next == DONE;
        case DONE -> false;
      };
    }
  }

  final long hash;
  final Cause cause;
  final long createdNanos;

  /** The record had no commit, or a stale mark, so every replica knows that the fact is stale. */
  final boolean isMarked;

  long staleRevision;
  private final int depth;
  private final byte inputHashBucket;

  // TaskTable writes this group of fields.
  State state = State.QUEUED;

  /** The version that the fact required when it was last checked. It stays while LEASED. */
  FunctionState function;

  /** Counts the changes of state, each of which cancels the task's timers. */
  int generation;

  byte readLevel;
  boolean isAwaited;
  boolean isExpedited;
  boolean isRequested;

  /** The function was at its lease budget when the task had its turn. Scheduler writes it. */
  boolean needsOwnFlow;

  /** Whether the task is making progress, or waits for one that is. */
  boolean isActive;

  /**
   * A guard or a blocked input has stopped the task, and it has not had its inputs since. Its next
   * run will probably not commit either, so no write is held for it.
   */
  boolean wasBlocked;

  @Nullable Attempt attempt;

  /** Whether the task is among the idle or the waiting ones. */
  boolean isReleasable;

  /** When the task last became idle, or its wait last changed. */
  long idleNanos;

  /** The end of a BACKOFF. */
  long retryNanos;

  @Nullable RowList sourceList;

  /**
   * What the last failed or blocked run depends on, and what later runs have read. Unlike an
   * attempt, it outlasts a change of those keys. ReadTracker writes it.
   */
  Closure reads = Closure.EMPTY;

  boolean areReadsIncomplete;

  /**
   * The fact has no value, and only a run can show what it reads: it may have had one without an
   * outcome under an earlier leader, or a blocked input has continued.
   */
  boolean mayHaveUnloggedRuns;

  /** While WAITING: the task has yet to confirm or merge what its inputs have reported. */
  boolean needsWaitRecheck;

  /** The fact's latest record, from shortly before the task starts until it stops running. */
  @Nullable FactRecord record;

  /** Replaces the stored inputs as the prediction of the next run's reads. HintCache writes it. */
  @Nullable List<InputRef> hints;

  /** Set while WAITING. */
  @Nullable InputWait inputWait;

  /** The worker group to whose queue the task was last added. */
  long queuedGroupId;

  /** How often the task has waited for inputs since its last lease. */
  byte waitCount;

  /**
   * The task's last wait ended because all its inputs had arrived, and it has not started since.
   */
  boolean hasReceivedInputs;

  /**
   * While QUEUED: the last wait, if its missing inputs were FAILED and none was required. Its
   * requests stay open, since the task will probably inherit that failure.
   */
  @Nullable InputWait failedWait;

  /** While WAITING: nothing else that it read has changed, so it will read the missing input. */
  boolean isWaitCertain;

  /** While WAITING: the size of the window has left some of the missing inputs out of the wait. */
  boolean isWaitPartial;

  /** While WAITING: a timer will check again whether an input's status applies to the task. */
  boolean hasRecheckTimer;

  /** Identifies the timer of the next cycle probe, or is 0 while the WAITING task has none. */
  int probeTimerId;

  /** The probes since the task's wait began, or since a recent probe reached it. */
  byte probeCount;

  /** The counter of the task's lease while LEASED. */
  long leaseCounter;

  /** What this task's earlier leases have shown; null until one is superseded or taken over. */
  @Nullable LeaseHistory history;

  Task(RecordView record, FunctionState function, Cause cause, long createdNanos) {
    this.hash = record.getHash();
    this.function = function;
    this.cause = cause;
    this.createdNanos = createdNanos;
    this.isMarked = isMarked(record);
    this.staleRevision = cause.version;
    this.depth = record.getDepth();
    this.inputHashBucket = computeInputHashBucket(record, cause.isChurning);
  }

  static boolean isMarked(RecordView record) {
    return record.hasStaleMark() || !record.isCommitted();
  }

  static byte computeInputHashBucket(RecordView record, boolean isChurning) {
    long inputHash = isChurning ? record.getFirstInputFactHash() : 0;
    return (byte) ((inputHash == 0 ? record.getHash() : inputHash) >>> 59 << 3);
  }

  void requireOwnFlow() {
    needsOwnFlow = true;
    if (sourceList != null) {
      sourceList.needsOwnFlow = true;
    }
  }

  LeaseHistory getOrCreateHistory() {
    if (history == null) {
      history = new LeaseHistory();
    }
    return history;
  }

  @Nullable String getFailure() {
    return attempt == null ? null : attempt.failure;
  }

  /** Whether the task's inputs keep changing, and holding their writes has not let it commit. */
  boolean isTooSlow() {
    return history != null && history.isTooSlow;
  }

  /** Whether a run has shown that the function needs this input. */
  boolean requiresInput(long inputHash) {
    return attempt != null && attempt.requiredInputs.contains(inputHash);
  }

  /** Whether this fact may be what made its workers crash or hang. */
  boolean isCrashSuspect() {
    return (attempt != null && attempt.lostLeaseCount > (function.hasReturned() ? 1 : 0))
        || getCrashedAttemptCount() >= LeaseTable.LOSSES_BEFORE_FAILURE;
  }

  /** Whether a lease was lost before, so that the next run must confirm its start. */
  boolean hasLostLease() {
    return history != null && history.hasLostLease;
  }

  /** See {@link LeaseHistory#crashedAttemptCount}. A new function version starts at 0. */
  int getCrashedAttemptCount() {
    return history == null ? 0 : history.crashedAttemptCount;
  }

  void setCrashedAttemptCount(int count) {
    getOrCreateHistory().crashedAttemptCount = count;
  }

  /** A run has returned, so the function does not crash on every input. */
  void clearCrashedAttempts() {
    if (history != null) {
      history.crashedAttemptCount = 0;
    }
  }

  @Override
  public boolean isQueued() {
    return state == State.QUEUED;
  }

  @Override
  public boolean isAwaited() {
    return isAwaited;
  }

  @Override
  public boolean isExpedited() {
    return isExpedited;
  }

  @Override
  public boolean isRequested() {
    return isRequested;
  }

  @Override
  public boolean isInStorm() {
    return cause.isStorm();
  }

  @Override
  public int getFlowWeight() {
    return cause.getWeight();
  }

  @Override
  public boolean hasReceivedInputs() {
    return hasReceivedInputs;
  }

  @Override
  public boolean isRetry() {
    return getFailure() != null;
  }

  @Override
  public boolean isChurning() {
    return cause.isChurning;
  }

  @Override
  public long getFlowId() {
    return cause.computeFlowId(function, needsOwnFlow);
  }

  @Override
  public int getReadLevel() {
    return readLevel;
  }

  @Override
  public int getDepth() {
    return depth;
  }

  @Override
  public long getStaleRevision() {
    return staleRevision;
  }

  @Override
  public byte getInputHashBucket() {
    return inputHashBucket;
  }

  /** Whether the task needs an undefined fact, directly or through its inputs. */
  boolean needsDefinition() {
    return inputWait != null && attempt != null && attempt.undefinedFactHash != 0;
  }

  boolean hasUndefinedInput() {
    return inputWait != null
        && inputWait.getBlocker().getStatus() == InputStatus.INPUT_STATUS_UNDEFINED;
  }
}
