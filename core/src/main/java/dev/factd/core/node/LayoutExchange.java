package dev.factd.core.node;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which layout a node gets before it has joined. Runs on the node loop.
 *
 * <p>A node with a new data directory does not know whether it was removed, or which nodes a
 * recovery has dropped. It could complete the quorum of former voters. So it opens no replica until
 * a node that has joined since its own start sends it a current layout, or until all founding nodes
 * are new too.
 */
final class LayoutExchange {
  private final NodeConfig config;
  private final Set<Integer> awaitedFounderIds = new TreeSet<>();
  private final Set<Integer> nodeIdsWithData = new TreeSet<>();

  LayoutExchange(NodeConfig config) {
    this.config = config;
    config.initialNodes().forEach(node -> awaitedFounderIds.add(node.getId()));
    awaitedFounderIds.remove(config.nodeId());
  }

  void fillHeartbeat(Heartbeat.Builder heartbeat, ClusterLayout layout) {
    heartbeat
        .setLayoutGeneration(layout.getGeneration())
        .setHasCommittedLayout(Layouts.isCommitted(layout))
        .setAcceptsUnconfirmedLayout(config.isDiskTrusted() || !config.survivorIds().isEmpty());
  }

  void recordHeartbeat(int senderId, Heartbeat heartbeat) {
    if (heartbeat.getHasCommittedLayout()) {
      nodeIdsWithData.add(senderId);
    } else {
      awaitedFounderIds.remove(senderId);
    }
  }

  boolean mayOpenRoot(ClusterLayout layout) {
    return Layouts.isCommitted(layout)
        || (layout.getGeneration() > 0 && awaitedFounderIds.isEmpty());
  }

  /** Returns whether a node with {@code layout} sends it to the sender of {@code heartbeat}. */
  static boolean shouldSendLayout(ClusterLayout layout, boolean hasJoined, Heartbeat heartbeat) {
    return Layouts.isCommitted(layout)
        && !heartbeat.getIsReady()
        && (heartbeat.getHasCommittedLayout()
            ? heartbeat.getLayoutGeneration() < layout.getGeneration()
            : hasJoined || heartbeat.getAcceptsUnconfirmedLayout());
  }

  /** Returns whether the layout admits the sender of {@code heartbeat} without an operator. */
  static boolean needsCurrentLayout(Heartbeat heartbeat) {
    return !heartbeat.getHasCommittedLayout() && !heartbeat.getAcceptsUnconfirmedLayout();
  }

  /** Describes why the root replica is not open. */
  String describeWait() {
    if (!nodeIdsWithData.isEmpty()) {
      return "this data directory is new, and nodes "
          + nodeIdsWithData
          + " have restarted or have no majority, so none can confirm the members; unless this node was removed, or --force-members has dropped them, start this node with --trust-disk";
    }
    return config.initialNodes().isEmpty()
        ? "waiting for 'factd node add'"
        : "waiting for the founding nodes " + awaitedFounderIds;
  }
}
