package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.PeerFilter;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import java.util.function.Consumer;

/** Passes each peer message to the part of the node that handles it. Thread-safe. */
final class MessageRouter {
  private static final int RUNNING_REPLY_FEATURE_LEVEL = 1;

  // The shard loop encodes no larger explanation.
  private static final int MAX_INLINE_REPLY_BYTES = 1 << 20;

  private final Member member;
  private final Environment environment;
  private final EventLoop loop;
  private final PeerFilter peerFilter;

  MessageRouter(Member member, Environment environment) {
    this.member = member;
    this.environment = environment;
    this.loop = environment.getNodeLoop();
    this.peerFilter =
        new PeerFilter(member.getConfig().survivorIds(), environment.getSavedLayout());
  }

  /** {@code nodeId} may be that of this node. */
  void sendMessage(int nodeId, PeerMessage message) {
    if (nodeId == member.getConfig().nodeId()) {
      receiveMessage(nodeId, message);
    } else if (!peerFilter.isUnlisted(member.getLayout(), nodeId) || message.hasLayout()) {
      environment.sendMessage(nodeId, message);
    }
  }

  void sendLayout(int nodeId) {
    sendMessage(nodeId, PeerMessage.newBuilder().setLayout(member.getLayout()).build());
  }

  void receiveMessage(int senderId, PeerMessage message) {
    if (member.isRemoved()) {
      return;
    }
    if (peerFilter.isIgnored(member.getLayout(), senderId)) {
      if (Layouts.isFormerNode(member.getLayout(), senderId)
          && (message.hasHeartbeat() || message.hasHeartbeatBatch())) {
        sendLayout(senderId);
      }
      return;
    }
    switch (message.getMessageCase()) {
      case SYNC -> loop.execute(() -> member.root.receiveSync(senderId, message.getSync()));
      case HEARTBEAT ->
          loop.execute(() -> member.heartbeats.receiveHeartbeat(senderId, message.getHeartbeat()));
      case HEARTBEAT_BATCH ->
          loop.execute(
              () ->
                  message
                      .getHeartbeatBatch()
                      .getHeartbeatsList()
                      .forEach(
                          heartbeat -> member.heartbeats.receiveHeartbeat(senderId, heartbeat)));
      case PING -> member.health.roundTrips.receivePing(senderId, message.getPing());
      case LARGE_PING ->
          loop.execute(
              () -> member.health.largePackets.receivePing(senderId, message.getLargePing()));
      case LAYOUT -> loop.execute(() -> member.receiveLayout(message.getLayout()));
      case MEMBERSHIP_CHANGE ->
          loop.execute(() -> member.controller.receiveRequest(message.getMembershipChange()));
      case WRITES -> loop.execute(() -> member.root.receiveWrites(message.getWrites()));
      case REPAIR_REPORT ->
          loop.execute(() -> member.root.receiveRepairReport(message.getRepairReport()));
      case READ_SAMPLES -> {
        ShardReplica replica = member.shards.getReplica(message.getReadSamples().getShard());
        if (replica != null) {
          replica.runAsLeader(
              leader -> leader.getLookups().receiveSamples(message.getReadSamples()));
        }
      }
      case SHARD_REPLY -> receiveReply(message.getShardReply());
      case SHARD_REQUEST -> receiveRequest(senderId, message.getShardRequest());
      case SHARD_MESSAGE -> {
        ShardReplica replica = member.shards.getReplica(message.getShardMessage().getTargetShard());
        if (replica != null) {
          replica.runAsLeader(
              leader -> leader.getRepairs().receiveMessage(message.getShardMessage()));
        }
      }
      case INPUT_FETCH -> member.inputFetcher.receiveRequest(senderId, message.getInputFetch());
      case FETCHED_INPUTS -> member.inputFetcher.receiveReply(message.getFetchedInputs());
      case PUBLICATION_SCHEDULE ->
          member.shards.runOnLeaders(
              leader -> leader.getRepairs().receiveSchedule(message.getPublicationSchedule()));
      case MESSAGE_NOT_SET -> {}
    }
  }

  private void receiveReply(ShardReply reply) {
    if (reply.getForwarderId() != 0) {
      member.lookups.receiveReply(reply);
    } else {
      loop.execute(() -> member.calls.receiveReply(reply));
    }
  }

  private void sendReply(int originId, ShardRequest request, ShardReply.Builder reply) {
    if (reply.getIsRunning() && member.getFeatureLevel() < RUNNING_REPLY_FEATURE_LEVEL) {
      return;
    }
    PeerMessage message =
        PeerMessage.newBuilder()
            .setShardReply(
                reply
                    .setCallId(request.getCallId())
                    .setShard(request.getShard())
                    .setForwarderId(request.getLookup().getForwarderId())
                    .setTerm(request.getTerm()))
            .build();
    if (reply.hasExplain() && message.getSerializedSize() > MAX_INLINE_REPLY_BYTES) {
      environment.getBackgroundExecutor().execute(() -> sendMessage(originId, message));
    } else {
      sendMessage(originId, message);
    }
  }

  private void receiveRequest(int senderId, ShardRequest request) {
    Consumer<ShardReply.Builder> replier = reply -> sendReply(senderId, request, reply);
    Consumer<RequestException> refuser =
        error -> replier.accept(ShardReply.newBuilder().setError(error.getDetail()));
    ShardReplica replica = member.shards.getReplica(request.getShard());
    if (replica == null) {
      refuser.accept(ShardReplica.createNotLeaderError(request.getShard()));
    } else {
      replica.receiveRequest(request, replier, refuser);
    }
  }
}
