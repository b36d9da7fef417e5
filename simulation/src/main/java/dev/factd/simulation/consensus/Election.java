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
    if (replica.isLeader()
        || !replica.rejoin.isRestored()
        || !log.getLastMembership().listAllVoters().contains(nodeId)) {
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
    if (!replica.rejoin.mayVote(candidateId, term, lastPosition)
        || (!log.getLastMembership().listAllVoters().contains(candidateId)
            && !lastPosition.isAtLeast(log.getLastPosition()))) {
      return;
    }
    replica.adoptTerm(term);
    if (term == log.term
        && (log.votedFor == RaftLog.NO_VOTE || log.votedFor == candidateId)
        && lastPosition.isAtLeast(log.getLastPosition())) {
      log.votedFor = candidateId;
      resetDeadline();
      replica.sendMessage(candidateId, peer -> peer.election.handleVote(nodeId, term));
    } else {
      long currentTerm = log.term;
      replica.sendMessage(candidateId, peer -> peer.adoptTerm(currentTerm));
    }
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
