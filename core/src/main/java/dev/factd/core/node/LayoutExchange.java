package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Decides which layout a node gets before it has joined. Runs on the node loop.
 *
 * <p>A node with a new data directory does not know which nodes a recovery has dropped. It would
 * complete their quorum if they started again. So it opens no replica until a node that has passed
 * a barrier since its own start sends it a layout, or until it founds a cluster.
 *
 * <p>The only root voter of a cluster with one replica needs no reply in order to lead. Its disk
 * may be a copy from before the replica count was raised, so it first gives the other nodes time to
 * send a newer layout.
 */
final class LayoutExchange {
  /** The time in which running members contact a node. They reconnect at least every 500 ms. */
  static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  final ClusterFounding founding;

  private final NodeConfig config;
  private final EventLoop loop;
  private final long startNanos;
  private final Set<Integer> nodeIdsWithData = new TreeSet<>();

  LayoutExchange(NodeConfig config, Environment environment) {
    this.config = config;
    loop = environment.getNodeLoop();
    startNanos = loop.getNanoTime();
    founding = new ClusterFounding(config, environment);
  }

  void fillHeartbeat(Heartbeat.Builder heartbeat, ClusterLayout layout) {
    heartbeat
        .setLayoutGeneration(layout.getGeneration())
        .setReachedReplicaCount(ReplicaCounts.getReachedCount(layout))
        .setHasCommittedLayout(Layouts.isCommitted(layout))
        .setAcceptsUnconfirmedLayout(config.isDiskTrusted() || !config.survivorIds().isEmpty());
    founding.fillHeartbeat(heartbeat);
  }

  void recordHeartbeat(int senderId, Heartbeat heartbeat) {
    if (heartbeat.getHasCommittedLayout()) {
      nodeIdsWithData.add(senderId);
    } else {
      nodeIdsWithData.remove(senderId);
    }
    founding.recordHeartbeat(heartbeat);
  }

  boolean mayOpenRoot(ClusterLayout layout) {
    if (!Layouts.isCommitted(layout)) {
      return founding.mayOpenRoot();
    }
    boolean mayLeadAlone =
        ReplicaCounts.getEffectiveCount(layout, layout.getVotersList()) == 1
            && layout.getVotersList().contains(config.nodeId());
    return !mayLeadAlone || loop.getNanoTime() - startNanos >= CONTACT_TIMEOUT_NANOS;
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

  /** Returns whether a node with {@code layout} sends it to the sender of {@code heartbeat}. */
  static boolean shouldSendLayout(ClusterLayout layout, boolean hasJoined, Heartbeat heartbeat) {
    return Layouts.isCommitted(layout)
        && !heartbeat.getIsReady()
        && (heartbeat.getHasCommittedLayout()
            ? heartbeat.getLayoutGeneration() < layout.getGeneration()
            : hasJoined || heartbeat.getAcceptsUnconfirmedLayout());
  }

  /** Describes why the root replica is not open. */
  String describeWait(ClusterLayout layout) {
    if (Layouts.isCommitted(layout)) {
      return "the node has just started, and another member may still send a newer layout";
    }
    if (!nodeIdsWithData.isEmpty()) {
      return "this data directory is new, and nodes "
          + nodeIdsWithData
          + " have restarted, so none can confirm that they are still members; unless --force-members has dropped them, start this node with --trust-disk if its disk was lost, or else, if it logs 'No layout file is intact', stop it and copy the file 'layout' from a member";
    }
    return config.initialNodes().isEmpty()
        ? "waiting for 'factd node add'"
        : founding.describeWait();
  }
}
