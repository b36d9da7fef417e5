package dev.factd.core.node;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.table.MemorySize;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;

/** Estimates what a storm, a recovery or a split adds to one replica. Runs on the node loop. */
final class MemoryForecast {
  private static final int COMMIT_SAMPLE_SIZE = 32;
  private static final int SPLIT_SAMPLE_SIZE = 256;
  private static final int EPOCH_GROWTH_BYTES = 30;
  private static final int EPOCH_GROWTH_BYTES_PER_KEY = 7;
  private static final long MIN_8_BYTE_VARINT = 1L << 49;

  private static final int MIN_SAMPLE_LIFETIME_COUNT = 10;

  private MemorySize epochGrowth = MemorySize.ZERO;
  // For the split to childShardCount shards.
  private double childShare;
  private int childShardCount;
  // The state of the store at the last sample, and the calls of refresh since.
  private long sampledVersion = -1;
  private int sampledFactCount;
  private int sampleAge;

  /** Call for each report. A shard is sampled again only after it has changed. */
  void refresh(FactStore store) {
    long version = store.getOutbox().getLastVersion();
    int factCount = store.getTable().getSize();
    boolean hasChanged = version != sampledVersion || factCount != sampledFactCount;
    boolean hasChangedMuch =
        Math.abs(version - sampledVersion) + Math.abs(factCount - sampledFactCount) > factCount / 8;
    if ((++sampleAge >= MIN_SAMPLE_LIFETIME_COUNT && hasChanged) || hasChangedMuch) {
      sampledVersion = version;
      sampledFactCount = factCount;
      sampleAge = 0;
      epochGrowth = estimateEpochGrowth(store);
      childShardCount = 0;
    }
  }

  /** See {@link #estimateEpochGrowth}. */
  MemorySize getEpochGrowth() {
    return epochGrowth;
  }

  /**
   * Returns what the commits grow by after the first recovery or restore. It raises versions,
   * revisions and terms to the microseconds since 1970, whose encoding has 8 bytes.
   */
  private static MemorySize estimateEpochGrowth(FactStore store) {
    List<FactRecord> sample = sampleFacts(store, COMMIT_SAMPLE_SIZE);
    MemorySize sampleGrowth = MemorySize.ZERO;
    // Segments are counted exactly, since a few may have most of the entries.
    boolean hasShortVersions = store.getOutbox().getLastVersion() < MIN_8_BYTE_VARINT;
    for (FactRecord record : sample) {
      if (record.isCommitted() && record.getValidatedRevision() < MIN_8_BYTE_VARINT) {
        hasShortVersions = true;
        long byteCount =
            EPOCH_GROWTH_BYTES
                + (long) EPOCH_GROWTH_BYTES_PER_KEY * record.getListedClosure().getEntryCount();
        sampleGrowth =
            sampleGrowth.plus(
                MemorySize.ofRecord(record.getLength() + byteCount)
                    .minus(MemorySize.ofRecord(record.getLength()))
                    .getIncrease());
      }
    }
    return sampleGrowth
        .multipliedBy((double) store.getTable().getSize() / Math.max(1, sample.size()))
        .plus(store.getSegments().computeGrowth(hasShortVersions ? EPOCH_GROWTH_BYTES_PER_KEY : 0));
  }

  /** Returns what a replica adds if it leads, and all its facts are stale. */
  static MemorySize estimateStorm(FactStore store) {
    return MemorySize.ofOffHeap(
        (long) MemoryAdmission.STALE_FACT_BYTES * store.getTable().getSize());
  }

  /**
   * Returns the memory of a replica of the last shard of {@code map}, whose parent is {@code
   * store}. Tags can put any share of the facts in the child, and it gets all segments.
   */
  MemorySize estimateChild(FactStore store, MemorySize parentSize, ShardMap map) {
    if (childShardCount != map.shardCount()) {
      childShardCount = map.shardCount();
      childShare = sampleChildShare(store, map);
    }
    MemorySize segmentSize = store.getSegments().getTable().getMemorySize();
    return parentSize.minus(segmentSize).getIncrease().multipliedBy(childShare).plus(segmentSize);
  }

  private static double sampleChildShare(FactStore store, ShardMap map) {
    long sampleBytes = 0;
    long childBytes = 0;
    for (FactRecord record : sampleFacts(store, SPLIT_SAMPLE_SIZE)) {
      sampleBytes += record.getLength();
      if (map.getShard(record.getKey().toByteArray()) == map.shardCount() - 1) {
        childBytes += record.getLength();
      }
    }
    return (double) childBytes / Math.max(1, sampleBytes);
  }

  /** The table is in hash order, so its first page is a random sample. */
  private static List<FactRecord> sampleFacts(FactStore store, int count) {
    LongArrayList hashes = new LongArrayList();
    var _ = store.getTable().collectPage(0, count, hashes);
    return hashes.longStream().mapToObj(store::getCopy).filter(Objects::nonNull).toList();
  }
}
