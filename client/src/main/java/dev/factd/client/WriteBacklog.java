package dev.factd.client;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures how far the link and the cluster are behind the writes of one client. Thread-safe.
 *
 * <p>A held write is unanswered, but has reached its node. So the limit for the bytes in transit is
 * small, and those for all unfinished writes are large. gRPC's flow control cannot replace the
 * former: its window and the socket buffers take megabytes.
 */
final class WriteBacklog {
  static final int MAX_UNRECEIVED_BYTES = 256 << 10;
  static final int MAX_UNFINISHED_BYTES = 16 << 20;
  private static final int MAX_UNFINISHED_COUNT = 16_384;

  private final int maxUnfinishedCount;
  private final AtomicInteger unfinishedCount = new AtomicInteger();
  private final AtomicLong unfinishedBytes = new AtomicLong();

  // Positions in the concatenation of all submitted writes.
  private final AtomicLong submittedOffset = new AtomicLong();
  private final AtomicLong receivedOffset = new AtomicLong();

  WriteBacklog(int maxPendingCount) {
    maxUnfinishedCount = Math.min(MAX_UNFINISHED_COUNT, maxPendingCount / 2);
  }

  /**
   * Sets a missing {@code endOffset} of {@code write}, and returns the size of all unfinished
   * writes.
   */
  long addWrite(PendingWrite write) {
    if (write.endOffset == 0) {
      write.endOffset = submittedOffset.addAndGet(write.byteCount + WritePipeline.ID_BYTES);
    }
    unfinishedCount.incrementAndGet();
    return unfinishedBytes.addAndGet(write.byteCount);
  }

  void removeWrite(PendingWrite write) {
    unfinishedCount.decrementAndGet();
    unfinishedBytes.addAndGet(-write.byteCount);
  }

  /** A node has read the write that ends at {@code offset}. That counts for earlier ones too. */
  void recordReceipt(long offset) {
    receivedOffset.accumulateAndGet(offset, Math::max);
  }

  int getUnfinishedCount() {
    return unfinishedCount.get();
  }

  boolean isFull() {
    return submittedOffset.get() - receivedOffset.get() >= MAX_UNRECEIVED_BYTES
        || unfinishedBytes.get() >= MAX_UNFINISHED_BYTES
        || unfinishedCount.get() >= maxUnfinishedCount;
  }
}
