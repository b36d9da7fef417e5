package dev.factd.core.api;

import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.Set;

/**
 * The settings of one node.
 *
 * @param initialNodes the nodes that founded the cluster, the same on each of them; empty on a node
 *     that waits until the cluster contacts it
 * @param shardCount used only when the cluster is founded
 * @param replicaCount replicas of each shard; used only when the cluster is founded
 * @param isReplicaCountExplicit whether {@code replicaCount} stays when the cluster grows
 * @param maxRootVoterCount 3 or 5; used only when the cluster is founded
 * @param outboxQuotaBytes repairs of a shard stop while its unacknowledged notices exceed this
 * @param maxStaleFactCount the stale facts of this node's leaders at which their shards get no
 *     defines
 * @param sweepIntervalMillis how often tombstones are dropped
 * @param deadNodeTimeoutMillis the silence after which a node's replicas are rebuilt elsewhere
 * @param survivorIds if not empty, the operator's list of the only nodes that still exist
 * @param acceptedLossShards the shards that the survivors may start without their facts
 * @param isDiskTrusted whether an empty node joins other nodes that have all restarted
 * @param isAutoInit whether empty founding nodes found a cluster without {@code factd init}
 */
public record NodeConfig(
    int nodeId,
    List<NodeInfo> initialNodes,
    int shardCount,
    int replicaCount,
    boolean isReplicaCountExplicit,
    int maxRootVoterCount,
    long outboxQuotaBytes,
    long maxStaleFactCount,
    long sweepIntervalMillis,
    long deadNodeTimeoutMillis,
    Set<Integer> survivorIds,
    List<Integer> acceptedLossShards,
    boolean isDiskTrusted,
    boolean isAutoInit) {
  public static final long DEFAULT_OUTBOX_QUOTA_BYTES = 1L << 30;
  public static final long DEFAULT_SWEEP_INTERVAL_MILLIS = 60_000;
  public static final long DEFAULT_DEAD_NODE_TIMEOUT_MILLIS = 600_000;

  public NodeConfig {
    initialNodes = List.copyOf(initialNodes);
    survivorIds = Set.copyOf(survivorIds);
    acceptedLossShards = List.copyOf(acceptedLossShards);
  }
}
