package dev.factd.core.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.placement.FeatureLevel;
import dev.factd.core.placement.LayoutPlanner;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.core.placement.ShardFounding;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.NodeInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes the first layout, identically on every founding node. */
public final class InitialLayout {
  /** Above that of a founding layout, which a node derives from its options. */
  private static final long RESTORED_GENERATION = 2;

  private InitialLayout() {}

  /** Returns the first layout of a cluster that is restored from a backup of {@code original}. */
  public static ClusterLayout createRestoredLayout(
      ClusterLayout original, List<NodeInfo> nodes, int replicaCount, long baseRevision) {
    ClusterLayout initial =
        createLayout(
            nodes,
            Layouts.getShardMap(original).shardCount(),
            replicaCount,
            original.getMaxRootVoterCount());
    return ShardFounding.planNextLayout(initial, _ -> true).orElseThrow().toBuilder()
        .setFoundingShardCount(original.getFoundingShardCount())
        .setGeneration(RESTORED_GENERATION)
        .setRestoreRevision(baseRevision)
        .setClusterUid(original.getClusterUid())
        .build();
  }

  static ClusterLayout createLayout(NodeConfig config) {
    if (config.initialNodes().isEmpty()) {
      return ClusterLayout.getDefaultInstance();
    }
    return createLayout(
            config.initialNodes(),
            config.shardCount(),
            config.replicaCount(),
            config.maxRootVoterCount() < ReplicaCounts.MAX_ROOT_VOTER_COUNT
                ? config.maxRootVoterCount()
                : 0)
        .toBuilder()
        .setIsReplicaCountExplicit(config.isReplicaCountExplicit())
        .build();
  }

  public static ClusterLayout createLayout(
      List<NodeInfo> initialNodes, int shardCount, int maxReplicaCount, int maxRootVoterCount) {
    List<NodeInfo> nodes =
        initialNodes.stream().sorted(Comparator.comparingInt(NodeInfo::getId)).toList();
    int replicaCount = Math.min(maxReplicaCount, nodes.size());
    ClusterLayout.Builder layout =
        ClusterLayout.newBuilder()
            .setGeneration(1)
            .setFeatureLevel(FeatureLevel.MAX_SUPPORTED)
            .addAllNodes(nodes)
            .setReplicaCount(replicaCount)
            .setMaxRootVoterCount(maxRootVoterCount);
    nodes.subList(0, replicaCount).forEach(node -> layout.addVoters(node.getId()));
    List<NodeInfo> ring = interleaveZones(nodes);
    for (int shard = 0; shard < shardCount; shard++) {
      Placement.Builder placement = layout.addShardsBuilder();
      for (int replica = 0; replica < replicaCount; replica++) {
        placement.addReplicas(ring.get((shard + replica) % ring.size()).getId());
      }
    }
    return LayoutPlanner.computeFinalLayout(layout.build());
  }

  /** Neighbors on this ring need no move to another zone, so few pairs of nodes share a shard. */
  private static List<NodeInfo> interleaveZones(List<NodeInfo> nodes) {
    Multiset<String> seenZones = HashMultiset.create();
    Map<NodeInfo, Integer> indexesInZone = new HashMap<>();
    nodes.forEach(node -> indexesInZone.put(node, seenZones.add(node.getZone(), 1)));
    return nodes.stream()
        .sorted(Comparator.<NodeInfo, Integer>comparing(indexesInZone::get))
        .toList();
  }
}
