package dev.factd.core.api;

import dev.factd.protocol.NodeInfo;
import java.util.List;

/**
 * The settings of one node.
 *
 * @param initialNodes the nodes that founded the cluster, the same on each of them; a node that
 *     joins later is not in the list
 * @param shardCount used only when the cluster is founded
 * @param replicaCount replicas of each shard and root voters; used only when the cluster is founded
 * @param outboxQuotaBytes repairs of a shard stop while its unacknowledged notices exceed this
 * @param sweepIntervalMillis how often tombstones are dropped
 */
public record NodeConfig(
    int nodeId,
    List<NodeInfo> initialNodes,
    int shardCount,
    int replicaCount,
    long outboxQuotaBytes,
    long sweepIntervalMillis) {
  public static final long DEFAULT_OUTBOX_QUOTA_BYTES = 1L << 30;
  public static final long DEFAULT_SWEEP_INTERVAL_MILLIS = 60_000;

  public NodeConfig {
    initialNodes = List.copyOf(initialNodes);
  }
}
