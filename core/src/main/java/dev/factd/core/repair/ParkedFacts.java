package dev.factd.core.repair;

import static dev.factd.core.table.RowTable.NO_ROW;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.InputWatches;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Resumes the PARKED status rows: when an input changes, a hint times out, or a caller asks. */
final class ParkedFacts {
  private static final int STEP_SIZE = 1024;
  private static final int PAGE_SIZE = 256;
  private static final long NO_CURSOR = -1;
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderTerm term;
  private final Backlog backlog;
  private final StatusRows rows;
  private final InputWatches watches;
  private final TaskLoader loader;
  private final TaskTable tasks;
  private final InputWaits waits;
  private final CoalescedTask step;
  private long cursor;
  private long passNanos;
  private long seenDefinableRevision;
  // The next page of the rows that may wait for an input with a newly enabled prefix.
  private long definableCursor = NO_CURSOR;

  ParkedFacts(
      LeaderTerm term, Backlog backlog, TaskLoader loader, TaskTable tasks, InputWaits waits) {
    this.term = term;
    this.backlog = backlog;
    this.rows = backlog.getRows();
    this.watches = backlog.getWatches();
    this.loader = loader;
    this.tasks = tasks;
    this.waits = waits;
    this.step = new CoalescedTask(term.loop(), this::queueReadersOfChangedInputs);
    this.passNanos = term.loop().getNanoTime();
  }

  void queueReadersOfChangedInputs() {
    for (int count = 0; count < STEP_SIZE; count++) {
      int edge = watches.findChangedEdge();
      if (edge == NO_ROW) {
        return;
      }
      int row = watches.getReader(edge);
      if (!watches.isInputFailed(rows.getFirstEdge(row))) {
        backlog.setFlags(row, rows.getFlags(row) & ~StatusRows.FAILED);
      }
      queueParkedRow(row);
    }
    step.queueRun();
  }

  private void queueParkedRow(int row) {
    recordUnblocking(row);
    backlog.queueRow(row, backlog.getKey(row).rank().toCoarse(true, false));
    tasks.publishStatus(rows.getHash(row));
  }

  /** Once define on read has a new prefix, a run may define the input that its fact waits for. */
  void queueReadersOfDefinableInputs() {
    long revision = term.evidence().getSystemRecords().getDefinableRevision();
    if (revision != seenDefinableRevision) {
      seenDefinableRevision = revision;
      definableCursor = rows.countRowsWithFlag(StatusRows.INPUT_UNDEFINED) > 0 ? 0 : NO_CURSOR;
      waits.recheckUndefinedInputs();
    }
    if (definableCursor == NO_CURSOR) {
      return;
    }
    LongArrayList hashes = new LongArrayList();
    long nextCursor = backlog.collectPage(definableCursor, STEP_SIZE, hashes);
    definableCursor = nextCursor == 0 ? NO_CURSOR : nextCursor;
    for (long hash : hashes) {
      int row = findParkedRow(hash);
      if (row != NO_ROW && rows.hasFlag(row, StatusRows.INPUT_UNDEFINED)) {
        queueParkedRow(row);
      }
    }
  }

  /** Call before a PARKED row is queued. See {@link TaskTable#recordUnblocking}. */
  void recordUnblocking(int row) {
    if (rows.hasFlag(row, StatusRows.INPUT_BLOCKED) && !waitsForHint(row)) {
      backlog.setFlags(row, rows.getFlags(row) | StatusRows.UNLOGGED_RUNS);
      tasks.getUnblockedFacts().recordReader(rows.getStaleNanos(row));
    }
  }

  /** Returns the row of the fact if it is PARKED, or else {@code NO_ROW}. */
  int findParkedRow(long factHash) {
    int row = backlog.findRow(factHash);
    return row != NO_ROW && rows.getFirstEdge(row) != NO_ROW ? row : NO_ROW;
  }

  /** Returns the keys of the inputs that the fact waits for, as far as its record names them. */
  List<String> listInputKeys(int row, FactRecord record) {
    Long2ObjectMap<InputRef> inputsByHash = new Long2ObjectOpenHashMap<>();
    Objects.requireNonNullElse(
            OutcomeLog.decodeHints(record, RunOutcomes.getOutcome(record)), record.getInputs())
        .forEach(input -> inputsByHash.put(input.getHash(), input));
    List<String> keys = new ArrayList<>();
    for (int edge = rows.getFirstEdge(row);
        edge != NO_ROW && inputsByHash.containsKey(watches.getInputHash(edge));
        edge = watches.getNextEdge(edge)) {
      keys.add(inputsByHash.get(watches.getInputHash(edge)).getKeyText());
    }
    return keys;
  }

  boolean waitsForHint(int row) {
    return rows.hasFlag(row, StatusRows.INPUT_IS_HINT);
  }

  int getInputShard(int row) {
    return watches.getInputShard(rows.getFirstEdge(row));
  }

  /** Gives the fact a task now, which needs no slot to request its required inputs again. */
  Task resumeFact(int row, FactRecord record) {
    Task task = loader.loadTask(row, record);
    if (task.attempt != null && task.attempt.isRestored) {
      // The input may continue before the task has requested it again.
      tasks.recordUnblocking(task);
      List<InputRef> facts = new ArrayList<>(task.attempt.requestedInputs);
      facts.removeIf(input -> !input.isFact());
      waits.startWait(task, facts, false);
    } else {
      tasks.enqueue(task, true);
    }
    return task;
  }

  /** Lets the fact run without its input, if that is only a hint. */
  void skipHint(int row, FactRecord record) {
    if (waitsForHint(row)) {
      waits.skipMissingInputs(loader.loadTask(row, record));
    }
  }

  /** Visits a page of rows, and passes the facts that may wait in a cycle to {@code prober}. */
  void checkWaits(long now, LongConsumer prober) {
    if (cursor == 0) {
      if (backlog.getParkedCount() == 0 || now - passNanos < PASS_INTERVAL_NANOS) {
        return;
      }
      passNanos = now;
    }
    LongArrayList hashes = new LongArrayList();
    cursor = backlog.collectPage(cursor, PAGE_SIZE, hashes);
    for (long hash : hashes) {
      int row = findParkedRow(hash);
      if (row == NO_ROW || rows.hasFlag(row, StatusRows.FAILED | StatusRows.INPUT_UNDEFINED)) {
        continue;
      }
      if (waitsForHint(row)
          && !rows.hasFlag(row, StatusRows.WAIT_CERTAIN)
          && now - rows.getParkedNanos(row) >= InputWaits.HINT_TIMEOUT_NANOS) {
        skipHint(row, Objects.requireNonNull(term.log().getLatest(hash)));
      } else {
        prober.accept(hash);
      }
    }
  }
}
