package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes of one planning pass: which must lose their replicas, and which may get more. */
final class NodePool {
  // One pair in a zone outweighs all 15 pairs of 6 replicas on a machine.
  private static final int ZONE_COLLISION_COST = 16;

  private final ClusterLayout layout;
  private final ClusterObservation observation;
  private final Map<Integer, NodeInfo> nodesById = new HashMap<>();
  private final List<Integer> destinations;

  NodePool(ClusterLayout layout, ClusterObservation observation) {
    this.layout = layout;
    this.observation = observation;
    layout.getNodesList().forEach(node -> nodesById.put(node.getId(), node));
    destinations =
        Layouts.listNodeIds(layout).stream().filter(id -> isReady(id) && !isEvicted(id)).toList();
  }

  boolean isReady(int nodeId) {
    return observation.getHealth(nodeId) == NodeHealth.READY;
  }

  boolean isSilent(int nodeId) {
    return observation.getHealth(nodeId).isSilent();
  }

  /** Returns whether the node's replicas belong elsewhere. */
  boolean isEvicted(int nodeId) {
    return isLeaving(nodeId) || observation.getHealth(nodeId) == NodeHealth.DEAD;
  }

  boolean isLeaving(int nodeId) {
    return layout.getLeavingNodesList().contains(nodeId);
  }

  /** Returns the nodes outside {@code members} that may receive a replica. */
  List<Integer> listDestinations(List<Integer> members) {
    return Layouts.subtract(destinations, members);
  }

  /** Returns a cost for the pairs of {@code members} that share a zone or a machine label. */
  int computeCollisionCost(List<Integer> members) {
    int cost = 0;
    for (int index = 0; index < members.size(); index++) {
      NodeInfo node = getNode(members.get(index));
      for (int otherIndex = 0; otherIndex < index; otherIndex++) {
        NodeInfo other = getNode(members.get(otherIndex));
        cost += isSameLabel(node.getZone(), other.getZone()) ? ZONE_COLLISION_COST : 0;
        cost += isSameLabel(node.getMachine(), other.getMachine()) ? 1 : 0;
      }
    }
    return cost;
  }

  private NodeInfo getNode(int nodeId) {
    return nodesById.getOrDefault(nodeId, NodeInfo.getDefaultInstance());
  }

  private static boolean isSameLabel(String label, String otherLabel) {
    return !label.isEmpty() && label.equals(otherLabel);
  }
}
