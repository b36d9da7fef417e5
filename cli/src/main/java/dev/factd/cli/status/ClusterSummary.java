package dev.factd.cli.status;

import dev.factd.client.NodeReport;
import dev.factd.client.internal.Leaders;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscriptionStatus;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Merges the reports of all nodes. Each shard counts once, as its newest leader reports it. */
public final class ClusterSummary {
  private final List<NodeReport> reports;
  private final List<NodeStatus> statuses;
  private final Map<Integer, ShardStatus> leadersByShard;

  public ClusterSummary(List<NodeReport> reports) {
    this.reports = reports;
    statuses = reports.stream().flatMap(report -> Stream.ofNullable(report.status())).toList();
    leadersByShard = Leaders.findShardLeaders(statuses);
  }

  List<NodeReport> getReports() {
    return reports;
  }

  /** The status of each shard on its leader. */
  Collection<ShardStatus> getLeadingReplicas() {
    return leadersByShard.values();
  }

  Optional<NodeStatus> findRootLeader() {
    return Leaders.findRootLeader(statuses);
  }

  int getShardCount() {
    return (int) getNodeMaximum(status -> status.getTopology().getShardsCount());
  }

  /** The layout may lack these shards, if a recovery has lost their split. */
  IntStream streamLostShards() {
    return statuses.stream()
        .flatMap(status -> status.getTopology().getLostShardsList().stream())
        .mapToInt(Integer::intValue)
        .distinct();
  }

  public List<Integer> getLeaderlessShards() {
    return IntStream.concat(IntStream.range(0, getShardCount()), streamLostShards())
        .distinct()
        .filter(shard -> !leadersByShard.containsKey(shard))
        .boxed()
        .toList();
  }

  long getRevision() {
    return getNodeMaximum(status -> status.getTopology().getRevision());
  }

  long getEvidenceCount() {
    return findRootLeader()
        .map(NodeStatus::getEvidenceCount)
        .orElseGet(() -> getNodeMaximum(NodeStatus::getEvidenceCount));
  }

  /** Uses the largest count among the replicas of a shard that has no leader. */
  long getFactCount() {
    Map<Integer, Long> factCounts = new TreeMap<>();
    statuses.stream()
        .flatMap(status -> status.getShardsList().stream())
        .forEach(shard -> factCounts.merge(shard.getShard(), shard.getFactCount(), Math::max));
    leadersByShard.forEach((shard, leader) -> factCounts.put(shard, leader.getFactCount()));
    return factCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  long getHeldWriteCount() {
    return findRootLeader().map(NodeStatus::getHeldWriteCount).orElse(0L);
  }

  private long sumOverShards(ToLongFunction<ShardStatus> counter) {
    return getLeadingReplicas().stream().mapToLong(counter).sum();
  }

  long sumOverLeaders(ToLongFunction<LeaderStatus> counter) {
    return sumOverShards(shard -> counter.applyAsLong(shard.getLeader()));
  }

  /** False if some shard has no leader or is still searching for stale facts. */
  boolean isStaleCountExact() {
    return getLeaderlessShards().isEmpty()
        && getLeadingReplicas().stream().noneMatch(shard -> shard.getLeader().getIsScanning());
  }

  /** True if no fact is stale, with every change through {@code revision} taken into account. */
  boolean isEveryFactValid(long revision) {
    // A node that has not joined its cluster knows no shard.
    return getShardCount() > 0
        && getLeaderlessShards().isEmpty()
        && getLeadingReplicas().stream()
            .allMatch(shard -> Leaders.isRepaired(shard.getLeader(), revision));
  }

  /** A leader's commit counter starts at 0 with each term. */
  long countCommitsSince(ClusterSummary previous) {
    return sumOverShards(
        shard -> {
          ShardStatus before = previous.leadersByShard.get(shard.getShard());
          long commitCount = shard.getLeader().getCommitCount();
          return before != null && before.getReplica().getTerm() == shard.getReplica().getTerm()
              ? commitCount - before.getLeader().getCommitCount()
              : commitCount;
        });
  }

  /** Returns the time that the STALE facts need at the present rate, if repairs are running. */
  Optional<Long> estimateRemainingMillis() {
    long staleCount =
        getFunctions().stream()
            .mapToLong(function -> function.getStaleCount() - function.getFailedCount())
            .sum();
    long commitsPerSecond = sumOverLeaders(LeaderStatus::getCommitsPerS);
    return staleCount <= 0 || commitsPerSecond == 0
        ? Optional.empty()
        : Optional.of(1000 * staleCount / commitsPerSecond);
  }

  List<FunctionStatus> getFunctions() {
    Map<String, FunctionStatus> functions = new TreeMap<>();
    for (ShardStatus shard : getLeadingReplicas()) {
      for (FunctionStatus function : shard.getLeader().getFunctionsList()) {
        functions.merge(function.getFunction(), function, ClusterSummary::mergeFunctions);
      }
    }
    return List.copyOf(functions.values());
  }

  public List<SubscriptionStatus> getSubscriptions() {
    Map<String, SubscriptionStatus> subscriptions = new TreeMap<>();
    for (ShardStatus shard : getLeadingReplicas()) {
      for (SubscriptionStatus next : shard.getLeader().getSubscriptionsList()) {
        subscriptions.merge(next.getName(), next, ClusterSummary::mergeSubscriptions);
      }
    }
    return List.copyOf(subscriptions.values());
  }

  private long getNodeMaximum(ToLongFunction<NodeStatus> counter) {
    return statuses.stream().mapToLong(counter).max().orElse(0);
  }

  /** A worker connects to every shard, so worker counts are not summed. */
  private static FunctionStatus mergeFunctions(FunctionStatus first, FunctionStatus second) {
    return first.toBuilder()
        .setVersion(Math.max(first.getVersion(), second.getVersion()))
        .setStaleCount(first.getStaleCount() + second.getStaleCount())
        .setFailedCount(first.getFailedCount() + second.getFailedCount())
        .setOldestStaleMs(Math.max(first.getOldestStaleMs(), second.getOldestStaleMs()))
        .setWorkerCount(Math.max(first.getWorkerCount(), second.getWorkerCount()))
        .build();
  }

  private static SubscriptionStatus mergeSubscriptions(
      SubscriptionStatus first, SubscriptionStatus second) {
    return first.toBuilder()
        .setLagCount(first.getLagCount() + second.getLagCount())
        .setUnacknowledgedMs(Math.max(first.getUnacknowledgedMs(), second.getUnacknowledgedMs()))
        .setStalledConsumerCount(
            Math.max(first.getStalledConsumerCount(), second.getStalledConsumerCount()))
        .setConsumerCount(Math.max(first.getConsumerCount(), second.getConsumerCount()))
        .build();
  }
}
