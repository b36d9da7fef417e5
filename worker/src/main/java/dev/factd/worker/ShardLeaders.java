package dev.factd.worker;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.NodeConnection;
import dev.factd.protocol.ShardInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest known term of each shard and its leader, from lease batches and topologies. The latest
 * topology alone may name a deposed leader. The I/O thread owns it. See journal/failover.md.
 */
final class ShardLeaders {
  /** Learns that the leases of a shard's terms before {@code term} are void. */
  interface Listener {
    void onNewTerm(int shard, long term);
  }

  private record Leader(long term, NodeConnection node) {}

  private final Cluster cluster;
  private final Listener listener;
  private final Map<Integer, Leader> leadersByShard = new HashMap<>();

  ShardLeaders(Cluster cluster, Listener listener) {
    this.cluster = cluster;
    this.listener = listener;
  }

  long getTerm(int shard) {
    Leader leader = leadersByShard.get(shard);
    return leader == null ? 0 : leader.term();
  }

  @Nullable NodeConnection findLeader(int shard) {
    Leader leader = leadersByShard.get(shard);
    return leader == null ? null : leader.node();
  }

  void recordLeader(int shard, long term, NodeConnection node) {
    if (term > getTerm(shard)) {
      leadersByShard.put(shard, new Leader(term, node));
      listener.onNewTerm(shard, term);
    }
  }

  /** Records the leaders of the latest topology, and requests the next one. */
  void pollTopology() {
    cluster.refreshTopology();
    List<ShardInfo> shards = cluster.getTopology().getShardsList();
    for (int shard = 0; shard < shards.size(); shard++) {
      NodeConnection node = cluster.findNode(shards.get(shard).getLeader());
      if (node != null) {
        recordLeader(shard, shards.get(shard).getLeaderTerm(), node);
      }
    }
  }
}
