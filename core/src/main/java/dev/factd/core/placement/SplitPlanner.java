package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Adds one shard at a time until the layout has its target number, as a pure function. */
public final class SplitPlanner {
  private SplitPlanner() {}

  /**
   * Returns the layout of the next generation, or empty if no split starts or ends now.
   *
   * @param reportedCounts returns a shard's {@code Leadership.split_shard_count}, or 0
   * @param survivorSupplier returns the nodes that have the next shard's files from a split that a
   *     recovery has lost: an empty list for a new shard, and no list while they are unknown
   */
  public static Optional<ClusterLayout> planNextLayout(
      ClusterLayout layout,
      ClusterObservation observation,
      IntUnaryOperator reportedCounts,
      Supplier<Optional<List<Integer>>> survivorSupplier) {
    int shardCount = layout.getShardsCount();
    if (layout.getHasPendingShard()) {
      return reportedCounts.applyAsInt(shardCount - 1) >= shardCount
          ? Optional.of(completeSplit(layout))
          : Optional.empty();
    }
    // A shard is ahead of the layout only if an operator's recovery has lost root entries.
    int targetCount =
        IntStream.range(0, shardCount)
            .map(reportedCounts)
            .reduce(layout.getTargetShardCount(), Math::max);
    if (targetCount <= shardCount) {
      return Optional.empty();
    }
    Optional<List<Integer>> survivors = survivorSupplier.get();
    if (survivors.isEmpty()) {
      return Optional.empty();
    }
    boolean isRecovering = !survivors.get().isEmpty();
    List<Integer> replicas =
        isRecovering
            ? survivors.get()
            : new ShardPlanner(layout, observation, new NodePool(layout, observation))
                .chooseNewReplicas();
    // The parent of a lost split refuses the child's keys, so that child cannot wait for new nodes.
    int parent = Layouts.getShardMap(layout).getParent(shardCount);
    int requiredCount =
        reportedCounts.applyAsInt(parent) > shardCount
            ? Math.min(layout.getReplicaCount(), layout.getNodesCount())
            : layout.getReplicaCount();
    if (!isRecovering && replicas.size() < requiredCount) {
      return Optional.empty();
    }
    return Optional.of(
        startNextLayout(layout)
            .setFoundingShardCount(Layouts.getShardMap(layout).foundingCount())
            .setHasPendingShard(true)
            .setIsPendingShardRecovering(isRecovering)
            .addShards(Placement.newBuilder().addAllReplicas(replicas))
            .build());
  }

  /**
   * Returns whether a split is running or can start. After a forced membership, a new split waits
   * until the operator has added enough nodes.
   *
   * @param reportedCount the highest {@code Leadership.split_shard_count}
   */
  public static boolean hasRemainingSplit(ClusterLayout layout, int reportedCount) {
    return layout.getHasPendingShard()
        || reportedCount > layout.getShardsCount()
        || (layout.getTargetShardCount() > layout.getShardsCount()
            && layout.getNodesCount() >= layout.getReplicaCount());
  }

  /**
   * Returns the nodes that have the files of a lost split, or empty while a report is missing. A
   * dead node may have the only copy, so it is skipped only if another has one or it is leaving.
   *
   * @param hasFilesByNode has an entry for each node that has reported since the recovery epoch
   */
  public static Optional<List<Integer>> chooseSurvivors(
      ClusterLayout layout, ClusterObservation observation, Map<Integer, Boolean> hasFilesByNode) {
    List<Integer> nodeIds = Layouts.listNodeIds(layout);
    List<Integer> survivors =
        nodeIds.stream().filter(id -> hasFilesByNode.getOrDefault(id, false)).toList();
    for (int nodeId : nodeIds) {
      NodeHealth health = observation.getHealth(nodeId);
      boolean maySkip =
          layout.getLeavingNodesList().contains(nodeId)
              ? health.isSilent()
              : health == NodeHealth.DEAD && !survivors.isEmpty();
      if (!hasFilesByNode.containsKey(nodeId) && !maySkip) {
        return Optional.empty();
      }
    }
    return Optional.of(survivors);
  }

  private static ClusterLayout completeSplit(ClusterLayout layout) {
    ClusterLayout.Builder next =
        startNextLayout(layout).setHasPendingShard(false).setIsPendingShardRecovering(false);
    int child = layout.getShardsCount() - 1;
    if (!ShardFounding.isFounded(layout.getShards(child))) {
      next.getShardsBuilder(child).setReplicasPosition(ShardFounding.FIRST_POSITION);
    }
    Placement placement = next.getShards(child);
    // A shard that was moving can have more survivors than replica_count.
    if (Layouts.isRecovering(layout, child)
        && !Layouts.isMoving(placement)
        && placement.getReplicasCount() > layout.getReplicaCount()) {
      List<Integer> target = placement.getReplicasList().subList(0, layout.getReplicaCount());
      next.setShards(child, Layouts.setTarget(placement, target, next.getGeneration()));
    }
    return next.build();
  }

  private static ClusterLayout.Builder startNextLayout(ClusterLayout layout) {
    return layout.toBuilder().setGeneration(layout.getGeneration() + 1);
  }
}
