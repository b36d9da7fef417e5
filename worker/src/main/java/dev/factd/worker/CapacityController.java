package dev.factd.worker;

import java.util.Arrays;

/**
 * Chooses {@code capacity_per_shard}, so that the shards with work together grant one lease for
 * each slot plus a short prefetch. The I/O thread owns it. See journal/sdk-batching.md.
 */
final class CapacityController {
  /** Covers the time from a result to the lease that replaces it. */
  private static final double PREFETCH_NANOS = 20e6;

  /** A worker with few slots for each node prefetches for several batches of results instead. */
  private static final int PREFETCH_BATCH_COUNT = 3;

  private static final int RESULTS_PER_BATCH = 6;
  private static final long MAX_BATCH_NANOS = 24_000_000;

  /**
   * A new storm may run slower functions than the last, so a deeper prefetch is reached by
   * doubling.
   */
  private static final double MAX_INITIAL_LEASES_PER_SLOT = 6;

  private static final int MAX_PREFETCH_COUNT = 8192;
  private static final double MAX_PREFETCH_BYTES = 64 << 20;

  /** The weight of each new sample in the moving averages, once they have enough samples. */
  private static final double MIN_SAMPLE_WEIGHT = 1.0 / 256;

  private final int slotCount;

  /** By shard: unfinished leases now, and their maximum since the last update. */
  private int[] leaseCounts = {};

  private int[] peakCounts = {};
  private double meanComputeNanos;
  private double meanDeferredNanos;
  private double meanDeferredBytes;
  private double meanLeaseBytes;
  private long sampleCount;
  private int nodeCount;

  CapacityController(int slotCount) {
    this.slotCount = slotCount;
  }

  void addLeases(int shard, int count, int byteCount) {
    if (shard >= leaseCounts.length) {
      leaseCounts = Arrays.copyOf(leaseCounts, shard + 1);
      peakCounts = Arrays.copyOf(peakCounts, shard + 1);
    }
    leaseCounts[shard] += count;
    peakCounts[shard] = Math.max(peakCounts[shard], leaseCounts[shard]);
    meanLeaseBytes += ((double) byteCount / Math.max(1, count) - meanLeaseBytes) / 8;
  }

  void removeLease(int shard) {
    leaseCounts[shard]--;
  }

  void recordComputeTime(long computeNanos) {
    double weight = Math.max(1.0 / ++sampleCount, MIN_SAMPLE_WEIGHT);
    // One outlier must not end the prefetch for long.
    meanComputeNanos +=
        (Math.min((double) computeNanos, 50 * PREFETCH_NANOS) - meanComputeNanos) * weight;
  }

  /** Records how long a lease waited for reads without a slot, and the size of their responses. */
  void recordDeferredReads(long deferredNanos, long byteCount) {
    meanDeferredBytes += ((double) byteCount - meanDeferredBytes) / 8;
    // The limit keeps the slow responses of an overloaded server from increasing its load.
    meanDeferredNanos +=
        (Math.min((double) deferredNanos, PREFETCH_NANOS) - meanDeferredNanos) * MIN_SAMPLE_WEIGHT;
  }

  /** Returns how long all slots together need for this many leases. */
  long estimateRunNanos(int leaseCount) {
    return (long) (leaseCount * meanComputeNanos / slotCount);
  }

  /** Returns how long the slots need to fill a batch of results for each node. */
  long estimateBatchNanos() {
    return Math.min(MAX_BATCH_NANOS, estimateRunNanos(RESULTS_PER_BATCH * nodeCount));
  }

  void setNodeCount(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  /** Returns the capacity for the next interval, and starts that interval. */
  int updateCapacity(int shardCount) {
    int peakSum = Arrays.stream(peakCounts).sum();
    int maxPeak = Arrays.stream(peakCounts).max().orElse(0);
    System.arraycopy(leaseCounts, 0, peakCounts, 0, leaseCounts.length);
    double targetCount = slotCount + getPrefetchCount();
    double evenCapacity =
        Math.min(targetCount, MAX_INITIAL_LEASES_PER_SLOT * slotCount) / Math.max(1, shardCount);
    // The busiest shard gets its share of the target, but at most twice what it uses. A trickle on
    // one shard would otherwise let every shard grant the whole target when a storm starts.
    double busiestCapacity = Math.min(targetCount * maxPeak / Math.max(1, peakSum), 2.0 * maxPeak);
    return (int) Math.ceil(Math.max(evenCapacity, busiestCapacity));
  }

  private double getPrefetchCount() {
    if (sampleCount == 0) {
      return 0;
    }
    double prefetchNanos =
        Math.max(PREFETCH_NANOS, (double) PREFETCH_BATCH_COUNT * estimateBatchNanos())
            + meanDeferredNanos;
    double count = slotCount * prefetchNanos / Math.max(1, meanComputeNanos);
    return Math.min(
        count,
        Math.min(
            MAX_PREFETCH_COUNT,
            MAX_PREFETCH_BYTES / Math.max(1, meanLeaseBytes + meanDeferredBytes)));
  }
}
