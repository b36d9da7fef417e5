package dev.factd.raft;

/**
 * The interval of a replica's ticks, of which its heartbeat interval and its timeouts are
 * multiples. Each tick, heartbeat and query wakes a thread. With hundreds of replicas they would
 * starve the I/O threads, so the interval grows with the replica count. Thread-safe.
 */
final class TickInterval {
  static final int MIN_MILLIS = 50;

  /** The interval grows by {@link #MIN_MILLIS} for each this many shard replicas. */
  private static final int REPLICAS_PER_STEP = 64;

  private volatile int shardMillis = MIN_MILLIS;

  /** See {@link RaftConsensus#setMaxReplicaCount}. */
  void setMaxReplicaCount(int replicaCount) {
    shardMillis = MIN_MILLIS * Math.max(1, Math.ceilDiv(replicaCount, REPLICAS_PER_STEP));
  }

  /** Every request depends on the root group, so that keeps the shortest interval. */
  int getMillis(int groupId) {
    return groupId == 0 ? MIN_MILLIS : shardMillis;
  }
}
