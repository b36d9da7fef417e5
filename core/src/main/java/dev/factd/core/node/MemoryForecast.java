package dev.factd.core.node;

import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.table.MemorySize;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Estimates the future memory of a shard from a sample of its facts. */
final class MemoryForecast {
  private static final int COMMIT_SAMPLE_SIZE = 32;
  private static final int SPLIT_SAMPLE_SIZE = 256;
  private static final int EPOCH_GROWTH_BYTES = 30;
  private static final int EPOCH_GROWTH_BYTES_PER_KEY = 7;
  // A status row, and a slot in the leader's and in the replica's table of stale facts.
  private static final int STALE_FACT_BYTES = 120;
  private static final long MIN_8_BYTE_VARINT = 1L << 49;

  private MemoryForecast() {}

  /** Returns what the facts that have no commit will add. */
  static MemorySize estimateFirstCommits(FactStore store) {
    List<FactRecord> sample = sampleFacts(store, COMMIT_SAMPLE_SIZE);
    ClosureBuilder builder = new ClosureBuilder();
    List<MemorySize> sizes =
        sample.stream()
            .filter(FactRecord::isCommitted)
            .map(
                record ->
                    MemorySize.ofRecord(record.getBytes().length)
                        .plus(DependencyIndex.estimatePostings(builder.expandClosure(record))))
            .sorted(Comparator.comparingLong(MemorySize::getTotalBytes))
            .toList();
    // The lower median of at least two, so that no single large value decides.
    MemorySize size = sizes.size() < 2 ? MemorySize.ZERO : sizes.get((sizes.size() - 1) / 2);
    if (size.getTotalBytes() < MemoryAdmission.RESERVED_COMMIT_BYTES) {
      size = MemorySize.ofOffHeap(MemoryAdmission.RESERVED_COMMIT_BYTES);
    }
    double uncommittedShare = (double) (sample.size() - sizes.size()) / Math.max(1, sample.size());
    return size.multipliedBy(uncommittedShare * store.getTable().getSize());
  }

  /**
   * Returns what the commits grow by after the first recovery or restore. It raises versions,
   * revisions and terms to the microseconds since 1970, whose encoding has 8 bytes.
   */
  static MemorySize estimateEpochGrowth(FactStore store) {
    List<FactRecord> sample = sampleFacts(store, COMMIT_SAMPLE_SIZE);
    long sampleBytes =
        sample.stream()
            .filter(
                record -> record.isCommitted() && record.getValidatedRevision() < MIN_8_BYTE_VARINT)
            .mapToLong(
                record ->
                    EPOCH_GROWTH_BYTES
                        + (long) EPOCH_GROWTH_BYTES_PER_KEY
                            * record.getListedClosure().getEntryCount())
            .sum();
    return MemorySize.ofOffHeap(
        sampleBytes * store.getTable().getSize() / Math.max(1, sample.size()));
  }

  /** Returns the memory of the reverse index of a replica. */
  private static MemorySize estimateIndex(FactStore store) {
    List<FactRecord> sample = sampleFacts(store, COMMIT_SAMPLE_SIZE);
    ClosureBuilder builder = new ClosureBuilder();
    // An entry of a segment is at least about as large as its posting.
    long segmentBytes = store.getSegments().getTable().getMemorySize().getTotalBytes();
    return sample.stream()
        .filter(FactRecord::isCommitted)
        .map(record -> DependencyIndex.estimatePostings(builder.expandClosure(record)))
        .reduce(MemorySize.ZERO, MemorySize::plus)
        .multipliedBy((double) store.getTable().getSize() / Math.max(1, sample.size()))
        .plus(MemorySize.ofOffHeap(segmentBytes));
  }

  /** Returns what a replica adds if it leads, and all its facts are stale. */
  static MemorySize estimateStorm(FactStore store) {
    return MemorySize.ofOffHeap((long) STALE_FACT_BYTES * store.getTable().getSize());
  }

  /** Returns the memory of a replica once all its facts have a commit. */
  static MemorySize estimateReplica(FactStore store) {
    return store.getMemorySize().plus(estimateFirstCommits(store)).plus(estimateIndex(store));
  }

  /**
   * Returns the memory of a replica of the last shard of {@code map}, whose parent is {@code
   * store}. Tags can put any share of the facts in the child, and it gets all segments.
   */
  static MemorySize estimateChild(FactStore store, ShardMap map) {
    long sampleBytes = 0;
    long childBytes = 0;
    for (FactRecord record : sampleFacts(store, SPLIT_SAMPLE_SIZE)) {
      sampleBytes += record.getBytes().length;
      if (map.getShard(record.getKey().toByteArray()) == map.shardCount() - 1) {
        childBytes += record.getBytes().length;
      }
    }
    MemorySize segmentSize = store.getSegments().getTable().getMemorySize();
    return estimateReplica(store)
        .minus(segmentSize)
        .getIncrease()
        .multipliedBy((double) childBytes / Math.max(1, sampleBytes))
        .plus(segmentSize);
  }

  /** The table is in hash order, so its first page is a random sample. */
  private static List<FactRecord> sampleFacts(FactStore store, int count) {
    LongArrayList hashes = new LongArrayList();
    var _ = store.getTable().collectPage(0, count, hashes);
    return hashes.longStream().mapToObj(store::getCopy).filter(Objects::nonNull).toList();
  }
}
