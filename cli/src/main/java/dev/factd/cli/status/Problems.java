package dev.factd.cli.status;

import dev.factd.cli.common.Text;
import dev.factd.client.NodeReport;
import dev.factd.protocol.Degradation;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ReplicaStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.Topology;
import dev.factd.server.http.ProtoJson;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Names whatever blocks progress. */
final class Problems {
  private static final int MAX_COMMIT_SECONDS = 2;

  private Problems() {}

  static List<String> findProblems(ClusterSummary summary) {
    List<String> problems = new ArrayList<>();
    summary.getReports().forEach(report -> addNodeProblems(problems, report));
    if (summary.findRootLeader().isEmpty()) {
      problems.add("The root group has no leader, so writes wait. It needs a majority of voters.");
    }
    addRivalLeaders(problems, summary);
    if (!summary.getLeaderlessShards().isEmpty()) {
      problems.add(
          "Shards " + summary.getLeaderlessShards() + " have no leader, so their repairs wait.");
    }
    summary
        .streamLostShards()
        .forEach(
            shard ->
                problems.add(
                    "No running member has the facts of shard %1$s. Start or add a node with its files unless it was dropped, restore a backup, or restart all nodes with --force-members and --accept-loss %1$s. Before that restart, copy the shard's directory from a dropped node to a member; without one, import the definitions again."
                        .formatted(shard)));
    addSingleReplicaProblem(problems, summary);
    addFunctionProblems(problems, summary);
    long undefinedInputCount = summary.sumOverLeaders(LeaderStatus::getUndefinedInputCount);
    if (undefinedInputCount > 0) {
      problems.add(
          "Facts that wait for an undefined input fact: %s. 'factd list --status stale' names the inputs."
              .formatted(Text.formatCount(undefinedInputCount)));
    }
    addTooSlowFacts(problems, summary);
    summary.getLeadingReplicas().stream()
        .map(shard -> shard.getLeader().getBlockingSubscription())
        .filter(name -> !name.isEmpty())
        .distinct()
        .forEach(
            name ->
                problems.add(
                    "Subscription "
                        + name
                        + " has filled the outbox, so repairs stop. Consume it or delete it."));
    SourceProblems.addProblems(problems, summary);
    ProgressProblems.addProblems(problems, summary);
    return problems;
  }

  private static void addSingleReplicaProblem(List<String> problems, ClusterSummary summary) {
    summary.getReports().stream()
        .flatMap(report -> Stream.ofNullable(report.status()))
        .map(NodeStatus::getTopology)
        .max(Comparator.comparingLong(Topology::getRevision))
        .filter(topology -> topology.getNodesCount() > 1 && hasSingleReplica(topology))
        .ifPresent(
            topology ->
                problems.add(
                    "The cluster has %s nodes, but data with only one replica, which one lost disk destroys. %s"
                        .formatted(topology.getNodesCount(), describeReplicaRemedy(topology))));
  }

  private static boolean hasSingleReplica(Topology topology) {
    return topology.getRootVotersCount() == 1
        || topology.getShardsList().stream().anyMatch(shard -> shard.getReplicasCount() == 1);
  }

  private static String describeReplicaRemedy(Topology topology) {
    if (topology.getReplicaCount() > 1) {
      return "'factd node wait' follows the copying of further replicas.";
    }
    return topology.getNodesCount() < 3
        ? "Add a third node, and run 'factd replicas 3'."
        : "Run 'factd replicas 3'.";
  }

  private static void addRivalLeaders(List<String> problems, ClusterSummary summary) {
    List<Integer> leaderIds =
        summary.getReports().stream()
            .filter(report -> report.status() != null && report.status().getRoot().getIsLeader())
            .map(report -> report.node().getId())
            .toList();
    if (leaderIds.size() > 1) {
      problems.add(
          "The root group has %s leaders, on the nodes %s. If that outlasts an election, the cluster has split after a recovery, and its parts diverge: stop all nodes of one part."
              .formatted(leaderIds.size(), leaderIds));
    }
  }

