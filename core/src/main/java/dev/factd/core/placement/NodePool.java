package dev.factd.core.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.NodeInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The nodes of one planning pass: which must lose their replicas, and which may get more. */
final class NodePool {
  // One pair in a zone outweighs all 15 pairs of 6 replicas on a machine, and a new critical domain
  // outweighs all pairs.
  private static final int ZONE_COLLISION_COST = 32;
  private static final int MACHINE_COLLISION_COST = 2;
  private static final int CRITICAL_DOMAIN_COST = 1024;

  /** A zone if {@code machine} is empty, and otherwise a machine in it. */
  record Domain(String zone, String machine) {
    boolean containsNode(NodeInfo node) {
      return zone.equals(node.getZone())
          && (machine.isEmpty() || machine.equals(node.getMachine()));
    }
  }

  private final ClusterLayout layout;
  private final ClusterObservation observation;
  private final Map<Integer, NodeInfo> nodesById = new HashMap<>();
  private final List<Integer> destinations;

  /** The domains whose loss stops a shard already. */
  private final Set<Domain> criticalDomains = new HashSet<>();

  NodePool(ClusterLayout layout, ClusterObservation observation) {
    this.layout = layout;
    this.observation = observation;
    layout.getNodesList().forEach(node -> nodesById.put(node.getId(), node));
    destinations =
        Layouts.listNodeIds(layout).stream().filter(id -> isReady(id) && !isEvicted(id)).toList();
    for (Placement placement : layout.getShardsList()) {
      criticalDomains.addAll(findCriticalDomains(Layouts.getDesiredReplicas(placement)));
    }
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

  boolean hasThreeRootVoters() {
    return ReplicaCounts.getRootVoterCount(layout) == ReplicaCounts.DEFAULT_COUNT;
  }

  /** Returns the nodes outside {@code members} that may receive a replica. */
  List<Integer> listDestinations(List<Integer> members) {
    return Layouts.subtract(destinations, members);
  }

  /** Returns the zone and the machine, if any, that have most of three or more {@code members}. */
  Set<Domain> findCriticalDomains(List<Integer> members) {
    Multiset<Domain> domains = HashMultiset.create();
    for (int nodeId : members) {
      NodeInfo node = getNode(nodeId);
      if (!node.getZone().isEmpty()) {
        domains.add(new Domain(node.getZone(), ""));
      }
      if (!node.getMachine().isEmpty()) {
        domains.add(new Domain(node.getZone(), node.getMachine()));
      }
    }
    return domains.elementSet().stream()
        .filter(domain -> members.size() >= 3 && 2 * domains.count(domain) > members.size())
        .collect(Collectors.toSet());
  }

  /** Adds the cheapest of {@code candidateIds} to {@code members} until it has {@code count}. */
  List<Integer> extendMembers(List<Integer> members, List<Integer> candidateIds, int count) {
    if (members.size() >= count) {
      return members;
    }
    return Layouts.subtract(candidateIds, members).stream()
        .map(id -> Layouts.append(members, id))
        .min(Comparator.comparingInt(this::computeCollisionCost))
        .map(extended -> extendMembers(extended, candidateIds, count))
        .orElse(members);
  }

  /**
   * Returns a cost for the pairs of {@code members} that share a zone or a machine label. A group
   * costs more than any other for each domain that it needs, and that the shards can lose.
   */
  int computeCollisionCost(List<Integer> members) {
    int cost = 0;
    for (int index = 0; index < members.size(); index++) {
      NodeInfo node = getNode(members.get(index));
      for (int otherIndex = 0; otherIndex < index; otherIndex++) {
        NodeInfo other = getNode(members.get(otherIndex));
        cost += isSameLabel(node.getZone(), other.getZone()) ? ZONE_COLLISION_COST : 0;
        cost += isSameLabel(node.getMachine(), other.getMachine()) ? MACHINE_COLLISION_COST : 0;
      }
    }
    return cost == 0 ? 0 : cost + CRITICAL_DOMAIN_COST * findNewCriticalDomains(members).size();
  }

  /** Returns the critical domains of {@code members} that every shard can lose. */
  Set<Domain> findNewCriticalDomains(List<Integer> members) {
    return Sets.difference(findCriticalDomains(members), criticalDomains);
  }

  private NodeInfo getNode(int nodeId) {
    return nodesById.getOrDefault(nodeId, NodeInfo.getDefaultInstance());
  }

  private static boolean isSameLabel(String label, String otherLabel) {
    return !label.isEmpty() && label.equals(otherLabel);
  }
}
