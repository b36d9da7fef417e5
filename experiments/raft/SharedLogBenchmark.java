package dev.factd.raft.storage;

import dev.factd.experiments.Phase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.FileUtils;

/**
 * Measures the durable append of one node, with a log for each group or one log for all. The shared
 * log keeps no index for each group and never compacts, which favors it. Argument: separate or
 * shared. See journal/raft-log-store.md.
 */
public final class SharedLogBenchmark {
  private static final Duration DURATION = Duration.ofMillis(1_200);
  private static final long SLOW_SYNC_NANOS = 2_500_000;
  private static final Duration ENTRY_INTERVAL = Duration.ofMillis(10);
  private static final int PACED_BYTES_PER_INTERVAL = 1_500_000;

  /** The slow devices add 2.5 ms to a real sync of about 0.3 ms. */
  private enum Device {
    REAL,
    /** Syncs overlap, as on network block storage. */
    PARALLEL,
    /**
     * One flush runs at a time, and serves all syncs that preceded it, as in Linux's block layer.
     */
    SERIAL
  }

  private enum Load {
    /** One entry of 1 KB in flight for each group. */
    SMALL,
    /** 150 MB/s, as one entry for each group every 10 ms. */
    PACED,
    /** Two entries of 256 KB in flight for each group. */
    LARGE
  }

  private final AtomicLong syncCount = new AtomicLong();
  private final Device device;

  // Guarded by this.
  private long flushStartNanos = System.nanoTime() - SLOW_SYNC_NANOS;

  private SharedLogBenchmark(Device device) {
    this.device = device;
  }

  public static void main(String[] args) throws Exception {
    if (!args[0].matches("separate|shared")) {
      throw new IllegalArgumentException("expected separate or shared, got " + args[0]);
    }
    boolean isShared = args[0].equals("shared");
    // Lets the JIT compile the write path.
    new SharedLogBenchmark(Device.REAL).measure(isShared, Load.SMALL, 8);
    System.out.println("device load groups: entries/s, p50 ms, p99 ms, syncs/s, cores");
    for (Device device : Device.values()) {
      for (Load load : Load.values()) {
        for (int groupCount : List.of(4, 8, 16)) {
          String result = new SharedLogBenchmark(device).measure(isShared, load, groupCount);
          System.out.println(device + " " + load + " " + groupCount + ": " + result);
        }
      }
    }
  }

  private String measure(boolean isShared, Load load, int groupCount) throws Exception {
    Path directory = Files.createTempDirectory("factd-shared-log-benchmark");
    List<LogWriter> logs = new ArrayList<>();
    for (int index = 0; index < (isShared ? 1 : groupCount); index++) {
      logs.add(new LogWriter(directory.resolve("log" + index), this::completeSync));
    }
    int entryBytes =
        switch (load) {
          case SMALL -> 1_000;
          case PACED -> PACED_BYTES_PER_INTERVAL / groupCount;
          case LARGE -> 256_000;
        };
    byte[] payload = new byte[entryBytes];
    new Random(1).nextBytes(payload);
    Phase phase =
        Phase.measurePaced(
            DURATION,
            load == Load.LARGE ? 2 * groupCount : groupCount,
            load == Load.PACED ? ENTRY_INTERVAL : Duration.ZERO,
            threadIndex -> logs.get(threadIndex % logs.size()).appendEntry(payload),
            () -> {});
    for (LogWriter log : logs) {
      log.close();
    }
    FileUtils.deleteDirectory(directory.toFile());
    return String.format(
        Locale.ROOT,
        "%.0f %.2f %.2f %.0f %.2f",
        phase.getRate(),
        phase.getPercentileMillis(50),
        phase.getPercentileMillis(99),
        syncCount.get() * 1e9 / phase.wallTime().toNanos(),
        phase.getRate() / phase.getRatePerCpuSecond());
  }

  private void completeSync() {
    syncCount.incrementAndGet();
    long endNanos =
        switch (device) {
          case REAL -> System.nanoTime();
          case PARALLEL -> System.nanoTime() + SLOW_SYNC_NANOS;
          case SERIAL -> joinNextFlush();
        };
    while (System.nanoTime() < endNanos) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  /** Returns the end of the first flush that has not started. */
  private synchronized long joinNextFlush() {
    long nowNanos = System.nanoTime();
    if (flushStartNanos < nowNanos) {
      flushStartNanos = Math.max(nowNanos, flushStartNanos + SLOW_SYNC_NANOS);
    }
    return flushStartNanos + SLOW_SYNC_NANOS;
  }
}
