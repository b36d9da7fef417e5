package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.RequestException;
import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.FoundingPermit;
import dev.factd.core.wire.Heartbeat;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node without a committed layout opens the root replica that its options imply.
 * Empty data directories do not show that a cluster is new, so that needs a {@link FoundingPermit}.
 * See journal/founding.md. Runs on the node loop.
 */
final class ClusterFounding {
  private record FounderState(long incarnation, boolean hasData, long receivedNanos) {}

  private final NodeConfig config;
  private final Environment environment;
  private final EventLoop loop;
  private final List<Integer> founderIds;
  private final Map<Integer, FounderState> statesByFounder = new TreeMap<>();
  private final long startNanos;

  /** An earlier run has opened a replica. Its log decides whether a founding may continue. */
  private final boolean hasStoredReplica;

  private @Nullable FoundingPermit permit;

  ClusterFounding(NodeConfig config, Environment environment) {
    this.config = config;
    this.environment = environment;
    loop = environment.getNodeLoop();
    founderIds = config.initialNodes().stream().map(NodeInfo::getId).sorted().toList();
    startNanos = loop.getNanoTime();
    hasStoredReplica = !environment.getConsensusFactory().listStoredGroupIds().isEmpty();
  }

  void fillHeartbeat(Heartbeat.Builder heartbeat) {
    if (permit != null && !heartbeat.getHasCommittedLayout()) {
      heartbeat.setFoundingPermit(permit);
    }
  }

  /** This node's own heartbeats arrive here too. */
  void recordHeartbeat(Heartbeat heartbeat) {
    if (!founderIds.contains(heartbeat.getNodeId())) {
      return;
    }
    statesByFounder.put(
        heartbeat.getNodeId(),
        new FounderState(
            heartbeat.getIncarnation(), heartbeat.getHasCommittedLayout(), loop.getNanoTime()));
    FounderState ownState = statesByFounder.get(config.nodeId());
    if (permit != null || ownState == null) {
      return;
    }
    if (heartbeat.getFoundingPermit().getIncarnationsList().contains(ownState.incarnation())) {
      permit = heartbeat.getFoundingPermit();
    } else if (config.isAutoInit() && areAllFoundersEmpty()) {
      permit = createPermit(0);
    }
  }

  boolean mayOpenRoot() {
    return permit != null || (hasStoredReplica && areAllFoundersEmpty());
  }

  /**
   * Handles {@code factd init}. A further request completes a founding that a restart interrupted.
   *
   * @throws RequestException unless all founding nodes run, and no node has data
   */
  InitClusterResponse acceptRequest(InitClusterRequest request, ClusterLayout layout) {
    if (request.getRequestId() == 0) {
      throw new RequestException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "request_id must not be 0");
    }
    if (permit == null || permit.getRequestId() != request.getRequestId()) {
      checkNoNodeHasData(layout);
      checkAllFoundersRun();
      permit = createPermit(request.getRequestId());
    }
    return InitClusterResponse.newBuilder().addAllNodes(config.initialNodes()).build();
  }

  private void checkNoNodeHasData(ClusterLayout layout) {
    Set<Integer> nodeIds = new TreeSet<>(environment.listForeignNodeIds());
    statesByFounder.forEach(
        (nodeId, state) -> {
          if (state.hasData()) {
            nodeIds.add(nodeId);
          }
        });
    if (Layouts.isCommitted(layout)) {
      nodeIds.add(config.nodeId());
    }
    if (!nodeIds.isEmpty()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "a cluster exists already: nodes " + nodeIds + " have its data");
    }
  }

  private void checkAllFoundersRun() {
    // Another endpoint of the client may be a founding node, so all of these can be retried.
    if (founderIds.isEmpty()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "node " + config.nodeId() + " runs with --address; call a node that runs with --nodes");
    }
    if (!listSilentFounderIds().isEmpty()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "the founding nodes " + listSilentFounderIds() + " do not answer; start them");
    }
    if (loop.getNanoTime() - startNanos < LayoutExchange.CONTACT_TIMEOUT_NANOS) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "the node has just started, and a member of an existing cluster may still contact it");
    }
  }

  /** Describes why the root replica of a founding node is not open. */
  String describeWait() {
    Set<Integer> foreignIds = environment.listForeignNodeIds();
    if (!foreignIds.isEmpty()) {
      return "this data directory is empty, and nodes "
          + foreignIds
          + " of an existing cluster are not in --nodes; mount this node's volume, or start it with --address to join them";
    }
    List<Integer> silentIds = listSilentFounderIds();
    return "this data directory is empty; waiting for "
        + (silentIds.isEmpty() ? "" : "the founding nodes " + silentIds + ", and then for ")
        + (config.isAutoInit() ? "--auto-init" : "'factd init'")
        + " to found a new cluster; if the cluster has run before, mount its volumes instead";
  }

  private boolean areAllFoundersEmpty() {
    return !founderIds.isEmpty()
        && statesByFounder.size() == founderIds.size()
        && statesByFounder.values().stream().noneMatch(FounderState::hasData);
  }

  private List<Integer> listSilentFounderIds() {
    return founderIds.stream().filter(id -> isSilent(statesByFounder.get(id))).toList();
  }

  private boolean isSilent(@Nullable FounderState state) {
    return state == null
        || loop.getNanoTime() - state.receivedNanos() > LayoutExchange.CONTACT_TIMEOUT_NANOS;
  }

  private FoundingPermit createPermit(long requestId) {
    return FoundingPermit.newBuilder()
        .setRequestId(requestId)
        .addAllIncarnations(
            statesByFounder.values().stream().map(FounderState::incarnation).toList())
        .build();
  }
}
