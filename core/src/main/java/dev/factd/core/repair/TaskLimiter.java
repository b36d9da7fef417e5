package dev.factd.core.repair;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.index.StaleFinder;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Keeps the tasks that changes create within the heap. Past the limit a stale fact gets no task,
 * and passes over the shard's table find it when repairs have made room. The finder counts as
 * scanning meanwhile, so that no sweep, wait or listing relies on every stale fact having a task.
 */
final class TaskLimiter {
  private static final int PAGE_SIZE = 256;
  // Only a pass fills this part of the limit, so that new changes cannot stop it for ever.
  private static final int PASS_RESERVE_DIVISOR = 8;

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final StaleFinder finder;
  private final HeapBudgets budgets;
  private final CoalescedTask step;
  private long maxTaskCount;
  // A fact was skipped since the present pass, or the last one, began.
  private boolean needsPass;
  // 0 between passes.
  private long cursor;

  TaskLimiter(LeaderTerm term, TaskTable tasks, StaleFinder finder, HeapBudgets budgets) {
    this.term = term;
    this.tasks = tasks;
    this.finder = finder;
    this.budgets = budgets;
    this.step = new CoalescedTask(term.loop(), this::scanPage);
    this.maxTaskCount = budgets.getMaxTaskCount(term.shard());
  }

  /** Gives the fact a task if it is stale, now or in a later pass. */
  void checkFact(FactRecord record, long suspectHash) {
    if (tasks.getAll().size() < maxTaskCount - maxTaskCount / PASS_RESERVE_DIVISOR
        || tasks.get(record.getHash()) != null) {
      tasks.ensureTask(record, suspectHash);
    } else if (!needsPass && !term.store().isCurrent(record, suspectHash)) {
      needsPass = true;
      finder.setHasSkippedFacts(true);
    }
  }

  void tick() {
    budgets.setTaskCount(term.shard(), tasks.getAll().size());
    maxTaskCount = budgets.getMaxTaskCount(term.shard());
    queueStep();
  }

  void stop() {
    budgets.setTaskCount(term.shard(), 0);
  }

  private boolean hasSkippedFacts() {
    return needsPass || cursor != 0;
  }

  private void queueStep() {
    if (hasSkippedFacts() && tasks.getAll().size() < maxTaskCount) {
      step.queueRun();
    }
  }

  private void scanPage() {
    needsPass &= cursor != 0;
    LongArrayList page = new LongArrayList();
    cursor = term.store().getTable().collectPage(cursor, PAGE_SIZE, page);
    for (FactRecord record : term.log().getAllLatest(page)) {
      tasks.ensureTask(record, StaleFinder.UNKNOWN_KEY);
    }
    finder.setHasSkippedFacts(hasSkippedFacts());
    queueStep();
  }
}
