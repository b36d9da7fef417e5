package dev.factd.core.repair;

import static dev.factd.core.table.RowTable.NO_ROW;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.factd.core.repair.RowList.Rank;
import dev.factd.core.repair.RowList.State;
import dev.factd.core.repair.input.InputWatches;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.table.LongTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The stale facts that have no task. Each has a {@link StatusRows status row} in one {@link
 * RowList}. Only the lists are on the heap, and their number is bounded.
 */
final class Backlog {
  private static final int MIN_LIST_LIMIT = 128;
  private static final int TASKS_PER_LIST = 8;
  private static final int MAX_EMPTY_TABLE_BYTES = 16 << 10;

  private final CauseTable causes;
  private final RepairWatermark watermark;
  private final TaskQueue queue;
  private final InputWatches watches;
  private final LongSupplier windowSize;
  private final StatusRows rows = new StatusRows();
  private LongTable rowsByHash = new LongTable(0);
  private final Int2ObjectMap<RowList> listsByHead = new Int2ObjectLinkedOpenHashMap<>();
  // The lists that take further rows.
  private final Map<RowList.Key, RowList> listsByKey = new HashMap<>();
  private final SetMultimap<FunctionState, RowList> listsWithoutWorker =
      LinkedHashMultimap.create();
  private final TreeSet<RowList> backoffLists =
      new TreeSet<>(
          (first, second) ->
              first.key.dueNanos() != second.key.dueNanos()
                  ? Long.signum(first.key.dueNanos() - second.key.dueNanos())
                  : Integer.compare(first.head, second.head));
  private int parkedCount;

  Backlog(
      CauseTable causes,
      RepairWatermark watermark,
      TaskQueue queue,
      InputWatches watches,
      LongSupplier windowSize) {
    this.causes = causes;
    this.watermark = watermark;
    this.queue = queue;
    this.watches = watches;
    this.windowSize = windowSize;
  }

  StatusRows getRows() {
    return rows;
  }

  InputWatches getWatches() {
    return watches;
  }

  int getRowCount() {
    return rowsByHash.getSize();
  }

  int getParkedCount() {
    return parkedCount;
  }

  long getMemoryBytes() {
    return rows.table.getMemoryBytes() + rowsByHash.getMemoryBytes();
  }

  /** Returns {@link dev.factd.core.table.RowTable#NO_ROW} if the fact has none. */
  int findRow(long factHash) {
    return (int) rowsByHash.get(factHash);
  }

  /** See {@link LongTable#prefetch}. */
  void prefetchRow(long factHash) {
    rowsByHash.prefetch(factHash);
  }

  /** See {@link LongTable#collectPage}. */
  long collectPage(long cursor, int count, LongList factHashes) {
    return rowsByHash.collectPage(cursor, count, factHashes);
  }

  RowList.Key getKey(int row) {
    return listsByHead.get(rows.getListHead(row)).key;
  }

  Collection<RowList> getLists() {
    return listsByHead.values();
  }

  int getFirstRow(RowList list) {
    return rows.table.getNext(list.head);
  }

  int addRow(long factHash, long staleNanos, int flags, RowList.Key key) {
    int row = rows.allocateRow(factHash, staleNanos);
    rowsByHash.put(factHash, row);
    appendRow(row, key);
    key.function().addStaleCount(1);
    setFlags(row, flags);
    countUnmarkedRow(row, 1);
    return row;
  }

  private void countUnmarkedRow(int row, int delta) {
    watermark.countUnmarkedFact(
        rows.getStaleNanos(row), rows.hasFlag(row, StatusRows.MARKED) ? 0 : delta);
  }

  void removeRow(int row) {
    countUnmarkedRow(row, -1);
    setFlags(row, 0);
    removeEdges(row);
    RowList list = listsByHead.get(rows.getListHead(row));
    list.key.function().addStaleCount(-1);
    rowsByHash.remove(rows.getHash(row));
    rows.table.freeRow(row);
    addRowCount(list, -1);
    if (rowsByHash.getSize() == 0 && rowsByHash.getMemoryBytes() > MAX_EMPTY_TABLE_BYTES) {
      rowsByHash = new LongTable(0);
    }
  }

