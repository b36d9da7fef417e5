package dev.factd.core.node;

import dev.factd.core.health.HeartbeatGossip;
import dev.factd.core.placement.Layouts;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.NodeInfo;
import org.jspecify.annotations.Nullable;

/** Sends this node's heartbeats, and records those of all nodes. Runs on the node loop. */
final class Heartbeats {
  private final Member member;
  private final MessageRouter router;
  private final FailureDetector failureDetector;
  private final HeartbeatGossip gossip;

  Heartbeats(
      Member member, MessageRouter router, FailureDetector failureDetector, long randomSeed) {
    this.member = member;
    this.router = router;
    this.failureDetector = failureDetector;
    this.gossip = new HeartbeatGossip(member.getConfig().nodeId(), randomSeed, router::sendMessage);
  }

  void sendPeriodicHeartbeat() {
    gossip.runRound(
        createMessage(),
        member.layoutExchange.survivorCheck.listHeartbeatTargets(member.getLayout()));
  }

  /** Tells every node of a change at once. */
  void broadcastHeartbeat() {
    PeerMessage message = createMessage();
    for (NodeInfo node : member.getLayout().getNodesList()) {
      router.sendMessage(node.getId(), message);
    }
  }

  private PeerMessage createMessage() {
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setIsServing(member.isServing())
            .setIsReady(member.isReady())
            .setIsStopping(member.isStopping())
            .setMaxFeatureLevel(member.getMaxFeatureLevel())
            .setIsIndexing(
                !member.shards.getReplicas().stream()
                    .allMatch(
                        replica -> replica.getIndex().isBuilt() || replica.getStore() == null))
            .setMemory(member.memory.createReport())
            .addAllUnlistedShards(member.replicas.getUnlistedShards())
            .addAllTakeoverReports(ShardTakeovers.createReports(member.getLayout(), member.shards))
            .setHealth(member.health.getReport())
            .setStableRevision(member.getEvidence().getRevision());
    member.diskTrusts.fillHeartbeat(heartbeat);
    member.balancer.fillHeartbeat(heartbeat);
    member.layoutExchange.fillHeartbeat(heartbeat, member.getLayout());
    addLeadership(heartbeat, member.root.getLeadership(), false);
    boolean isBacklogFull =
        member.shards.getReplicas().stream().mapToLong(ShardReplica::getBacklogCount).sum()
            >= member
                .memory
                .admission
                .getBudgets()
                .scaleRepairLimit(member.getConfig().maxStaleFactCount());
    for (ShardReplica replica : member.shards.getReplicas()) {
      addLeadership(heartbeat, replica.getLeadership(), isBacklogFull);
    }
    return gossip.createMessage(heartbeat);
  }

  /** {@code senderId} is the origin of {@code heartbeat}, or has forwarded it. */
  void receiveHeartbeat(int senderId, Heartbeat heartbeat) {
    int originId = heartbeat.getNodeId();
    if (!gossip.acceptHeartbeat(senderId, heartbeat)) {
      return;
    }
    if (originId == senderId) {
      exchangeLayout(senderId, heartbeat);
    }
    if (!Layouts.isCommitted(member.getLayout())) {
      member.layoutExchange.recordHeartbeat(originId, heartbeat);
    }
    if (!member.root.isOpen()) {
      member.layoutExchange.soleVoterCheck.recordHeartbeat(heartbeat);
      member.layoutExchange.survivorCheck.recordHeartbeat(heartbeat);
      if (Layouts.isCommitted(member.getLayout())) {
        member.directory.recordHeartbeat(originId, heartbeat);
        member.diskTrusts.recordHeartbeat(heartbeat);
      }
      member.openRootIfPermitted();
      return;
    }
    if (member.getConfig().survivorIds().isEmpty()) {
      SoleVoterCheck.checkHasNotMissedRaise(
          member.getConfig().nodeId(), member.getLayout(), heartbeat);
    }
    if (!heartbeat.getHasCommittedLayout() && !member.hasJoined()) {
      member.root.getGroup().reportEmptyNode(originId);
    }
    member.memory.reports.recordReport(originId, heartbeat.getMemory(), heartbeat.getIsReady());
    member.directory.recordHeartbeat(originId, heartbeat);
    failureDetector.recordHeartbeat(originId, heartbeat);
    member.diskTrusts.recordHeartbeat(heartbeat);
    member.root.learnStableRevision(heartbeat.getStableRevision());
  }

  private void exchangeLayout(int senderId, Heartbeat heartbeat) {
    ClusterLayout layout = member.getLayout();
    if (LayoutExchange.shouldSendLayout(layout, member.hasJoined(), heartbeat)) {
      router.sendLayout(senderId);
    } else if (!member.hasJoined() && heartbeat.getLayoutGeneration() > layout.getGeneration()) {
      // This asks for the layout of a sender that this node's layout may lack.
      router.sendMessage(senderId, createMessage());
    }
  }

  private static void addLeadership(
      Heartbeat.Builder heartbeat, @Nullable Leadership leadership, boolean isBacklogFull) {
    if (leadership != null) {
      heartbeat.addLeaderships(leadership.toBuilder().setIsBacklogFull(isBacklogFull));
    }
  }
}
