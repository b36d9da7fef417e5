package dev.factd.core.placement;

import dev.factd.core.api.RequestException;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.ShardMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies an operator's decisions to a layout, as pure functions. */
public final class MembershipChanges {
  private static final int MAX_NODE_COUNT = 1024;
  private static final int MAX_PORT = 65_535;
  private static final Pattern ADDRESS =
      Pattern.compile(
          "(?:[\\w.-]{1,253}|\\[[\\p{XDigit}.]*(?::[\\p{XDigit}.]*){2,8}]):([1-9]\\d{0,4})");
  private static final Pattern LABEL = Pattern.compile("[\\w.-]{0,253}");

  private MembershipChanges() {}

  /**
   * Returns the layout of the next generation, or empty if {@code layout} reflects the request.
   *
   * @throws RequestException if the request is invalid or conflicts with {@code layout}
   */
  public static Optional<ClusterLayout> applyRequest(
      ClusterLayout layout, ChangeMembershipRequest request) {
    checkArgument(
        request.hasAdd()
            || request.hasRemove()
            || request.hasShardCount()
            || request.hasReplicaCount()
            || request.hasFeatureLevel(),
        "add, remove, shard_count, replica_count and feature_level are all absent");
    ClusterLayout next = layout;
    if (request.hasRemove()) {
      next = markLeaving(next, request.getRemove());
    }
    if (request.hasAdd()) {
      next = addNode(next, request.getAdd());
    }
    if (request.hasShardCount()) {
      int count = request.getShardCount();
      checkArgument(
          count >= 1 && count <= ShardMap.MAX_SHARD_COUNT,
          "shard_count must be from 1 to " + ShardMap.MAX_SHARD_COUNT);
      if (count > Math.max(layout.getShardsCount(), layout.getTargetShardCount())) {
        next = next.toBuilder().setTargetShardCount(count).build();
      }
    }
    if (request.hasReplicaCount()) {
      next = setReplicaCount(next, request.getReplicaCount());
    }
    if (request.getFeatureLevel() > next.getFeatureLevel()) {
      next = next.toBuilder().setFeatureLevel(request.getFeatureLevel()).build();
    }
    if (next.equals(layout)) {
      return Optional.empty();
    }
    int remainingCount = next.getNodesCount() - next.getLeavingNodesCount();
    checkState(
        remainingCount >= layout.getNodesCount() - layout.getLeavingNodesCount()
            || remainingCount >= layout.getReplicaCount(),
        String.format(
            Locale.ROOT,
            "removing node %d would leave %d nodes for %d replicas; add a node first, or replace it with a new node",
            request.getRemove(),
            remainingCount,
            layout.getReplicaCount()));
    return Optional.of(next.toBuilder().setGeneration(layout.getGeneration() + 1).build());
  }

