package dev.factd.core.node;

import dev.factd.core.notice.ConsumerRegistry;
import dev.factd.core.shard.ShardLeader;
import dev.factd.core.shard.ShardReplica;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's shard replicas, and the streams that their leaders serve. Thread-safe. */
final class LocalShards {
  private final WorkerSessions workerSessions = new WorkerSessions();
  private final ConsumerRegistry consumers = new ConsumerRegistry();

  // Indexed by shard. Only the node loop replaces the array.
  private volatile @Nullable ShardReplica[] replicas = new ShardReplica[0];

  WorkerSessions getWorkerSessions() {
    return workerSessions;
  }

  ConsumerRegistry getConsumers() {
    return consumers;
  }

  @Nullable ShardReplica getReplica(int shard) {
    @Nullable ShardReplica[] current = replicas;
    return shard >= 0 && shard < current.length ? current[shard] : null;
  }

  List<ShardReplica> getReplicas() {
    return Arrays.stream(replicas).filter(Objects::nonNull).toList();
  }

  /** Runs on the node loop. */
  void setReplica(int shard, @Nullable ShardReplica replica) {
    @Nullable ShardReplica[] next = Arrays.copyOf(replicas, Math.max(replicas.length, shard + 1));
    next[shard] = replica;
    replicas = next;
  }

  /** Runs {@code action} on the loop of each shard that this node leads. */
  void runOnLeaders(Consumer<ShardLeader> action) {
    for (ShardReplica replica : replicas) {
      if (replica != null) {
        replica.runAsLeader(action);
      }
    }
  }
}
