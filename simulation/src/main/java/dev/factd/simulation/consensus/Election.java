package dev.factd.simulation.consensus;

import dev.factd.consensus.LogPosition;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One replica's campaigns and votes. The production library precedes every campaign with a
 * pre-vote. This replica does so only after several failed campaigns, so that it disrupts more
 * leaders, and a fast clock still cannot keep the term above that of the only possible winner.
 */
final class Election {
  private static final int MAX_CAMPAIGNS_WITHOUT_PRE_VOTE = 5;

  private final LegacyReplica replica;
  private final int nodeId;
  private final RaftLog log;
  private final Set<Integer> votes = new HashSet<>();
  private long deadlineNanos;
  private int campaignsSinceLeaderCount;

  Election(LegacyReplica replica) {
    this.replica = replica;
    this.nodeId = replica.getNodeId();
    this.log = replica.log;
  }

  void start(boolean isPreferredLeader) {
    resetDeadline();
    if (isPreferredLeader) {
      deadlineNanos = replica.loop.getNanoTime();
    }
  }

  void campaignIfDue() {
    if (replica.loop.getNanoTime() - deadlineNanos < 0) {
      return;
    }
    if (campaignsSinceLeaderCount < MAX_CAMPAIGNS_WITHOUT_PRE_VOTE) {
      campaign();
    } else if (mayCampaign()) {
      requestPreVotes();
    }
  }

  /** Call it when this replica has received a request of the current leader. */
  void recordLeaderContact() {
    campaignsSinceLeaderCount = 0;
    resetDeadline();
  }

  private boolean mayCampaign() {
    return !replica.isLeader() && replica.rejoin.isRestored() && replica.isVoter();
  }

  private void requestPreVotes() {
    long term = log.term + 1;
    LogPosition lastPosition = log.getLastPosition();
    Set<Integer> preVotes = new HashSet<>();
    replica.becomeFollower();
    resetDeadline();
    sendToOtherVoters(
        peer -> {
          boolean isGranted =
              term >= peer.log.term
                  && peer.rejoin.mayVote(nodeId, term, lastPosition)
                  && lastPosition.isAtLeast(peer.election.findRequiredPosition());
          long peerTerm = peer.log.term;
          peer.sendMessage(
              nodeId,
              candidate -> {
                if (isGranted && candidate.election.equals(this)) {
                  handlePreVote(preVotes, peer.getNodeId(), term);
                } else if (peerTerm > term) {
                  candidate.adoptTerm(peerTerm);
                }
              });
        });
    handlePreVote(preVotes, nodeId, term);
  }

  private void handlePreVote(Set<Integer> preVotes, int voterId, long term) {
    if (term == log.term + 1
        && campaignsSinceLeaderCount > 0
        && preVotes.add(voterId)
        && isMajority(preVotes)) {
      campaign();
    }
  }

  void campaign() {
    if (!mayCampaign()) {
      return;
    }
    campaignsSinceLeaderCount++;
    long term = log.term + 1;
    LogPosition lastPosition = log.getLastPosition();
    replica.adoptTerm(term);
    replica.role = LegacyReplica.Role.CANDIDATE;
    log.votedFor = nodeId;
    resetDeadline();
    votes.clear();
    sendToOtherVoters(peer -> peer.election.handleVoteRequest(nodeId, term, lastPosition));
    handleVote(nodeId, term);
  }

  private void sendToOtherVoters(Consumer<LegacyReplica> handler) {
    for (int voter : log.getLastMembership().listAllVoters()) {
      if (voter != nodeId) {
        replica.sendMessage(voter, handler);
      }
    }
  }

  private boolean isMajority(Set<Integer> voterIds) {
    return log.getLastMembership().listVoterSets().stream()
        .allMatch(voters -> voters.stream().filter(voterIds::contains).count() > voters.size() / 2);
  }

  private void handleVoteRequest(int candidateId, long term, LogPosition lastPosition) {
    boolean isLogSufficient = lastPosition.isAtLeast(findRequiredPosition());
    if (!replica.rejoin.mayVote(candidateId, term, lastPosition)
        || (!log.getLastMembership().listAllVoters().contains(candidateId) && !isLogSufficient)) {
      return;
    }
    replica.adoptTerm(term);
    if (term == log.term
        && (log.votedFor == RaftLog.NO_VOTE || log.votedFor == candidateId)
        && isLogSufficient) {
      log.votedFor = candidateId;
      resetDeadline();
      replica.sendMessage(candidateId, peer -> peer.election.handleVote(nodeId, term));
    } else {
      long currentTerm = log.term;
      replica.sendMessage(candidateId, peer -> peer.adoptTerm(currentTerm));
    }
  }

  /**
   * Returns the position that a candidate's log must reach. For a removed voter, that is the joint
   * entry before its removal: it is committed, and makes the candidate need the new voters too.
   */
  private LogPosition findRequiredPosition() {
    if (!replica.isVoter()) {
      for (long index = log.getLastIndex(); index >= log.getSnapshotIndex(); index--) {
        if (log.getMembership(index).listAllVoters().contains(nodeId)
            && (index == log.getSnapshotIndex() || log.getEntry(index).payload() == null)) {
          return log.getPosition(index);
        }
      }
    }
    return log.getLastPosition();
  }

  private void handleVote(int voterId, long term) {
    if (replica.role == LegacyReplica.Role.CANDIDATE
        && term == log.term
        && votes.add(voterId)
        && isMajority(votes)) {
      replica.trace("leads in term " + term);
      replica.consensus.checkLeader(replica.getGroupId(), term, nodeId);
      replica.role = LegacyReplica.Role.LEADER;
      campaignsSinceLeaderCount = 0;
      replica.replicator.startTerm();
    }
  }

  void resetDeadline() {
    long timeoutNanos = replica.consensus.settings.electionTimeoutNanos();
    deadlineNanos =
        replica.loop.getNanoTime()
            + replica.consensus.scheduler.getRandom().nextLong(timeoutNanos, 2 * timeoutNanos);
  }
}
