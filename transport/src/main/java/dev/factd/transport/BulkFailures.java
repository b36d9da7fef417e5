package dev.factd.transport;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Detects a link on which only the bulk lane keeps failing, as on a path that drops large packets.
 * Probes are small, so they do not show that. Thread-safe.
 */
final class BulkFailures {
  private static final int MIN_FAILURE_COUNT = 2;

  /** The link is tried again after this time, which each further failure doubles. */
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_DOUBLING_COUNT = 6;

  /** A node that was paused sees the closed connections within this time. */
  private static final long INTERRUPTION_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The lanes of a link reconnect within this time of each other. */
  private static final long MAX_DISCONNECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private OptionalLong disconnectionNanos = OptionalLong.empty();
  private int failureCount;
  private long retryNanos;
  private OptionalLong interruptionNanos = OptionalLong.empty();

  /** Records that a connection of the bulk lane has closed after its handshake. */
  synchronized void recordFailure(long nowNanos) {
    if (interruptionNanos.isPresent()
        && nowNanos - interruptionNanos.getAsLong() < INTERRUPTION_MARGIN_NANOS) {
      return;
    }
    failureCount++;
    int doublingCount = Math.clamp(failureCount - (long) MIN_FAILURE_COUNT, 0, MAX_DOUBLING_COUNT);
    retryNanos = nowNanos + (MIN_BACKOFF_NANOS << doublingCount);
  }

  /** Call it when the control lane connects: the earlier failures concerned the whole link. */
  synchronized void clear() {
    failureCount = 0;
  }

  /** Records that the whole link is silent. After 3 to 4 s, that closes only an idle bulk lane. */
  synchronized void recordInterruption(long nowNanos) {
    interruptionNanos = OptionalLong.of(nowNanos);
    failureCount = 0;
  }

  /** {@code isDisconnected} is whether the bulk lane is down although the control lane is up. */
  synchronized void recordConnection(boolean isDisconnected, long nowNanos) {
    disconnectionNanos =
        isDisconnected
            ? OptionalLong.of(disconnectionNanos.orElse(nowNanos))
            : OptionalLong.empty();
  }

  synchronized boolean hasFailure() {
    return failureCount > 0;
  }

  synchronized boolean isFailing(long nowNanos) {
    return (failureCount >= MIN_FAILURE_COUNT && nowNanos - retryNanos < 0)
        || nowNanos - disconnectionNanos.orElse(nowNanos) >= MAX_DISCONNECTION_NANOS;
  }
}
