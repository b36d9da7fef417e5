package dev.factd.simulation.cluster;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.NodeInfo;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.Set;

/**
 * The layout and the settings of a simulated cluster.
 *
 * @param spareNodeCount nodes that run from the start and wait until they are added
 * @param shardLoopCount the number of loops that the shards of one node share
 * @param maxClockDrift the largest relative error of a clock's rate
 */
public record ClusterSettings(
    int nodeCount,
    int spareNodeCount,
    int replicaCount,
    int shardCount,
    int shardLoopCount,
    long outboxQuotaBytes,
    long sweepIntervalMillis,
    long deadNodeTimeoutMillis,
    double maxClockDrift,
    RaftSettings raft,
    boolean isReplicaCountExplicit) {

  /** Creates the settings of a cluster that keeps its replica count when it grows. */
  public ClusterSettings(
      int nodeCount,
      int spareNodeCount,
      int replicaCount,
      int shardCount,
      int shardLoopCount,
      long outboxQuotaBytes,
      long sweepIntervalMillis,
      long deadNodeTimeoutMillis,
      double maxClockDrift,
      RaftSettings raft) {
    this(
        nodeCount,
        spareNodeCount,
        replicaCount,
        shardCount,
        shardLoopCount,
        outboxQuotaBytes,
        sweepIntervalMillis,
        deadNodeTimeoutMillis,
        maxClockDrift,
        raft,
        true);
  }

  public static ClusterSettings drawSettings(Scheduler scheduler, boolean hasSpareNodes) {
    int nodeCount = scheduler.drawElement(List.of(1, 3, 3, 3, 3, 5, 5, 6));
    int replicaCount = nodeCount < 5 ? nodeCount : scheduler.drawElement(List.of(3, 3, 5));
    int shardCount = scheduler.drawElement(List.of(1, 1, 2, 2, 3, 4, 5, 6));
    return new ClusterSettings(
        nodeCount,
        hasSpareNodes ? scheduler.getRandom().nextInt(1, 5) : 0,
        replicaCount,
        shardCount,
        scheduler.getRandom().nextInt(shardCount) + 1,
        scheduler.drawElement(List.of(300L, 2_000L, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES)),
        scheduler.drawElement(List.of(100L, 500L, NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS)),
        // With spare nodes, the timeout is so short that faults move replicas too.
        hasSpareNodes ? 1_000 : NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
        scheduler.drawElement(List.of(0.0, 0.01, 0.3)),
        RaftSettings.drawSettings(scheduler));
  }

  /** Returns a layout whose root group can outlast two replicas of a shard, and demotes early. */
  public ClusterSettings resizeForOverlappingFailures() {
    return new ClusterSettings(
        6,
        spareNodeCount,
        3,
        Math.max(2, shardCount),
        shardLoopCount,
        outboxQuotaBytes,
        sweepIntervalMillis,
        3_000,
        maxClockDrift,
        raft);
  }

  /** Returns a layout with more root learners than voters, so that the voters forward entries. */
  public ClusterSettings resizeForForwarding(Scheduler scheduler) {
    int nextReplicaCount = Math.max(3, replicaCount);
    return new ClusterSettings(
        2 * getMaxRootVoterCount(nextReplicaCount) + scheduler.getRandom().nextInt(1, 3),
        spareNodeCount,
        nextReplicaCount,
        shardCount,
        shardLoopCount,
        outboxQuotaBytes,
        sweepIntervalMillis,
        deadNodeTimeoutMillis,
        maxClockDrift,
        raft);
  }

  /**
   * Half of the large clusters keep three root voters, so that most of their nodes can be a
   * minority.
   */
  public int getMaxRootVoterCount() {
    return getMaxRootVoterCount(replicaCount);
  }

  private int getMaxRootVoterCount(int shardReplicaCount) {
    return shardReplicaCount == 3 && shardCount % 2 == 1 ? 3 : 5;
  }

  public static NodeInfo createNodeInfo(int nodeId) {
    return NodeInfo.newBuilder()
        .setId(nodeId)
        .setClientAddress("node" + nodeId + ":1")
        .setPeerAddress("node" + nodeId + ":2")
        .build();
  }

  NodeConfig createNodeConfig(
      int nodeId,
      List<Integer> initialNodeIds,
      boolean isDiskTrusted,
      Set<Integer> survivorIds,
      List<Integer> acceptedLossShards,
      boolean isAutoInit) {
    return new NodeConfig(
        nodeId,
        initialNodeIds.stream().map(ClusterSettings::createNodeInfo).toList(),
        shardCount,
        replicaCount,
        isReplicaCountExplicit,
        getMaxRootVoterCount(),
        outboxQuotaBytes,
        Long.MAX_VALUE,
        sweepIntervalMillis,
        deadNodeTimeoutMillis,
        survivorIds,
        acceptedLossShards,
        isDiskTrusted,
        isAutoInit);
  }
}
