package dev.factd.core.node;

import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Leadership;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Transfers every leadership of a node that is degraded or about to stop, and waits for the
 * demotion of the latter. Runs on the node loop.
 */
final class LeadershipHandover {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Member member;
  // By successor, the transfers of the current pass.
  private final Map<Integer, Integer> transferCounts = new HashMap<>();

  LeadershipHandover(Member member) {
    this.member = member;
  }

  /**
   * Starts a transfer for each group that has another healthy voter. While this node {@code
   * canRepair}, it first completes the scan of each shard.
   */
  void transferToHealthyNodes(boolean canRepair) {
    transferGroups(
        voter -> member.directory.getHealthyNanos(voter) >= 0,
        canRepair ? LeadershipHandover::transferAfterScan : ShardReplica::transferLeadership);
  }

  /** Starts a transfer for each shard without its index, if a healthy voter has all its indexes. */
  void transferUnindexedShards() {
    for (ShardReplica replica : member.shards.getReplicas()) {
      if (replica.isLeadingWithoutIndex()) {
        transferGroup(
            replica.getLeadership(),
            voter ->
                member.directory.getHealthyNanos(voter) >= 0
                    && !member.directory.getHeartbeat(voter).getIsIndexing(),
            replica::transferLeadership);
      }
    }
  }

  /**
   * Completes {@code completion} when this node leads no group that has another ready voter, and
   * votes in none that can demote it. The last pass gives the successors time to collect this
   * node's vote.
   */
  void transferBeforeStop(CompletableFuture<Void> completion) {
    transferGroups(
        voter -> member.directory.getReadyNanos(voter) >= 0, ShardReplica::transferLeadership);
    member.loop.schedule(
        POLL_NANOS,
        transferCounts.isEmpty() && !isDemotionPending()
            ? () -> completion.complete(null)
            : () -> transferBeforeStop(completion));
  }

  private boolean isDemotionPending() {
    ClusterLayout layout = member.getLayout();
    return member.isServing()
        && (canDemote(LeaderDirectory.ROOT_GROUP, layout.getVotersList())
            || IntStream.range(0, layout.getShardsCount())
                .anyMatch(
                    shard ->
                        canDemote(
                            LeaderDirectory.getGroupId(shard),
                            layout.getShards(shard).getReplicasList())));
  }

  /** A group that lacks a voter keeps this one, so nodes that stop together do not wait. */
  private boolean canDemote(int groupId, List<Integer> voterIds) {
    int nodeId = member.getConfig().nodeId();
    Leadership leadership = member.directory.getLeadership(groupId);
    return voterIds.size() >= ReplicaCounts.DEFAULT_COUNT
        && voterIds.contains(nodeId)
        && member
            .directory
            .listLiveNodeIds()
            .containsAll(voterIds.stream().filter(id -> id != nodeId).toList())
        && voterIds.stream()
            .filter(id -> id != nodeId)
            .map(member.directory::getHeartbeat)
            .allMatch(heartbeat -> heartbeat.getIsServing() && !heartbeat.getIsStopping())
        && (leadership == null || leadership.getVotersList().containsAll(voterIds));
  }

  /**
   * A successor starts the scan for stale facts again, and is often slowed by it, so handovers
   * during scans could keep every leader from reaching the end.
   */
  private static void transferAfterScan(ShardReplica replica, List<Integer> successors) {
    replica.runAsLeader(
        leader -> {
          if (!leader.getRepairs().getFinder().isScanning()) {
            replica.transferLeadership(successors);
          }
        });
  }

  private void transferGroups(
      IntPredicate isEligible, BiConsumer<ShardReplica, List<Integer>> shardTransfer) {
    transferCounts.clear();
    for (ShardReplica replica : member.shards.getReplicas()) {
      transferGroup(
          replica.getLeadership(), isEligible, voters -> shardTransfer.accept(replica, voters));
    }
    transferGroup(
        member.root.getLeadership(),
        isEligible,
        voters -> member.root.getGroup().transferLeadership(voters));
  }

  /**
   * Prefers the eligible voters that have their indexes, and lead few groups for their capacity.
   */
  private void transferGroup(
      @Nullable Leadership leadership, IntPredicate isEligible, Consumer<List<Integer>> transfer) {
    if (leadership == null) {
      return;
    }
    List<Integer> successors =
        leadership.getVotersList().stream()
            // A voter that is being replaced would hand the leadership back.
            .filter(listDesiredVoters(leadership.getGroupId())::contains)
            .filter(voter -> voter != member.getConfig().nodeId() && isEligible.test(voter))
            .sorted(
                Comparator.comparing(
                        (Integer voter) -> member.directory.getHeartbeat(voter).getIsIndexing())
                    .thenComparingDouble(this::computeCostOfSuccessor))
            .toList();
    if (!successors.isEmpty()) {
      transferCounts.merge(successors.getFirst(), 1, Integer::sum);
      transfer.accept(successors);
    }
  }

  private double computeCostOfSuccessor(int nodeId) {
    return (member.directory.getLeadershipCount(nodeId)
            + transferCounts.getOrDefault(nodeId, 0)
            + 1)
        / member.balancer.estimateCapacity(nodeId);
  }

  private List<Integer> listDesiredVoters(int groupId) {
    ClusterLayout layout = member.getLayout();
    return groupId == LeaderDirectory.ROOT_GROUP
        ? layout.getVotersList()
        : Layouts.getDesiredReplicas(layout.getShards(LeaderDirectory.getShard(groupId)));
  }
}
