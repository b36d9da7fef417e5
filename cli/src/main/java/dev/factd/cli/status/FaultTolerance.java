package dev.factd.cli.status;

import dev.factd.client.NodeReport;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  FaultTolerance(Topology topology, Set<Integer> readyIds) {
    this.readyIds = readyIds;
    topology.getNodesList().forEach(node -> zonesByNode.put(node.getId(), node.getZone()));
    groups.add(new Group("the root group", topology.getRootVotersList()));
    for (int shard = 0; shard < topology.getShardsCount(); shard++) {
      ShardInfo info = topology.getShards(shard);
      groups.add(new Group("shard " + shard, info.getReplicasList()));
      if (info.getTargetReplicasCount() > 0) {
        groups.add(new Group("the move of shard " + shard, info.getTargetReplicasList()));
      }
    }
  }

  /** Uses the newest topology of any node. */
  public static FaultTolerance fromReports(List<NodeReport> reports) {
    List<NodeStatus> statuses =
        reports.stream().flatMap(report -> Stream.ofNullable(report.status())).toList();
    return new FaultTolerance(
        statuses.stream()
            .map(NodeStatus::getTopology)
            .max(Comparator.comparingLong(Topology::getRevision))
            .orElse(Topology.getDefaultInstance()),
        statuses.stream()
            .filter(NodeStatus::getIsReady)
            .map(status -> status.getTopology().getNodeId())
            .collect(Collectors.toSet()));
  }

  public boolean hasNode(int nodeId) {
    return zonesByNode.containsKey(nodeId);
  }

  /**
   * Describes each group that has one of {@code nodeIds}, and would lack a majority without them.
   */
  public List<String> listObstacles(Set<Integer> nodeIds) {
    List<String> obstacles = new ArrayList<>();
    for (Group group : groups) {
      List<Integer> remainingIds =
          listReadyVoters(group).stream().filter(id -> !nodeIds.contains(id)).toList();
      if (!Collections.disjoint(group.voterIds, nodeIds)
          && remainingIds.size() < group.getQuorum()) {
        obstacles.add(
            "%s needs %s of the nodes %s, and only %s would be ready"
                .formatted(group.name, group.getQuorum(), group.voterIds, remainingIds));
      }
    }
    return obstacles;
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
    return minCount;
  }

  private List<Integer> listReadyVoters(Group group) {
    return group.voterIds.stream().filter(readyIds::contains).toList();
  }
}
