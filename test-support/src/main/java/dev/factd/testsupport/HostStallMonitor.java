package dev.factd.testsupport;

import com.google.common.collect.Range;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Measures how long the host keeps a sleeping thread from running, without this JVM's own garbage
 * collections. The product takes no part in the measurement. Thread-safe.
 */
public final class HostStallMonitor implements AutoCloseable {
  private static final Duration SLEEP_TIME = Duration.ofMillis(10);

  /** Below the 250 ms that start an election, because a host delays its threads unevenly. */
  private static final Duration MIN_STALL_TIME = Duration.ofMillis(100);

  private final AtomicLong stalledNanos = new AtomicLong();
  private final Queue<Range<Long>> stalls = new ConcurrentLinkedQueue<>();
  private final Thread thread = new Thread(this::measureUntilClosed, "host-stall-monitor");
  private final LongSupplier nanoClock;
  private volatile boolean isClosed;

  private HostStallMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    thread.setDaemon(true);
  }

  public static HostStallMonitor start() {
    return start(HostStallMonitor::readClockWithoutCollections);
  }

  static HostStallMonitor start(LongSupplier nanoClock) {
    HostStallMonitor monitor = new HostStallMonitor(nanoClock);
    monitor.thread.start();
    return monitor;
  }

  /** Returns the sum of all stalls so far. */
  public Duration getStalledTime() {
    return Duration.ofNanos(stalledNanos.get());
  }

  long readClock() {
    return nanoClock.getAsLong();
  }

  /**
   * Returns whether a stall overlaps the {@code window} that ends at a time of {@link #readClock}.
   */
  boolean hasStalledBefore(long endNanos, Duration window) {
    return stalls.stream()
        .anyMatch(Range.closed(endNanos - window.toNanos(), endNanos)::isConnected);
  }

  /** Waits until a stall that is in progress has been counted. */
  @Override
  public void close() {
    isClosed = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void measureUntilClosed() {
    long previousNanos = nanoClock.getAsLong();
    do {
      Uninterruptibles.sleepUninterruptibly(SLEEP_TIME);
      long nowNanos = nanoClock.getAsLong();
      long delayNanos = nowNanos - previousNanos - SLEEP_TIME.toNanos();
      if (delayNanos >= MIN_STALL_TIME.toNanos()) {
        stalls.add(Range.closed(previousNanos, nowNanos));
        stalledNanos.addAndGet(delayNanos);
      }
      previousNanos = nowNanos;
    } while (!isClosed);
  }

  private static long readClockWithoutCollections() {
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return System.nanoTime() - Duration.ofMillis(collectionMillis).toNanos();
  }
}
