package dev.factd.systemtests.scenarios;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures how long the host keeps a sleeping thread from running, without this JVM's own garbage
 * collections. The product takes no part in the measurement. Thread-safe.
 */
final class HostStallMonitor implements AutoCloseable {
  private static final Duration SLEEP_TIME = Duration.ofMillis(10);

  /** Below the 250 ms that start an election, because a host delays its threads unevenly. */
  private static final Duration MIN_STALL_TIME = Duration.ofMillis(100);

  private final AtomicLong stalledNanos = new AtomicLong();
  private final BackgroundLoop loop = new BackgroundLoop(Duration.ZERO, this::measureSleep);

  /** Returns the sum of all stalls so far. */
  Duration getStalledTime() {
    return Duration.ofNanos(stalledNanos.get());
  }

  @Override
  public void close() {
    loop.close();
  }

  private void measureSleep() throws InterruptedException {
    long startNanos = readClockWithoutCollections();
    Thread.sleep(SLEEP_TIME);
    long delayNanos = readClockWithoutCollections() - startNanos - SLEEP_TIME.toNanos();
    if (delayNanos >= MIN_STALL_TIME.toNanos()) {
      stalledNanos.addAndGet(delayNanos);
    }
  }

  private static long readClockWithoutCollections() {
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return System.nanoTime() - Duration.ofMillis(collectionMillis).toNanos();
  }
}
