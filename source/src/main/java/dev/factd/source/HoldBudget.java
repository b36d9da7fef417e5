package dev.factd.source;

import java.time.Duration;

/**
 * Limits the hold of each write to what the heartbeat's time to live leaves, so that a slow fact
 * can commit and the heartbeat does not expire. See journal/bugs/source-starves-slow-facts.md.
 */
final class HoldBudget {
  /** The hold of a hot key. It is granted without a heartbeat too. */
  private static final long MIN_HOLD_MILLIS = 1000;

  /** Only a starved fact causes a longer hold. */
  private static final long LONG_HOLD_MILLIS = 2000;

  /** The time for a write's acknowledgement and the renewal that follows it. */
  private static final long MAX_MARGIN_MILLIS = 2000;

  private static final int MARGINS_PER_TTL = 5;

  /** Spans the time from a fact's commit until it is starved again. */
  private static final Duration EXTENSION_DURATION = Duration.ofMinutes(1);

  private final SourceConfig config;
  private long deadlineNanos;
  private long extensionEndNanos;
  private long lastHeldMillis;

  HoldBudget(SourceConfig config, long now) {
    this.config = config;
    this.deadlineNanos = now;
    this.extensionEndNanos = now;
  }

  /** The cluster has held the last write for {@code heldMillis}. */
  void recordHold(long heldMillis, long now) {
    lastHeldMillis = heldMillis;
    if (heldMillis >= config.heartbeatTtl.toMillis() / 2) {
      extensionEndNanos = now + EXTENSION_DURATION.toNanos();
    }
  }

  void recordRenewal(long ttlMillis, long now) {
    deadlineNanos = now + Duration.ofMillis(ttlMillis).toNanos();
  }

  Duration getHeartbeatTtl(long now) {
    return now - extensionEndNanos < 0 ? config.extendedHeartbeatTtl : config.heartbeatTtl;
  }

  /** Returns the limit for a write that starts at {@code now}. */
  int getMaxHoldMillis(long now) {
    long marginMillis =
        Math.min(MAX_MARGIN_MILLIS, config.heartbeatTtl.toMillis() / MARGINS_PER_TTL);
    long remainingMillis = Duration.ofNanos(deadlineNanos - now).toMillis() - marginMillis;
    if (remainingMillis < config.maxHoldMillis && lastHeldMillis > LONG_HOLD_MILLIS) {
      // Two holds would share one time to live, and neither might suffice.
      return 0;
    }
    return (int) Math.min(config.maxHoldMillis, Math.max(MIN_HOLD_MILLIS, remainingMillis));
  }
}
