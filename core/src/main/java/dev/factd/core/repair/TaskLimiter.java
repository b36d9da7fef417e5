package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.InputSubscriber;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps tasks, and their requests for input facts, within the heap. At the limit, a new task evicts
 * one that is FAILED or blocked. If there is none, the stale fact gets no task. Passes over the
 * shard's table find the facts of both kinds again. See
 * journal/bugs/blocked-facts-fill-task-limit.md.
 */
final class TaskLimiter {
  private static final int PAGE_SIZE = 256;
  // Sixteenths of the node's limit. Each kind of task stops where the next one still has room, so
  // new changes cannot stop a pass for ever, and one function's tasks cannot stop another's. Below
  // a sixteenth of its share a shard has room at any level, which adds up to one more sixteenth.
  private static final int LEVEL_DIVISOR = 16;
  private static final int IDLE_LEVEL = 8;
  private static final int CHANGE_LEVEL = 14;
  private static final int PASS_LEVEL = 16;
  private static final int PARKED_LEVEL = 17;
  private static final int LOOKUP_LEVEL = 18;
  private static final int SMALL_FUNCTION_LEVEL = 20;
  private static final int MAX_EVICTION_CANDIDATE_COUNT = 16;

  /** Evicted facts are retried at this interval, which is also the longest backoff. */
  private static final long EVICTED_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The inputs' causes are refreshed this long before a retry, so that it serves recent waits. */
  private static final long CAUSE_REFRESH_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_EVICTIONS_PER_TICK = 8192;

  // An open request takes as much heap as this many queued tasks, in its two leaders together.
  private static final int REQUEST_WEIGHT = 3;
  private static final int WAIT_ELEMENTS_PER_TASK = 16;
  private static final int MIN_REQUEST_COUNT = 16;

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final StaleFinder finder;
  private final HeapBudgets budgets;
  private final InputSubscriber subscriber;
  // Whether another task waits for the fact, and so needs its task.
  private final LongPredicate hasSubscribers;
  private final CoalescedTask step;
  // The functions of the facts that were skipped since the present pass, or the last one, began.
  private Set<String> skippedFunctions = new LinkedHashSet<>();
  // Likewise for evicted tasks. They start no pass at once, since that would evict others.
  private final Set<String> evictedFunctions = new LinkedHashSet<>();
  // The functions whose skipped facts the present pass looks for. Empty between passes.
  private Set<String> passFunctions = Set.of();
  private boolean isPassRunning;
  // The facts before the cursor that the present pass has yet to check.
  private final LongArrayList page = new LongArrayList();
  private long cursor;
  // Every pass could lack room at the same facts, and skip them. So a skip also starts a strict
  // pass, which never skips a fact, and gets free room first.
  private final LongArrayList strictPage = new LongArrayList();
  private long strictCursor;
  private boolean needsStrictPass;
  private long retryNanos;
  private boolean needsCauseRefresh;
  // The skipped facts whose last write has not applied. A pass misses a pending definition.
  private int pendingSkipCount;
  // This leader's part of the node's task count.
  private int reportedTaskCount;

  TaskLimiter(
      LeaderTerm term,
      TaskTable tasks,
      StaleFinder finder,
      HeapBudgets budgets,
      InputSubscriber subscriber,
      LongPredicate hasSubscribers) {
    this.term = term;
    this.tasks = tasks;
    this.finder = finder;
    this.budgets = budgets;
    this.subscriber = subscriber;
    this.hasSubscribers = hasSubscribers;
    this.step = new CoalescedTask(term.loop(), this::scanPage);
  }

  /** Gives the fact a task if it is stale, now or in a later pass. */
  void checkFact(FactRecord record, long suspectHash) {
    if (!tryEnsureTask(record, suspectHash, CHANGE_LEVEL)) {
      skipFact(record);
    }
  }

  /** Like {@link #checkFact}, for a fact that was read. Returns its task, if it has one now. */
  @Nullable Task checkReadFact(FactRecord record) {
    if (!tryEnsureTask(record, StaleFinder.UNKNOWN_KEY, LOOKUP_LEVEL)) {
      skipFact(record);
    }
    return tasks.get(record.getHash());
  }

  /** Returns false if the fact is stale, and has no task for lack of room. */
  private boolean tryEnsureTask(FactRecord record, long suspectHash, int level) {
    if (!isBelow(level) && tasks.get(record.getHash()) == null && !hasMinimumShare()) {
      if (term.store().isCurrent(record, suspectHash)) {
        return true;
      }
      boolean isScan = suspectHash == StaleFinder.UNKNOWN_KEY && level != LOOKUP_LEVEL;
      if (!hasReserve(record.getFunction()) && !tryMakeRoom(isScan)) {
        return false;
      }
    }
    tasks.ensureTask(record, suspectHash);
    return true;
  }

