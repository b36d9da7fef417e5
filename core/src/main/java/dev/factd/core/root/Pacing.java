package dev.factd.core.root;

import com.google.common.primitives.Longs;
import java.util.concurrent.TimeUnit;

/**
 * The intervals that follow from the barrier's round trip and from a lack of CPU time. They affect
 * no guarantee. The node loop writes, and any thread reads. See journal/message-load.md.
 */
public final class Pacing {
  /** The longest time for which a barrier round or a root entry waits for the previous one. */
  static final long MAX_BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** The timeout of a read from a shard's leader on a fast network. */
  public static final long MIN_READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  // A read takes one round trip to the leader, and up to two for the leader's barrier.
  private static final int READ_TIMEOUT_ROUND_TRIP_COUNT = 5;

  // Shard leaders exchange messages with all nodes. This limits a node to about 7,000 writes a
  // second for each lane.
  private static final long FLUSH_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(150);

  private static final long MIN_HEDGE_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  // The timers of the I/O threads resolve no shorter interval.
  private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  // One node's copies of the root entries in flight. More would queue heartbeats behind them.
  private static final long MAX_ROOT_EGRESS_BYTES = 8 << 20;

  /** A wake-up can take this long on a machine with idle cores. */
  public static final long TOLERATED_WAKEUP_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

  private static final int BATCH_INTERVAL_PER_WAKEUP_DELAY = 25;

  private volatile long batchIntervalNanos;
  private volatile int nodeCount;
  // The most copies of a root entry that one node sends.
  private volatile int maxCopyCount = 1;
  private volatile long roundTripNanos;
  private volatile long readTimeoutNanos = MIN_READ_TIMEOUT_NANOS;
  private long lastSampleNanos;

  void setNodeCounts(int nodeCount, int voterCount) {
    this.nodeCount = nodeCount;
    int learnerCount = nodeCount - voterCount;
    // Raft has the other voters serve the learners if those are more than the voters.
    maxCopyCount =
        learnerCount > voterCount && voterCount > 1
            ? Math.max(voterCount - 1, Math.ceilDiv(learnerCount, voterCount - 1))
            : Math.max(1, nodeCount - 1);
  }

  /** The estimate rises slowly and falls quickly, so that a pause hardly changes it. */
  void recordRoundTrip(long sampleNanos) {
    long estimateNanos = roundTripNanos;
    long errorNanos = Math.min(sampleNanos - estimateNanos, estimateNanos + MIN_HEDGE_NANOS);
    roundTripNanos = estimateNanos + errorNanos / (errorNanos < 0 ? 8 : 16);
    // That estimate needs minutes to reach a long round trip. A pause lengthens only one sample.
    readTimeoutNanos =
        Math.clamp(
            READ_TIMEOUT_ROUND_TRIP_COUNT * Math.min(sampleNanos, lastSampleNanos),
            MIN_READ_TIMEOUT_NANOS,
            MAX_READ_TIMEOUT_NANOS);
    lastSampleNanos = sampleNanos;
  }

  /** {@code delayNanos} is the time for which a woken thread of this node waits for a core. */
  public void setWakeupDelay(long delayNanos) {
    batchIntervalNanos =
        Math.clamp(
            BATCH_INTERVAL_PER_WAKEUP_DELAY * (delayNanos - TOLERATED_WAKEUP_DELAY_NANOS),
            0,
            MAX_FLUSH_INTERVAL_NANOS);
  }

  /**
   * Returns the least time between two batches of any stage, which is 0 while the node has idle
   * cores. Waiting in a batch saves CPU time, and waiting in a run queue does not. See
   * journal/saturation.md.
   */
  public long getBatchIntervalNanos() {
    return batchIntervalNanos;
  }

  /** Returns how long a read from a shard's leader may take, beyond any wait for a repair. */
  public long getReadTimeoutNanos() {
    return readTimeoutNanos;
  }

  /** Returns the time after which a round is overdue. */
  long getHedgeNanos() {
    return Math.max(MIN_HEDGE_NANOS, 2 * roundTripNanos);
  }

  /** Returns when a round may start although the previous one still lacks its majority. */
  long getOverlapNanos() {
    return Math.min(getHedgeNanos(), MAX_BATCH_DELAY_NANOS);
  }

  /** Returns the size of the uncommitted root entries at which further writes wait. */
  long getRootWindowBytes() {
    return MAX_ROOT_EGRESS_BYTES / maxCopyCount;
  }

  /** Returns the least time between two writes to a connection, which is 0 on a fast network. */
  public long getFlushIntervalNanos() {
    long intervalNanos =
        Longs.max(nodeCount * FLUSH_NANOS_PER_NODE, roundTripNanos * 2 / 3, batchIntervalNanos);
    return intervalNanos < MIN_FLUSH_INTERVAL_NANOS
        ? 0
        : Math.min(intervalNanos, MAX_FLUSH_INTERVAL_NANOS);
  }
}
