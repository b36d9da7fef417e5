package dev.factd.core.root;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long writes to one key are held, from the repairs that its last write caused. Only
 * {@link ClosureHolds} holds a write for longer than {@link #LIMIT_NANOS}.
 */
final class HotKey {
  /** Every hold is this divided by a power of two, so holds align. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_HOLD_NANOS = LIMIT_NANOS / 64;

  // Shard leaders report running repairs on every tick, so this much silence means they are done.
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private long publishedNanos;
  private long lastRunningNanos;

  /** The publication time that shard leaders were last told. */
  long announcedNanos;

  HotKey(long now) {
    recordPublication(now);
  }

  void recordPublication(long now) {
    publishedNanos = now;
    lastRunningNanos = now;
  }

  void recordProgress(long now) {
    lastRunningNanos = now;
  }

  boolean isRepairRunning(long now) {
    return now - lastRunningNanos < REPORT_TIMEOUT_NANOS;
  }

  /** Whether dependents have been VALID for as long as their repair took, or for the limit. */
  boolean isQuiet(long now) {
    return now - publishedNanos
        >= (isRepairRunning(now) ? LIMIT_NANOS : Math.min(LIMIT_NANOS, getWindowNanos()));
  }

  /** Returns when a write that arrived at {@code arrivalNanos} is due, as far as is known now. */
  long getDueNanos(long arrivalNanos, long now) {
    long hold = isRepairRunning(now) ? LIMIT_NANOS : roundUpHold(getWindowNanos());
    long boundary = (Math.floorDiv(arrivalNanos, hold) + 1) * hold;
    // A boundary that passed while the repairs ran is not used: they would get no time as VALID.
    return hold < LIMIT_NANOS && boundary - lastRunningNanos < REPORT_TIMEOUT_NANOS
        ? (Math.floorDiv(lastRunningNanos + REPORT_TIMEOUT_NANOS, hold) + 1) * hold
        : boundary;
  }

  private long getWindowNanos() {
    return 2 * (lastRunningNanos - publishedNanos);
  }

  private static long roundUpHold(long nanos) {
    long hold = MIN_HOLD_NANOS;
    while (hold < nanos && hold < LIMIT_NANOS) {
      hold *= 2;
    }
    return hold;
  }
}
