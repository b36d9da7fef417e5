package dev.factd.client.internal;

import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Finds the leaders in the statuses of several nodes. A deposed leader has a lower term. */
public final class Leaders {
  private Leaders() {}

  public static Optional<NodeStatus> findRootLeader(List<NodeStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.getRoot().getIsLeader())
        .max(Comparator.comparingLong(status -> status.getRoot().getTerm()));
  }

  /** Returns the status of each shard on its leader, in shard order. */
  public static Map<Integer, ShardStatus> findShardLeaders(List<NodeStatus> statuses) {
    Comparator<ShardStatus> byTerm =
        Comparator.comparingLong(shard -> shard.getReplica().getTerm());
    return statuses.stream()
        .flatMap(status -> status.getShardsList().stream())
        .filter(ShardStatus::hasLeader)
        .collect(
            Collectors.toMap(
                ShardStatus::getShard, shard -> shard, BinaryOperator.maxBy(byTerm), TreeMap::new));
  }

  /** Whether the shard has no stale fact, counting every change through {@code revision}. */
  public static boolean isRepaired(LeaderStatus leader, long revision) {
    return leader.getStaleCount() == 0
        && !leader.getIsScanning()
        && leader.getScannedRevision() >= revision;
  }
}
