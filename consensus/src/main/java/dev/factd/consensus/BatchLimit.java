package dev.factd.consensus;

/**
 * The size at which a batch of operations ends its log entry, and a batch of entries its append
 * request. Each group has several such batches in memory, so their size depends on the heap. See
 * journal/bugs/catch-up-exhausts-full-heap.md.
 */
public final class BatchLimit {
  private static final long MIN_LARGE_HEAP_BYTES = 2L << 30;
  private static final int LARGE_HEAP_BATCH_BYTES = 1 << 20;

  /**
   * A request can have two batches of operations, and ZGC allocates an array above 256 KiB in a
   * separate page of up to 1/32 of the heap. A leader delays the response to a request below 4 *
   * {@link ConsensusGroup#LEARNER_BATCH_BYTES}, so the requests of a catch-up must be larger.
   */
  private static final int SMALL_HEAP_BATCH_BYTES = 96 << 10;

  private BatchLimit() {}

  public static int selectBytes(long heapBytes) {
    return isSmallHeap(heapBytes) ? SMALL_HEAP_BATCH_BYTES : LARGE_HEAP_BATCH_BYTES;
  }

  public static boolean isSmallHeap(long heapBytes) {
    return heapBytes < MIN_LARGE_HEAP_BYTES;
  }
}