  private static void addTooSlowFacts(List<String> problems, ClusterSummary summary) {
    summary.getLeadingReplicas().stream()
        .map(shard -> shard.getLeader().getTooSlowKey())
        .filter(key -> !key.isEmpty())
        .findFirst()
        .ifPresent(
            key ->
                problems.add(
                    ("Facts whose inputs change faster than they are repaired, even with writes held: %s, such as %s."
                            + " Speed up their functions, add workers, or write less often.")
                        .formatted(
                            Text.formatCount(summary.sumOverLeaders(LeaderStatus::getTooSlowCount)),
                            key)));
  }

  private static void addNodeProblems(List<String> problems, NodeReport report) {
    String node = "Node " + report.node().getId();
    NodeStatus status = report.status();
    if (status == null) {
      problems.add(node + " does not answer: " + report.error());
      return;
    }
    if (!status.getMemoryShortage().isEmpty()) {
      problems.add(
          "%s %s, so new facts and evidence are refused. Delete data, add nodes or raise that limit."
              .formatted(node, status.getMemoryShortage()));
    }
    if (!status.getMemoryWait().isEmpty()) {
      problems.add(status.getMemoryWait() + ". Delete data, add nodes or raise that limit.");
    }
    if (status.getIsDiskStalled()) {
      problems.add(node + " has a stalled disk: a write or sync does not return.");
    }
    if (status.getDegradation() != Degradation.DEGRADATION_NONE) {
      problems.add(
          node
              + " is degraded, and hands over its leaderships: "
              + ProtoJson.formatEnum(status.getDegradation().getValueDescriptor()));
    }
    Map<String, ReplicaStatus> replicasByGroup = new LinkedHashMap<>();
    replicasByGroup.put("the root group", status.getRoot());
    for (ShardStatus shard : status.getShardsList()) {
      replicasByGroup.put("shard " + shard.getShard(), shard.getReplica());
    }
    addBlockedCommits(problems, node, replicasByGroup);
    Map<String, List<String>> groupsByDetail = new TreeMap<>();
    replicasByGroup.forEach((group, replica) -> addRecovery(groupsByDetail, group, replica));
    groupsByDetail.forEach(
        (detail, groups) ->
            problems.add(node + " is recovering in " + String.join(", ", groups) + ": " + detail));
    if (status.getHasOverdueRecord()) {
      problems.add(
          node
              + " refuses reads until the root group commits the expiry of a record whose time to live has ended.");
    } else if (groupsByDetail.isEmpty() && !status.getIsReady()) {
      problems.add(
          node + " is not ready: it is catching up, or reaches no majority of root voters.");
    }
  }

  private static void addBlockedCommits(
      List<String> problems, String node, Map<String, ReplicaStatus> replicasByGroup) {
    List<String> groups =
        replicasByGroup.entrySet().stream()
            .filter(entry -> entry.getValue().getCommitWaitSeconds() >= MAX_COMMIT_SECONDS)
            .map(Map.Entry::getKey)
            .toList();
    if (!groups.isEmpty()) {
      problems.add(
          "%s has committed nothing in %s for %s s or more, because too few replicas store its entries. Check their nodes, disks and links."
              .formatted(node, String.join(", ", groups), MAX_COMMIT_SECONDS));
    }
  }

  private static void addRecovery(
      Map<String, List<String>> groupsByDetail, String group, ReplicaStatus replica) {
    if (replica.getIsRecovering()) {
      groupsByDetail
          .computeIfAbsent(replica.getRecoveryDetail(), _ -> new ArrayList<>())
          .add(group);
    }
  }

  /** Checks each shard, because a worker may reach only some of the leaders. */
  private static void addFunctionProblems(List<String> problems, ClusterSummary summary) {
    for (FunctionStatus function : summary.getFunctions()) {
      String name = function.getFunction();
      long unservedCount =
          summary.sumOverLeaders(
              leader ->
                  leader.getFunctionsList().stream()
                      .filter(f -> f.getFunction().equals(name) && f.getWorkerCount() == 0)
                      .mapToLong(FunctionStatus::getStaleCount)
                      .sum());
      if (unservedCount > 0) {
        problems.add(
            "No worker has version %s of function %s. Stale facts that wait for one: %s."
                .formatted(function.getVersion(), name, Text.formatCount(unservedCount)));
      }
      if (function.getFailedCount() > 0) {
        problems.add(
            "FAILED facts of function %s: %s. 'factd list --status failed' shows the causes."
                .formatted(name, Text.formatCount(function.getFailedCount())));
      }
    }
  }
}
