package dev.factd.core.placement;

import dev.factd.core.memory.ReplicaAdmission;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.EntryPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The input of {@link LayoutPlanner}, besides the layout.
 *
 * @param rootVoters the committed voters of the root group's log
 * @param shardReports by shard; a shard without a known leader has none
 */
public record ClusterObservation(
    Map<Integer, NodeHealth> nodeHealth,
    Set<Integer> rootVoters,
    Map<Integer, ShardReport> shardReports,
    ReplicaAdmission admission) {
  private static final ReplicaAdmission UNLIMITED = ReplicaAdmission.createUnlimited();

  /** Creates the observation of nodes that have the memory for any replica. */
  public ClusterObservation(
      Map<Integer, NodeHealth> nodeHealth,
      Set<Integer> rootVoters,
      Map<Integer, ShardReport> shardReports) {
    this(nodeHealth, rootVoters, shardReports, UNLIMITED);
  }

  public ClusterObservation withAdmission(ReplicaAdmission next) {
    return new ClusterObservation(nodeHealth, rootVoters, shardReports, next);
  }

  /**
   * What a shard's leader reports.
   *
   * @param reachedGeneration the generation of the newest placement that its voters have reached
   * @param reachedPosition the entry of its log as of which they are that placement's target
   */
  public record ShardReport(
      List<Integer> voters, long reachedGeneration, EntryPosition reachedPosition) {}

  /** Returns the observation of a cluster in which every group has followed {@code layout}. */
  public static ClusterObservation assumeConverged(
      ClusterLayout layout, IntFunction<NodeHealth> healthFunction) {
    Map<Integer, NodeHealth> nodeHealth = new HashMap<>();
    Layouts.listNodeIds(layout).forEach(id -> nodeHealth.put(id, healthFunction.apply(id)));
    Map<Integer, ShardReport> reports = new HashMap<>();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      List<Integer> voters = Layouts.getDesiredReplicas(layout.getShards(shard));
      reports.put(
          shard,
          new ShardReport(voters, layout.getGeneration(), EntryPosition.getDefaultInstance()));
    }
    return new ClusterObservation(nodeHealth, Set.copyOf(layout.getVotersList()), reports);
  }

  NodeHealth getHealth(int nodeId) {
    return nodeHealth.getOrDefault(nodeId, NodeHealth.DEAD);
  }
}
