package dev.factd.simulation.consensus;

import dev.factd.consensus.LogPosition;
import java.util.HashSet;
import java.util.Set;

/** One replica's campaigns and votes. */
final class Election {
  private final Replica replica;
  private final int nodeId;
  private final RaftLog log;
  private final Set<Integer> votes = new HashSet<>();
  private long deadlineNanos;

  Election(Replica replica) {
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
    if (replica.loop.getNanoTime() - deadlineNanos >= 0) {
      campaign();
    }
  }

  void campaign() {
    if (replica.isLeader() || !replica.rejoin.isRestored() || !replica.isVoter()) {
      return;
    }
    long term = log.term + 1;
    LogPosition lastPosition = log.getLastPosition();
    replica.adoptTerm(term);
    replica.role = Replica.Role.CANDIDATE;
    log.votedFor = nodeId;
    resetDeadline();
    votes.clear();
    for (int voter : log.getLastMembership().listAllVoters()) {
      if (voter != nodeId) {
        replica.sendMessage(
            voter, peer -> peer.election.handleVoteRequest(nodeId, term, lastPosition));
      }
    }
    handleVote(nodeId, term);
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
      if (!log.getLastPosition().isAtLeast(lastPosition)) {
        // The library has pre-votes. Without them, a fast clock would always keep this replica's
        // term ahead of the only candidate that can win.
        deadlineNanos =
            replica.loop.getNanoTime() + 4 * replica.consensus.settings.electionTimeoutNanos();
      }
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
    if (replica.role == Replica.Role.CANDIDATE
        && term == log.term
        && votes.add(voterId)
        && log.getLastMembership().listVoterSets().stream()
            .allMatch(
                voters -> voters.stream().filter(votes::contains).count() > voters.size() / 2)) {
      replica.trace("leads in term " + term);
      replica.consensus.checkLeader(replica.getGroupId(), term, nodeId);
      replica.role = Replica.Role.LEADER;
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
