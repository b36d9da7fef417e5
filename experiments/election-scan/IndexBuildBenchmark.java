package dev.factd.core.index;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.QuoteShard;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Times the index of first commits, and its build after a restart. Argument: the fact count. */
public final class IndexBuildBenchmark {
  private static final int BATCH_SIZE = 256;

  private IndexBuildBenchmark() {}

  public static void main(String[] arguments) {
    int factCount = Integer.parseInt(arguments[0]);
    QuoteShard shard = new QuoteShard(factCount);
    ElectionScanBenchmark.ManualLoop loop = new ElectionScanBenchmark.ManualLoop();
    ReplicaIndex index = new ReplicaIndex(shard.store, shard.evidence, new ChangeQueue(), loop);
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
    long buildNanos = -getCpuNanos();
    ReplicaIndex rebuilt = new ReplicaIndex(shard.store, shard.evidence, new ChangeQueue(), loop);
    rebuilt.start();
    loop.runUntilIdle();
    buildNanos += getCpuNanos();
    System.out.printf(
        Locale.ROOT,
        "for each fact: first commit %d ns, restart %d ns, table %d bytes, index %d and %d bytes%n",
        commitNanos / factCount,
        buildNanos / factCount,
        shard.store.getMemorySize().getTotalBytes() / factCount,
        index.getPostingBytes() / factCount,
        rebuilt.getPostingBytes() / factCount);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
