package dev.factd.core.root;

import java.util.concurrent.TimeUnit;

/**
 * The time in which records expire. The root leader stamps each entry with it. A new leader
 * continues from the last entry's stamp, and counts on its monotonic clock from when it received
 * that entry. So while the cluster runs, this clock never advances more than real time did, and no
 * wall clock affects it.
 *
 * @param millis the stamp of an entry
 * @param wallClockMillis the wall-clock time of that entry, or 0 if it is unknown
 * @param receivedNanos the node's monotonic time when it received that entry, or an earlier time at
 *     which it had been stamped
 */
record LogClock(long millis, long wallClockMillis, long receivedNanos) {
  // An entry is late if it arrives this long after the previous one predicts, beyond any drift.
  private static final long MIN_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_DRIFT_DIVISOR = 100;

  /**
   * Returns the clock of the same leader's next entry. A late entry, as one that commits after an
   * outage, counts from when it was stamped. Timely ones count from now, so no drift accumulates.
   */
  LogClock advanceTo(long nextMillis, long nextWallClockMillis, long nowNanos) {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(nextMillis - millis);
    long stampNanos = receivedNanos + intervalNanos + intervalNanos / MAX_DRIFT_DIVISOR;
    boolean isLate = intervalNanos >= 0 && nowNanos - stampNanos > MIN_LATENESS_NANOS;
    return new LogClock(nextMillis, nextWallClockMillis, isLate ? stampNanos : nowNanos);
  }

  long getMillisAt(long nowNanos) {
    return millis + TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedNanos);
  }

  long getNanosAt(long clockMillis) {
    return receivedNanos + TimeUnit.MILLISECONDS.toNanos(clockMillis - millis);
  }

  /** Only wall clocks can measure the time between the entry and the start of this node. */
  LogClock addDowntime(long nowNanos, long nowWallClockMillis) {
    long elapsedMillis = wallClockMillis > 0 ? nowWallClockMillis - wallClockMillis : 0;
    return new LogClock(
        Math.max(getMillisAt(nowNanos), millis + elapsedMillis), nowWallClockMillis, nowNanos);
  }
}
