package dev.factd.core.node;

import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.Members;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.api.Environment;
import dev.factd.core.placement.DemotionPolicy;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.ShardFounding;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardHost;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Makes this node's shard replicas, and the groups that it leads, follow the layout. Node loop. */
final class ReplicaManager {
  private final int nodeId;
  private final ShardHost host;
  private final Environment environment;
  private final LocalShards shards;
  private final Supplier<ClusterLayout> layoutSupplier;
  private final SplittableRandom random;

  // Both are 0 until the first update. The saved layout may be newer than the replicas' files.
  private int knownShardCount;
  private long knownGeneration;
  private List<Integer> unlistedShards = List.of();
  private final List<Integer> preloadedShards = new ArrayList<>();

  /** Any thread may call {@code layoutSupplier}. */
  ReplicaManager(
      ShardHost host,
      Environment environment,
      LocalShards shards,
      Supplier<ClusterLayout> layoutSupplier,
      SplittableRandom random) {
    this.nodeId = host.getConfig().nodeId();
    this.host = host;
    this.environment = environment;
    this.shards = shards;
    this.layoutSupplier = layoutSupplier;
    this.random = random;
  }

  /**
   * Decodes the snapshots of the replicas that the saved layout has on this node, while the root
   * group loads and catches up. See journal/restart.md.
   */
  void preloadSnapshots() {
    ClusterLayout layout = layoutSupplier.get();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      if (Layouts.listHosts(layout.getShards(shard)).contains(nodeId)) {
        environment
            .getConsensusFactory()
            .preloadSnapshot(
                LeaderDirectory.getGroupId(shard), ShardReplica.createPreloader(shard, host));
        preloadedShards.add(shard);
      }
    }
  }

  /** Opens and deletes replicas. The layout must be at least as new as this run of the node. */
  void updateReplicas() {
    ClusterLayout layout = layoutSupplier.get();
    ConsensusFactory consensus = environment.getConsensusFactory();
    // A recovered layout may lack the move that brought the newest copy of a shard here.
    boolean followsRecovery = followsRecovery();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      Placement placement = layout.getShards(shard);
      ShardReplica replica = shards.getReplica(shard);
      int groupId = LeaderDirectory.getGroupId(shard);
      boolean isHost = Layouts.listHosts(placement).contains(nodeId);
      if (knownShardCount > 0 && shard >= knownShardCount) {
        // Any files are from a split that a recovery has lost. Unless the root leader has chosen
        // them, they could replace the parent's newer facts.
        if (!isHost || !Layouts.isRecovering(layout, shard)) {
          consensus.quarantineGroup(groupId);
        }
        consensus.markNewGroup(groupId);
      }
      if (isHost) {
        if (replica == null) {
          if (Layouts.isRecovering(layout, shard)) {
            consensus.forceMembersAtOpen(
                groupId, Set.copyOf(Layouts.getDesiredReplicas(placement)));
          } else if (ShardFounding.isAwaitingRestart(layout, shard)) {
            // This run of the node may have no recovery flag, and only an epoch avoids old
            // versions.
            consensus.forceMembersAtOpen(groupId, Set.copyOf(Layouts.listNodeIds(layout)));
          }
          if (layout.getAcceptedLossShardsList().contains(shard)) {
            consensus.ignoreDamagedCopies(groupId);
          }
          openReplica(shard, placement);
        }
      } else if (followsRecovery) {
        closeReplica(shard);
        consensus.quarantineGroup(groupId);
      } else if (replica != null) {
        shards.setReplica(shard, null);
        replica.destroy();
      } else if (knownShardCount == 0) {
        // The replica may have moved away while this node was down.
        consensus.deleteGroup(groupId);
      }
    }
    // A recovery has lost these splits. The layout repeats those that the parent has not lost.
    for (int shard = layout.getShardsCount(); shard < knownShardCount; shard++) {
      closeReplica(shard);
    }
    for (int shard : preloadedShards) {
      if (shards.getReplica(shard) == null) {
        consensus.discardPreloadedSnapshot(LeaderDirectory.getGroupId(shard));
      }
    }
    preloadedShards.clear();
    if (RecoveryEpoch.isBetween(0, layout.getGeneration())) {
      unlistedShards =
          consensus.listStoredGroupIds().stream()
              .map(LeaderDirectory::getShard)
              .filter(shard -> shard >= layout.getShardsCount())
              .toList();
    }
    knownShardCount = layout.getShardsCount();
    knownGeneration = layout.getGeneration();
  }

  /**
   * Returns whether a recovery may have separated this node's files from the layout's history. A
   * removed node gets the layout without the root log, so only the generation can show that.
   */
  boolean followsRecovery() {
    boolean hasRecoveryFlag =
        host.getConfig().isDiskTrusted() || !host.getConfig().survivorIds().isEmpty();
    return RecoveryEpoch.isBetween(knownGeneration, layoutSupplier.get().getGeneration())
        || (hasRecoveryFlag && knownShardCount == 0);
  }

  /** Returns the shards that have files on this node, and that the recovered layout lacks. */
  List<Integer> getUnlistedShards() {
    return unlistedShards;
  }

  private void closeReplica(int shard) {
    ShardReplica replica = shards.getReplica(shard);
    if (replica != null) {
      shards.setReplica(shard, null);
      replica.close();
    }
  }

  /** A node that is only in the target is not in the replicas, so it cannot found a group. */
  private void openReplica(int shard, Placement placement) {
    ShardReplica replica =
        new ShardReplica(
            shard,
            Layouts.getShardMembers(layoutSupplier.get(), shard),
            host,
            environment.getShardLoop(shard),
            random.nextLong());
    replica.open(environment.getConsensusFactory(), placement.getReplicas(0));
    shards.setReplica(shard, replica);
  }

  /** Takes the next step of each move, demotion and promotion in a shard that this node leads. */
  void advanceMoves(DemotionPolicy demotions) {
    ShardTakeovers.followRecords(layoutSupplier.get(), shards, host.getBarrier());
    for (ShardReplica replica : shards.getReplicas()) {
      Leadership leadership = replica.getLeadership();
      if (leadership == null) {
        continue;
      }
      int shard = LeaderDirectory.getShard(leadership.getGroupId());
      Placement placement = layoutSupplier.get().getShards(shard);
      // A step of an abandoned move may commit late, so the voters are checked without a move too.
      if (Layouts.isMoving(placement)
          || !Collections.disjoint(leadership.getVotersList(), demotions.silentNodeIds())
          || !replica.getMembers().equals(new Members(placement.getReplicasList(), List.of()))) {
        replica.followPlacement(() -> layoutSupplier.get().getShards(shard), demotions);
      }
    }
  }
}
