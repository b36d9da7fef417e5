package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.replica.ReplicaNetwork;
import dev.factd.transport.incarnation.IncarnationTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's links. Entries and snapshots queue for the bandwidth, and other messages do not.
 */
final class SimulatedLinks implements ReplicaNetwork {
  private final SimulatedConsensus consensus;
  private final int ownId;
  private final int groupId;
  private final IncarnationTable incarnations;
  private final Map<Integer, Long> busyUntilNanos = new HashMap<>();

  SimulatedLinks(SimulatedConsensus consensus, int ownId, int groupId) {
    this.consensus = consensus;
    this.ownId = ownId;
    this.groupId = groupId;
    incarnations = consensus.network.getIncarnations(ownId);
  }

  @Override
  public void sendMessage(int nodeId, RaftMessage message) {
    Consumer<CoreReplica> handler = peer -> peer.replica.receiveMessage(ownId, message);
    if (message instanceof RaftMessage.AppendRequest request) {
      sendBulk(nodeId, request.entries().stream().mapToLong(Entry::getByteCount).sum(), handler);
    } else {
      sendNow(nodeId, handler);
    }
  }

  @Override
  public void sendQuery(int nodeId, PositionQuery query) {
    consensus.queryQuarantinedReplica(ownId, nodeId, groupId, query);
    sendNow(nodeId, peer -> peer.replica.receiveQuery(ownId, query));
  }

  @Override
  public void sendReply(int nodeId, PositionReply reply) {
    sendNow(nodeId, peer -> peer.receiveReply(ownId, reply));
  }

  /** Calls back zero or more times, with null if the node no longer has {@code snapshot}. */
  void fetchSnapshot(int nodeId, SnapshotInfo snapshot, Consumer<@Nullable ByteString> callback) {
    sendNow(
        nodeId,
        peer -> {
          ByteString state = peer.files.hasSnapshot(snapshot) ? peer.files.getState() : null;
          peer.links.sendBulk(ownId, state == null ? 0 : state.size(), _ -> callback.accept(state));
        });
  }

  long getTransferNanos(long byteCount) {
    return byteCount * SECOND / consensus.settings.linkBytesPerSecond();
  }

  private void sendBulk(int nodeId, long byteCount, Consumer<CoreReplica> handler) {
    long nowNanos = consensus.scheduler.getTimeNanos();
    long endNanos =
        Math.max(nowNanos, busyUntilNanos.getOrDefault(nodeId, 0L)) + getTransferNanos(byteCount);
    busyUntilNanos.put(nodeId, endNanos);
    consensus.scheduler.schedule(endNanos - nowNanos, () -> sendNow(nodeId, handler));
  }

  private void sendNow(int nodeId, Consumer<CoreReplica> handler) {
    // A queued message must not leave as one of the node's next process.
    if (incarnations.equals(consensus.network.getIncarnations(ownId))) {
      consensus.sendMessage(ownId, nodeId, groupId, peer -> handler.accept((CoreReplica) peer));
    }
  }

  @Override
  public long getRoundTripNanos(Set<Integer> nodeIds) {
    return 0;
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
