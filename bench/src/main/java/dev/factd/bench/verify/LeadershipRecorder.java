package dev.factd.bench.verify;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.bench.run.Run;
import dev.factd.checker.history.Event;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.Slots;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Records which node leads each shard in each term, because a worker does not learn which node
 * granted its lease. Owned by one thread.
 */
final class LeadershipRecorder {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record ShardTerm(int shard, long term) {}

  private final Run run;
  private final Map<ShardTerm, Integer> leaderIds = new HashMap<>();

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
          && addLeader(new ShardTerm(shard.getShard(), term), nodeId)) {
        for (int fact = 0; fact < run.getGraph().getFactCount(); fact++) {
          if (Slots.getShard(run.getGraph().getFactKey(fact).getBytes(UTF_8), shardCount)
              == shard.getShard()) {
            run.getHistory().append(new Event.Leadership(fact, term, nodeId));
          }
        }
      }
    }
  }

  /** Returns false if the term is known. A second leader of one term fails the run. */
  private boolean addLeader(ShardTerm term, int nodeId) {
    Integer knownId = leaderIds.putIfAbsent(term, nodeId);
    checkState(
        knownId == null || knownId == nodeId,
        "nodes %s and %s both lead %s",
        knownId,
        nodeId,
        term);
    return knownId == null;
  }
}
