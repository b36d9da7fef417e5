package dev.factd.bench.verify;

import java.util.Locale;

/** The faults of a run. Pauses and kills of workers are events of the workload. */
enum FaultType {
  KILL_NODE(Scope.NODE),
  PAUSE_NODE(Scope.NODE),
  PARTITION(Scope.NODE),
  ONE_WAY_PARTITION(Scope.NODE),
  SLOW_NETWORK(Scope.NODE),
  CUT_LINK(Scope.NODE),
  ISOLATE_WORKERS(Scope.NODE),
  SLOW_NODE(Scope.NODE),
  STALLED_DISK(Scope.NODE),
  BREAK_WORKERS(Scope.NODE),
  PAUSE_ALL_WORKERS(Scope.NODE),
  FULL_DISK(Scope.NODE),
  WIPE_NODE(Scope.DISK),
  ROLLBACK_NODE(Scope.DISK),
  TORN_LOG_TAIL(Scope.DISK),
  CORRUPT_LOG_ENTRY(Scope.DISK),
  CORRUPT_SNAPSHOT(Scope.DISK),
  CRASH_IN_SNAPSHOT_TRANSFER(Scope.DISK),
  KILL_CLUSTER(Scope.CLUSTER),
  SHARD_IN_MINORITY(Scope.CLUSTER),
  LARGE_MINORITY(Scope.CLUSTER),
  EMPTY_DISK_WITHOUT_MAJORITY(Scope.CLUSTER),
  OLD_DISK_WITHOUT_MAJORITY(Scope.CLUSTER),
  SLOW_RECEIVER(Scope.CLUSTER),
  SLOW_ROOT_LEADER(Scope.CLUSTER),
  DEPOSED_SHARD_LEADER(Scope.CLUSTER),
  OVERLOAD(Scope.CLUSTER),
  FULL_OUTBOX(Scope.SUBSCRIBER),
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
