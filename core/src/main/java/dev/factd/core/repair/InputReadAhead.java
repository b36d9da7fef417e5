package dev.factd.core.repair;

import static dev.factd.core.table.RowTable.NO_ROW;

import dev.factd.core.fact.InputCursor;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.InputFetcher;
import dev.factd.core.repair.input.InputResolver;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Fetches the remote inputs of a long {@link RowList} a few batches before their rows become tasks,
 * so that those start without a wait. See journal/remote-inputs.md.
 */
final class InputReadAhead {
  private static final int CHUNK_ROW_COUNT = 32;
  private static final int MIN_BATCH_ROW_COUNT = 2 * CHUNK_ROW_COUNT;
  private static final int MAX_BATCH_ROW_COUNT = 512;

  // These take about 80 ms at a shard's peak rate, which covers a slow round trip.
  private static final int MIN_BATCHES_AHEAD = 2;

  // After a batch without a missing input, as on a node that has a replica of every shard.
  private static final int SKIPPED_ROW_COUNT = 2048;

  private final LeaderTerm term;
  private final RepairHost host;
  private final Backlog backlog;
  private final StatusRows rows;
  private final InputResolver resolver;
  private final RecordBuffer record = new RecordBuffer();
  private final InputCursor cursor = new InputCursor();
  private final LongArrayList chunkHashes = new LongArrayList();

  InputReadAhead(LeaderTerm term, RepairHost host, Backlog backlog, InputResolver resolver) {
    this.term = term;
    this.host = host;
    this.backlog = backlog;
    this.rows = backlog.getRows();
    this.resolver = resolver;
  }

  /** Call after the first {@code loadedCount} rows of {@code list} have become tasks. */
  void advanceList(RowList list, int loadedCount) {
    ReadAheadPosition position = list.readAheadPosition;
    position.rowCount = Math.max(0, position.rowCount - loadedCount);
    if (position.rowCount <= position.refillRowCount
        && list.rowCount - position.rowCount >= MIN_BATCH_ROW_COUNT) {
      InputFetcher fetcher = host.getInputFetcher();
      if (fetcher != null) {
        fetchBatch(list, position, fetcher);
      }
    }
  }

  private void fetchBatch(RowList list, ReadAheadPosition position, InputFetcher fetcher) {
    int row = backlog.findRow(position.lastHash);
    if (row == NO_ROW || rows.getListHead(row) != list.head) {
      row = list.head;
      position.rowCount = 0;
    }
    long maxInputCount =
        host.getMemoryAdmission().getBudgets().getMaxCacheBytes()
            / InputFetcher.MAX_RECORD_BYTES
            / MIN_BATCHES_AHEAD;
    List<InputRef> inputs = new ArrayList<>();
    LongSet seenHashes = new LongOpenHashSet(MAX_BATCH_ROW_COUNT);
    int batchRowCount = 0;
    while (rows.table.getNext(row) != list.head
        && batchRowCount < (inputs.isEmpty() ? MIN_BATCH_ROW_COUNT : MAX_BATCH_ROW_COUNT)
        && inputs.size() < maxInputCount) {
      chunkHashes.clear();
      while (chunkHashes.size() < CHUNK_ROW_COUNT && rows.table.getNext(row) != list.head) {
        row = rows.table.getNext(row);
        position.lastHash = rows.getHash(row);
        chunkHashes.add(position.lastHash);
      }
      batchRowCount += chunkHashes.size();
      List<InputRef> chunkInputs = listRemoteInputs(seenHashes, maxInputCount - inputs.size());
      resolver.removeCopiedFacts(chunkInputs);
      inputs.addAll(chunkInputs);
    }
    fetcher.fetchInputs(inputs);
    position.rowCount += inputs.isEmpty() ? SKIPPED_ROW_COUNT : batchRowCount;
    position.refillRowCount = inputs.isEmpty() ? 0 : MIN_BATCHES_AHEAD * batchRowCount;
  }

  /** Lists the present chunk's input facts that have no replica on this node, and are not seen. */
  private List<InputRef> listRemoteInputs(LongSet seenHashes, long maxInputCount) {
    List<InputRef> inputs = new ArrayList<>();
    term.store().getTable().prefetchAll(chunkHashes);
    for (int index = 0; index < chunkHashes.size(); index++) {
      if (term.store().readCopy(chunkHashes.getLong(index), record)
          && record.getLength() <= InputFetcher.MAX_RECORD_BYTES) {
        for (cursor.wrap(record); cursor.advance(); ) {
          if (cursor.isFact()
              && inputs.size() < maxInputCount
              && host.getLocalStore(cursor.getShard(host.getShardMap())) == null
              && seenHashes.add(cursor.getHash())) {
            inputs.add(cursor.toRef());
          }
        }
      }
      record.release();
    }
    return inputs;
  }
}