  /** Makes the row READY. */
  void queueRow(int row, Rank rank) {
    removeEdges(row);
    setFlags(row, rows.getFlags(row) & ~StatusRows.WAIT_FLAGS);
    RowList previous = listsByHead.get(rows.getListHead(row));
    appendRow(row, new RowList.Key(State.READY, previous.key.function(), rank, 0));
    addRowCount(previous, -1);
  }

  /** Gives the row another version of its function. A row that lacked a worker becomes READY. */
  void setFunction(int row, FunctionState function) {
    RowList previous = listsByHead.get(rows.getListHead(row));
    RowList.Key key = previous.key;
    int flags = rows.getFlags(row);
    setFlags(row, flags & ~StatusRows.FAILED);
    key.function().addStaleCount(-1);
    RowList.State state =
        key.state() == RowList.State.NO_WORKER ? RowList.State.READY : key.state();
    appendRow(row, new RowList.Key(state, function, key.rank(), key.dueNanos()));
    addRowCount(previous, -1);
    function.addStaleCount(1);
    setFlags(row, flags);
    rows.clearCrashedAttempts(row);
  }

  void setFlags(int row, int flags) {
    int failedDelta = (flags & StatusRows.FAILED) - (rows.getFlags(row) & StatusRows.FAILED);
    if (failedDelta != 0) {
      getKey(row).function().addFailedCount(Integer.signum(failedDelta));
    }
    rows.setFlags(row, flags);
  }

  private void removeEdges(int row) {
    watches.removeEdges(rows.getFirstEdge(row));
    rows.setFirstEdge(row, NO_ROW);
  }

  private void appendRow(int row, RowList.Key key) {
    RowList list = listsByKey.get(key);
    if (list == null) {
      Rank rank = key.rank();
      if (listsByHead.size() >= Math.max(MIN_LIST_LIMIT, windowSize.getAsLong() / TASKS_PER_LIST)) {
        rank = rank.toCoarse(rank.isExpedited(), rank.isRetry());
      }
      list =
          listsByKey.computeIfAbsent(
              new RowList.Key(key.state(), key.function(), rank, key.dueNanos()), this::createList);
    }
    rows.appendRow(list.head, row);
    addRowCount(list, 1);
  }

  private RowList createList(RowList.Key key) {
    RowList list = new RowList(rows.table.allocateRow(), key);
    listsByHead.put(list.head, list);
    switch (key.state()) {
      case READY -> queue.addList(list);
      case NO_WORKER -> listsWithoutWorker.put(key.function(), list);
      case BACKOFF -> backoffLists.add(list);
      case GUARDED, PARKED -> {}
    }
    return list;
  }

  private void addRowCount(RowList list, int delta) {
    RowList.Key key = list.key;
    causes.addTaskCount(key.rank().cause(), delta);
    if (key.state() == State.READY) {
      causes.addActiveCount(key.rank().cause(), delta, key.rank().wasBlocked());
    }
    parkedCount += key.state() == State.PARKED ? delta : 0;
    list.rowCount += delta;
    if (list.rowCount == 0) {
      closeList(list);
      list.queueEntry = null;
      listsByHead.remove(list.head);
      rows.table.freeRow(list.head);
    }
  }

  private void closeList(RowList list) {
    listsByKey.remove(list.key, list);
    if (list.key.state() == State.NO_WORKER) {
      listsWithoutWorker.remove(list.key.function(), list);
    } else if (list.key.state() == State.BACKOFF) {
      backoffLists.remove(list);
    }
  }

  void onWorkerAvailable(FunctionState function) {
    List.copyOf(listsWithoutWorker.get(function)).forEach(this::queueList);
  }

  void queueGuardedLists() {
    getLists().stream()
        .filter(list -> list.key.state() == State.GUARDED)
        .toList()
        .forEach(this::queueList);
  }

  void queueDueLists(long now) {
    while (!backoffLists.isEmpty() && now - backoffLists.first().key.dueNanos() >= 0) {
      queueList(backoffLists.first());
    }
  }

  /** Makes all rows of the list READY, without visiting one. */
  private void queueList(RowList list) {
    closeList(list);
    list.key = new RowList.Key(State.READY, list.key.function(), list.key.rank(), 0);
    causes.addActiveCount(list.key.rank().cause(), list.rowCount, list.key.rank().wasBlocked());
    queue.addList(list);
  }
}
