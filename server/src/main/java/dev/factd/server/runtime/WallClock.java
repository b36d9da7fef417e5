package dev.factd.server.runtime;

/** The wall clock of the event loops. */
final class WallClock {
  /** Only for tests, which open a stored data directory at the time when it was written. */
  private static final long OFFSET_MILLIS = Long.getLong("factd.wallClockOffsetMs", 0);

  private WallClock() {}

  static long getMillis() {
    return System.currentTimeMillis() + OFFSET_MILLIS;
  }
}
