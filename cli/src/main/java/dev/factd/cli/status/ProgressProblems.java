package dev.factd.cli.status;

import dev.factd.cli.common.Text;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.server.metrics.StallCause;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reports repairs and subscriptions that make no progress, with the cause. */
final class ProgressProblems {
  private static final long SLOW_REPAIR_MILLIS = 60_000;

  private ProgressProblems() {}

  static void addProblems(List<String> problems, ClusterSummary summary) {
    Map<StallCause, List<ShardStatus>> stalledShards = new TreeMap<>();
    boolean hasGuard =
        summary.findRootLeader().filter(node -> node.getGuardsCount() > 0).isPresent();
    for (ShardStatus shard : summary.getLeadingReplicas()) {
      StallCause.findCause(shard.getLeader(), hasGuard)
          .ifPresent(
              cause -> stalledShards.computeIfAbsent(cause, _ -> new ArrayList<>()).add(shard));
    }
    stalledShards.forEach((cause, shards) -> problems.add(describeStall(cause, shards)));
    for (FunctionStatus function : summary.getFunctions()) {
      // The oldest fact may be a FAILED one, which is reported as such.
      if (stalledShards.isEmpty()
          && function.getFailedCount() == 0
          && function.getOldestStaleMs() >= SLOW_REPAIR_MILLIS) {
        problems.add(
            "A fact of function %s has been stale for %s. 'factd list --status stale --summary' shows what the repairs wait for."
                .formatted(
                    function.getFunction(), Text.formatSeconds(function.getOldestStaleMs())));
      }
    }
    summary
        .getSubscriptions()
        .forEach(subscription -> addSubscriptionProblem(problems, subscription));
  }

  private static String describeStall(StallCause cause, List<ShardStatus> shards) {
    return "Shards %s have %s stale facts and no commit for %s: %s."
        .formatted(
            shards.stream().map(ShardStatus::getShard).sorted().toList(),
            Text.formatCount(
                shards.stream().mapToLong(shard -> shard.getLeader().getStaleCount()).sum()),
            Text.formatSeconds(
                shards.stream()
                    .mapToLong(shard -> shard.getLeader().getLastCommitAgeMs())
                    .min()
                    .orElseThrow()),
            cause.getDescription());
  }

  private static void addSubscriptionProblem(List<String> problems, SubscriptionStatus status) {
    if (status.getUnacknowledgedMs() >= StallCause.THRESHOLD_MILLIS) {
      problems.add(
          "Subscription %s has acknowledged nothing for %s: %s. Repairs stop when its notices fill the outbox."
              .formatted(
                  status.getName(),
                  Text.formatSeconds(status.getUnacknowledgedMs()),
                  status.getConsumerCount() == 0
                      ? "it has no consumer"
                      : "its consumer is connected, but slow or blocked"));
    } else if (status.getStalledConsumerCount() > 0) {
      problems.add(
          "A consumer of subscription %s has stopped acknowledging, so its shards have moved to the other consumers."
              .formatted(status.getName()));
    }
  }
}
