package dev.factd.bench.verify;

import static com.google.common.base.Preconditions.checkState;

import dev.factd.bench.run.Run;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Fails the run if two nodes report that they lead one shard in the same term. */
final class LeadershipCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record ShardTerm(int shard, long term) {}

  private LeadershipCheck() {}

  /** Returns at the end of the run's window. */
  static void pollNodes(Run run) throws InterruptedException {
    Map<ShardTerm, Integer> leaderIds = new HashMap<>();
    while (System.nanoTime() < run.getWindow().endNanos()) {
      for (LocalNode node : run.getCluster().getNodes()) {
        for (ShardStatus shard :
            node.fetchStatus().map(NodeStatus::getShardsList).orElse(List.of())) {
          if (shard.getReplica().getIsLeader()) {
            ShardTerm term = new ShardTerm(shard.getShard(), shard.getReplica().getTerm());
            int leaderId = leaderIds.computeIfAbsent(term, _ -> node.getId());
            checkState(
                leaderId == node.getId(),
                "nodes %s and %s both lead %s",
                leaderId,
                node.getId(),
                term);
          }
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
