package dev.factd.core.placement;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.EntryPosition;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.ShardMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Pure functions that read and edit a {@link ClusterLayout}. */
public final class Layouts {
  private Layouts() {}

  public static List<Integer> listNodeIds(ClusterLayout layout) {
    return layout.getNodesList().stream().map(NodeInfo::getId).toList();
  }

  /** Returns the map by which keys are routed. It lacks a pending shard. */
  public static ShardMap getShardMap(ClusterLayout layout) {
    return ShardMap.of(
        layout.getFoundingShardCount(),
        layout.getShardsCount() - (layout.getHasPendingShard() ? 1 : 0));
  }

  /** Every node replicates the root group: those that do not vote are learners. */
  public static Members getRootMembers(ClusterLayout layout) {
    return new Members(
        layout.getVotersList(), subtract(listNodeIds(layout), layout.getVotersList()));
  }

  /** Returns the members of a shard when its last move ended, and the target of the next. */
  public static CommittedMembers getShardMembers(ClusterLayout layout, int shard) {
    Placement placement = layout.getShards(shard);
    EntryPosition position = placement.getReplicasPosition();
    return new CommittedMembers(
        new Members(placement.getReplicasList(), List.of()),
        new LogPosition(position.getTerm(), position.getIndex()),
        placement.getTargetList(),
        placement.getAbandonedList(),
        ReplicaCounts.getEffectiveCount(layout, placement.getReplicasList()),
        false,
        List.of(),
        false,
        TakeoverPlanner.getTakeover(layout, shard));
  }

  /** Returns whether a root log has committed {@code layout}, which no node then merely assumes. */
  public static boolean isCommitted(ClusterLayout layout) {
    return layout.getClusterUid() != 0;
  }

  /** Returns whether the node was a member once, and can never be one again. */
  public static boolean isFormerNode(ClusterLayout layout, int nodeId) {
    return layout.getRemovedNodesList().contains(nodeId)
        || layout.getLostNodesList().contains(nodeId);
  }

  public static Set<Integer> getFormerNodeIds(ClusterLayout layout) {
    Set<Integer> nodeIds = new HashSet<>(layout.getRemovedNodesList());
    nodeIds.addAll(layout.getLostNodesList());
    return nodeIds;
  }

  /** Returns whether {@code shard} is pending, and continues from the files of a lost split. */
  public static boolean isRecovering(ClusterLayout layout, int shard) {
    return layout.getIsPendingShardRecovering() && shard == layout.getShardsCount() - 1;
  }

  public static boolean isMoving(Placement placement) {
    return placement.getTargetCount() > 0;
  }

  /** Returns the replicas that the shard has once its move, if any, has completed. */
  public static List<Integer> getDesiredReplicas(Placement placement) {
    return isMoving(placement) ? placement.getTargetList() : placement.getReplicasList();
  }

  /** Returns the nodes to which the shard's move, if any, copies it. */
  public static List<Integer> listDestinations(Placement placement) {
    return subtract(placement.getTargetList(), placement.getReplicasList());
  }

  /** Returns the nodes that must keep a replica open, because each may be or become a voter. */
  public static List<Integer> listHosts(Placement placement) {
    return Stream.of(
            placement.getReplicasList(), placement.getTargetList(), placement.getAbandonedList())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Starts or redirects a move, in the layout of {@code generation}. */
  static Placement setTarget(Placement placement, List<Integer> target, long generation) {
    List<Integer> replicas = placement.getReplicasList();
    return placement.toBuilder()
        .clearTarget()
        .addAllTarget(target)
        .clearAbandoned()
        .addAllAbandoned(subtract(subtract(listHosts(placement), replicas), target))
        .setGeneration(generation)
        .build();
  }

  static List<Integer> subtract(List<Integer> nodeIds, List<Integer> excludedIds) {
    return nodeIds.stream().filter(id -> !excludedIds.contains(id)).toList();
  }

  public static List<Integer> union(List<Integer> firstIds, List<Integer> secondIds) {
    return Stream.concat(firstIds.stream(), secondIds.stream()).distinct().toList();
  }

  static List<Integer> append(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
  }

  static List<Integer> replace(List<Integer> nodeIds, int oldId, int newId) {
    return nodeIds.stream().map(id -> id == oldId ? newId : id).toList();
  }
}
