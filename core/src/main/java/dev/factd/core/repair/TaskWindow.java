package dev.factd.core.repair;

import static dev.factd.core.table.RowTable.NO_ROW;

import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.RowList.Rank;
import dev.factd.core.repair.RowList.State;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.wire.InputStatus;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the heap that tasks take. A task that cannot run becomes a status row again: after a
 * second, or at once if the window is full. Its outcome is logged first, so nothing is lost.
 */
final class TaskWindow {
  /** The first retries and the probe of a new cycle come sooner. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A wait that ended before its input's first status could be repeated without ever seeing one.
   */
  private static final long STATUS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long BACKOFF_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long UNLOGGED_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_RELEASES_PER_STEP = 8192;
  private static final int MAX_REFUSALS_PER_STEP = 16;

  // An open request takes as much heap as this many queued tasks, in its two leaders together.
  private static final int REQUEST_WEIGHT = 3;
  // A changed key, with its queue and its list of rows.
  private static final int CAUSE_WEIGHT = 4;
  private static final int WAIT_ELEMENTS_PER_TASK = 16;
  private static final int MIN_REQUEST_COUNT = 16;
  private static final int MIN_WAIT_COUNT = 16;

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final CauseTable causes;
  private final Backlog backlog;
  private final OutcomeLog outcomes;
  private final InputSubscriber subscriber;
  private final LongSupplier windowSize;

  TaskWindow(
      LeaderTerm term,
      TaskTable tasks,
      CauseTable causes,
      Backlog backlog,
      OutcomeLog outcomes,
      InputSubscriber subscriber,
      LongSupplier windowSize) {
    this.term = term;
    this.tasks = tasks;
    this.causes = causes;
    this.backlog = backlog;
    this.outcomes = outcomes;
    this.subscriber = subscriber;
    this.windowSize = windowSize;
  }

  /** Returns the number of further queued tasks that fit. It is negative beyond the limit. */
  private long getFreeCount() {
    return windowSize.getAsLong()
        - tasks.getWeightedCount()
        - (long) CAUSE_WEIGHT * causes.getUsedCauseCount()
        - (long) REQUEST_WEIGHT * subscriber.getRequestCount()
        - subscriber.getWaitCount()
        - subscriber.getWaitElementCount() / WAIT_ELEMENTS_PER_TASK;
  }

  /** Whether a queued task, which cannot leave the window, may keep its requests open. */
  boolean admitsQueuedWait() {
    return getFreeCount() > windowSize.getAsLong() / 4;
  }

  boolean isHalfFull() {
    return getFreeCount() < windowSize.getAsLong() / 2;
  }

  /** Returns the number of inputs that a new wait may request. */
  int getMaxRequestCount() {
    return Math.clamp(getFreeCount() / (REQUEST_WEIGHT + 1), MIN_REQUEST_COUNT, Integer.MAX_VALUE);
  }

  /** If not, the waits that fill the window leave it within {@link #STATUS_TIMEOUT_NANOS}. */
  boolean admitsWait(Task task) {
    return getFreeCount() > 0
        || task.isAwaited
        || subscriber.getWaitCount() < MIN_WAIT_COUNT + tasks.getAwaitedCount();
  }

  /** Keeps a part of the window free for the tasks that start before the next call. */
  void releaseTasks(long now) {
    releaseTasks(tasks.getIdleTasks(), MAX_IDLE_NANOS, windowSize.getAsLong() / 2, now);
    releaseTasks(tasks.getWaitingTasks(), Long.MAX_VALUE, windowSize.getAsLong() / 4, now);
  }

  private void releaseTasks(
      SequencedSet<Task> candidates, long maxIdleNanos, long minFreeCount, long now) {
    int refusalCount = 0;
    for (int count = Math.min(candidates.size(), MAX_RELEASES_PER_STEP);
        count > 0 && refusalCount < MAX_REFUSALS_PER_STEP && !candidates.isEmpty();
        count--) {
      Task task = candidates.getFirst();
      if (now - task.idleNanos < maxIdleNanos && getFreeCount() >= minFreeCount) {
        return;
      }
      if (!tryReleaseTask(task, now)) {
        refusalCount += task.isAwaited ? 0 : 1;
        candidates.remove(task);
        candidates.add(task);
      }
    }
  }

