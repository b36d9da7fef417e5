package dev.factd.core.node;

import dev.factd.core.health.HeartbeatGossip;
import dev.factd.core.placement.Layouts;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.RootLogReport;
import dev.factd.protocol.NodeInfo;
import java.util.List;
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
    gossip.runRound(createMessage(), Layouts.listNodeIds(member.getLayout()));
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
        createHeartbeat()
            .setIsReady(member.isReady())
            .setMemoryShortage(member.findMemoryShortage())
            .setHealth(member.health.getReport())
            .setStableRevision(member.getEvidence().getRevision())
            .setLayoutGeneration(member.getLayout().getGeneration());
    addLeadership(heartbeat, member.root.getLeadership(), false);
    boolean isBacklogFull =
        member.shards.getReplicas().stream().mapToLong(ShardReplica::getStaleCount).sum()
            >= member.getConfig().maxStaleFactCount();
    for (ShardReplica replica : member.shards.getReplicas()) {
      addLeadership(heartbeat, replica.getLeadership(), isBacklogFull);
    }
    return gossip.createMessage(heartbeat);
  }

  /** {@code senderId} is the origin of {@code heartbeat}, or has forwarded it. */
  void receiveHeartbeat(int senderId, Heartbeat heartbeat) {
    int originId = heartbeat.getNodeId();
    if (!member.root.isOpen()) {
      if (originId == senderId) {
        // A heartbeat with layout generation 0 asks its receiver for the layout.
        router.sendMessage(senderId, gossip.createMessage(createHeartbeat()));
      }
      return;
    }
    if (!gossip.acceptHeartbeat(senderId, heartbeat)) {
      return;
    }
    if (originId == senderId
        && !heartbeat.getIsReady()
        && heartbeat.getLayoutGeneration() < member.getLayout().getGeneration()) {
      router.sendLayout(senderId);
    }
    member.memoryLimits.recordShortage(originId, heartbeat.getMemoryShortage());
    member.directory.recordHeartbeat(originId, heartbeat);
    failureDetector.recordHeartbeat(originId);
    member.controller.recordHeartbeat(originId, heartbeat);
    member.root.learnStableRevision(heartbeat.getStableRevision());
  }

  private Heartbeat.Builder createHeartbeat() {
    List<Integer> voters = member.root.isCaughtUp() ? member.root.getMembers().voters() : List.of();
    return Heartbeat.newBuilder().setRootLog(RootLogReport.newBuilder().addAllVoters(voters));
  }

  private static void addLeadership(
      Heartbeat.Builder heartbeat, @Nullable Leadership leadership, boolean isBacklogFull) {
    if (leadership != null) {
      heartbeat.addLeaderships(leadership.toBuilder().setIsBacklogFull(isBacklogFull));
    }
  }
}
