package dev.factd.consensus.raft;

import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.ForwardOrder;
import dev.factd.consensus.raft.RaftMessage.ForwardedAppend;
import java.util.List;

/**
 * In a group with more learners than voters, the other voters send the entries to the learners, so
 * that the leader's link does not carry every copy. The leader still tracks each learner and gets
 * its replies. Only committed entries are forwarded: they are the same in every log, and their
 * acknowledgement commits nothing. See journal/scale-live.md.
 */
final class Forwarding {
  private Forwarding() {}

  /** Returns whether a voter must keep applied entries in memory for the learners. */
  static boolean isUsed(RaftState state) {
    Members members = state.getMembership().members();
    return members.learners().size() > members.voters().size()
        && state.isVoter(state.config.nodeId());
  }

  /** Returns the voter that should serve the member, or {@link RaftCore#NO_NODE} for the leader. */
  static int findForwarderId(RaftState state, Leader leader, int memberId) {
    // A member that a change removes gets nothing after its commit.
    if (!isUsed(state)
        || state.isVoter(memberId)
        || state.witnessIds.contains(memberId)
        || !leader.mayChangeMembers()) {
      return RaftCore.NO_NODE;
    }
    List<Integer> voters = state.getMembership().members().voters();
    int ownIndex = voters.indexOf(state.config.nodeId());
    int otherCount = voters.size() - 1;
    for (int step = 0; step < otherCount; step++) {
      int offset = 1 + Math.floorMod(memberId + step, otherCount);
      Replicator voter = leader.findReplicator(voters.get((ownIndex + offset) % voters.size()));
      if (voter != null && voter.canForward()) {
        return voter.nodeId;
      }
    }
    return RaftCore.NO_NODE;
  }

  /** Ignores an order for entries that are not in memory. The leader's probe finds that loss. */
  static void handleOrder(RaftState state, ForwardOrder order) {
    RaftLog log = state.log;
    long firstIndex = order.previous().index() + 1;
    if (firstIndex > log.getBaseIndex()
        && firstIndex >= log.getFirstCachedIndex()
        && log.containsPosition(order.last())) {
      List<Entry> entries = log.copyCachedEntries(firstIndex, order.last().index(), Long.MAX_VALUE);
      AppendRequest request =
          new AppendRequest(
              order.term(), order.sequence(), order.previous(), entries, order.last().index());
      state.sendMessage(order.learnerId(), new ForwardedAppend(state.leaderId, request));
    }
  }
}
