package dev.factd.core.node;

import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.ShardFounding;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Leadership;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the shards whose facts no member has after a recovery. Runs on the node loop. */
final class LostShardFinder {
  private final LeaderDirectory directory;

  LostShardFinder(LeaderDirectory directory) {
    this.directory = directory;
  }

  /** See {@code Topology.lost_shards}. */
  List<Integer> listLostShards(ClusterLayout layout) {
    return IntStream.range(0, Math.max(layout.getShardsCount(), getReportedShardCount(layout)))
        .filter(
            shard ->
                (shard < layout.getShardsCount() && !ShardFounding.hasMemberHost(layout, shard))
                    || isLostChild(layout, shard))
        .boxed()
        .toList();
  }

  /** Returns the highest shard count of any split that a leader has taken part in, or 0. */
  int getReportedShardCount(ClusterLayout layout) {
    return IntStream.range(0, layout.getShardsCount())
        .map(this::getSplitShardCount)
        .max()
        .orElse(0);
  }

  /** See {@code Leadership.split_shard_count}. Returns 0 without a leader. Thread-safe. */
  int getSplitShardCount(int shard) {
    Leadership leadership = getLeadership(shard);
    return leadership == null ? 0 : leadership.getSplitShardCount();
  }

  /** Returns the public term of {@code shard}, or 0 if it has no leader. */
  long getLeaderTerm(int shard) {
    Leadership leadership = getLeadership(shard);
    return leadership == null ? 0 : leadership.getTerm();
  }

  /** Returns whether the parent has deleted the facts of {@code child}, which no member has. */
  boolean isLostChild(ClusterLayout layout, int child) {
    if (child < Layouts.getShardMap(layout).foundingCount()
        || layout.getAcceptedLossShardsList().contains(child)) {
      return false;
    }
    Leadership parent = getLeadership(Layouts.getShardMap(layout).getParent(child));
    if (parent == null || parent.getReleasedShardCount() <= child) {
      return false;
    }
    if (child >= layout.getShardsCount()) {
      return Layouts.listNodeIds(layout).stream()
          .noneMatch(id -> directory.getHeartbeat(id).getUnlistedShardsList().contains(child));
    }
    return getLeadership(child) != null && getSplitShardCount(child) == 0;
  }

  /** Returns whether {@code shard} has a leader that has completed any import. */
  boolean isServing(ClusterLayout layout, int shard) {
    return getLeadership(shard) != null
        && (shard < Layouts.getShardMap(layout).foundingCount() || getSplitShardCount(shard) > 0);
  }

  private @Nullable Leadership getLeadership(int shard) {
    return directory.getLeadership(LeaderDirectory.getGroupId(shard));
  }
}
