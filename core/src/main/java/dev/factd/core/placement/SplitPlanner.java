package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Adds one shard at a time until the layout has its target number, as a pure function. */
public final class SplitPlanner {
  private SplitPlanner() {}

  /**
   * Returns the layout of the next generation, or empty if no split starts or ends now.
   *
   * @param reportedCounts returns a shard's {@code Leadership.split_shard_count}, or 0
   */
  public static Optional<ClusterLayout> planNextLayout(
      ClusterLayout layout, ClusterObservation observation, IntUnaryOperator reportedCounts) {
    int shardCount = layout.getShardsCount();
    if (layout.getHasPendingShard()) {
      return reportedCounts.applyAsInt(shardCount - 1) >= shardCount
          ? Optional.of(startNextLayout(layout).setHasPendingShard(false).build())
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
    List<Integer> replicas =
        new ShardPlanner(layout, observation, new NodePool(layout, observation))
            .chooseNewReplicas();
    if (replicas.size() < layout.getReplicaCount()) {
      return Optional.empty();
    }
    return Optional.of(
        startNextLayout(layout)
            .setFoundingShardCount(Layouts.getShardMap(layout).foundingCount())
            .setHasPendingShard(true)
            .addShards(Placement.newBuilder().addAllReplicas(replicas))
            .build());
  }

  private static ClusterLayout.Builder startNextLayout(ClusterLayout layout) {
    return layout.toBuilder().setGeneration(layout.getGeneration() + 1);
  }
}
