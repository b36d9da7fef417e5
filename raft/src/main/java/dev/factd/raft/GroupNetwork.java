package dev.factd.raft;

import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.replica.ReplicaNetwork;
import dev.factd.transport.Lane;
import dev.factd.transport.PeerTransport;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Sends the messages of one replica through the node's transport. Thread-safe. */
final class GroupNetwork implements ReplicaNetwork {
  /** Bounds the queries of a restarted node. See journal/bugs/many-shards-never-ready.md. */
  private static final int REPLICAS_PER_QUERY_INTERVAL = 64;

  private final int groupId;
  private final PeerTransport transport;
  private final HostContext context;

  GroupNetwork(int groupId, HostContext context) {
    this.groupId = groupId;
    transport = context.transport;
    this.context = context;
  }

  /** The messages of a commit arrive on the group's loop. No other message waits behind entries. */
  @Override
  public void sendMessage(int nodeId, RaftMessage message) {
    if (!(message instanceof RaftMessage.AppendRequest
        || message instanceof RaftMessage.ForwardOrder
        || message instanceof RaftMessage.ForwardedAppend
        || message instanceof RaftMessage.AppendReply
        || message instanceof RaftMessage.CommitNotice)) {
      sendControlMessage(nodeId, message);
    } else if (!context.isNodeIgnored.test(nodeId)) {
      transport.sendToGroup(
          nodeId, groupId, HostContext.CHANNEL, WireCodec.encodeMessage(groupId, message));
    }
  }

  @Override
  public void sendQuery(int nodeId, PositionQuery query) {
    sendControlMessage(nodeId, query);
  }

  @Override
  public void sendReply(int nodeId, PositionReply reply) {
    sendControlMessage(nodeId, reply);
  }

  @Override
  public long getRoundTripNanos(Set<Integer> nodeIds) {
    return TimeUnit.MILLISECONDS.toNanos(
        nodeIds.stream()
            .filter(id -> id != transport.getNodeId())
            .mapToInt(transport::getRoundTripMillis)
            .max()
            .orElse(0));
  }

  @Override
  public boolean canCarryEntries(int nodeId) {
    return transport.isBulkLaneConnected(nodeId);
  }

  /** Every request depends on the root group, so that keeps the shortest interval. */
  @Override
  public int getQueryIntervalFactor() {
    return groupId == 0
        ? 1
        : Math.max(
            1, Math.ceilDiv(context.replicaCount.getAsInt() - 1, REPLICAS_PER_QUERY_INTERVAL));
  }

  @Override
  public long getCatchUpBytes() {
    return context.getCatchUpBytes();
  }

  @Override
  public boolean isIncarnationStoredBy(int nodeId) {
    return transport.getIncarnations().isStoredBy(nodeId);
  }

  @Override
  public long getFenceCount() {
    return transport.getIncarnations().getFenceCount();
  }

  @Override
  public void finalizeIncarnation() {
    transport.getIncarnations().finalizeGeneration();
  }

  private void sendControlMessage(int nodeId, Object message) {
    if (!context.isNodeIgnored.test(nodeId)) {
      transport.send(
          nodeId, Lane.CONTROL, HostContext.CHANNEL, WireCodec.encodeMessage(groupId, message));
    }
  }
}
