package dev.factd.core.root;

import dev.factd.core.wire.Sync;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Raft's ReadIndex. A follower asks the root leader, which replies after a majority of the voters
 * has confirmed its term. The confirmations carry revisions, because a voter may apply a committed
 * entry before the leader does, so the leader's own rounds are quorum rounds. Runs on the node
 * loop.
 */
final class ReadIndexVariant implements BarrierVariant {
  private final int nodeId;
  private final QuorumVariant confirmations;
  private final IntSupplier leaderIdSupplier;
  private final BooleanSupplier isLeader;
  private Target leaderTarget = Target.NONE;

  ReadIndexVariant(
      int nodeId, EvidenceFeed feed, IntSupplier leaderIdSupplier, BooleanSupplier isLeader) {
    this.nodeId = nodeId;
    this.confirmations = new QuorumVariant(feed);
    this.leaderIdSupplier = leaderIdSupplier;
    this.isLeader = isLeader;
  }

  @Override
  public void addRequests(Map<Integer, Sync.Builder> requests) {
    int leaderId = leaderIdSupplier.getAsInt();
    if (isLeader.getAsBoolean()) {
      confirmations.addRequests(requests);
    } else if (leaderId != LeaderDirectory.NO_LEADER && leaderId != nodeId) {
      requests.put(leaderId, Sync.newBuilder().setIsReadIndex(true));
    }
  }

  @Override
  public void recordReply(int senderId, Sync reply) {
    if (reply.getIsReadIndex()) {
      if (reply.getRound() > leaderTarget.round()) {
        leaderTarget = new Target(reply.getRound(), reply.getStableRevision());
      }
    } else if (isLeader.getAsBoolean()) {
      confirmations.recordReply(senderId, reply);
    }
  }

  @Override
  public Target findTarget() {
    Target confirmedTarget = confirmations.findTarget();
    return confirmedTarget.round() > leaderTarget.round() ? confirmedTarget : leaderTarget;
  }
}
