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
 * <p>A node with a new data directory does not know which nodes a recovery has dropped. It would
 * complete their quorum if they started again. So it opens no replica until a node that has passed
 * a barrier since its own start sends it a layout, or until all founding nodes are new too.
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

  /** Describes why the root replica is not open. */
  String describeWait() {
    if (!nodeIdsWithData.isEmpty()) {
      return "this data directory is new, and nodes "
          + nodeIdsWithData
          + " have restarted, so none can confirm that they are still members; unless --force-members has dropped them, start this node with --trust-disk if its disk was lost, or else, if it logs 'No layout file is intact', stop it and copy the file 'layout' from a member";
    }
    return config.initialNodes().isEmpty()
        ? "waiting for 'factd node add'"
        : "waiting for the founding nodes " + awaitedFounderIds;
  }
}
