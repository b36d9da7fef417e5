package dev.factd.client;

import java.util.concurrent.TimeUnit;

/**
 * Spaces small batches of lookups by a third of their latency, which bounds the packet rate on a
 * slow or congested network. I/O thread only. See journal/scale.md.
 */
final class LookupPacing {
  /** Batches of this many lookups for each node are never delayed. */
  private static final int FULL_BATCH_COUNT = 16;

  /** A client with this many lookups in flight is paced on any network. */
  private static final int BUSY_PENDING_COUNT = 16;

  // The I/O thread's timers resolve no shorter interval.
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private long latencyNanos;
  private long sentNanos = System.nanoTime();

  /** The estimate rises slowly and falls quickly, so that waits for repairs hardly change it. */
  void recordLatency(long sampleNanos) {
    long errorNanos = Math.min(sampleNanos - latencyNanos, MIN_INTERVAL_NANOS);
    latencyNanos += errorNanos / (errorNanos < 0 ? 8 : 16);
  }

  void recordSend(long nowNanos) {
    sentNanos = nowNanos;
  }

  /** Returns how long {@code lookupCount} unsent lookups should wait for more. */
  long getDelayNanos(int lookupCount, int pendingCount, int nodeCount, long nowNanos) {
    long floorNanos = pendingCount >= BUSY_PENDING_COUNT ? MIN_INTERVAL_NANOS : 0;
    long intervalNanos = Math.max(floorNanos, Math.min(latencyNanos / 3, MAX_INTERVAL_NANOS));
    return intervalNanos < MIN_INTERVAL_NANOS || lookupCount >= FULL_BATCH_COUNT * nodeCount
        ? 0
        : Math.max(0, sentNanos + intervalNanos - nowNanos);
  }
}
