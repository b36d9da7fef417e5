package dev.factd.core.index;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.QuoteShard;
import dev.factd.core.root.EvidenceLoader;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/**
 * Times a follower's search of 100,000 changed keys a second while the repaired revision is held
 * back. One key in 72 has dependents. Argument: the fact count.
 */
public final class ChangeSearchBenchmark {
  private static final int REVISION_COUNT = 30;
  private static final int KEYS_PER_REVISION = 3_333;
  private static final int COSTS_PER_REVISION = KEYS_PER_REVISION / 72;

  private ChangeSearchBenchmark() {}

  public static void main(String[] arguments) {
    int factCount = Integer.parseInt(arguments[0]);
    QuoteShard shard = new QuoteShard(factCount);
    for (int number = 0; number < factCount; number++) {
      FactRecord record = shard.computeQuote(number);
      shard.store.getTable().put(record.getHash(), record.getBytes());
    }
    ElectionScanBenchmark.ManualLoop loop = new ElectionScanBenchmark.ManualLoop();
    ChangeQueue changes = new ChangeQueue();
    ReplicaIndex index =
        new ReplicaIndex(new StoreIndexer(shard.store), shard.evidence, changes, loop, () -> false);
    long startNanos = getCpuNanos();
    index.start();
    loop.runUntilIdle();
    System.out.printf(
        Locale.ROOT,
        "build: %d ns for each fact%nms for each second of changes:",
        (getCpuNanos() - startNanos) / factCount);
    for (int second = 0; second < 24; second++) {
      for (int number = second * REVISION_COUNT; number < (second + 1) * REVISION_COUNT; number++) {
        long[] hashes =
            QuoteShard.listHashes("stock", number * KEYS_PER_REVISION, KEYS_PER_REVISION);
        long[] costs =
            QuoteShard.listHashes("supplier_cost", number * COSTS_PER_REVISION, COSTS_PER_REVISION);
        System.arraycopy(costs, 0, hashes, 0, costs.length);
        changes.addRevision(EvidenceLoader.changeKeys(shard.evidence, hashes), hashes);
      }
      startNanos = getCpuNanos();
      loop.runUntilIdle();
      System.out.printf(Locale.ROOT, " %.1f", (getCpuNanos() - startNanos) / 1e6);
    }
    System.out.println();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
