package dev.factd.cli.status;

import com.google.common.collect.Sets;
import dev.factd.client.NodeReport;
import dev.factd.protocol.Degradation;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes which failures every group would outlast now. A ready node votes in all its groups, so
 * only ready nodes count.
 */
public final class FaultTolerance {
  /** From this size on, nodes without a zone are likely to share a failure domain unnoticed. */
  private static final int MIN_LARGE_NODE_COUNT = 6;

  private record Group(String name, List<Integer> voterIds) {
    int getQuorum() {
      return voterIds.size() / 2 + 1;
    }
  }

  private final List<Group> groups = new ArrayList<>();
  private final Set<Integer> readyIds;
  private final Map<Integer, String> zonesByNode = new HashMap<>();

  /** The ready nodes that {@code factd node can-stop} has approved. */
  private final Set<Integer> reservedIds = new TreeSet<>();

  /** The pairs of nodes that reach each other only through a third, the lower id first. */
  private final Set<List<Integer>> brokenLinks = new LinkedHashSet<>();

  FaultTolerance(Topology topology, Set<Integer> readyIds) {
    this.readyIds = readyIds;
    topology.getNodesList().forEach(node -> zonesByNode.put(node.getId(), node.getZone()));
    groups.add(new Group("the root group", topology.getRootVotersList()));
    for (int shard = 0; shard < topology.getShardsCount(); shard++) {
      addShard(shard, topology.getShards(shard));
    }
    if (topology.hasPendingShard()) {
      addShard(topology.getShardsCount(), topology.getPendingShard());
    }
  }

  private void addShard(int shard, ShardInfo info) {
    groups.add(new Group("shard " + shard, info.getReplicasList()));
    if (info.getTargetReplicasCount() > 0) {
      groups.add(new Group("the move of shard " + shard, info.getTargetReplicasList()));
    }
  }

  /** Uses the newest topology of any node. */
  public static FaultTolerance fromReports(List<NodeReport> reports) {
    List<NodeStatus> statuses =
        reports.stream().flatMap(report -> Stream.ofNullable(report.status())).toList();
    FaultTolerance tolerance =
        new FaultTolerance(
            statuses.stream()
                .map(NodeStatus::getTopology)
                .max(Comparator.comparingLong(Topology::getRevision))
                .orElse(Topology.getDefaultInstance()),
            statuses.stream()
                .filter(NodeStatus::getIsReady)
                // Barriers bring such a node the evidence, but it stores no entry.
                .filter(
                    status -> status.getDegradation() != Degradation.DEGRADATION_LARGE_PACKET_LOSS)
                .map(status -> status.getTopology().getNodeId())
                .collect(Collectors.toSet()));
    statuses.stream().filter(NodeStatus::getIsReady).forEach(tolerance::addReadyNode);
    return tolerance;
  }

  private void addReadyNode(NodeStatus status) {
    int nodeId = status.getTopology().getNodeId();
    if (status.getIsStopReserved()) {
      reservedIds.add(nodeId);
    }
    status.getRelayedNodesList().stream()
        .filter(readyIds::contains)
        .forEach(peerId -> brokenLinks.add(createLink(nodeId, peerId)));
  }

  private static List<Integer> createLink(int nodeId, int peerId) {
    return List.of(Math.min(nodeId, peerId), Math.max(nodeId, peerId));
  }

  public boolean hasNode(int nodeId) {
    return zonesByNode.containsKey(nodeId);
  }

  /** Describes each group that would lose its majority without {@code nodeIds}, or lacks it. */
  public List<String> listObstacles(Set<Integer> nodeIds) {
    Set<Integer> otherReservedIds = Sets.difference(reservedIds, nodeIds);
    Set<Integer> runningIds =
        Sets.difference(readyIds, Sets.union(nodeIds, reservedIds)).immutableCopy();
    List<String> obstacles = new ArrayList<>();
    for (Group group : groups) {
      List<Integer> remainingIds = group.voterIds.stream().filter(runningIds::contains).toList();
      String requirement =
          "%s needs %s of the nodes %s".formatted(group.name, group.getQuorum(), group.voterIds);
      if (remainingIds.size() >= group.getQuorum()) {
        if (!hasConnectedMajority(group, runningIds)) {
          obstacles.add(
              "%s, and %s would lack a relay for the broken links %s"
                  .formatted(requirement, remainingIds, brokenLinks));
        }
      } else if (!Collections.disjoint(group.voterIds, nodeIds)) {
        obstacles.add(
            "%s, and only %s would be ready".formatted(requirement, remainingIds)
                + (Collections.disjoint(group.voterIds, otherReservedIds)
                    ? ""
                    : "; the stop of %s has been approved within the last 60 s"
                        .formatted(otherReservedIds)));
      }
    }
    return obstacles;
  }

