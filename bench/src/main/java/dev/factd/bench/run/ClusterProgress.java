package dev.factd.bench.run;

import dev.factd.client.internal.Leaders;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.protocol.Topology;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The statuses of the nodes that answered, and the newest leader's status of each shard. */
record ClusterProgress(List<NodeStatus> nodes, List<ShardStatus> leaders) {
  static ClusterProgress fromStatuses(List<NodeStatus> nodes) {
    return new ClusterProgress(nodes, List.copyOf(Leaders.findShardLeaders(nodes).values()));
  }

  Topology getTopology() {
    return nodes.isEmpty() ? Topology.getDefaultInstance() : nodes.getFirst().getTopology();
  }

  /** Returns the id of the node that leads the root group in the highest term. */
  Optional<Integer> findRootLeader() {
    return Leaders.findRootLeader(nodes).map(node -> node.getTopology().getNodeId());
  }

  Optional<List<Integer>> findRootVoters() {
    return Leaders.findRootLeader(nodes).map(node -> node.getTopology().getRootVotersList());
  }

  boolean hasAllLeaders() {
    return !leaders.isEmpty() && leaders.size() == getTopology().getShardsCount();
  }

  /** Each election adds 1 to this sum over all groups. It requires {@link #hasAllLeaders}. */
  long sumTerms() {
    return nodes.stream().mapToLong(node -> node.getRoot().getTerm()).max().orElse(0)
        + leaders.stream().mapToLong(shard -> shard.getReplica().getTerm()).sum();
  }

  long getEvidenceCount() {
    return nodes.stream().mapToLong(NodeStatus::getEvidenceCount).max().orElse(0);
  }

  long sumFacts() {
    return leaders.stream().mapToLong(ShardStatus::getFactCount).sum();
  }

  long sumStaleFacts() {
    return leaders.stream().mapToLong(shard -> shard.getLeader().getStaleCount()).sum();
  }

  long sumCommits() {
    return leaders.stream().mapToLong(ShardStatus::getLastVersion).sum();
  }

  long sumSubscriberLag() {
    return leaders.stream()
        .flatMap(shard -> shard.getLeader().getSubscriptionsList().stream())
        .mapToLong(SubscriptionStatus::getLagCount)
        .sum();
  }

  /** Returns whether {@code factCount} facts are VALID at {@code revision} or later. */
  boolean isAllValid(int factCount, long revision) {
    return hasAllLeaders()
        && sumFacts() == factCount
        && leaders.stream().allMatch(shard -> Leaders.isRepaired(shard.getLeader(), revision));
  }

  String formatCounts() {
    return String.format(
        Locale.ROOT,
        "%,d records, %,d facts, %,d stale, %,d commits, subscriber lag %,d, %d of %d shard leaders",
        getEvidenceCount(),
        sumFacts(),
        sumStaleFacts(),
        sumCommits(),
        sumSubscriberLag(),
        leaders.size(),
        getTopology().getShardsCount());
  }
}