  /**
   * Returns the layout of the next generation after every group was forced to drop the nodes
   * outside {@code survivorIds}. A shard with no surviving replica keeps its placement.
   */
  public static ClusterLayout dropLostNodes(
      ClusterLayout layout, Set<Integer> survivorIds, List<Integer> rootVoters) {
    List<Integer> lostIds =
        Layouts.listNodeIds(layout).stream().filter(id -> !survivorIds.contains(id)).toList();
    long generation = layout.getGeneration() + 1;
    ClusterLayout.Builder next =
        layout.toBuilder()
            .setGeneration(generation)
            .clearNodes()
            .addAllNodes(
                layout.getNodesList().stream()
                    .filter(node -> survivorIds.contains(node.getId()))
                    .toList())
            .clearRootVoterCount()
            .clearVoters()
            .addAllVoters(rootVoters)
            .clearLeavingNodes()
            .addAllLeavingNodes(Layouts.subtract(layout.getLeavingNodesList(), lostIds))
            .addAllLostNodes(lostIds);
    if (next.getNodesCount() - next.getLeavingNodesCount() < layout.getReplicaCount()) {
      // No node could take over the replicas, so applyRequest would refuse these removals too.
      next.clearLeavingNodes();
    }
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      Placement placement = layout.getShards(shard);
      List<Integer> target =
          Layouts.listHosts(placement).stream()
              .filter(survivorIds::contains)
              .limit(layout.getReplicaCount())
              .toList();
      if (!target.isEmpty()) {
        next.setShards(shard, Layouts.setTarget(placement, target, generation));
      }
    }
    return next.build();
  }

  private static ClusterLayout setReplicaCount(ClusterLayout layout, int count) {
    checkArgument(
        ReplicaCounts.PERMITTED_COUNTS.contains(count),
        "replica_count must be 1, 3 or 5, but is " + count);
    checkState(
        count >= layout.getReplicaCount(),
        "the replica count is %s, and cannot be lowered to %s; restore a backup with --replicas instead"
            .formatted(layout.getReplicaCount(), count));
    int nodeCount = layout.getNodesCount() - layout.getLeavingNodesCount();
    checkState(
        count == layout.getReplicaCount() || count <= nodeCount,
        "%s replicas need as many nodes, but the cluster has %s; add nodes first"
            .formatted(count, nodeCount));
    return ReplicaCounts.raiseCount(layout, count).toBuilder()
        .setIsReplicaCountExplicit(true)
        .build();
  }

  private static ClusterLayout markLeaving(ClusterLayout layout, int nodeId) {
    if (Layouts.isFormerNode(layout, nodeId) || layout.getLeavingNodesList().contains(nodeId)) {
      return layout;
    }
    if (!Layouts.listNodeIds(layout).contains(nodeId)) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_NOT_FOUND,
          "node %s is not among the nodes %s"
              .formatted(Integer.toUnsignedString(nodeId), Layouts.listNodeIds(layout)));
    }
    return layout.toBuilder().addLeavingNodes(nodeId).build();
  }

  /** Adds a node, or replaces the labels of an existing one. */
  private static ClusterLayout addNode(ClusterLayout layout, NodeInfo node) {
    checkNode(node);
    checkState(
        !Layouts.isFormerNode(layout, node.getId())
            && !layout.getLeavingNodesList().contains(node.getId()),
        "node " + node.getId() + " is being or was removed, and ids are not reused; use a new id");
    int index = Layouts.listNodeIds(layout).indexOf(node.getId());
    if (index >= 0) {
      List<String> addresses = listAddresses(layout.getNodes(index));
      checkState(
          addresses.equals(listAddresses(node)),
          "node " + node.getId() + " already exists, with the addresses " + addresses);
      return layout.toBuilder().setNodes(index, node).build();
    }
    for (NodeInfo other : layout.getNodesList()) {
      // A replacement may run on the host and ports of the dead node that it replaces.
      if (!layout.getLeavingNodesList().contains(other.getId())) {
        for (String address : listAddresses(node)) {
          checkState(
              !listAddresses(other).contains(address),
              "node " + other.getId() + " already has the address " + address);
        }
      }
    }
    checkState(
        layout.getNodesCount() < MAX_NODE_COUNT, "the limit is " + MAX_NODE_COUNT + " nodes");
    // The setter makes the field present in a layout of formats 1 to 3.
    return layout.toBuilder()
        .addNodes(node)
        .setIsReplicaCountExplicit(layout.getIsReplicaCountExplicit())
        .build();
  }

  private static void checkNode(NodeInfo node) {
    checkArgument(node.getId() >= 0, "add.id must be at most " + Integer.MAX_VALUE);
    for (String address : listAddresses(node)) {
      Matcher matcher = ADDRESS.matcher(address);
      checkArgument(
          matcher.matches() && Integer.parseInt(matcher.group(1)) <= MAX_PORT,
          "add.client_address and add.peer_address must be HOST:PORT, with a port from 1 to 65535");
    }
    checkArgument(
        !node.getClientAddress().equals(node.getPeerAddress()),
        "add.client_address and add.peer_address must differ");
    checkArgument(
        LABEL.matcher(node.getZone()).matches() && LABEL.matcher(node.getMachine()).matches(),
        "add.zone and add.machine must be at most 253 letters, digits, '.', '_' or '-'");
  }

  private static List<String> listAddresses(NodeInfo node) {
    return List.of(node.getClientAddress(), node.getPeerAddress());
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new RequestException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message);
    }
  }

  private static void checkState(boolean condition, String message) {
    if (!condition) {
      throw new RequestException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, message);
    }
  }
}
