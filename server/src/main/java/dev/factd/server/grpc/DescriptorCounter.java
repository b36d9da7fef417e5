package dev.factd.server.grpc;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Counts the file descriptors that are not accepted connections. A count takes time in proportion
 * to the open descriptors, so it is cached. Thread-safe.
 */
final class DescriptorCounter {
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A starting node opens hundreds of logs within {@link #MAX_AGE_NANOS}, so a count also expires
   * once the connections have grown by one in this many of the descriptors that were open.
   */
  private static final int GROWTH_DIVISOR = 16;

  private final LongSupplier openCountReader;
  private final LongSupplier nanoClock;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private long otherCount;
  private long expiryNanos;
  private long expiryConnectionCount;

  DescriptorCounter(LongSupplier openCountReader, LongSupplier nanoClock) {
    this.openCountReader = openCountReader;
    this.nanoClock = nanoClock;
    expiryNanos = nanoClock.getAsLong();
  }

  /** {@code count} is negative for closed connections. */
  void addConnections(int count) {
    connectionCount.addAndGet(count);
  }

  synchronized long countOtherDescriptors() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - expiryNanos >= 0 || connectionCount.get() > expiryConnectionCount) {
      long openCount = openCountReader.getAsLong();
      int currentConnectionCount = connectionCount.get();
      otherCount = Math.max(0, openCount - currentConnectionCount);
      expiryNanos = nowNanos + MAX_AGE_NANOS;
      expiryConnectionCount = currentConnectionCount + openCount / GROWTH_DIVISOR;
    }
    return otherCount;
  }
}
