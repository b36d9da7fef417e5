package dev.factd.cli.cluster;

import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.RetryableException;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Polls a cluster until it is balanced and ready, and prints each change of progress. */
final class RebalanceWaiter {
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Supplier<Topology> topologySupplier;
  private final Supplier<List<Integer>> unreadyIdsSupplier;
  private final @Nullable Long deadlineNanos;
  private final Consumer<String> progressSink;
  private String lastProgress = "";

  RebalanceWaiter(
      Supplier<Topology> topologySupplier,
      Supplier<List<Integer>> unreadyIdsSupplier,
      @Nullable Long deadlineNanos,
      Consumer<String> progressSink) {
    this.topologySupplier = topologySupplier;
    this.unreadyIdsSupplier = unreadyIdsSupplier;
    this.deadlineNanos = deadlineNanos;
    this.progressSink = progressSink;
  }

  /**
   * Returns a complete topology without rebalancing. The awaited nodes were ready both before and
   * after it was read, because a node that is not ready may have an old topology.
   */
  Topology waitUntilBalanced(Predicate<Topology> isComplete, Predicate<Integer> isAwaited)
      throws InterruptedException {
    boolean wereReady = false;
    while (true) {
      Topology topology = callUntilAnswered(topologySupplier);
      List<Integer> unreadyIds = callUntilAnswered(unreadyIdsSupplier);
      List<Integer> awaitedIds = unreadyIds.stream().filter(isAwaited).toList();
      if (topology.getIsRebalancing() || !isComplete.test(topology)) {
        awaitNextPoll(describeProgress(topology, unreadyIds));
      } else if (!awaitedIds.isEmpty()) {
        awaitNextPoll("Waiting for nodes " + awaitedIds + " to be ready");
      } else if (wereReady) {
        return topology;
      }
      wereReady = awaitedIds.isEmpty();
    }
  }

  /** A wait outlasts an outage of the whole cluster. */
  private <T> T callUntilAnswered(Supplier<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.get();
      } catch (RetryableException _) {
        awaitNextPoll("Waiting for a node to answer");
      }
    }
  }

  private void awaitNextPoll(String progress) throws InterruptedException {
    if (deadlineNanos != null && System.nanoTime() - deadlineNanos >= 0) {
      throw new CommandException(ExitStatus.UNAVAILABLE, "--timeout has passed. " + progress);
    }
    if (!progress.equals(lastProgress)) {
      lastProgress = progress;
      progressSink.accept(progress);
    }
    Thread.sleep(POLL_INTERVAL);
  }

  private static String describeProgress(Topology topology, List<Integer> unreadyIds) {
    List<String> moves = new ArrayList<>();
    if (topology.getShardsCount() < topology.getTargetShardCount()) {
      moves.add(topology.getShardsCount() + " of " + topology.getTargetShardCount() + " shards");
      if (!topology.getIsRebalancing()) {
        moves.add("the split needs as many nodes as a shard has replicas");
      }
    }
    for (int shard = 0; shard < topology.getShardsCount(); shard++) {
      ShardInfo info = topology.getShards(shard);
      if (info.getTargetReplicasCount() > 0) {
        moves.add("shard " + shard + " to " + info.getTargetReplicasList());
      }
    }
    return "Rebalancing"
        + (moves.isEmpty() ? "" : ": " + String.join(", ", moves))
        + (unreadyIds.isEmpty() ? "" : "; nodes " + unreadyIds + " are not ready");
  }
}
