package dev.factd.client.internal;

/**
 * A timeout that doubles with each expiry. Otherwise the reconnections of many clients would keep a
 * slow node overloaded. It counts ticks, so a pause of this process does not expire it. I/O thread
 * only. See journal/failover.md.
 */
final class TickTimeout {
  static final int MIN_TICK_COUNT = 30;
  private static final int MAX_TICK_COUNT = 8 * MIN_TICK_COUNT;

  private int tickCount = MIN_TICK_COUNT;
  private int ticksSinceExpiry;

  int getTickCount() {
    return tickCount;
  }

  void recordExpiry() {
    tickCount = Math.min(2 * tickCount, MAX_TICK_COUNT);
    ticksSinceExpiry = 0;
  }

  /** Restores the shortest timeout long after the last expiry. */
  void tick() {
    if (tickCount > MIN_TICK_COUNT && ++ticksSinceExpiry > 2 * MAX_TICK_COUNT) {
      tickCount = MIN_TICK_COUNT;
    }
  }
}
