package dev.factd.consensus.raft;

/**
 * Extends the timeout for a peer that has recently been late and then continued, as the thread of
 * an overloaded replica does. The host reports a failed node sooner than any timeout, so this
 * delays no such failover. See journal/overload-failover.md.
 */
final class StallMargin {
  private static final int DELAY_FACTOR = 4;
  private static final int MAX_MARGIN_TIMEOUT_COUNT = 2;
  private static final int WINDOW_TIMEOUT_COUNT = 30;

  private final Timers timers;
  private long maxDelayNanos;
  private long expiryNanos;

  StallMargin(Timers timers) {
    this.timers = timers;
  }

  /** Records that a message has arrived {@code delayNanos} later than it was due. */
  void recordDelay(long delayNanos) {
    if (delayNanos >= maxDelayNanos || timers.getNanos() >= expiryNanos) {
      maxDelayNanos = Math.max(0, delayNanos);
      expiryNanos = timers.getNanos() + WINDOW_TIMEOUT_COUNT * timers.getTimeoutNanos();
    }
  }

  long getNanos() {
    return Math.min(
        DELAY_FACTOR * maxDelayNanos, MAX_MARGIN_TIMEOUT_COUNT * timers.getTimeoutNanos());
  }
}
