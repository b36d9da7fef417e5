package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.PeerFilter;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which layout a node gets before it has joined. Runs on the node loop.
 *
 * <p>A node with a new data directory does not know which nodes a recovery has dropped. It would
 * complete their quorum if they started again. So it opens no replica until a node that has passed
 * a barrier since its own start sends it a layout, or until it founds a cluster.
 */
final class LayoutExchange {
  /** The time in which running members contact a node. They reconnect at least every 500 ms. */
  static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  final ClusterFounding founding;
  final SoleVoterCheck soleVoterCheck;
  final SurvivorCheck survivorCheck;

  private final NodeConfig config;
  private final boolean acceptsUnconfirmedLayout;
  private final Set<Integer> nodeIdsWithData = new TreeSet<>();

  LayoutExchange(NodeConfig config, Environment environment, boolean acceptsUnconfirmedLayout) {
    this.config = config;
    this.acceptsUnconfirmedLayout = acceptsUnconfirmedLayout;
    soleVoterCheck = new SoleVoterCheck(config, environment.getNodeLoop());
    survivorCheck =
        new SurvivorCheck(
            config.nodeId(), new PeerFilter(config.survivorIds(), environment.getSavedLayout()));
    founding = new ClusterFounding(config, environment);
  }

  void fillHeartbeat(Heartbeat.Builder heartbeat, ClusterLayout layout) {
    heartbeat
        .setLayoutGeneration(layout.getGeneration())
        .setReachedReplicaCount(ReplicaCounts.getReachedCount(layout))
        .setHasCommittedLayout(Layouts.isCommitted(layout))
        .setAcceptsUnconfirmedLayout(acceptsUnconfirmedLayout);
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
    return findCommittedLayoutWait(layout) == null;
  }

  private @Nullable String findCommittedLayoutWait(ClusterLayout layout) {
    String survivorWait = survivorCheck.describeWait(layout);
    return survivorWait != null ? survivorWait : soleVoterCheck.describeWait(layout);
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
      return Objects.requireNonNullElse(findCommittedLayoutWait(layout), "the node is starting");
    }
    if (!nodeIdsWithData.isEmpty()) {
      return "this data directory is new, and nodes "
          + nodeIdsWithData
          + " have restarted, so none can confirm that they are still members; unless --force-members has dropped them, start this node with --trust-disk if its disk was lost";
    }
    return config.initialNodes().isEmpty()
        ? "waiting for 'factd node add'"
        : founding.describeWait();
  }
}
