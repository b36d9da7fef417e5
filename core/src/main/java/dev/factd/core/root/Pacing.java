package dev.factd.core.root;

import java.util.concurrent.TimeUnit;

/**
 * The intervals that bound a node's packet rate. They grow with the cluster's size and with the
 * barrier's round trip, so congestion makes batches larger. They affect no guarantee. The node loop
 * writes, and any thread reads. See journal/scale.md.
 */
public final class Pacing {
  private static final int MAX_UNPACED_NODE_COUNT = 6;

  // Limits each root voter to about 7,000 barrier requests a second.
  private static final long ROUND_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(150);

  // The root leader sends each node about this many messages for one entry.
  private static final int MESSAGES_PER_ROOT_ENTRY = 4;

  private static final long MIN_OVERLAP_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  // The timers of the I/O threads resolve no shorter interval.
  private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  // All copies of the root entries in flight. More would queue heartbeats behind them.
  private static final long MAX_ROOT_EGRESS_BYTES = 8 << 20;

  private volatile long rootWindowBytes = MAX_ROOT_EGRESS_BYTES;
  private volatile long roundIntervalNanos;
  private volatile long roundTripNanos;

  void setNodeCount(int nodeCount) {
    rootWindowBytes = MAX_ROOT_EGRESS_BYTES / Math.max(1, nodeCount - 1);
    roundIntervalNanos = Math.max(0, nodeCount - MAX_UNPACED_NODE_COUNT) * ROUND_NANOS_PER_NODE;
  }

  /** The estimate rises slowly and falls quickly, so that a pause hardly changes it. */
  void recordRoundTrip(long sampleNanos) {
    long estimateNanos = roundTripNanos;
    long errorNanos = Math.min(sampleNanos - estimateNanos, estimateNanos + MIN_OVERLAP_NANOS);
    roundTripNanos = estimateNanos + errorNanos / (errorNanos < 0 ? 8 : 16);
  }

  /** Returns the least time between the starts of two barrier rounds. */
  long getRoundIntervalNanos() {
    return roundIntervalNanos;
  }

  /** Returns when a round may start although the previous one still lacks its majority. */
  long getOverlapNanos() {
    return Math.max(MIN_OVERLAP_NANOS, getBatchNanos());
  }

  /** Returns the size of the uncommitted root entries at which further writes wait. */
  long getRootWindowBytes() {
    return rootWindowBytes;
  }

  /** Returns the least time between two root entries of writes. */
  long getRootEntryIntervalNanos() {
    return MESSAGES_PER_ROOT_ENTRY * roundIntervalNanos;
  }

  /** Returns the least time between two writes to a connection, which is 0 on a fast network. */
  public long getFlushIntervalNanos() {
    long intervalNanos = Math.max(roundIntervalNanos, getBatchNanos());
    return intervalNanos < MIN_FLUSH_INTERVAL_NANOS
        ? 0
        : Math.min(intervalNanos, MAX_FLUSH_INTERVAL_NANOS);
  }

  private long getBatchNanos() {
    return Math.min(roundTripNanos * 2 / 3, MAX_FLUSH_INTERVAL_NANOS);
  }
}
