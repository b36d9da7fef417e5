package dev.factd.client;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the messages of a client that has many writes in flight, by a small part of their latency.
 * A message costs both ends as much as about ten writes do. It has no thread or clock. See
 * journal/root-thread.md.
 */
final class WritePacer {
  /** With fewer, an interval would collect hardly any further write. */
  static final int MIN_UNFINISHED_COUNT = 64;

  private static final int LATENCY_DIVISOR = 8;

  // The timers of the I/O thread resolve no shorter interval.
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private long sentNanos;
  private long latencyNanos;

  /** Returns how long the unsent writes must still wait, which may be negative. */
  long computeDelayNanos(int unfinishedCount, long timeoutNanos, long nowNanos) {
    long intervalNanos =
        Math.min(Math.min(latencyNanos, timeoutNanos) / LATENCY_DIVISOR, MAX_INTERVAL_NANOS);
    return unfinishedCount < MIN_UNFINISHED_COUNT || intervalNanos < MIN_INTERVAL_NANOS
        ? 0
        : sentNanos + intervalNanos - nowNanos;
  }

  void recordSend(long nowNanos) {
    sentNanos = nowNanos;
  }

  /** Call for a write that the cluster has not held. */
  void recordLatency(long nanos) {
    latencyNanos = nanos;
  }
}
