package dev.factd.core.node;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.ShardFounding;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.Placement;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Tracks whether this node votes, with a current replica, in every group that counts on it. Runs on
 * the node loop.
 */
final class VoterStatus {
  /** After a longer pause or partition, the other nodes may have demoted this one. */
  private static final long MAX_ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The time for which the heartbeats that arrive after an absence may predate a demotion. */
  private static final long OLD_HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int nodeId;
  private final LeaderDirectory directory;
  private final LocalShards shards;
  private final IntPredicate isSilent;
  private boolean hasServed;
  private ClusterLayout checkedLayout = ClusterLayout.getDefaultInstance();
  private long checkedChangeCount;
  private long lastServingNanos;
  private long earliestConfirmationNanos;

  /** Whether all leaders have named this node as a voter since its start or last absence. */
  private boolean isConfirmed;

  /** {@code isSilent} tests another node. */
  VoterStatus(int nodeId, LeaderDirectory directory, LocalShards shards, IntPredicate isSilent) {
    this.isSilent = isSilent;
    this.nodeId = nodeId;
    this.directory = directory;
    this.shards = shards;
  }

  /** Call it on each tick in which the node passes barriers. */
  @SuppressWarnings("ReferenceEquality") // A comparison would cost as much as the check.
  void update(ClusterLayout layout, long nowNanos) {
    if (!hasServed || nowNanos - lastServingNanos > MAX_ABSENCE_NANOS) {
      earliestConfirmationNanos = nowNanos + (hasServed ? OLD_HEARTBEAT_NANOS : 0);
      isConfirmed = false;
    }
    hasServed = true;
    lastServingNanos = nowNanos;
    // A replica that has caught up stays so until another layout closes it.
    if (isConfirmed
        && layout == checkedLayout
        && directory.getChangeCount() == checkedChangeCount) {
      return;
    }
    checkedLayout = layout;
    checkedChangeCount = directory.getChangeCount();
    isConfirmed = nowNanos - earliestConfirmationNanos >= 0 && isVoterInEveryGroup(layout);
  }

  boolean isConfirmed(long nowNanos) {
    return isConfirmed && nowNanos - lastServingNanos <= MAX_ABSENCE_NANOS;
  }

  private boolean isVoterInEveryGroup(ClusterLayout layout) {
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      if (!isShardReady(layout, shard) && !isWaitingForSilentNode(layout, shard)) {
        return false;
      }
    }
    return !layout.getVotersList().contains(nodeId) || isVoter(LeaderDirectory.ROOT_GROUP);
  }

  /**
   * Such a shard is down wherever a client asks, so it must not take the others out of service. But
   * beside a demoted node, a shard also has no leader because this replica has not caught up.
   */
  private boolean isWaitingForSilentNode(ClusterLayout layout, int shard) {
    IntPredicate isSilentMember = id -> !Layouts.isFormerNode(layout, id) && isSilent.test(id);
    ShardReplica replica = shards.getReplica(shard);
    ConsensusGroup group = replica == null ? null : replica.findGroup();
    return directory.getLeadership(LeaderDirectory.getGroupId(shard)) == null
        && Layouts.listHosts(layout.getShards(shard)).stream().anyMatch(isSilentMember::test)
        && group != null
        && group.waitsOnlyFor(isSilentMember);
  }

  private boolean hasCaughtUp(int shard) {
    ShardReplica replica = shards.getReplica(shard);
    return replica != null && replica.getStore() != null;
  }

  /**
   * A replica that was opened after the confirmation has lost no data, so it may take its time. Any
   * other may have, so it counts as lost for as long as it may be a voter.
   */
  private boolean isShardReady(ClusterLayout layout, int shard) {
    Placement placement = layout.getShards(shard);
    int groupId = LeaderDirectory.getGroupId(shard);
    Leadership leadership = directory.getLeadership(groupId);
    if (!placement.getReplicasList().contains(nodeId)) {
      return isConfirmed
          || !Layouts.listHosts(placement).contains(nodeId)
          || hasCaughtUp(shard)
          || (leadership != null && !leadership.getVotersList().contains(nodeId));
    }
    if (isVoter(groupId)) {
      boolean isPending = shard >= Layouts.getShardMap(layout).shardCount();
      return isPending
          ? isConfirmed || hasCaughtUp(shard)
          : ShardFounding.isFounded(placement) && hasCaughtUp(shard);
    }
    // The source of a move has no vote from the move's last step until the next layout.
    return isConfirmed
        && leadership != null
        && !Layouts.getDesiredReplicas(placement).contains(nodeId)
        && leadership.getVotersList().containsAll(Layouts.listDestinations(placement));
  }

  /** An election neither confirms a vote nor ends it. A demotion ends it once it is appended. */
  private boolean isVoter(int groupId) {
    Leadership leadership = directory.getLeadership(groupId);
    return leadership == null
        ? isConfirmed
        : leadership.getVotersList().contains(nodeId)
            && !leadership.getOutgoingVotersList().contains(nodeId);
  }
}
