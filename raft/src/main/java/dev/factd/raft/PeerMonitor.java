package dev.factd.raft;

import dev.factd.consensus.replica.Replica;
import dev.factd.transport.PeerListener;
import dev.factd.transport.RouteTable;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tracks the liveness of each peer once for all groups, so idle groups need few heartbeats.
 * Thread-safe.
 */
final class PeerMonitor implements PeerListener, AutoCloseable {
  private final HostContext context;
  private final Consumer<Consumer<Replica>> broadcaster;
  private final Set<Integer> watchedIds = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("peer-monitor").factory());

  // Guarded by this.
  private final Set<Integer> endedIds = new HashSet<>();
  private final Set<Integer> downIds = new HashSet<>();

  /** {@code broadcaster} queues an input for every replica. */
  PeerMonitor(HostContext context, Consumer<Consumer<Replica>> broadcaster) {
    this.context = context;
    this.broadcaster = broadcaster;
    var _ =
        timer.scheduleWithFixedDelay(
            this::checkPeers, 0, RouteTable.TICK_MILLIS, TimeUnit.MILLISECONDS);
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

  private synchronized void checkPeers() {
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

  @Override
  public void close() {
    timer.shutdown();
  }
}