  private void skipFact(FactRecord record) {
    skippedFunctions.add(record.getFunction());
    finder.setHasSkippedFacts(true);
    if (term.log().isPending(record.getHash())) {
      String function = record.getFunction();
      pendingSkipCount++;
      term.log()
          .addCallback(
              () -> {
                pendingSkipCount--;
                skippedFunctions.add(function);
              },
              () -> {});
    }
  }

  /**
   * Returns how many input facts a queued task may request. It is 0 if the task has ended for lack
   * of room. A task that others need always gets one, so that no chain of waits is stuck.
   */
  int admitWait(Task task) {
    int requestCount = countFreeRequests();
    Attempt attempt = task.attempt;
    // A parked run has raised the task's weight without room. Further runs do not raise it again.
    boolean lacksRoom =
        attempt == null
            ? requestCount == 0
            : !attempt.hasWaited && attempt.failure == null && !isBelow(PARKED_LEVEL);
    if (lacksRoom && tryEndTask(task)) {
      return 0;
    }
    if (attempt != null) {
      attempt.hasWaited = true;
    }
    return isBelow(SMALL_FUNCTION_LEVEL) ? Math.max(MIN_REQUEST_COUNT, requestCount) : 1;
  }

  /** Leaves the fact to a pass, unless that pass would give it a task again at once. */
  private boolean tryEndTask(Task task) {
    String function = task.function.getName();
    int weight = task.attempt == null ? 1 : HeapBudgets.ATTEMPTED_TASK_WEIGHT;
    if (tasks.getActiveCount() <= 2 * getReserveSize()
        || hasReserve(function, weight + HeapBudgets.CAUSE_WEIGHT)
        || !isEvictable(task)
        || tryMakeRoom(false)) {
      return false;
    }
    skippedFunctions.add(function);
    finder.setHasSkippedFacts(true);
    tasks.evictTask(task);
    return true;
  }

  /** Returns the number of further input requests that fit, each with a task for its input. */
  int countFreeRequests() {
    return Math.clamp(countFreeTasks(LOOKUP_LEVEL) / (REQUEST_WEIGHT + 1), 0, Integer.MAX_VALUE);
  }

  private boolean isBelow(int level) {
    return countFreeTasks(level) > 0;
  }

  private long countFreeTasks(int level) {
    int weightedCount =
        tasks.getWeightedCount()
            + REQUEST_WEIGHT * subscriber.getRequestCount()
            + subscriber.getWaitCount()
            + subscriber.getWaitElementCount() / WAIT_ELEMENTS_PER_TASK;
    return budgets.getMaxTaskCount() / LEVEL_DIVISOR * level - reportTaskCount(weightedCount);
  }

  /** Returns the node's task count, in which this leader now has {@code taskCount}. */
  private long reportTaskCount(int taskCount) {
    int delta = taskCount - reportedTaskCount;
    reportedTaskCount = taskCount;
    return budgets.addTaskCount(delta);
  }

  private boolean hasMinimumShare() {
    return tasks.getAll().size() <= getReserveSize();
  }

  private boolean hasReserve(String function) {
    return hasReserve(function, 0);
  }

  /** Whether the function would have room after the end of its tasks of {@code releasedWeight}. */
  private boolean hasReserve(String function, int releasedWeight) {
    return countFreeTasks(SMALL_FUNCTION_LEVEL) + releasedWeight > 0
        && tasks.getWeightedCount(function) - releasedWeight < getReserveSize();
  }

  private long getReserveSize() {
    return budgets.getTaskShare() / LEVEL_DIVISOR;
  }

  /**
   * Evicts a task. If blocked tasks elsewhere wait for all candidates, a few active tasks have room
   * anyway, since those readers bound their number. Nothing bounds that of cycles and crashing
   * facts.
   */
  private boolean tryMakeRoom(boolean isScan) {
    // A pass or a scan would replace every FAILED task, and leave a new change none to evict.
    if (isScan && tasks.getActiveCount() > getReserveSize()) {
      return false;
    }
    boolean areCandidatesBounded = true;
    int candidateCount = !isScan || hasSpareInactiveTasks() ? MAX_EVICTION_CANDIDATE_COUNT : 0;
    for (int count = 0; count < candidateCount; count++) {
      Task task = tasks.selectInactiveTask();
      if (task == null) {
        break;
      }
      if (isEvictable(task)) {
        evictTask(task);
        return true;
      }
      areCandidatesBounded &=
          !task.isCrashSuspect() && (task.attempt == null || task.attempt.cycleFailure == null);
    }
    return !isBelow(PASS_LEVEL)
        && tasks.getActiveCount() <= getReserveSize()
        && (areCandidatesBounded || tasks.getAll().size() < budgets.getTaskShare());
  }

