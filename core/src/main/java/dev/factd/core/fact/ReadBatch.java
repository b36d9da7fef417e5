package dev.factd.core.fact;

import org.jspecify.annotations.Nullable;

/** Overlaps the cache misses of reads from several stores. One thread uses an instance. */
public final class ReadBatch {
  /** As many reads as a core can have in flight. */
  public static final int CAPACITY = 16;

  private final @Nullable FactStore[] stores;
  private final long[] hashes;
  private int size;

  public ReadBatch(int expectedSize) {
    stores = new FactStore[Math.min(expectedSize, CAPACITY)];
    hashes = new long[stores.length];
  }

  public boolean isFull() {
    return size == hashes.length;
  }

  public void add(@Nullable FactStore store, long hash) {
    stores[size] = store;
    hashes[size++] = hash;
  }

  /** Starts to load the added records into the cache, and empties the batch. */
  public void prefetch() {
    for (int index = 0; index < size; index++) {
      FactStore store = stores[index];
      if (store != null) {
        store.getTable().prefetchSlot(hashes[index]);
      }
    }
    for (int index = 0; index < size; index++) {
      FactStore store = stores[index];
      if (store != null) {
        store.getTable().prefetchRecord(hashes[index]);
      }
    }
    size = 0;
  }
}
