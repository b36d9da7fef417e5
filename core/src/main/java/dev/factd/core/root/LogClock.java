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
 * @param receivedNanos the node's monotonic time when it received that entry
 */
record LogClock(long millis, long wallClockMillis, long receivedNanos) {
  long getMillisAt(long nowNanos) {
    return millis + TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedNanos);
  }

  /** Only wall clocks can measure the time between the entry and the start of this node. */
  LogClock addDowntime(long nowNanos, long nowWallClockMillis) {
    long elapsedMillis = wallClockMillis > 0 ? nowWallClockMillis - wallClockMillis : 0;
    return new LogClock(
        Math.max(getMillisAt(nowNanos), millis + elapsedMillis), nowWallClockMillis, nowNanos);
  }
}