  private boolean tryReleaseTask(Task task, long now) {
    InputWait wait = task.inputWait;
    // An outdated probe may have caused the failure. Only the task's later probes revoke it.
    boolean hasUnconfirmedCycle =
        task.attempt != null
            && task.attempt.cycleFailure != null
            && !task.attempt.hasCycleFailureReturned;
    if (task.isAwaited
        || hasUnconfirmedCycle
        || (task.needsWaitRecheck && getFreeCount() > 0)
        || (task.history != null && task.history.isPinned(now))
        || (wait != null
            && wait.getBlocker().getStatus() == InputStatus.INPUT_STATUS_UNKNOWN
            && now - task.idleNanos < STATUS_TIMEOUT_NANOS)) {
      return false;
    }
    if (tasks.dropStaleAttempt(task)) {
      return true;
    }
    if (outcomes.tryLogOutcome(task)) {
      saveTask(task, now);
    } else if (term.log().isFull() || getFreeCount() > 0) {
      return false;
    } else {
      // A node lacks the memory for the outcome, so the fact is STALE until it has run again.
      addRow(task, StatusRows.UNLOGGED_RUNS, State.BACKOFF, now + UNLOGGED_RETRY_NANOS);
    }
    tasks.releaseTask(task);
    if (task.history != null) {
      // A reader may still need the confirmation for which the task was pinned.
      tasks.publishStatus(task.hash);
    }
    return true;
  }

  private void saveTask(Task task, long now) {
    int flags =
        (task.attempt != null ? StatusRows.HAS_ATTEMPT : 0)
            | (task.getFailure() != null ? StatusRows.FAILED : 0)
            | (task.mayHaveUnloggedRuns || task.areReadsIncomplete ? StatusRows.UNLOGGED_RUNS : 0)
            | (task.hasLostLease() ? StatusRows.LOST_LEASE : 0);
    int row;
    if (task.inputWait == null) {
      row =
          switch (task.state) {
            case NO_WORKER -> addRow(task, flags, State.NO_WORKER, 0);
            case GUARDED -> addRow(task, flags, State.GUARDED, 0);
            case BACKOFF -> addRow(task, flags, State.BACKOFF, task.retryNanos);
            default -> addRow(task, flags, State.READY, 0);
          };
    } else if (task.needsWaitRecheck) {
      // No change of the input's fingerprint would end this state.
      tasks.recordUnblocking(task);
      row = addRow(task, flags | StatusRows.UNLOGGED_RUNS, State.BACKOFF, now + MAX_IDLE_NANOS);
    } else {
      row = parkTask(task, task.inputWait, flags);
    }
    backlog.getRows().saveCounters(row, task, now);
  }

  private int parkTask(Task task, InputWait wait, int flags) {
    RequestedInput blocker = wait.getBlocker();
    int waitFlags =
        (blocker.isBlocked() ? StatusRows.INPUT_BLOCKED : 0)
            | (task.hasUndefinedInput() ? StatusRows.INPUT_UNDEFINED : 0)
            | (task.requiresInput(blocker.getRef().getHash()) ? 0 : StatusRows.INPUT_IS_HINT)
            | (task.needsDefinition() ? StatusRows.NEEDS_DEFINITION : 0)
            | (task.isWaitCertain ? StatusRows.WAIT_CERTAIN : 0);
    int row = addRow(task, flags | waitFlags, State.PARKED, 0);
    int edge = NO_ROW;
    if (blocker.isBlocked()) {
      for (RequestedInput input : wait.getInputs().reversed()) {
        if (!input.equals(blocker)
            && !input.isDelivered()
            && task.requiresInput(input.getRef().getHash())) {
          edge = backlog.getWatches().addEdge(row, input, edge);
        }
      }
    }
    backlog.getRows().setFirstEdge(row, backlog.getWatches().addEdge(row, blocker, edge));
    return row;
  }

  /** The row has no changed key as its cause, since each of those takes heap. */
  private int addRow(Task task, int flags, State state, long dueNanos) {
    Rank rank =
        new Rank(
            causes.getCause(StaleFinder.UNKNOWN_KEY),
            state == State.NO_WORKER || state == State.GUARDED ? task.getDepth() : 0,
            0,
            false,
            task.isRetry(),
            false,
            0,
            (byte) 0,
            task.wasBlocked);
    long roundedNanos = Math.ceilDiv(dueNanos, BACKOFF_RESOLUTION_NANOS) * BACKOFF_RESOLUTION_NANOS;
    // A logged attempt has given the record a stale mark.
    boolean isMarked = task.isMarked || (flags & StatusRows.HAS_ATTEMPT) != 0;
    return backlog.addRow(
        task.hash,
        task.createdNanos,
        flags | (isMarked ? StatusRows.MARKED : 0),
        new RowList.Key(state, task.function, rank, roundedNanos));
  }
}
