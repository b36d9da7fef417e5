package dev.factd.bench.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.bench.run.Run;
import dev.factd.checker.history.Event;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.Slots;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Records which node leads each shard in each term, because a worker does not learn which node
 * granted its lease. Owned by one thread.
 */
final class LeadershipRecorder {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record ShardTerm(int shard, long term) {}

  private final Run run;
  private final Set<ShardTerm> recordedTerms = new HashSet<>();

  LeadershipRecorder(Run run) {
    this.run = run;
  }

  /** Polls the nodes until the run's window ends. */
  void recordLeaderships() throws InterruptedException {
    while (System.nanoTime() < run.getWindow().endNanos()) {
      for (LocalNode node : run.getCluster().getNodes()) {
        node.fetchStatus().ifPresent(status -> recordNode(node.getId(), status));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void recordNode(int nodeId, NodeStatus status) {
    int shardCount = run.getTopology().getShardsCount();
    for (ShardStatus shard : status.getShardsList()) {
      long term = shard.getReplica().getTerm();
      if (shard.getReplica().getIsLeader()
          && recordedTerms.add(new ShardTerm(shard.getShard(), term))) {
        for (int fact = 0; fact < run.getGraph().getFactCount(); fact++) {
          if (Slots.getShard(run.getGraph().getFactKey(fact).getBytes(UTF_8), shardCount)
              == shard.getShard()) {
            run.getHistory().append(new Event.Leadership(fact, term, nodeId));
          }
        }
      }
    }
  }
}
