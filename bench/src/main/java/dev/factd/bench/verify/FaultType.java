package dev.factd.bench.verify;

import java.util.Locale;

/** The faults of a run. Pauses and kills of workers are events of the workload. */
enum FaultType {
  KILL_NODE(Scope.NODE),
  PAUSE_NODE(Scope.NODE),
  /** Drops all peer messages to and from a node. */
  PARTITION(Scope.NODE),
  /** Drops the peer messages that a node sends. */
  ONE_WAY_PARTITION(Scope.NODE),
  /** Delays a node's peer messages by up to 300 ms. */
  SLOW_NETWORK(Scope.NODE),
  /** Drops the direct messages between two nodes. */
  CUT_LINK(Scope.NODE),
  /** Withholds all traffic between the workers and one node. */
  ISOLATE_WORKERS(Scope.NODE),
  /** Delays a node's network or disk, or limits its CPU time. */
  SLOW_NODE(Scope.NODE),
  /** Delays each of a node's disk syncs by 4 s. */
  STALLED_DISK(Scope.NODE),
  /** Makes every function throw in one of the two worker processes. */
  BREAK_WORKERS(Scope.NODE),
  /** Pauses every worker process for longer than a lease. */
  PAUSE_ALL_WORKERS(Scope.NODE),
  /** Makes a node's writes fail until it exits. */
  FULL_DISK(Scope.NODE),
  WIPE_NODE(Scope.DISK),
  /** Restarts a node with its disk from the start of the run. */
  ROLLBACK_NODE(Scope.DISK),
  /** Zeroes the end of each log of a node. */
  TORN_LOG_TAIL(Scope.DISK),
  CORRUPT_LOG_ENTRY(Scope.DISK),
  CORRUPT_SNAPSHOT(Scope.DISK),
  /** Kills an emptied node while it downloads a snapshot. */
  CRASH_IN_SNAPSHOT_TRANSFER(Scope.DISK),
  KILL_CLUSTER(Scope.CLUSTER),
  /** Cuts all replicas of a shard off from most root voters. It needs more nodes than replicas. */
  SHARD_IN_MINORITY(Scope.CLUSTER),
  /** Cuts all other nodes off from a bare majority of root voters. It needs five nodes. */
  LARGE_MINORITY(Scope.CLUSTER),
  /** Wipes a node while the other current root voters are paused and the rest lag. */
  EMPTY_DISK_WITHOUT_MAJORITY(Scope.CLUSTER),
  OLD_DISK_WITHOUT_MAJORITY(Scope.CLUSTER),
  /** Delays the peer messages to one node by up to 300 ms. */
  SLOW_RECEIVER(Scope.CLUSTER),
  SLOW_ROOT_LEADER(Scope.CLUSTER),
  /** Cuts a shard's leader off from the other replicas, so that it misses its successor. */
  DEPOSED_SHARD_LEADER(Scope.CLUSTER),
  /** Keeps up to 50,000 each of lookups, waiting lookups and writes outstanding. */
  OVERLOAD(Scope.CLUSTER),
  /** Stops a subscriber until a shard's repairs stop at the quota. */
  FULL_OUTBOX(Scope.SUBSCRIBER),
  /** In every second change of the membership or the shard count, a node is also killed. */
  ADD_NODE(Scope.MEMBERSHIP),
  REMOVE_NODE(Scope.MEMBERSHIP),
  SPLIT_SHARDS(Scope.MEMBERSHIP),
  FORCE_MEMBERS(Scope.RECOVERY),
  TRUST_DISK(Scope.RECOVERY);

  /** What a fault needs for itself until its nodes have caught up. */
  enum Scope {
    NODE,
    /** A node, and the permit to damage a disk. */
    DISK,
    /** A node, and the permit to change the membership. */
    MEMBERSHIP,
    /** Every node. */
    CLUSTER,
    SUBSCRIBER,
    /** A cluster of its own, because the procedure loses acknowledged writes. */
    RECOVERY
  }

  final Scope scope;

  FaultType(Scope scope) {
    this.scope = scope;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
