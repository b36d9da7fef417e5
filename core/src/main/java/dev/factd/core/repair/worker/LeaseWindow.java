package dev.factd.core.repair.worker;

import java.util.concurrent.TimeUnit;

/**
 * The flow control between one shard leader and one worker. The window is a number of slots. A slot
 * needs several leases of a short function in flight to stay busy, so such a lease takes only a
 * fraction of a slot from the window.
 */
final class LeaseWindow {
  /** Covers the batching of results and leases, and the variance of the compute times. */
  private static final long MIN_PREFETCH_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  /** The slots of a small worker together prefetch this much, so that its messages hold batches. */
  private static final long MIN_WORKER_PREFETCH_NANOS = TimeUnit.MILLISECONDS.toNanos(72);

  /** The worker's round trip, the barrier's, and one for their variance. */
  private static final int PREFETCH_ROUND_TRIPS = 3;

  static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_LEASES_PER_SLOT = 128;

  /**
   * A shard with this many leases for each slot, and at least {@link #MAX_LEASES_PER_SLOT}, borrows
   * no further slots. A worker does not count the leases that are queued in its stream, so every
   * shard of a slow stream would otherwise borrow all slots. See journal/flat-batches.md.
   */
  private static final int MAX_BORROWING_LEASES_PER_SLOT = 8;

  /** The results of all prefetched leases may be in memory at once. */
  private static final int MAX_RESULT_BYTES_PER_SLOT = 256 << 10;

  /** A lease that takes this much of a slot counts as a whole slot. */
  private static final double WHOLE_SLOT_THRESHOLD = 0.9;

  private static final double MAX_HOME_WINDOW_COUNT = 2;

  private long roundTripNanos;
  private double usedSlots;
  private int wholeSlotCount;
  private int leaseCount;
  // What the shard may use because the other shards leave it, if that exceeds its equal share.
  private double borrowedSlots;

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Follows the lower samples, since the higher ones include pauses that no prefetch covers. */
  void recordRoundTrip(long sampleNanos) {
    long errorNanos = Math.clamp(sampleNanos, 0, MAX_ROUND_TRIP_NANOS) - roundTripNanos;
    roundTripNanos += errorNanos / (errorNanos < 0 ? 2 : 16);
  }

  private double computeCycleNanos(long computeNanos, int slotCount) {
    long prefetchNanos =
        Math.max(MIN_PREFETCH_NANOS, MIN_WORKER_PREFETCH_NANOS / Math.max(1, slotCount));
    return computeNanos + prefetchNanos + PREFETCH_ROUND_TRIPS * (double) roundTripNanos;
  }

  private static double computeSlots(long computeNanos, int resultBytes, double cycleNanos) {
    return Math.max(
        Math.max(computeNanos / cycleNanos, 1.0 / MAX_LEASES_PER_SLOT),
        (double) resultBytes / MAX_RESULT_BYTES_PER_SLOT);
  }

  /**
   * Whether {@code homeShare} of the worker's slots would start a further lease within a round trip
   * and twice {@code validationNanos}. So leases queue at a worker only in proportion to the delays
   * that a repair has anyway.
   */
  boolean canStartPromptly(
      long computeNanos, int resultBytes, int slotCount, double homeShare, long validationNanos) {
    double cycleNanos = computeCycleNanos(computeNanos, slotCount);
    double slots = computeSlots(computeNanos, resultBytes, cycleNanos);
    double windowCount =
        Math.min(
            MAX_HOME_WINDOW_COUNT,
            (computeNanos + roundTripNanos + 2 * validationNanos) / cycleNanos);
    return slots < WHOLE_SLOT_THRESHOLD && usedSlots + slots <= windowCount * homeShare * slotCount;
  }

  /** Takes and returns the part of a slot that a lease of {@code computeNanos} keeps busy. */
  double acquireSlots(long computeNanos, int resultBytes, int slotCount) {
    double slots =
        computeSlots(computeNanos, resultBytes, computeCycleNanos(computeNanos, slotCount));
    if (slots >= WHOLE_SLOT_THRESHOLD) {
      slots = 1;
      wholeSlotCount++;
    }
    usedSlots += slots;
    leaseCount++;
    return slots;
  }

  void releaseSlots(double slots) {
    usedSlots -= slots;
    leaseCount--;
    wholeSlotCount -= (int) slots;
  }

  /**
   * Returns the used part of the window, which is full at 1. Long leases get an integer share of
   * the slots, by the shard's {@code position}: rounding up in every shard would let them take the
   * slots of the other shards.
   */
  double getUsage(int slotCount, int shardCount, long position) {
    long wholeShare = (position + 1) * slotCount / shardCount - position * slotCount / shardCount;
    boolean mayBorrow =
        leaseCount < Math.max(MAX_LEASES_PER_SLOT, MAX_BORROWING_LEASES_PER_SLOT * slotCount);
    return Math.max(
        usedSlots
            / Math.clamp(mayBorrow ? borrowedSlots : 0, (double) slotCount / shardCount, slotCount),
        wholeSlotCount / Math.max(Math.floor(borrowedSlots), (double) Math.max(1, wholeShare)));
  }

  /**
   * Gives the shard the share of the slots that it has of the worker's leases, so that the windows
   * of all shards add up to {@code slotCount}. A window at most doubles, or a trickle of repairs
   * would let every shard grant all slots when a storm starts.
   */
  void resize(int slotCount, int ownLeaseCount, int heldLeaseCount) {
    double share = (double) ownLeaseCount / Math.max(1, heldLeaseCount);
    borrowedSlots = Math.min(share * slotCount, 2 * usedSlots);
  }
}
