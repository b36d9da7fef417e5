package dev.factd.core.table;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that the open snapshots and backups of one node may take for the records that change
 * before they are written. It is unlimited until the first {@link #update}. Thread-safe.
 */
public final class SnapshotBudget {
  // Up to this, a copy on the heap is preferred: it lets a put reuse the record's cell.
  private static final long PREFERRED_HEAP_BYTES = 1 << 20;

  private final AtomicLong heapBytes = new AtomicLong();
  private final AtomicLong freeOffHeapBytes = new AtomicLong(Long.MAX_VALUE);
  private volatile long maxHeapBytes = Long.MAX_VALUE;
  private volatile boolean isOffHeapExhausted;

  /**
   * Call after each measurement of the node's memory.
   *
   * @param heapLimitBytes the heap that all snapshots together may retain
   * @param offHeapHeadroomBytes what they may add off the heap until the next call
   * @param isExhausted whether even their indexes of changed hashes must stop growing
   */
  public void update(long heapLimitBytes, long offHeapHeadroomBytes, boolean isExhausted) {
    maxHeapBytes = heapLimitBytes;
    freeOffHeapBytes.set(offHeapHeadroomBytes);
    isOffHeapExhausted = isExhausted;
  }

  boolean shouldPreferHeap() {
    return heapBytes.get() < PREFERRED_HEAP_BYTES;
  }

  boolean isOffHeapExhausted() {
    return isOffHeapExhausted;
  }

  boolean tryAcquireOffHeap(long byteCount) {
    return freeOffHeapBytes.get() >= byteCount && freeOffHeapBytes.addAndGet(-byteCount) >= 0;
  }

  /** {@code byteCount} is negative for a release. */
  void addHeapBytes(long byteCount) {
    heapBytes.addAndGet(byteCount);
  }

  boolean isHeapExceeded() {
    return heapBytes.get() > maxHeapBytes;
  }
}
