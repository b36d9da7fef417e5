package dev.factd.raft;

import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.ReplicaState;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.rpc.EntryLosses;
import dev.factd.raft.rpc.GroupChannel;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a leadership whose entries reach no majority, although its heartbeats do. Runs on the group
 * thread.
 */
final class EntryLossMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(EntryLossMonitor.class);

  /** A follower sends no entries, so only another leadership can show that the fault has ended. */
  private static final long REPORT_DURATION_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final NodeContext context;
  private final RaftNode node;
  private final GroupChannel channel;
  private final EntryLosses losses;
  private final ElectionTrigger elections;

  EntryLossMonitor(
      NodeContext context,
      RaftNode node,
      GroupChannel channel,
      EntryLosses losses,
      ElectionTrigger elections) {
    this.context = context;
    this.node = node;
    this.channel = channel;
    this.losses = losses;
    this.elections = elections;
  }

  void onTick() {
    if (!node.isLeader(false)) {
      losses.clear();
      return;
    }
    Set<Integer> affectedIds = losses.listAffectedIds();
    if (affectedIds.isEmpty()) {
      return;
    }
    ReplicaState state = node.readState();
    Membership membership = state.membership();
    IntPredicate isLivePeer = id -> id != context.nodeId() && !channel.isSilent(id);
    boolean canCommit =
        membership.hasMajority(
            id -> id == context.nodeId() || (isLivePeer.test(id) && !affectedIds.contains(id)));
    // This replica has the longest log, so a successor must win without its vote.
    if (!canCommit && membership.hasMajority(isLivePeer)) {
      context.entryLossExpiryNanos().set(System.nanoTime() + REPORT_DURATION_NANOS);
      LOG.warn(
          "The leader of {} steps down: nodes {} get its heartbeats, but not its entries",
          node.getGroupId(),
          affectedIds);
      elections.suspendCampaigns();
      node.adoptTerm(state.term() + 1);
    }
  }
}
