package dev.factd.core.node;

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

  Heartbeats(Member member, MessageRouter router, FailureDetector failureDetector) {
    this.member = member;
    this.router = router;
    this.failureDetector = failureDetector;
  }

  void sendHeartbeat() {
    Heartbeat.Builder heartbeat =
        createHeartbeat()
            .setIsReady(member.isReady())
            .setMemoryShortage(member.findMemoryShortage())
            .setStableRevision(member.getEvidence().getRevision())
            .setLayoutGeneration(member.getLayout().getGeneration());
    addLeadership(heartbeat, member.root.getLeadership(), false);
    boolean isBacklogFull =
        member.shards.getReplicas().stream().mapToLong(ShardReplica::getStaleCount).sum()
            >= member.getConfig().maxStaleFactCount();
    for (ShardReplica replica : member.shards.getReplicas()) {
      addLeadership(heartbeat, replica.getLeadership(), isBacklogFull);
    }
    PeerMessage message = PeerMessage.newBuilder().setHeartbeat(heartbeat).build();
    for (NodeInfo node : member.getLayout().getNodesList()) {
      router.sendMessage(node.getId(), message);
    }
  }

  void receiveHeartbeat(int senderId, Heartbeat heartbeat) {
    if (!member.root.isOpen()) {
      // Its generation of 0 asks for the layout.
      router.sendMessage(
          senderId, PeerMessage.newBuilder().setHeartbeat(createHeartbeat()).build());
      return;
    }
    if (!heartbeat.getIsReady()
        && heartbeat.getLayoutGeneration() < member.getLayout().getGeneration()) {
      router.sendLayout(senderId);
    }
    member.directory.recordHeartbeat(senderId, heartbeat);
    member.memoryLimits.recordShortage(senderId, heartbeat.getMemoryShortage());
    failureDetector.recordHeartbeat(senderId);
    member.controller.recordHeartbeat(senderId, heartbeat);
    member.root.learnStableRevision(heartbeat.getStableRevision());
  }

  private Heartbeat.Builder createHeartbeat() {
    List<Integer> voters = member.root.isCaughtUp() ? member.root.getMembers().voters() : List.of();
    return Heartbeat.newBuilder()
        .setSkipsReservedIndexes(true)
        .setRootLog(RootLogReport.newBuilder().addAllVoters(voters));
  }

  private static void addLeadership(
      Heartbeat.Builder heartbeat, @Nullable Leadership leadership, boolean isBacklogFull) {
    if (leadership != null) {
      heartbeat.addLeaderships(leadership.toBuilder().setIsBacklogFull(isBacklogFull));
    }
  }
}
