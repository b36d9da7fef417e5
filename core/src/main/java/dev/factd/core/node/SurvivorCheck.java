package dev.factd.core.node;

import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.PeerFilter;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the root replica of a node with {@code --force-members} closed until every listed node
 * reports a recovery flag. One without it has no {@link PeerFilter}, and would pass the recovery's
 * term to the dropped nodes. Runs on the node loop.
 */
final class SurvivorCheck {
  private final PeerFilter peerFilter;
  private final Set<Integer> awaitedIds;

  SurvivorCheck(int nodeId, PeerFilter peerFilter) {
    this.peerFilter = peerFilter;
    awaitedIds = new TreeSet<>(peerFilter.survivorIds());
    awaitedIds.remove(nodeId);
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getAcceptsUnconfirmedLayout()) {
      awaitedIds.remove(heartbeat.getNodeId());
    } else if (peerFilter.survivorIds().contains(heartbeat.getNodeId())) {
      awaitedIds.add(heartbeat.getNodeId());
    }
  }

  /**
   * Returns the nodes of {@code layout} and, during the recovery, the listed nodes that it lacks.
   * Those wait for this node's heartbeat too.
   */
  List<Integer> listHeartbeatTargets(ClusterLayout layout) {
    List<Integer> nodeIds = Layouts.listNodeIds(layout);
    return peerFilter.isForcing(layout)
        ? Layouts.union(nodeIds, peerFilter.survivorIds().stream().sorted().toList())
        : nodeIds;
  }

  /** Describes what a node with the committed {@code layout} waits for, or returns null. */
  @Nullable String describeWait(ClusterLayout layout) {
    return awaitedIds.isEmpty() || !peerFilter.isForcing(layout)
        ? null
        : "waiting for nodes "
            + awaitedIds
            + ", which --force-members lists, to run with that flag; start them with the same list, or correct the list on all nodes";
  }
}
