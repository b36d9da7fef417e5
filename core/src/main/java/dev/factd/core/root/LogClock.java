package dev.factd.core.root;

import java.util.concurrent.TimeUnit;

/**
 * The time in which records expire. The root leader stamps each entry with it. A new leader
 * continues from the last entry's stamp, and counts on its monotonic clock from when it received
 * that entry. So between two entries this clock never advances more than real time did, and no wall
 * clock affects it.
 *
 * @param millis the stamp of an entry
 * @param receivedNanos the node's monotonic time when it received that entry
 */
record LogClock(long millis, long receivedNanos) {
  long getMillisAt(long nowNanos) {
    return millis + TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedNanos);
  }
}
