package dev.factd.core.fact;

import dev.factd.core.table.RecordTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Overlaps the cache misses of reads from several stores. One thread uses an instance. */
public final class ReadBatch {
  /** A few times as many reads as a core can have in flight. */
  public static final int CAPACITY = 64;

  private final RecordTable[] tables;
  private final long[] hashes;
  private int addedCount;
  private int size;

  public ReadBatch(int expectedSize) {
    tables = new RecordTable[Math.min(expectedSize, CAPACITY)];
    hashes = new long[tables.length];
  }

  public boolean isFull() {
    return addedCount == hashes.length;
  }

  public void add(@Nullable FactStore store, long hash) {
    addedCount++;
    if (store != null) {
      tables[size] = store.getTable();
      hashes[size++] = hash;
    }
  }

  /** Starts to load the added records into the cache, and empties the batch. */
  public void prefetch() {
    RecordTable.prefetchAll(tables, hashes, size);
    // A replaced store must not stay reachable.
    Arrays.fill(tables, 0, size, null);
    addedCount = 0;
    size = 0;
  }
}
