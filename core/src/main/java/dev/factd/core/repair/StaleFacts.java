package dev.factd.core.repair;

import static dev.factd.core.table.RowTable.NO_ROW;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordView;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.RowList.Rank;
import dev.factd.core.repair.RowList.State;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.policy.RepairPolicy;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.FunctionTable;
import dev.factd.core.wire.RunOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes and priorities to the stale facts of a shard. Invariant: each stale fact that the
 * leader has found has either a task or a status row.
 */
final class StaleFacts {
  private static final int MAX_UPDATED_ROWS_PER_TICK = 4096;

  private final LeaderTerm term;
  private final SegmentStore segments;
  private final CauseTable causes;
  private final FunctionTable functions;
  private final TaskTable tasks;
  private final Backlog backlog;
  private final StatusRows rows;
  private final TaskLoader loader;
  private final TaskWindow window;
  private final ParkedFacts parkedFacts;
  private boolean mayHaveReplacedRows;

  StaleFacts(
      LeaderTerm term,
      CauseTable causes,
      FunctionTable functions,
      TaskTable tasks,
      Backlog backlog,
      TaskLoader loader,
      TaskWindow window,
      ParkedFacts parkedFacts) {
    this.term = term;
    this.segments = term.store().getSegments();
    this.causes = causes;
    this.functions = functions;
    this.tasks = tasks;
    this.backlog = backlog;
    this.rows = backlog.getRows();
    this.loader = loader;
    this.window = window;
    this.parkedFacts = parkedFacts;
    tasks
        .getGuardRecheck()
        .setListeners(
            () -> {
              tasks.queueGuardedTasks();
              backlog.queueGuardedLists();
            },
            this::queueGuardedFact,
            this::getCount);
  }

  private void queueGuardedFact(long factHash) {
    Task task = tasks.get(factHash);
    if (task != null && task.state == Task.State.GUARDED) {
      tasks.enqueue(task, false);
    } else if (hasGuardedRow(factHash)) {
      int row = backlog.findRow(factHash);
      backlog.queueRow(row, backlog.getKey(row).rank());
    }
  }

  int getCount() {
    return tasks.getAll().size() + backlog.getRowCount();
  }

  boolean containsFact(long factHash) {
    return tasks.get(factHash) != null || backlog.findRow(factHash) != NO_ROW;
  }

  void prefetchRow(long factHash) {
    backlog.prefetchRow(factHash);
  }

  /** The index has no fact that has never run, so no search finds those that wait for a worker. */
  void queueFactsOfReplacedVersions() {
    for (FunctionState function : functions.listReplacedVersions()) {
      tasks.onWorkerAvailable(function);
      backlog.onWorkerAvailable(function);
      mayHaveReplacedRows = true;
    }
    for (Task task : tasks.getAll()) {
      if (task.isQueued() && functions.isReplaced(task.function)) {
        updateFunction(task.hash);
      }
    }
  }

  /** Takes some READY rows of replaced versions out of the queue of those versions' workers. */
  void updateReplacedRows() {
    if (!mayHaveReplacedRows) {
      return;
    }
    int budget = MAX_UPDATED_ROWS_PER_TICK;
    for (RowList list : List.copyOf(backlog.getLists())) {
      if (list.key.state() == State.READY && functions.isReplaced(list.key.function())) {
        for (; budget > 0 && list.rowCount > 0; budget--) {
          updateFunction(rows.getHash(backlog.getFirstRow(list)));
        }
      }
    }
    mayHaveReplacedRows = budget == 0;
  }

  boolean isFailed(long factHash) {
    Task task = tasks.get(factHash);
    int row = backlog.findRow(factHash);
    return task != null
        ? task.getFailure() != null
        : row != NO_ROW && rows.hasFlag(row, StatusRows.FAILED);
  }

  @Nullable String findFailure(FactRecord record) {
    Task task = tasks.get(record.getHash());
    if (task != null) {
      return task.getFailure();
    }
    return isFailed(record.getHash()) ? RunOutcomes.getOutcome(record).getFailure() : null;
  }

  /** Removes the fact's status row, if it has one. */
  void removeRow(long factHash) {
    int row = backlog.findRow(factHash);
    if (row != NO_ROW) {
      backlog.removeRow(row);
    }
  }

  LongArrayList copyHashes() {
    LongArrayList hashes = tasks.copyHashes();
    var _ = backlog.collectPage(0, backlog.getRowCount(), hashes);
    return hashes;
  }

