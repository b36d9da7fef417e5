package dev.factd.raft.storage;

import dev.factd.experiments.Phase;
import dev.factd.raft.stored.SnapshotMeta;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.FileUtils;

/**
 * Measures a durable append of 1 KB every 2 ms, alone and beside a thread that replaces a snapshot
 * of 256 MiB again and again. See journal/raft-log-store.md.
 */
public final class SnapshotStallBenchmark {
  private static final Duration DURATION = Duration.ofSeconds(4);
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int CHUNK_COUNT = 64;

  private SnapshotStallBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path directory = Files.createTempDirectory("factd-snapshot-benchmark");
    LogWriter log = new LogWriter(directory.resolve("log"), () -> {});
    SnapshotDirectory snapshots = new SnapshotDirectory(LogWriter.DISK, directory.resolve("state"));
    byte[] chunk = new byte[CHUNK_BYTES];
    new Random(1).nextBytes(chunk);
    // Loads the classes of the write path.
    Phase.measure(Duration.ofMillis(500), 1, _ -> log.appendEntry(new byte[1]), () -> {});
    System.out.println("alone: " + measureAppends(log));
    AtomicLong snapshotIndex = new AtomicLong();
    Phase.Operation saveSnapshot =
        _ ->
            snapshots.saveSnapshot(
                SnapshotMeta.newBuilder()
                    .setLastIncludedIndex(snapshotIndex.incrementAndGet())
                    .setLastIncludedTerm(1)
                    .build(),
                output -> writeChunks(output, chunk));
    try (var thread = Executors.newSingleThreadExecutor()) {
      var saves = thread.submit(() -> Phase.measure(DURATION, 1, saveSnapshot, () -> {}));
      String appends = measureAppends(log);
      System.out.printf(
          "beside snapshots at %.0f MB/s: %s%n",
          saves.get().getRate() * CHUNK_COUNT * CHUNK_BYTES / 1e6, appends);
    }
    log.close();
    FileUtils.deleteDirectory(directory.toFile());
  }

  private static void writeChunks(OutputStream output, byte[] chunk) throws IOException {
    for (int index = 0; index < CHUNK_COUNT; index++) {
      output.write(chunk);
    }
  }

  private static String measureAppends(LogWriter log) throws Exception {
    byte[] payload = new byte[1_000];
    Phase phase =
        Phase.measurePaced(
            DURATION, 1, Duration.ofMillis(2), _ -> log.appendEntry(payload), () -> {});
    return String.format(
        Locale.ROOT,
        "p50 %.2f, p90 %.2f, p99 %.2f, max %.1f ms",
        phase.getPercentileMillis(50),
        phase.getPercentileMillis(90),
        phase.getPercentileMillis(99),
        phase.getPercentileMillis(100));
  }
}
