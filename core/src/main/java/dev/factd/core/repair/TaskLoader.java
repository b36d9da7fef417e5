package dev.factd.core.repair;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordView;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.policy.Repair;
import dev.factd.core.wire.RunOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns status rows into tasks, shortly before their repairs start. */
final class TaskLoader {
  private static final int MAX_BATCH_SIZE = 16;
  private static final int MIN_BATCHES_PER_WINDOW = 64;

  private final LeaderTerm term;
  private final Backlog backlog;
  private final StatusRows rows;
  private final TaskTable tasks;
  private final TaskQueue queue;
  private final InputResolver resolver;
  private final InputReadAhead readAhead;
  private final LongSupplier windowSize;

  TaskLoader(
      LeaderTerm term,
      Backlog backlog,
      TaskTable tasks,
      TaskQueue queue,
      InputResolver resolver,
      InputReadAhead readAhead,
      LongSupplier windowSize) {
    this.term = term;
    this.backlog = backlog;
    this.rows = backlog.getRows();
    this.tasks = tasks;
    this.queue = queue;
    this.resolver = resolver;
    this.readAhead = readAhead;
    this.windowSize = windowSize;
  }

  /** Selects the task that should start next. A list of rows that comes first is loaded. */
  @Nullable Task selectTask() {
    Repair repair = queue.peekRepair();
    while (repair instanceof RowList.QueueEntry entry) {
      queue.getPolicy().recordStart(0);
      loadTasks(entry);
      repair = queue.peekRepair();
    }
    return (Task) repair;
  }

  /** Queues tasks for the first rows of the selected list, and the rest of the list behind them. */
  private void loadTasks(RowList.QueueEntry entry) {
    RowList list = entry.getList();
    int batchSize = Math.clamp(windowSize.getAsLong() / MIN_BATCHES_PER_WINDOW, 1, MAX_BATCH_SIZE);
    LongArrayList hashes = new LongArrayList(batchSize);
    for (int row = backlog.getFirstRow(list);
        row != list.head && hashes.size() < batchSize;
        row = rows.table.getNext(row)) {
      hashes.add(rows.getHash(row));
    }
    List<FactRecord> records = term.log().getAllLatest(hashes);
    hashes.forEach(backlog::prefetchRow);
    // The closures of the inputs have the same keys.
    term.store().prefetchVersions(records);
    resolver.prefetchInputs(records);
    int recordIndex = 0;
    for (int index = 0; index < hashes.size(); index++) {
      int row = backlog.getFirstRow(list);
      if (recordIndex < records.size()
          && records.get(recordIndex).getHash() == hashes.getLong(index)) {
        FactRecord record = records.get(recordIndex++);
        Task task = loadTask(row, record);
        task.record = record;
        task.sourceList = list;
        task.needsOwnFlow = list.needsOwnFlow;
        queue.addTask(task, entry);
      } else {
        backlog.removeRow(row);
      }
    }
    if (list.rowCount > 0) {
      readAhead.advanceList(list, hashes.size());
      queue.addList(list);
    }
  }

  /** Replaces the row by a QUEUED task, which the caller must queue or give another state. */
  Task loadTask(int row, FactRecord record) {
    RowList.Key key = backlog.getKey(row);
    Task task = new Task(record, key.function(), key.rank().cause(), rows.getStaleNanos(row));
    task.readLevel = (byte) key.rank().readLevel();
    task.isExpedited = key.rank().isExpedited();
    task.isRequested = task.isExpedited;
    task.wasBlocked = key.rank().wasBlocked();
    addTask(task, record, rows.getFlags(row));
    rows.restoreCounters(row, task);
    backlog.removeRow(row);
    return task;
  }

  /**
   * Adds a task with the logged outcome of {@code record}. See {@link StatusRows} for the flags.
   */
  void addTask(Task task, RecordView record, int flags) {
    task.mayHaveUnloggedRuns = (flags & StatusRows.UNLOGGED_RUNS) != 0;
    tasks.addTask(task);
    if (record.hasStaleMark()) {
      RunOutcome outcome = RunOutcomes.getOutcome(record);
      tasks.restoreReads(task, outcome, OutcomeLog.decodeHints(record.toRecord(), outcome));
      if ((flags & StatusRows.HAS_ATTEMPT) != 0
          && RunOutcomes.hasCurrentRun(outcome, term.store().getSegments())) {
        boolean isFailed = (flags & StatusRows.FAILED) != 0;
        tasks.restoreAttempt(
            task,
            OutcomeLog.decodeAttempt(outcome, isFailed),
            isFailed ? outcome.getFailure() : null);
      }
    }
  }
}
