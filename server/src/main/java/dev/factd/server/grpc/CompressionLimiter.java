package dev.factd.server.grpc;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.consensus.StateMachine;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Limits how many captures of a backup are compressed at once. Thread-safe. */
final class CompressionLimiter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int HEAP_DIVISOR = 32;

  /** More than the buffers of a compression take. */
  private static final long MIN_SHARE_BYTES = 1 << 20;

  private final Semaphore permits;
  private final long maxRetainedBytes;
  private final AtomicInteger waiterCount = new AtomicInteger();

  CompressionLimiter(int permitCount, long heapBytes) {
    permits = new Semaphore(permitCount);
    maxRetainedBytes = heapBytes / HEAP_DIVISOR;
  }

  /**
   * Waits for a permit, or until {@code snapshot} retains more than its share of memory. Returns
   * the action that the caller runs after the compression.
   */
  Runnable waitForAdmission(StateMachine.Snapshot snapshot) {
    waiterCount.incrementAndGet();
    try {
      while (!Uninterruptibles.tryAcquireUninterruptibly(permits, POLL_INTERVAL)) {
        long shareBytes = Math.max(MIN_SHARE_BYTES, maxRetainedBytes / waiterCount.get());
        if (snapshot.getRetainedBytes() + snapshot.getRetainedOffHeapBytes() > shareBytes) {
          return () -> {};
        }
      }
      return permits::release;
    } finally {
      waiterCount.decrementAndGet();
    }
  }
}
