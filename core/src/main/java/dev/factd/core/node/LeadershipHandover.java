package dev.factd.core.node;

import dev.factd.core.api.EventLoop;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.root.RootReplica;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.Leadership;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Transfers every leadership of a node that is about to stop. Runs on the node loop. */
final class LeadershipHandover {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final int nodeId;
  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final RootReplica root;
  private final LocalShards shards;
  private final CompletableFuture<Void> completion;
  private boolean hasStartedTransfer;

  /** {@code completion} completes when this node leads no group that has another ready voter. */
  LeadershipHandover(Member member, CompletableFuture<Void> completion) {
    this.nodeId = member.getConfig().nodeId();
    this.loop = member.loop;
    this.directory = member.directory;
    this.root = member.root;
    this.shards = member.shards;
    this.completion = completion;
  }

  /** Repeats itself. The last pass gives the successors time to collect this node's vote. */
  void transferLeaderships() {
    hasStartedTransfer = false;
    transferGroup(root.getLeadership(), voter -> root.getGroup().transferLeadership(voter));
    for (ShardReplica replica : shards.getReplicas()) {
      transferGroup(replica.getLeadership(), replica::transferLeadership);
    }
    loop.schedule(
        POLL_NANOS,
        hasStartedTransfer ? this::transferLeaderships : () -> completion.complete(null));
  }

  private void transferGroup(@Nullable Leadership leadership, IntConsumer transfer) {
    if (leadership == null) {
      return;
    }
    List<Integer> successors =
        leadership.getVotersList().stream()
            .filter(voter -> voter != nodeId && directory.getReadyNanos(voter) >= 0)
            .toList();
    if (!successors.isEmpty()) {
      hasStartedTransfer = true;
      transfer.accept(successors.get(leadership.getGroupId() % successors.size()));
    }
  }
}