  /**
   * Adds the fact if its latest {@code record} is stale, and ends an attempt whose inputs have
   * changed. {@code changedKeyHint} is the key that has probably changed.
   */
  void checkFact(RecordView record, long changedKeyHint) {
    Task task = tasks.get(record.getHash());
    if (task != null) {
      tasks.dropStaleAttempt(task);
      return;
    }
    int row = backlog.findRow(record.getHash());
    if (row == NO_ROW) {
      if (!term.store().isCurrent(record, changedKeyHint)) {
        addFact(record, changedKeyHint);
      }
    } else if (rows.hasFlag(row, StatusRows.HAS_ATTEMPT)) {
      RunOutcome outcome = RunOutcomes.getOutcome(record);
      if (RunOutcomes.hasCurrentRun(outcome, segments)) {
        return;
      }
      if (hasGuardedRow(record.getHash()) && !rows.hasFlag(row, StatusRows.FAILED)) {
        backlog.setFlags(row, rows.getFlags(row) & ~StatusRows.HAS_ATTEMPT);
        tasks.recordGuardedChange();
      } else {
        queueRow(row, record, changedKeyHint, StatusRows.HAS_ATTEMPT | StatusRows.FAILED);
      }
    }
  }

  /** Like {@link #checkFact}, after a change of a key that the fact may depend on. */
  void checkDependent(RecordView record, long changedKeyHint) {
    if (!CauseTable.isKey(changedKeyHint)) {
      updateFunction(record.getHash());
    }
    checkFact(record, changedKeyHint);
    if (hasGuardedRow(record.getHash())) {
      tasks.recordGuardedChange();
      tasks.recordKeyChange(changedKeyHint, record.getHash());
    }
    int row = backlog.getParkedCount() == 0 ? NO_ROW : parkedFacts.findParkedRow(record.getHash());
    if (row == NO_ROW) {
      return;
    }
    backlog.setFlags(row, rows.getFlags(row) & ~StatusRows.WAIT_CERTAIN);
    if (!rows.hasFlag(row, StatusRows.INPUT_BLOCKED)) {
      return;
    }
    Closure reads = RunOutcomes.getReads(RunOutcomes.getOutcome(record));
    if (!segments.isCurrent(reads)) {
      if (tasks.hasChangedDefinition(reads)) {
        parkedFacts.recordUnblocking(row);
      }
      queueRow(row, record, changedKeyHint, StatusRows.FAILED);
    }
  }

  private boolean hasGuardedRow(long factHash) {
    int row = term.evidence().getSystemRecords().hasGuard() ? backlog.findRow(factHash) : NO_ROW;
    return row != NO_ROW && backlog.getKey(row).state() == State.GUARDED;
  }

  /** Gives the fact's task or row the version that its bucket now has. */
  private void updateFunction(long factHash) {
    Task task = tasks.get(factHash);
    int row = task == null ? backlog.findRow(factHash) : NO_ROW;
    if (task != null && task.state != Task.State.LEASED) {
      FunctionState required = functions.selectFunction(task.function, factHash);
      if (!required.equals(task.function)) {
        boolean wasQueued = task.isQueued();
        tasks.setFunction(task, required);
        if (wasQueued) {
          // Its entry may be behind a task that needs the busy workers of the other version.
          tasks.enqueue(task, task.isExpedited);
        }
      }
    } else if (row != NO_ROW) {
      FunctionState required = functions.selectFunction(backlog.getKey(row).function(), factHash);
      if (!required.equals(backlog.getKey(row).function())) {
        backlog.setFunction(row, required);
      }
    }
  }

  private void queueRow(int row, RecordView record, long changedKeyHint, int clearedFlags) {
    backlog.setFlags(row, rows.getFlags(row) & ~clearedFlags);
    boolean wasBlocked = backlog.getKey(row).rank().wasBlocked();
    backlog.queueRow(row, createRank(record, findCause(record, changedKeyHint), false, wasBlocked));
    tasks.publishStatus(record.getHash());
  }

  /**
   * Notes a change for a READY row, so that the key's next write is held. Returns false if the fact
   * has no such row, or its record must be checked too.
   */
  boolean recordChange(long factHash, long changedHash) {
    int row = backlog.findRow(factHash);
    if (row == NO_ROW || backlog.getKey(row).state() != State.READY) {
      return false;
    }
    causes.recordChange(changedHash, backlog.getKey(row).rank().cause());
    return !rows.hasFlag(row, StatusRows.HAS_ATTEMPT);
  }

  /** Returns a new task for a READY row that may be starved, since only tasks count misses. */
  @Nullable Task loadOverdueFact(long factHash) {
    int row = backlog.findRow(factHash);
    if (row == NO_ROW
        || backlog.getKey(row).state() != State.READY
        || term.loop().getNanoTime() - rows.getStaleNanos(row) < StarvedTasks.MAX_QUEUED_NANOS
        || window.isHalfFull()) {
      return null;
    }
    return loadFact(row);
  }

