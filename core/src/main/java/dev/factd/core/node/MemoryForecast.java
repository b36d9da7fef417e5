package dev.factd.core.node;

import dev.factd.core.api.MemoryUsage;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.RecordTable;
import dev.factd.core.wire.MemoryShortage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The memory that a node will use once all its facts have a commit. One thread uses an instance.
 */
final class MemoryForecast {
  // The rest is for snapshots, tombstones, and the indexes of leaderships that move to the node.
  private static final double FULL_UTILIZATION = 0.75;
  private static final double CRITICAL_UTILIZATION = 0.9;
  private static final int SAMPLE_SIZE = 32;

  /** The assumed growth of a record, and of the leader's index, if no larger commit is known. */
  private static final int MIN_FIRST_COMMIT_BYTES = 192;

  private final long reusableTombstoneBytes;
  private long addedHeapBytes;
  private long addedOffHeapBytes;

  MemoryForecast(EvidenceTable evidence, List<FactStore> stores) {
    reusableTombstoneBytes = evidence.getReusableBytes(KeyHash.FACT);
    addedOffHeapBytes = -reusableTombstoneBytes - evidence.getReusableBytes(KeyHash.EVIDENCE);
    stores.forEach(this::addStore);
  }

  /** Returns the most severe shortage, or the default instance if there is none. */
  MemoryShortage findShortage(List<MemoryUsage> usages) {
    MemoryShortage.Builder shortage = MemoryShortage.newBuilder();
    for (MemoryUsage usage : usages) {
      // A free cell takes only records of its size, so the critical level counts it as used.
      boolean isCritical =
          usage.computeUtilization(0, -reusableTombstoneBytes) >= CRITICAL_UTILIZATION;
      boolean isFull =
          usage.computeUtilization(addedHeapBytes, addedOffHeapBytes) >= FULL_UTILIZATION;
      if (isCritical || (isFull && !shortage.getIsCritical())) {
        shortage
            .setIsCritical(isCritical)
            .setDescription(
                String.format(
                    Locale.ROOT,
                    "needs over %.0f%% of %s (%d MiB)",
                    100 * (isCritical ? CRITICAL_UTILIZATION : FULL_UTILIZATION),
                    usage.limitName(),
                    usage.limitBytes() >> 20));
      }
    }
    return shortage.build();
  }

  /** The table is in hash order, so its first page is a random sample. */
  private void addStore(FactStore store) {
    RecordTable table = store.getTable();
    LongArrayList hashes = new LongArrayList();
    var _ = table.collectPage(0, SAMPLE_SIZE, hashes);
    long committedCount = 0;
    long committedBytes = 0;
    for (long hash : hashes) {
      FactRecord record = store.getCopy(hash);
      if (record != null && record.isCommitted()) {
        committedCount++;
        committedBytes += record.getBytes().length;
      }
    }
    long meanBytes = Math.max(MIN_FIRST_COMMIT_BYTES, committedBytes / Math.max(1, committedCount));
    long uncommittedCount =
        table.getSize() * (hashes.size() - committedCount) / Math.max(1, hashes.size());
    if (meanBytes > RecordTable.MAX_OFF_HEAP_RECORD_BYTES) {
      addedHeapBytes += uncommittedCount * meanBytes;
    } else {
      addedOffHeapBytes += uncommittedCount * meanBytes;
    }
    addedOffHeapBytes -= table.getReusableBytes();
  }
}
