package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftMessage.VoteReply;
import dev.factd.consensus.raft.RaftMessage.VoteRequest;
import dev.factd.consensus.raft.RaftState.Role;
import dev.factd.consensus.rejoin.Membership;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/** Asks for and grants votes and pre-votes. */
final class Election {
  final ElectionTimer timer;
  private final RaftState state;
  private final int nodeId;
  private final Set<Integer> grantingIds = new HashSet<>();
  private boolean isVoteSyncRunning;

  Election(RaftState state) {
    this.state = state;
    nodeId = state.config.nodeId();
    timer = new ElectionTimer(state);
  }

  /** Starts what is due on a replica that does not lead. Returns whether it has won its term. */
  boolean advanceCampaign() {
    if (!state.isTermDurable()) {
      return false;
    }
    if (isVoteSyncRunning) {
      isVoteSyncRunning = false;
      timer.restartElectionTimeout();
    }
    if (state.role == Role.CANDIDATE && hasMajority()) {
      return true;
    }
    if (!mayCampaign()) {
      timer.deferToPreferredLeader();
    } else if (timer.pollDeadline()) {
      timer.onPreVoteStart();
      requestVotes(Role.PRE_CANDIDATE, state.getTerm() + 1);
      campaignAfterPreVotes();
      var _ = timer.pollDeadline();
    }
    return false;
  }

  void campaign() {
    if (mayCampaign()) {
      saveVote(state.getTerm() + 1, nodeId);
      requestVotes(Role.CANDIDATE, state.getTerm());
    }
  }

  /**
   * A replica whose log has its own removal never campaigns, even if that is uncommitted. No
   * restarted voter queries it, so it could complete a majority with a forgotten vote.
   */
  private boolean mayCampaign() {
    return state.isVoter(nodeId) && !state.isDiskHung() && state.rejoin.isRestored();
  }

  private void saveVote(long term, int candidateId) {
    state.saveTerm(term, candidateId);
    timer.onVote();
    isVoteSyncRunning = true;
  }

  private void requestVotes(Role role, long term) {
    state.role = role;
    state.leaderId = RaftCore.NO_NODE;
    grantingIds.clear();
    grantingIds.add(nodeId);
    VoteRequest request =
        new VoteRequest(term, role == Role.PRE_CANDIDATE, state.log.getLastPosition());
    for (int voterId : state.getMembership().listAllVoters()) {
      if (voterId != nodeId) {
        state.sendMessage(voterId, request);
      }
    }
  }

  void handleReply(int senderId, VoteReply reply) {
    if (!reply.isGranted()) {
      state.adoptTerm(reply.term());
    } else if (reply.isPreVote()
        ? state.role == Role.PRE_CANDIDATE && reply.term() == state.getTerm() + 1
        : state.role == Role.CANDIDATE && reply.term() == state.getTerm()) {
      grantingIds.add(senderId);
      if (reply.isPreVote()) {
        campaignAfterPreVotes();
      }
    }
  }

  private void campaignAfterPreVotes() {
    if (hasMajority()) {
      campaign();
    }
  }

  private boolean hasMajority() {
    return state.getMembership().hasMajority(grantingIds::contains);
  }

  /** Neither node has to be a voter in this log, which may lack the entry that made it one. */
  void handleRequest(int candidateId, VoteRequest request) {
    boolean isGranted =
        state.rejoin.mayVote(candidateId, request.term(), request.lastEntry())
            && (request.isPreVote()
                ? grantPreVote(candidateId, request)
                : grantVote(candidateId, request));
    state.sendMessage(
        candidateId,
        new VoteReply(
            isGranted ? request.term() : state.getTerm(), request.isPreVote(), isGranted));
  }

  private boolean grantPreVote(int candidateId, VoteRequest request) {
    if (candidateId == state.leaderId && request.term() > state.getTerm()) {
      timer.onLeaderDown(); // It has stepped down.
    }
    if (request.term() <= state.getTerm()
        || timer.hasLiveLeader()
        || !request.lastEntry().isAtLeast(findRequiredEntry())) {
      return false;
    }
    // Two replicas that granted each other a pre-vote would split the votes.
    if (state.role != Role.PRE_CANDIDATE || !hasPriorityOver(candidateId, request)) {
      timer.onPreVoteGranted();
      cancelPreVote();
    }
    return true;
  }

  private boolean grantVote(int candidateId, VoteRequest request) {
    state.adoptTerm(request.term());
    if (request.term() < state.getTerm()) {
      return false;
    }
    if (state.role == Role.CANDIDATE && hasPriorityOver(candidateId, request)) {
      timer.onSplitVote();
    }
    if (!request.lastEntry().isAtLeast(findRequiredEntry())) {
      return false;
    }
    if (state.getVotedFor() == RaftCore.NO_NODE) {
      saveVote(request.term(), candidateId);
      cancelPreVote();
    }
    return state.getVotedFor() == candidateId;
  }

  private void cancelPreVote() {
    if (state.role == Role.PRE_CANDIDATE) {
      state.becomeFollower();
    }
  }

  /**
   * Returns the entry that a candidate's log must reach, normally the last one. A replica that is
   * removed, or whose promotion is withdrawn, does not campaign, but a candidate in the joint
   * configuration may need its vote. The joint entry then suffices: any later commit has a majority
   * of the remaining voters, which the candidate needs too.
   */
  private LogPosition findRequiredEntry() {
    RaftLog log = state.log;
    NavigableMap<Long, Membership> memberships = log.configurations.listFrom(log.getCommitIndex());
    Map.Entry<Long, Membership> previous = memberships.lowerEntry(memberships.lastKey());
    if (previous != null
        && !state.isVoter(nodeId)
        && !previous.getValue().previousVoters().isEmpty()
        && previous.getValue().listAllVoters().contains(nodeId)) {
      return log.getPosition(Math.max(previous.getKey(), log.getBaseIndex()));
    }
    return log.getLastPosition();
  }

  /** Both candidates get the same order. */
  private boolean hasPriorityOver(int competingCandidateId, VoteRequest request) {
    int logOrder = state.log.getLastPosition().compareTo(request.lastEntry());
    return logOrder == 0
        ? timer.computePriority(nodeId) > timer.computePriority(competingCandidateId)
        : logOrder > 0;
  }
}
