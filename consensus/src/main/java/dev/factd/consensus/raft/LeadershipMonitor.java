package dev.factd.consensus.raft;

import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.TimeoutNow;
import dev.factd.consensus.raft.RaftState.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Ends a leadership: by a transfer, or because the leader cannot commit or has been removed. */
final class LeadershipMonitor {
  /** The timeouts for which a node gets no transfer after one to it has failed. */
  private static final int TRANSFER_BACKOFF_TIMEOUT_COUNT = 10;

  /** The timeouts that the other voters get to elect a leader after a loss of entries. */
  private static final int ELECTION_TIMEOUT_COUNT = 10;

  /** The timeouts that one of two voters waits for a takeover before it campaigns again. */
  private static final int TAKEOVER_TIMEOUT_COUNT = 3;

  /** This group grants the takeovers, so it has none itself. */
  private static final int ROOT_GROUP_ID = 0;

  private final RaftState state;
  private final Timers timers;
  private final Election election;
  private final Map<Integer, Long> backoffDeadlinesNanos = new HashMap<>();

  // The transfer runs while the replica leads in transferTerm.
  private long transferTerm;
  private int targetId;
  private long transferDeadlineNanos;
  private long timeoutNowDeadlineNanos;

  private long quorumCheckDeadlineNanos;
  private long entryLossCount;
  private long abandonedTerm = -1;

  LeadershipMonitor(RaftState state, Election election) {
    this.state = state;
    this.timers = state.timers;
    this.election = election;
  }

  long getEntryLossCount() {
    return entryLossCount;
  }

  /** Returns whether this replica has led its term until the only other voter stored nothing. */
  boolean hasAbandonedTerm() {
    return abandonedTerm == state.getTerm();
  }

  /** No query of a restarted voter would find the entries of a leader that has removed itself. */
  boolean acceptsEntries() {
    return transferTerm != state.getTerm() && state.isVoter(state.config.nodeId());
  }

  void startTransfer(Leader leader, List<Integer> candidateIds) {
    if (leader.mayWithdrawChange()) {
      return; // A successor could not withdraw it.
    }
    for (int candidateId : candidateIds) {
      if (transferTerm != state.getTerm()
          && state.getMembership().members().voters().contains(candidateId)
          && leader.isCaughtUp(candidateId)
          && timers.getNanos() >= backoffDeadlinesNanos.getOrDefault(candidateId, 0L)) {
        transferTerm = state.getTerm();
        targetId = candidateId;
        transferDeadlineNanos = timers.getNanos() + timers.getTimeoutNanos();
        timeoutNowDeadlineNanos = 0;
      }
    }
  }

  void checkLeadership(Leader leader) {
    boolean isRemoved = !state.isVoter(state.config.nodeId()) && leader.mayChangeMembers();
    if (isRemoved || state.isDiskHung()) {
      startTransfer(leader, state.getMembership().members().voters());
    }
    if (transferTerm == state.getTerm()) {
      advanceTransfer(leader);
    }
    if (isRemoved) {
      state.becomeFollower();
    } else if (state.role == Role.LEADER && timers.getNanos() >= quorumCheckDeadlineNanos) {
      // The heartbeats cause enough flushes, so this needs no deadline of its own.
      quorumCheckDeadlineNanos = timers.getNanos() + timers.getHeartbeatNanos(false) / 2;
      checkQuorum(leader);
    }
  }

  private void advanceTransfer(Leader leader) {
    Replicator target = leader.findReplicator(targetId);
    if (target == null || timers.pollDeadline(transferDeadlineNanos)) {
      backoffDeadlinesNanos.put(
          targetId, timers.getNanos() + TRANSFER_BACKOFF_TIMEOUT_COUNT * timers.getTimeoutNanos());
      // This term has refused entries, so it must not accept later ones.
      state.becomeFollower();
      election.campaign();
    } else if (target.getMatchIndex() == state.log.getLastIndex()
        && timers.pollDeadline(timeoutNowDeadlineNanos)) {
      state.sendMessage(targetId, new TimeoutNow(state.getTerm()));
      timeoutNowDeadlineNanos = timers.getNanos() + timers.getHeartbeatNanos(false);
      timers.addDeadline(timeoutNowDeadlineNanos);
    }
  }

  private void checkQuorum(Leader leader) {
    election.timer.onLeaderContact(false);
    if (leader.mayWithdrawChange()
        && !leader.hasMajority(
            !state.isDiskHung(),
            member -> !member.hasExceededStepDownTimeout() && member.isStoringEntries())) {
      leader.withdrawChange();
      return; // The next flush sends the entry, and checks the previous voters.
    }
    if (!leader.hasMajority(true, member -> !member.hasExceededStepDownTimeout())) {
      state.becomeFollower();
    } else if (!leader.hasMajority(
            true, member -> member.isResponsive() && !member.isLosingEntries())
        // A member that downloads a snapshot gets no entries, so it proves no loss.
        && leader.hasOtherVoter(member -> member.isLosingEntries() && !member.needsSnapshot())
        // This replica has the longest log, so a successor must win without its vote.
        && leader.hasMajority(false, Replicator::isResponsive)) {
      entryLossCount++;
      election.timer.suspendCampaigns(ELECTION_TIMEOUT_COUNT);
      state.becomeFollower();
    } else if (!leader.hasMajority(true, Replicator::isStoringEntries) && hasTakeoverPartner()) {
      abandonedTerm = state.getTerm();
      election.timer.suspendCampaigns(TAKEOVER_TIMEOUT_COUNT);
      state.becomeFollower();
    }
  }

  /** Without one, no other leader could commit either. */
  private boolean hasTakeoverPartner() {
    Members members = state.getMembership().members();
    return state.config.groupId() != ROOT_GROUP_ID
        && members.voters().size() == 2
        && !state.downNodeIds.containsAll(members.learners());
  }
}
