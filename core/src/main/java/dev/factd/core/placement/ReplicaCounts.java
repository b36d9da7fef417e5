package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;
import java.util.List;

/**
 * Raises the replica count of a layout, as pure functions. The other planners then add the missing
 * replicas and root voters. See journal/replica-count.md.
 */
public final class ReplicaCounts {
  /** The count of a cluster with at least as many nodes, unless an operator chooses another. */
  public static final int DEFAULT_COUNT = 3;

  public static final List<Integer> PERMITTED_COUNTS = List.of(1, 3, 5);

  /** With this many usable nodes, the root group outlasts any two. See journal/root-voters.md. */
  public static final int MAX_ROOT_VOTER_COUNT = 5;

  private ReplicaCounts() {}

  public static int getRootVoterCount(ClusterLayout layout) {
    return Math.max(layout.getRootVoterCount(), layout.getReplicaCount());
  }

  /** Like {@link #getEffectiveCount}, for the root group. */
  public static int getEffectiveRootCount(ClusterLayout layout) {
    return Math.max(layout.getRootVoterCount(), getEffectiveCount(layout, layout.getVotersList()));
  }

  /** Returns the next value of {@code root_voter_count}. */
  static int planRootVoterCount(ClusterLayout layout, NodePool pool) {
    if (getReachedCount(layout) != DEFAULT_COUNT
        || layout.getMaxRootVoterCount() == DEFAULT_COUNT) {
      return 0;
    }
    // The count rises only with ready nodes, and never falls because a node is silent.
    List<Integer> readyIds = pool.listDestinations(List.of());
    List<Integer> usableIds =
        Layouts.listNodeIds(layout).stream().filter(id -> !pool.isEvicted(id)).toList();
    if (usableIds.size() < MAX_ROOT_VOTER_COUNT || hasSaferSmallGroup(readyIds, usableIds, pool)) {
      return 0;
    }
    if (layout.getRootVoterCount() > 0) {
      return MAX_ROOT_VOTER_COUNT;
    }
    List<Integer> voters = layout.getVotersList();
    List<Integer> grownVoters = pool.extendMembers(voters, readyIds, MAX_ROOT_VOTER_COUNT);
    return readyIds.size() >= MAX_ROOT_VOTER_COUNT
            && pool.findCriticalDomains(voters).containsAll(pool.findCriticalDomains(grownVoters))
        ? MAX_ROOT_VOTER_COUNT
        : 0;
  }

  /** Returns whether three ready voters outlast a zone or a machine that five voters cannot. */
  private static boolean hasSaferSmallGroup(
      List<Integer> readyIds, List<Integer> usableIds, NodePool pool) {
    List<Integer> small = pool.extendMembers(List.of(), readyIds, DEFAULT_COUNT);
    List<Integer> large = pool.extendMembers(List.of(), usableIds, MAX_ROOT_VOTER_COUNT);
    return small.size() == DEFAULT_COUNT
        && pool.findCriticalDomains(small).size() < pool.findCriticalDomains(large).size();
  }

  /**
   * Returns the replica count by which a group with {@code replicaIds} restarts. A raise takes
   * effect once the group has grown: until then, its only replica could ask no other about its
   * disk.
   */
  public static int getEffectiveCount(ClusterLayout layout, List<Integer> replicaIds) {
    return layout.getPreviousReplicaCount() > 0 && replicaIds.size() < layout.getReplicaCount()
        ? layout.getPreviousReplicaCount()
        : layout.getReplicaCount();
  }

  /** Returns the replica count without a raise that is still in progress. */
  public static int getReachedCount(ClusterLayout layout) {
    return getEffectiveCount(layout, List.of());
  }

  /** Returns {@code layout} with at least {@code count} replicas, in the same generation. */
  static ClusterLayout raiseCount(ClusterLayout layout, int count) {
    return count <= layout.getReplicaCount()
        ? layout
        : layout.toBuilder()
            .setPreviousReplicaCount(getReachedCount(layout))
            .setReplicaCount(count)
            .build();
  }

  /** Starts the automatic raise, or completes a raise, in the same generation. */
  static ClusterLayout planCount(
      ClusterLayout layout, ClusterObservation observation, NodePool pool) {
    int count = layout.getReplicaCount();
    if (layout.getPreviousReplicaCount() > 0
        && observation.rootVoters().size() >= count
        && layout.getShardsList().stream().allMatch(shard -> shard.getReplicasCount() >= count)) {
      return layout.toBuilder().clearPreviousReplicaCount().build();
    }
    // A node that was added, but is not ready, would leave every group with two voters.
    return layout.hasIsReplicaCountExplicit()
            && !layout.getIsReplicaCountExplicit()
            && pool.listDestinations(List.of()).size() >= DEFAULT_COUNT
        ? raiseCount(layout, DEFAULT_COUNT)
        : layout;
  }
}
