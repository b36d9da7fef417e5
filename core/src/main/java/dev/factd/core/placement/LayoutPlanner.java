package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Decides the next layout, as a pure function. Every improvement lowers the collision cost of a
 * group, or keeps it and lowers the sum of squared replica or leader counts, so planning ends.
 */
public final class LayoutPlanner {
  private LayoutPlanner() {}

  /** Returns the layout of the next generation, or empty if nothing should change now. */
  public static Optional<ClusterLayout> planNextLayout(
      ClusterLayout layout, ClusterObservation observation) {
    NodePool pool = new NodePool(layout, observation);
    int rootVoterCount = ReplicaCounts.planRootVoterCount(layout, pool);
    // A count that falls must not add one more voter first.
    ClusterLayout voterLayout =
        rootVoterCount == 0 ? layout.toBuilder().clearRootVoterCount().build() : layout;
    ClusterLayout.Builder next =
        ReplicaCounts.planCount(layout, observation, pool).toBuilder()
            .setRootVoterCount(rootVoterCount)
            .clearVoters()
            .addAllVoters(VoterPlanner.planVoters(voterLayout, observation, pool))
            .clearShards()
            .addAllShards(new ShardPlanner(layout, observation, pool).planPlacements());
    List<Integer> drainedIds =
        layout.getLeavingNodesList().stream()
            .filter(id -> isDrained(layout, observation.rootVoters(), id))
            .toList();
    next.clearNodes()
        .addAllNodes(
            layout.getNodesList().stream()
                .filter(node -> !drainedIds.contains(node.getId()))
                .toList())
        .clearLeavingNodes()
        .addAllLeavingNodes(Layouts.subtract(layout.getLeavingNodesList(), drainedIds))
        .addAllRemovedNodes(drainedIds);
    return next.build().equals(layout)
        ? Optional.empty()
        : Optional.of(next.setGeneration(layout.getGeneration() + 1).build());
  }

  /** Returns the layout at which planning ends if every node is ready. Keeps the generation. */
  public static ClusterLayout computeFinalLayout(ClusterLayout layout) {
    ClusterLayout current = layout;
    while (true) {
      Optional<ClusterLayout> next =
          planNextLayout(
              current, ClusterObservation.assumeConverged(current, _ -> NodeHealth.READY));
      if (next.isEmpty()) {
        return current.toBuilder().setGeneration(layout.getGeneration()).build();
      }
      current = next.get();
    }
  }

  /** Returns whether {@code nodeId} is leaving, and has neither a replica nor a vote left. */
  public static boolean isDrained(
      ClusterLayout layout, Collection<Integer> rootVoterIds, int nodeId) {
    return layout.getLeavingNodesList().contains(nodeId)
        && !layout.getVotersList().contains(nodeId)
        && !rootVoterIds.contains(nodeId)
        && layout.getShardsList().stream()
            .noneMatch(placement -> Layouts.listHosts(placement).contains(nodeId));
  }
}