  /** Returns whether one voter reaches a majority, if only {@code runningIds} vote and relay. */
  private boolean hasConnectedMajority(Group group, Set<Integer> runningIds) {
    List<Integer> voterIds = group.voterIds.stream().filter(runningIds::contains).toList();
    return voterIds.stream()
        .anyMatch(
            leaderId ->
                voterIds.stream().filter(id -> hasRoute(leaderId, id, runningIds)).count()
                    >= group.getQuorum());
  }

  private boolean hasRoute(int nodeId, int peerId, Set<Integer> relayIds) {
    return hasLink(nodeId, peerId)
        || relayIds.stream().anyMatch(id -> hasLink(nodeId, id) && hasLink(id, peerId));
  }

  private boolean hasLink(int nodeId, int peerId) {
    return !brokenLinks.contains(createLink(nodeId, peerId));
  }

  /** Returns the greatest number of nodes of which any may fail together. */
  int countLosableNodes() {
    return countLosableDomains(Function.identity());
  }

  /** Like {@link #countLosableNodes}, or empty unless every node has a zone. */
  Optional<Integer> countLosableZones() {
    return zonesByNode.isEmpty() || zonesByNode.containsValue("")
        ? Optional.empty()
        : Optional.of(countLosableDomains(id -> zonesByNode.getOrDefault(id, "")));
  }

  String describeTolerance() {
    return describeLosableDomains()
        + (brokenLinks.isEmpty() ? "" : " The links " + brokenLinks + " are broken, and relayed.");
  }

  private String describeLosableDomains() {
    int nodeCount = countLosableNodes();
    String nodes = "The cluster can lose " + nodeCount + (nodeCount == 1 ? " node" : " nodes");
    return countLosableZones()
        .map(
            zoneCount ->
                nodes + " or " + zoneCount + (zoneCount == 1 ? " zone now." : " zones now."))
        .orElse(
            nodes
                + " now."
                + (zonesByNode.size() < MIN_LARGE_NODE_COUNT
                    ? ""
                    : " Some nodes have no zone, so replicas may share one; label them with 'factd node add --zone'."));
  }

  private int countLosableDomains(Function<Integer, ?> domainFunction) {
    int minCount = Integer.MAX_VALUE;
    for (Group group : groups) {
      List<Integer> voterIds = listReadyVoters(group);
      List<Long> domainSizes =
          voterIds.stream()
              .collect(Collectors.groupingBy(domainFunction, Collectors.counting()))
              .values()
              .stream()
              .sorted(Comparator.reverseOrder())
              .toList();
      long remainingCount = voterIds.size();
      int lostCount = 0;
      while (lostCount < domainSizes.size()
          && remainingCount - domainSizes.get(lostCount) >= group.getQuorum()) {
        remainingCount -= domainSizes.get(lostCount++);
      }
      minCount = Math.min(minCount, lostCount);
    }
    while (minCount > 0 && !brokenLinks.isEmpty() && isRelayNeeded(domainFunction, minCount)) {
      minCount--;
    }
    return minCount;
  }

  /** Returns whether the loss of some {@code domainCount} domains disconnects a group. */
  private boolean isRelayNeeded(Function<Integer, ?> domainFunction, int domainCount) {
    Set<Object> domains = readyIds.stream().map(domainFunction).collect(Collectors.toSet());
    List<Group> relayedGroups =
        groups.stream()
            .filter(group -> brokenLinks.stream().anyMatch(group.voterIds::containsAll))
            .toList();
    for (Set<Object> lostDomains : Sets.combinations(domains, domainCount)) {
      Set<Integer> runningIds =
          Sets.filter(readyIds, id -> !lostDomains.contains(domainFunction.apply(id)));
      if (!relayedGroups.stream().allMatch(group -> hasConnectedMajority(group, runningIds))) {
        return true;
      }
    }
    return false;
  }

  private List<Integer> listReadyVoters(Group group) {
    return group.voterIds.stream().filter(readyIds::contains).toList();
  }
}
