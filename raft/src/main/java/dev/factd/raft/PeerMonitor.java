package dev.factd.raft;

import dev.factd.consensus.replica.Replica;
import dev.factd.transport.PeerListener;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Tracks the liveness of each peer once for all groups, so idle groups need few heartbeats.
 * Thread-safe.
 */
final class PeerMonitor implements PeerListener {
  private final HostContext context;
  private final Consumer<Consumer<Replica>> broadcaster;
  private final Set<Integer> watchedIds = ConcurrentHashMap.newKeySet();

  // Guarded by this.
  private final Set<Integer> endedIds = new HashSet<>();
  private final Set<Integer> downIds = new HashSet<>();

  /** {@code broadcaster} queues an input for every replica. */
  PeerMonitor(HostContext context, Consumer<Consumer<Replica>> broadcaster) {
    this.context = context;
    this.broadcaster = broadcaster;
  }

  void watchPeer(int nodeId) {
    if (!watchedIds.contains(nodeId)) {
      watchedIds.add(nodeId);
    }
  }

  /** Call it on the loop of {@code replica}, which may have missed earlier reports. */
  synchronized void reportDownPeers(Replica replica) {
    downIds.forEach(replica::onPeerDown);
  }

  /** Returns whether the loop of every replica has the report that {@code nodeId} is down. */
  synchronized boolean isPeerDown(int nodeId) {
    return downIds.contains(nodeId);
  }

  @Override
  public synchronized void onPeerConnected(int nodeId) {
    endedIds.remove(nodeId);
    updatePeer(nodeId, false);
    broadcaster.accept(replica -> replica.onConnectionReset(nodeId));
  }

  @Override
  public void onPeerDisconnected(int nodeId) {
    context.chunks.failCallsToNode(nodeId);
  }

  @Override
  public synchronized void onPeerRefused(int nodeId) {
    endedIds.add(nodeId);
    updatePeer(nodeId, true);
  }

  @Override
  public synchronized void onTick() {
    watchedIds.removeIf(context.isNodeIgnored::test);
    for (int nodeId : watchedIds) {
      boolean isSilent = context.transport.isSilent(nodeId);
      // A relay may reach a process whose host refuses this node.
      updatePeer(
          nodeId,
          isSilent || (endedIds.contains(nodeId) && !context.transport.isConnected(nodeId)));
    }
  }

  private void updatePeer(int nodeId, boolean isDown) {
    if (isDown && downIds.add(nodeId)) {
      broadcaster.accept(replica -> replica.onPeerDown(nodeId));
      context.chunks.failCallsToNode(nodeId);
    } else if (!isDown && downIds.remove(nodeId)) {
      broadcaster.accept(replica -> replica.onPeerUp(nodeId));
    }
  }
}
