package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.worker.WorkerPool;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tasks that changes and lookups create within the heap. Past the limit a stale fact gets
 * no task, and passes over the shard's table find it when repairs have made room. The finder counts
 * as scanning meanwhile, so that no sweep, wait or listing relies on every stale fact having a
 * task.
 */
final class TaskLimiter {
  private static final int PAGE_SIZE = 256;
  // Sixteenths of the limit. Each kind of task stops where the next one still has room, so new
  // changes cannot stop a pass for ever, and one function's tasks cannot stop another's.
  private static final int CHANGE_LEVEL = 14;
  private static final int PASS_LEVEL = 16;
  private static final int LOOKUP_LEVEL = 17;
  private static final int SMALL_FUNCTION_LEVEL = 20;

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final WorkerPool workers;
  private final StaleFinder finder;
  private final HeapBudgets budgets;
  private final CoalescedTask step;
  // The functions of the facts that were skipped since the present pass, or the last one, began.
  private Set<String> skippedFunctions = new LinkedHashSet<>();
  // The functions whose facts the present pass looks for. Empty between passes.
  private Set<String> passFunctions = Set.of();
  private long maxTaskCount;
  private long cursor;

  TaskLimiter(
      LeaderTerm term,
      TaskTable tasks,
      WorkerPool workers,
      StaleFinder finder,
      HeapBudgets budgets) {
    this.term = term;
    this.tasks = tasks;
    this.workers = workers;
    this.finder = finder;
    this.budgets = budgets;
    this.step = new CoalescedTask(term.loop(), this::scanPage);
    this.maxTaskCount = budgets.getMaxTaskCount(term.shard());
  }

  /** Gives the fact a task if it is stale, now or in a later pass. */
  void checkFact(FactRecord record, long suspectHash) {
    ensureTask(record, suspectHash, CHANGE_LEVEL);
  }

  /** Like {@link #checkFact}, for a fact that was read. Returns its task, if it has one now. */
  @Nullable Task checkReadFact(FactRecord record) {
    return ensureTask(record, StaleFinder.UNKNOWN_KEY, LOOKUP_LEVEL);
  }

  private @Nullable Task ensureTask(FactRecord record, long suspectHash, int level) {
    if (isBelow(level) || tasks.get(record.getHash()) != null || hasReserve(record.getFunction())) {
      return tasks.ensureTask(record, suspectHash);
    }
    if (!skippedFunctions.contains(record.getFunction())
        && !term.store().isCurrent(record, suspectHash)) {
      skippedFunctions.add(record.getFunction());
      finder.setHasSkippedFacts(true);
    }
    return null;
  }

  private boolean isBelow(int level) {
    return tasks.getAll().size() < maxTaskCount / 16 * level;
  }

  private boolean hasReserve(String function) {
    return isBelow(SMALL_FUNCTION_LEVEL)
        && workers.getFunction(function).getStaleCount() < maxTaskCount / 16;
  }

  void tick() {
    budgets.setTaskCount(term.shard(), tasks.getAll().size());
    maxTaskCount = budgets.getMaxTaskCount(term.shard());
    queueStep();
  }

  void stop() {
    budgets.setTaskCount(term.shard(), 0);
  }

  private void queueStep() {
    if (Iterables.any(
        Iterables.concat(passFunctions, skippedFunctions),
        function -> isBelow(PASS_LEVEL) || hasReserve(function))) {
      step.queueRun();
    }
  }

  private void scanPage() {
    if (cursor == 0) {
      passFunctions = skippedFunctions;
      skippedFunctions = new LinkedHashSet<>();
    }
    // A pass pauses when it has filled its level, so this page exceeds that by at most its size.
    boolean hasRoom = isBelow(PASS_LEVEL);
    LongArrayList page = new LongArrayList();
    cursor = term.store().getTable().collectPage(cursor, PAGE_SIZE, page);
    for (FactRecord record : term.log().getAllLatest(page)) {
      if (hasRoom) {
        tasks.ensureTask(record, StaleFinder.UNKNOWN_KEY);
      } else {
        ensureTask(record, StaleFinder.UNKNOWN_KEY, PASS_LEVEL);
      }
    }
    if (cursor == 0) {
      passFunctions = Set.of();
    }
    finder.setHasSkippedFacts(cursor != 0 || !skippedFunctions.isEmpty());
    queueStep();
  }
}
