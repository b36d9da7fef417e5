package dev.factd.core.index;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.table.LongTable;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the postings of a store's records, and keeps them equal to those. It reads no evidence, so
 * the build can start before the node has caught up. One thread at a time uses an instance.
 */
public final class StoreIndexer {
  static final int PAGE_SIZE = 64;

  final FactStore store;
  final ClosureIndex closures = new ClosureIndex();
  private final ClosureBuilder builder = new ClosureBuilder();
  private final RecordBuffer buffer = new RecordBuffer();
  private final LongArrayList page = new LongArrayList();
  private final LongArrayList markedHashes = new LongArrayList();
  private long oldestValidatedRevision = Long.MAX_VALUE;

  // The tags below these cursors have their postings.
  private long segmentCursor;
  private volatile long factCursor;

  public StoreIndexer(FactStore store) {
    this.store = store;
    if (store.getSegments().getTable().getSize() == 0) {
      segmentCursor = LongTable.TAG_LIMIT;
      factCursor = store.getTable().getSize() == 0 ? LongTable.TAG_LIMIT : 0;
    }
  }

  /** Whether every record has its postings. Any thread may call it. */
  boolean isBuilt() {
    return factCursor == LongTable.TAG_LIMIT;
  }

  long getFactCursor() {
    return factCursor;
  }

  /** Every unmarked commit that the build has read was current at this revision. */
  long getOldestValidatedRevision() {
    return oldestValidatedRevision;
  }

  /** Passes on the facts that the build has found without a commit, or with a stale mark. */
  void drainMarkedHashes(LongConsumer consumer) {
    markedHashes.forEach(consumer);
    markedHashes.clear();
    markedHashes.trim(2 * PAGE_SIZE);
  }

  /** Takes a short step for a store that has no replica yet. Returns whether work remains. */
  public boolean prepareIndex() {
    if (isBuilt()) {
      return closures.compact();
    }
    indexPage();
    if (isBuilt()) {
      closures.expectTests(store.getTable().getSize());
    }
    return true;
  }

  /** Requires that the index is not built. */
  void indexPage() {
    if (segmentCursor < LongTable.TAG_LIMIT) {
      RecordTable segments = store.getSegments().getTable();
      segmentCursor = readPage(segments, segmentCursor, PAGE_SIZE / 8, page);
      for (long segmentId : page) {
        Closure segment = new Closure(requireNonNull(segments.get(segmentId)), 0);
        closures.updateSegment(segmentId, segment, 1);
      }
      return;
    }
    long nextCursor = readPage(store.getTable(), factCursor, PAGE_SIZE, page);
    for (int index = 0; index < page.size(); index++) {
      long hash = page.getLong(index);
      checkState(store.readCopy(hash, buffer), "the fact with hash %s has no record", hash);
      updatePostings(hash, null, buffer);
      if (!buffer.isCommitted() || buffer.hasStaleMark()) {
        markedHashes.add(hash);
      } else {
        oldestValidatedRevision = Math.min(oldestValidatedRevision, buffer.getUniqueRevision());
      }
    }
    buffer.release();
    factCursor = nextCursor;
  }

  /** Replaces the content of {@code output}, and starts to load its records. */
  static long readPage(RecordTable table, long cursor, int count, LongArrayList output) {
    output.clear();
    long nextCursor = table.collectPage(cursor, count, output);
    table.prefetchAll(output);
    return nextCursor == 0 ? LongTable.TAG_LIMIT : nextCursor;
  }

  /** See {@link FactStore.Listener#onFactChange}. */
  void updateFact(long hash, @Nullable RecordView previous, @Nullable RecordView next) {
    if (hash >>> 32 < factCursor) {
      updatePostings(hash, previous, next);
    }
  }

  /** See {@link FactStore.Listener#onSegmentChange}. */
  void updateSegment(long segmentId, Closure segment, int delta) {
    if (segmentId >>> 32 < segmentCursor) {
      closures.updateSegment(segmentId, segment, delta);
    }
  }

  private void updatePostings(long hash, @Nullable RecordView previous, @Nullable RecordView next) {
    if (hasKeys(previous) || next == null || next.hasStaleMark()) {
      closures.updateFact(hash, collectKeys(previous), collectKeys(next));
    } else if (next.isCommitted()) {
      closures.addCommit(next);
    }
  }

  private static boolean hasKeys(@Nullable RecordView record) {
    return record != null && (record.isCommitted() || record.hasStaleMark());
  }

  /** Returns the closure of the last commit, merged with what later runs have read. */
  private Closure collectKeys(@Nullable RecordView record) {
    if (record == null || !hasKeys(record)) {
      return Closure.EMPTY;
    }
    if (record.hasStaleMark()) {
      builder.addClosure(RunOutcomes.getReads(RunOutcomes.getOutcome(record)));
    }
    record.addClosureTo(builder);
    return builder.takeClosure();
  }
}
