package dev.factd.consensus.raft;

import dev.factd.consensus.raft.RaftState.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Decides when a replica asks for pre-votes, and for how long it refuses those of others. An early
 * pre-vote is harmless: it fails while a majority hears the leader.
 */
final class ElectionTimer {
  /** This many elections in a row have the normal timeout. Each further one doubles it. */
  private static final int FAST_ELECTION_COUNT = 2;

  private static final int MAX_DOUBLING_COUNT = 5;
  private static final int QUICK_PRE_VOTE_COUNT = 3;

  private final RaftState state;
  private final Timers timers;
  private final SplittableRandom random;
  private StallMargin stallMargin;
  private long deadlineNanos;
  private long heartbeatDueNanos;
  private long contactTerm;
  private long leaderExpiryNanos;
  private boolean hasGrantedPreVote;

  // Both count since this replica last knew a leader.
  private int preVoteCount;
  private int electionCount;

  ElectionTimer(RaftState state) {
    this.state = state;
    timers = state.timers;
    stallMargin = new StallMargin(timers);
    random = new SplittableRandom(state.config.randomSeed());
    deferToPreferredLeader();
  }

  boolean pollDeadline() {
    return timers.pollDeadline(deadlineNanos);
  }

  boolean hasLiveLeader() {
    return state.role == Role.LEADER
        || (state.leaderId != RaftCore.NO_NODE && timers.getNanos() < leaderExpiryNanos);
  }

  /** Returns whether the quick retries of {@link #onPreVoteStart} have all found no majority. */
  boolean hasFailedPreVotes() {
    return preVoteCount > QUICK_PRE_VOTE_COUNT + 1;
  }

  /** Call it while this replica may not campaign, since all voters may become able to at once. */
  void deferToPreferredLeader() {
    if (state.config.nodeId() != state.config.preferredLeader()) {
      postponeCampaign(timers.getTimeoutNanos() / 2);
    }
  }

  void onLeaderContact(boolean isIdle) {
    preVoteCount = 0;
    hasGrantedPreVote = false;
    electionCount = 0;
    if (contactTerm != state.getTerm()) {
      contactTerm = state.getTerm();
      stallMargin = new StallMargin(timers);
    } else if (state.role == Role.FOLLOWER) {
      stallMargin.recordDelay(timers.getNanos() - heartbeatDueNanos);
    }
    heartbeatDueNanos = timers.getNanos() + timers.getHeartbeatNanos(isIdle);
    leaderExpiryNanos =
        timers.getNanos() + timers.getLeaderTimeoutNanos(isIdle) + stallMargin.getNanos();
    deadlineNanos = leaderExpiryNanos + random.nextLong(timers.getHeartbeatNanos(false));
    if (state.downNodeIds.contains(state.leaderId)) {
      onLeaderDown(); // The message was still in a buffer when the process ended.
    }
  }

  /** Voters campaign 1/100 of the timeout apart. The first waits for the others to notice too. */
  void onLeaderDown() {
    List<Integer> voters = new ArrayList<>(state.getMembership().listAllVoters());
    voters.remove(Integer.valueOf(state.leaderId));
    voters.sort(
        Comparator.comparing((Integer id) -> id == state.config.preferredLeader())
            .thenComparingLong(this::computePriority)
            .reversed());
    int rank = Math.max(0, voters.indexOf(state.config.nodeId()));
    leaderExpiryNanos = 0;
    deadlineNanos = timers.getNanos() + (2L * rank + 1) * timers.getTimeoutNanos() / 200;
  }

  /** The first retries are quick, because a voter may not yet have noticed its leader's failure. */
  void onPreVoteStart() {
    hasGrantedPreVote = false;
    long delayNanos =
        timers.getTimeoutNanos() >> Math.max(1, QUICK_PRE_VOTE_COUNT + 1 - preVoteCount++);
    deadlineNanos = timers.getNanos() + timers.getRoundTripNanos() + addJitter(delayNanos);
  }

  /** Only the first grant delays a campaign, since the candidate may never get its replies. */
  void onPreVoteGranted() {
    if (!hasGrantedPreVote) {
      hasGrantedPreVote = true;
      postponeCampaign(
          addJitter(timers.getHeartbeatNanos(false))
              + timers.getRoundTripNanos()
              + getBackoffNanos());
    }
  }

  /** This replica has voted, for itself or another. */
  void onVote() {
    electionCount++;
    preVoteCount = 0;
    hasGrantedPreVote = false;
    restartElectionTimeout();
  }

  void restartElectionTimeout() {
    deadlineNanos = timers.getNanos() + addJitter(timers.getTimeoutNanos() + getBackoffNanos());
  }

  /** The remaining voters get a short time to decide between this candidate and its competitor. */
  void onSplitVote() {
    long delayNanos =
        timers.getTimeoutNanos() / 10 + timers.getRoundTripNanos() + getBackoffNanos();
    deadlineNanos = Math.min(deadlineNanos, timers.getNanos() + delayNanos);
  }

  void suspendCampaigns(int timeoutCount) {
    postponeCampaign(timeoutCount * timers.getTimeoutNanos());
  }

  /** A hash without collisions, so that no node wins the ties of all its groups. */
  long computePriority(int voterId) {
    return new SplittableRandom((long) state.config.groupId() << Integer.SIZE | voterId).nextLong();
  }

  private void postponeCampaign(long delayNanos) {
    deadlineNanos = Math.max(deadlineNanos, timers.getNanos() + delayNanos);
  }

  /** The syncs of an election may take longer than one timeout. */
  private long getBackoffNanos() {
    int doublingCount =
        Math.clamp(electionCount - (long) FAST_ELECTION_COUNT, 0, MAX_DOUBLING_COUNT);
    return (timers.getTimeoutNanos() << doublingCount) - timers.getTimeoutNanos();
  }

  private long addJitter(long delayNanos) {
    return delayNanos + random.nextLong(delayNanos / 2 + 1);
  }
}