  private void addFact(RecordView record, long changedKeyHint) {
    Cause cause = findCause(record, changedKeyHint);
    FunctionState function = functions.selectFunction(record.getFunction(), record.getHash());
    long now = term.loop().getNanoTime();
    int flags = record.hasStaleMark() ? computeOutcomeFlags(RunOutcomes.getOutcome(record)) : 0;
    flags |= Task.isMarked(record) ? StatusRows.MARKED : 0;
    if (!record.hasValue() && changedKeyHint != StaleFinder.DEFINITION_KEY) {
      flags |= StatusRows.UNLOGGED_RUNS;
    }
    // A small change starts all its facts at once, and needs no rows.
    if (tasks.isAwaited(record.getHash())
        || (cause.taskCount < Cause.MAX_SMALL_TASK_COUNT && !window.isHalfFull())) {
      Task task = new Task(record, function, cause, now);
      task.readLevel = tasks.getReadLevel(task.hash);
      loader.addTask(task, record, flags);
      tasks.enqueue(task, false);
    } else {
      Rank rank = createRank(record, cause, (flags & StatusRows.FAILED) != 0, false);
      backlog.addRow(record.getHash(), now, flags, new RowList.Key(State.READY, function, rank, 0));
    }
  }

  private int computeOutcomeFlags(RunOutcome outcome) {
    if (!RunOutcomes.hasCurrentRun(outcome, segments)) {
      return 0;
    }
    boolean isFailed = outcome.hasFailure() && segments.isCurrent(RunOutcomes.getReads(outcome));
    return StatusRows.HAS_ATTEMPT | (isFailed ? StatusRows.FAILED : 0);
  }

  private Cause findCause(RecordView record, long changedKeyHint) {
    // The reverse index also yields facts that another key made stale.
    boolean isSharedCause =
        changedKeyHint != StaleFinder.UNKNOWN_KEY && !CauseTable.isKey(changedKeyHint);
    return causes.selectCause(
        isSharedCause ? changedKeyHint : record.findCause(changedKeyHint, term.evidence()));
  }

  private Rank createRank(RecordView record, Cause cause, boolean isRetry, boolean wasBlocked) {
    return new Rank(
        cause,
        Math.min(record.getDepth(), RepairPolicy.MAX_DEPTH),
        tasks.getReadLevel(record.getHash()),
        false,
        isRetry,
        cause.isChurning,
        cause.version,
        cause.isChurning ? Task.computeInputHashBucket(record, true) : 0,
        wasBlocked);
  }

  /** Call after {@link #checkFact}. */
  void raisePriority(long factHash, int readLevel, boolean isExpedited) {
    Task task = tasks.get(factHash);
    if (task != null) {
      tasks.raisePriority(task, readLevel, isExpedited);
      return;
    }
    int row = backlog.findRow(factHash);
    if (row == NO_ROW || backlog.getKey(row).state() != State.READY) {
      return;
    }
    Rank rank = backlog.getKey(row).rank();
    if (readLevel > rank.readLevel() || (isExpedited && !rank.isExpedited())) {
      Rank raised = isExpedited ? rank.toRequested() : rank;
      backlog.queueRow(row, raised.withReadLevel(Math.max(readLevel, rank.readLevel())));
    }
  }

  /** An awaited fact has a task, which passes the priority on to its inputs. */
  void updateWaiterCount(long factHash, int delta) {
    int row = delta > 0 ? backlog.findRow(factHash) : NO_ROW;
    tasks.updateWaiterCount(factHash, delta);
    if (row != NO_ROW) {
      loadFact(row);
    }
  }

  /** Replaces the row by a task in the same state. */
  Task loadFact(int row) {
    FactRecord record = Objects.requireNonNull(term.log().getLatest(rows.getHash(row)));
    RowList.Key key = backlog.getKey(row);
    if (key.state() == State.PARKED) {
      return parkedFacts.resumeFact(row, record);
    }
    Task task = loader.loadTask(row, record);
    if (key.state() == State.NO_WORKER) {
      tasks.waitForWorker(task);
    } else if (key.state() == State.GUARDED) {
      tasks.setState(task, Task.State.GUARDED);
    } else if (key.state() == State.BACKOFF && task.attempt != null) {
      tasks.backOffUntil(task, key.dueNanos());
    } else {
      task.staleRevision = key.rank().staleRevision();
      tasks.enqueue(task, task.isExpedited);
    }
    return task;
  }
}
