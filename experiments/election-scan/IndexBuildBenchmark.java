package dev.factd.core.index;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.QuoteShard;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Times the index of first commits, a snapshot and a restart. Argument: the fact count. */
public final class IndexBuildBenchmark {
  private static final int BATCH_SIZE = 256;

  private IndexBuildBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int factCount = Integer.parseInt(arguments[0]);
    QuoteShard shard = new QuoteShard(factCount);
    ElectionScanBenchmark.ManualLoop loop = new ElectionScanBenchmark.ManualLoop();
    ReplicaIndex index =
        new ReplicaIndex(
            new StoreIndexer(shard.store), shard.evidence, new ChangeQueue(), loop, () -> false);
    index.start();
    loop.runUntilIdle();
    long commitNanos = 0;
    for (int first = 0; first < factCount; first += BATCH_SIZE) {
      List<FactRecord> records =
          IntStream.range(first, Math.min(factCount, first + BATCH_SIZE))
              .mapToObj(shard::computeQuote)
              .toList();
      records.forEach(record -> shard.store.getTable().put(record.getHash(), record.getBytes()));
      commitNanos -= getCpuNanos();
      records.forEach(record -> index.onFactChange(record.getHash(), null, record));
      commitNanos += getCpuNanos();
    }
    Path file = Files.createTempFile("factd-snapshot", "");
    long saveNanos = -getCpuNanos();
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file), 128 << 10)) {
      shard.store.captureBackup().writeTo(output);
    }
    saveNanos += getCpuNanos();
    long loadNanos = -getCpuNanos();
    FactStore loaded;
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), 128 << 10)) {
      loaded = FactStore.readSnapshot(input, shard.evidence, QuoteShard.createNoticeLog());
    }
    loadNanos += getCpuNanos();
    Files.delete(file);
    long buildNanos = -getCpuNanos();
    ReplicaIndex rebuilt =
        new ReplicaIndex(
            new StoreIndexer(loaded), shard.evidence, new ChangeQueue(), loop, () -> false);
    rebuilt.start();
    loop.runUntilIdle();
    buildNanos += getCpuNanos();
    System.out.printf(
        Locale.ROOT,
        "ns for each fact: first commit %d, save %d, load %d, build %d; bytes: table %d, index %d and %d%n",
        commitNanos / factCount,
        saveNanos / factCount,
        loadNanos / factCount,
        buildNanos / factCount,
        shard.store.getMemorySize().getTotalBytes() / factCount,
        index.getPostingBytes() / factCount,
        rebuilt.getPostingBytes() / factCount);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
