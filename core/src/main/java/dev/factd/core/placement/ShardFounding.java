package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.EntryPosition;
import dev.factd.core.wire.Placement;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Records in the layout that a shard has a log, as pure functions. From then on, replicas that are
 * all empty have lost the shard's facts, and do not found it again.
 */
public final class ShardFounding {
  /** Every log that has an entry is at least as recent as this. */
  public static final EntryPosition FIRST_POSITION =
      EntryPosition.newBuilder().setTerm(1).setIndex(1).build();

  private ShardFounding() {}

  public static boolean isFounded(Placement placement) {
    return placement.getReplicasPosition().getIndex() > 0;
  }

  /**
   * Returns the layout of the next generation, or empty if every serving shard is recorded.
   *
   * @param isServing whether a shard has a leader that has completed any import
   */
  public static Optional<ClusterLayout> planNextLayout(
      ClusterLayout layout, IntPredicate isServing) {
    ClusterLayout.Builder next = null;
    for (int shard = 0; shard < Layouts.getShardMap(layout).shardCount(); shard++) {
      boolean isRecorded = isFounded(layout.getShards(shard));
      if ((isRecorded && !layout.getAcceptedLossShardsList().contains(shard))
          || !isServing.test(shard)) {
        continue;
      }
      if (next == null) {
        next = layout.toBuilder().setGeneration(layout.getGeneration() + 1);
      }
      if (!isRecorded) {
        next.getShardsBuilder(shard).setReplicasPosition(FIRST_POSITION);
      }
      List<Integer> remaining = Layouts.subtract(next.getAcceptedLossShardsList(), List.of(shard));
      next.clearAcceptedLossShards().addAllAcceptedLossShards(remaining);
    }
    return Optional.ofNullable(next).map(ClusterLayout.Builder::build);
  }

  /**
   * Returns the layout that starts a recovery epoch, in which {@code acceptedShards} may start
   * without their facts. Those open on every node. A pending shard gets new replicas if no member
   * has one.
   */
  public static ClusterLayout acceptLoss(ClusterLayout layout, List<Integer> acceptedShards) {
    // One recovery may start several epochs, and only the first has the operator's list.
    ClusterLayout.Builder next =
        layout.toBuilder()
            .addAllAcceptedLossShards(
                Layouts.subtract(acceptedShards, layout.getAcceptedLossShardsList()));
    int routedCount = Layouts.getShardMap(layout).shardCount();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      if (shard < routedCount && !acceptedShards.contains(shard)) {
        continue;
      }
      if (shard >= routedCount && hasMemberHost(layout, shard)) {
        if (acceptedShards.contains(shard)) {
          next.getShardsBuilder(shard).clearReplicasPosition();
        }
        continue;
      }
      List<Integer> nodeIds = Layouts.listNodeIds(layout);
      List<Integer> replicas =
          Layouts.union(Layouts.getDesiredReplicas(layout.getShards(shard)), nodeIds).stream()
              .filter(nodeIds::contains)
              .limit(layout.getReplicaCount())
              .toList();
      next.setShards(shard, Placement.newBuilder().addAllReplicas(replicas));
      if (shard < routedCount && nodeIds.size() > replicas.size()) {
        // The operator may have copied the shard's files to any node, so all report their logs.
        Placement everywhere = Placement.newBuilder().addAllReplicas(nodeIds).build();
        next.setShards(shard, Layouts.setTarget(everywhere, replicas, layout.getGeneration()));
      }
      if (shard == routedCount) {
        next.setIsPendingShardRecovering(false);
      }
    }
    return next.build();
  }

  /**
   * Returns the layout of the next generation if the accepted losses are left over, as for a shard
   * that does not exist. Until every shard serves, one may still report a lost split.
   *
   * @param reportedCount the highest {@code Leadership.split_shard_count}
   */
  public static Optional<ClusterLayout> clearAcceptedLosses(
      ClusterLayout layout, IntPredicate isServing, int reportedCount) {
    if (layout.getAcceptedLossShardsCount() == 0
        || layout.getHasPendingShard()
        || reportedCount > layout.getShardsCount()
        || !IntStream.range(0, layout.getShardsCount()).allMatch(isServing)) {
      return Optional.empty();
    }
    return Optional.of(
        layout.toBuilder()
            .setGeneration(layout.getGeneration() + 1)
            .clearAcceptedLossShards()
            .build());
  }

  /**
   * Returns whether keys are routed to a shard that has had no leader since its loss was accepted.
   */
  public static boolean isAwaitingRestart(ClusterLayout layout, int shard) {
    return layout.getAcceptedLossShardsList().contains(shard)
        && shard < Layouts.getShardMap(layout).shardCount()
        && !isFounded(layout.getShards(shard));
  }

  /** Returns false if a forced membership has dropped every node with a replica of the shard. */
  public static boolean hasMemberHost(ClusterLayout layout, int shard) {
    return !layout.getLostNodesList().containsAll(Layouts.listHosts(layout.getShards(shard)));
  }
}
