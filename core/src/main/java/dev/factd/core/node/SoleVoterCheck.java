package dev.factd.core.node;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import dev.factd.protocol.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a root voter of a cluster with one replica may open its root replica. It needs no
 * vote in order to lead, but its disk may be a copy from before the replica count was raised. So
 * every other node that its layout or its options name must first report a layout that is not
 * newer. Nodes that it does not know get a fixed time to send theirs. See
 * journal/bugs/old-copy-of-sole-voter.md. Runs on the node loop.
 */
final class SoleVoterCheck {
  private static final String OLD_COPY_WARNING =
      "this disk has one replica, and may be a copy from before the replica count was raised; ";

  private final NodeConfig config;
  private final EventLoop loop;
  private final long startNanos;
  private final Map<Integer, Long> layoutGenerationsByNode = new HashMap<>();
  private boolean isDiskTrusted;

  SoleVoterCheck(NodeConfig config, EventLoop loop) {
    this.config = config;
    this.loop = loop;
    startNanos = loop.getNanoTime();
    isDiskTrusted = config.isDiskTrusted();
  }

  /** The replicas must then open with a trusted disk. */
  void trustDisk() {
    isDiskTrusted = true;
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    layoutGenerationsByNode.merge(
        heartbeat.getNodeId(), heartbeat.getLayoutGeneration(), Math::max);
  }

  /** Describes what a node with the committed {@code layout} waits for, or returns null. */
  @Nullable String describeWait(ClusterLayout layout) {
    if (ReplicaCounts.getEffectiveCount(layout, layout.getVotersList()) > 1
        || !layout.getVotersList().contains(config.nodeId())) {
      return null;
    }
    if (loop.getNanoTime() - startNanos < LayoutExchange.CONTACT_TIMEOUT_NANOS) {
      return "the node has just started, and another member may still send a newer layout";
    }
    if (isDiskTrusted || !config.survivorIds().isEmpty()) {
      return null;
    }
    Set<Integer> unconfirmedIds = listUnconfirmedNodeIds(layout);
    if (!unconfirmedIds.isEmpty()) {
      return OLD_COPY_WARNING
          + "waiting for the layouts of nodes "
          + unconfirmedIds
          + "; start them, or remove them from --nodes if they were never added, or see --trust-disk for nodes that are gone";
    }
    // A restored node, and one that has replaced the founder, rightly run with --address.
    if (config.initialNodes().isEmpty()
        && layout.getNodesCount() == 1
        && layout.getRestoreRevision() == 0
        && Layouts.getFormerNodeIds(layout).isEmpty()) {
      return OLD_COPY_WARNING
          + "it names no other node, although this node runs with --address; start the other nodes, or use --nodes if the cluster has never had any";
    }
    return null;
  }

  private Set<Integer> listUnconfirmedNodeIds(ClusterLayout layout) {
    Set<Integer> nodeIds = new TreeSet<>(Layouts.listNodeIds(layout));
    config.initialNodes().stream().map(NodeInfo::getId).forEach(nodeIds::add);
    nodeIds.removeAll(Layouts.getFormerNodeIds(layout));
    nodeIds.remove(config.nodeId());
    nodeIds.removeIf(
        id -> layoutGenerationsByNode.getOrDefault(id, Long.MAX_VALUE) <= layout.getGeneration());
    return nodeIds;
  }

  /**
   * Stops the only root voter of {@code layout} if the cluster has completed a raise of the replica
   * count that it has not begun. Its open root replica may have continued an old log.
   */
  static void checkHasNotMissedRaise(int nodeId, ClusterLayout layout, Heartbeat heartbeat) {
    if (Layouts.isCommitted(layout)
        && layout.getReplicaCount() == 1
        && layout.getVotersList().equals(List.of(nodeId))
        && heartbeat.getReachedReplicaCount() > 1
        && heartbeat.getLayoutGeneration() > layout.getGeneration()) {
      throw new IllegalStateException(
          "this data directory is an old copy: it has 1 replica, but node %s reports %s. Wipe it, and start the node with --address"
              .formatted(heartbeat.getNodeId(), heartbeat.getReachedReplicaCount()));
    }
  }
}
