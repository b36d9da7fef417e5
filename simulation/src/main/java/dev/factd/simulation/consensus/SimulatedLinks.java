package dev.factd.simulation.consensus;

import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.replica.ReplicaNetwork;
import dev.factd.transport.Lane;
import dev.factd.transport.incarnation.IncarnationTable;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One replica's links. Entries and snapshots queue for the bandwidth, and other messages do not.
 */
final class SimulatedLinks implements ReplicaNetwork {
  final int ownId;
  private final SimulatedConsensus consensus;
  private final int groupId;
  private final IncarnationTable incarnations;
  private final LinkBandwidth bandwidth;

  SimulatedLinks(SimulatedConsensus consensus, int ownId, int groupId, LinkBandwidth bandwidth) {
    this.bandwidth = bandwidth;
    this.consensus = consensus;
    this.ownId = ownId;
    this.groupId = groupId;
    incarnations = consensus.network.getIncarnations(ownId);
  }

  @Override
  public void sendMessage(int nodeId, RaftMessage message) {
    consensus.scheduler.tracePeerMessage(
        () -> ownId + " -> " + nodeId + " group " + groupId + " " + message);
    Consumer<Replica> handler = peer -> peer.replica.receiveMessage(ownId, message);
    if (message instanceof RaftMessage.AppendRequest request) {
      sendBulk(nodeId, sumEntryBytes(request), handler);
    } else if (message instanceof RaftMessage.ForwardedAppend forwarded) {
      consensus.forwardedRequestCount++;
      sendBulk(nodeId, sumEntryBytes(forwarded.request()), handler);
    } else if (message instanceof RaftMessage.ForwardOrder) {
      sendBulk(nodeId, 0, handler);
    } else {
      sendNow(nodeId, handler);
    }
  }

  private static long sumEntryBytes(RaftMessage.AppendRequest request) {
    return request.entries().stream().mapToLong(Entry::getByteCount).sum();
  }

  @Override
  public void sendQuery(int nodeId, PositionQuery query) {
    consensus.queryQuarantinedReplica(ownId, nodeId, groupId, query);
    sendNow(nodeId, peer -> peer.replica.receiveQuery(ownId, query));
  }

  @Override
  public void sendReply(int nodeId, PositionReply reply) {
    sendNow(nodeId, peer -> peer.replica.receiveReply(ownId, reply));
  }

  long getBytesPerSecond() {
    return consensus.settings.linkBytesPerSecond();
  }

  /** Returns the delay after which the message leaves. */
  long sendBulk(int nodeId, long byteCount, Consumer<Replica> handler) {
    long delayNanos = bandwidth.reserveBytes(nodeId, byteCount);
    if (!consensus.network.isLaneDisconnected(ownId, nodeId, Lane.BULK)) {
      consensus.scheduler.schedule(delayNanos, () -> sendNow(nodeId, handler));
    }
    return delayNanos;
  }

  void sendNow(int nodeId, Consumer<Replica> handler) {
    // A queued message must not leave as one of the node's next process.
    if (incarnations.equals(consensus.network.getIncarnations(ownId))) {
      consensus.sendMessage(ownId, nodeId, groupId, handler);
    }
  }

  @Override
  public long getRoundTripNanos(Set<Integer> nodeIds) {
    return nodeIds.stream()
        .filter(nodeId -> nodeId != ownId)
        .mapToLong(nodeId -> consensus.network.getMeanRoundTripNanos(ownId, nodeId))
        .max()
        .orElse(0);
  }

  @Override
  public boolean canCarryEntries(int nodeId) {
    return !consensus.network.isLaneDisconnected(ownId, nodeId, Lane.BULK);
  }

  @Override
  public boolean isIncarnationStoredBy(int nodeId) {
    return consensus.network.isIncarnationStoredBy(ownId, nodeId);
  }

  @Override
  public long getFenceCount() {
    return incarnations.getFenceCount();
  }

  @Override
  public void finalizeIncarnation() {
    incarnations.finalizeGeneration();
  }
}