  /** A few inactive tasks stay for new changes to evict, since other shards may fill the limit. */
  private boolean hasSpareInactiveTasks() {
    return tasks.getAll().size() - tasks.getActiveCount()
        > getReserveSize() / HeapBudgets.ATTEMPTED_TASK_WEIGHT;
  }

  private void evictTask(Task task) {
    if (evictedFunctions.isEmpty()) {
      retryNanos = term.loop().getNanoTime() + EVICTED_RETRY_NANOS;
      needsCauseRefresh = true;
    }
    evictedFunctions.add(task.function.getName());
    finder.setHasSkippedFacts(true);
    tasks.evictTask(task);
  }

  /**
   * A task stays if it paces a fact that may crash its workers, if it is the last one that shows
   * its function in the status, or if no pass would find its definition, which is pending.
   */
  private boolean isEvictable(Task task) {
    return !task.isAwaited
        && !hasSubscribers.test(task.hash)
        && !task.isCrashSuspect()
        && task.function.getStaleCount() > 1
        && term.store().getTable().contains(task.hash);
  }

  void onWorkerAvailable(String function) {
    if (evictedFunctions.contains(function)) {
      skippedFunctions.add(function);
    }
  }

  /** A task's weight grows when its run fails, which needs no room. */
  private void evictExcessTasks() {
    int keptCount = 0;
    for (int count = 0;
        count < MAX_EVICTIONS_PER_TICK
            && keptCount < MAX_EVICTION_CANDIDATE_COUNT
            && !term.log().isFull()
            && !isBelow(LOOKUP_LEVEL)
            && hasSpareInactiveTasks()
            && !hasMinimumShare();
        count++) {
      Task task = tasks.selectInactiveTask();
      if (task != null && isEvictable(task)) {
        evictTask(task);
        keptCount = 0;
      } else {
        keptCount++;
      }
    }
  }

  void tick(long now) {
    evictExcessTasks();
    if (needsCauseRefresh && now - retryNanos >= -CAUSE_REFRESH_LEAD_NANOS) {
      needsCauseRefresh = false;
      subscriber.refreshCauses();
    }
    boolean isRetryDue =
        (isBelow(IDLE_LEVEL) || now - retryNanos >= 0) && !evictedFunctions.isEmpty();
    if (isPassRunning || isRetryDue || !skippedFunctions.isEmpty()) {
      step.queueRun();
    }
  }

  void stop() {
    reportTaskCount(0);
  }

  /** Returns the cursor of the next page, or 0 after the last one. */
  private long loadPage(long pageCursor, LongArrayList hashes) {
    long nextCursor = term.store().getTable().collectPage(pageCursor, PAGE_SIZE, hashes);
    term.store().getTable().prefetchAll(hashes);
    return nextCursor;
  }

  private void scanStrictPage() {
    if (strictPage.isEmpty() && (strictCursor != 0 || needsStrictPass)) {
      if (strictCursor == 0) {
        needsStrictPass = false;
      }
      strictCursor = loadPage(strictCursor, strictPage);
    }
    for (; !strictPage.isEmpty(); strictPage.popLong()) {
      FactRecord record = term.log().getLatest(strictPage.topLong());
      if (record != null && !tryEnsureTask(record, StaleFinder.UNKNOWN_KEY, PASS_LEVEL)) {
        return;
      }
    }
  }

  private void scanPage() {
    scanStrictPage();
    if (page.isEmpty()) {
      if (cursor == 0) {
        isPassRunning = true;
        passFunctions = skippedFunctions;
        skippedFunctions = new LinkedHashSet<>();
        evictedFunctions.clear();
      }
      cursor = loadPage(cursor, page);
    }
    for (; !page.isEmpty(); page.popLong()) {
      FactRecord record = term.log().getLatest(page.topLong());
      if (record != null && !tryEnsureTask(record, StaleFinder.UNKNOWN_KEY, PASS_LEVEL)) {
        // The pass pauses at a fact without room, unless that would delay a function that has some.
        if (!Iterables.any(Iterables.concat(passFunctions, skippedFunctions), this::hasReserve)) {
          return;
        }
        skipFact(record);
        needsStrictPass = true;
      }
    }
    if (cursor != 0) {
      step.queueRun();
    } else {
      isPassRunning = false;
      passFunctions = Set.of();
      finder.setHasSkippedFacts(
          pendingSkipCount > 0 || !skippedFunctions.isEmpty() || !evictedFunctions.isEmpty());
    }
  }
}
