package dev.factd.raft;

import com.alipay.sofa.jraft.core.State;
import dev.factd.consensus.LogPosition;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.rpc.GroupChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Decides when a follower asks for pre-votes. SOFAJRaft's own timer notices a silent leader only
 * after one to two timeouts. An early pre-vote is harmless: it fails while a majority hears the
 * leader, or has a more recent log. The transport notices a node that is paused or has lost power
 * after 250 ms, for all its groups; the longer timeout here covers a single replica that has
 * stopped. Timeouts count ticks, so a pause of this process does not expire them. Runs on the group
 * thread.
 */
final class ElectionTrigger {
  /** The timeout at the shortest {@link TickInterval}. */
  static final int TIMEOUT_MILLIS = 1_000;

  static final int HEARTBEATS_PER_TIMEOUT = 5;
  private static final int TIMEOUT_TICKS = TIMEOUT_MILLIS / TickInterval.MIN_MILLIS;

  /**
   * The timeout is at least this many round trips. A leader has one heartbeat outstanding and
   * counts from the time it sent the last answered one, so it needs two, and the heartbeat
   * interval.
   */
  private static final int ROUND_TRIPS_PER_TIMEOUT = 5;

  /** After a start, the others leave the preferred leader this long to win. */
  private static final int START_DELAY_TICKS = 10;

  /**
   * The time that another node gets to turn a pre-vote into a request for a vote, besides the round
   * trip.
   */
  private static final int PRE_VOTE_DELAY_TICKS = 4;

  /** The delay between voters when the leader's process has ended. */
  private static final int STAGGER_MILLIS = 10;

  /** The time that the remaining voters get to decide an election between rival candidates. */
  private static final int RESTART_DELAY_MILLIS = 75;

  /** This many elections in a row have the normal timeouts. Each further one doubles them. */
  private static final int FAST_ELECTION_COUNT = 2;

  private static final int MAX_DOUBLING_COUNT = 5;

  /** The time that the other voters get to elect a leader after {@link #suspendCampaigns}. */
  private static final int SUSPENSION_TICKS = 10 * TIMEOUT_TICKS;

  private static final int NO_LEADER = -1;

  private final int nodeId;
  private final GroupDefinition definition;
  private final RaftNode node;
  private final RejoinDriver rejoin;
  private final GroupChannel channel;
  private final GroupThread thread;
  private final Set<Integer> endedNodeIds = new HashSet<>();

  private int leaderId = NO_LEADER;
  private int tickMillis = TickInterval.MIN_MILLIS;
  private int roundTripTicks;
  private int timeoutTicks = TIMEOUT_TICKS;
  private int remainingTicks;
  private boolean isFirstFailoverAttempt;
  private boolean isLeaderSuspected;
  private volatile int remainingSuspensionTicks;

  // The elections that this replica has taken part in since it last knew a leader.
  private int electionCount;
  private long electionTerm;

  /** What the timeouts of an election have grown by. Its syncs may take longer than one timeout. */
  private int backoffTicks;

  /** Counts the messages from leaders and candidates. A change cancels a scheduled campaign. */
  private long contactCount;

  ElectionTrigger(
      int nodeId,
      GroupDefinition definition,
      RaftNode node,
      RejoinDriver rejoin,
      GroupChannel channel,
      GroupThread thread) {
    this.channel = channel;
    this.nodeId = nodeId;
    this.definition = definition;
    this.node = node;
    this.rejoin = rejoin;
    this.thread = thread;
    remainingTicks = nodeId == definition.preferredLeader() ? 0 : START_DELAY_TICKS;
  }

  /** Any thread may call it. */
  boolean mayCampaign() {
    return rejoin.mayCampaign() && remainingSuspensionTicks == 0;
  }

  /** Starts no campaign until another node leads, or {@link #SUSPENSION_TICKS} have passed. */
  void suspendCampaigns() {
    remainingSuspensionTicks = SUSPENSION_TICKS;
  }

  void onTick(int newTickMillis) {
    if (tickMillis != newTickMillis) {
      tickMillis = newTickMillis;
      node.setHeartbeatInterval(TIMEOUT_TICKS * tickMillis / HEARTBEATS_PER_TIMEOUT);
      node.setContactTimeout(timeoutTicks * tickMillis);
      resetTimers();
    }
    updateTimeout();
    remainingSuspensionTicks = Math.max(0, remainingSuspensionTicks - 1);
    if (node.getNodeState() == State.STATE_LEADER) {
      setElectionCount(0);
      remainingSuspensionTicks = 0;
    } else if (node.getLeaderId() == null) {
      // A candidate whose own sync has outlasted its timeout is already a follower again.
      countElection();
    }
    if (node.getNodeState() != State.STATE_FOLLOWER) {
      leaderId = NO_LEADER;
      isFirstFailoverAttempt = false;
      remainingTicks = timeoutTicks + backoffTicks;
    } else if (leaderId != NO_LEADER && !isLeaderSuspected && channel.isSilent(leaderId)) {
      startFailover();
    } else if (mayCampaign() && --remainingTicks <= 0) {
      isFirstFailoverAttempt = false;
      remainingTicks = ThreadLocalRandom.current().nextInt(1, 4);
      node.expireLeader();
      schedulePreVote();
    }
  }

  void onLeaderContact(int senderId) {
    setElectionCount(0);
    remainingSuspensionTicks = 0;
    leaderId = senderId;
    isLeaderSuspected = false;
    if (channel.isConnected(senderId)) {
      endedNodeIds.remove(senderId);
    }
    if (endedNodeIds.contains(senderId)) {
      // The message was still in a buffer when the process ended.
      contactCount++;
      thread.execute(() -> onProcessEnded(senderId));
    } else {
      postponeCampaign(timeoutTicks);
    }
  }

  /**
   * Campaigns in place of a voter that is later in the order and has no better log, and returns
   * whether it did. Two voters that granted each other a pre-vote would split the votes. Only the
   * first attempt does this, so a voter that cannot win blocks nobody for long.
   */
  boolean preemptPreVote(int candidateId, LogPosition candidateLastEntry) {
    if (!isFirstFailoverAttempt || !mayCampaign()) {
      return false;
    }
    List<Integer> voters = listVotersInCampaignOrder(leaderId);
    int rank = voters.indexOf(nodeId);
    if (rank < 0
        || rank > voters.indexOf(candidateId)
        || !node.readState().lastEntry().isAtLeast(candidateLastEntry)) {
      return false;
    }
    node.startPreVote();
    return true;
  }

  void onVoteGranted(boolean isPreVote) {
    if (!isPreVote) {
      countElection();
    }
    postponeCampaign(
        (isPreVote ? PRE_VOTE_DELAY_TICKS + roundTripTicks : timeoutTicks) + backoffTicks);
  }

  private void countElection() {
    long term = node.readState().term();
    if (term > electionTerm) {
      electionTerm = term;
      setElectionCount(electionCount + 1);
    }
  }

  private void setElectionCount(int count) {
    electionCount = count;
    int doubledTicks =
        TIMEOUT_TICKS << Math.clamp(count - (long) FAST_ELECTION_COUNT, 0, MAX_DOUBLING_COUNT);
    if (backoffTicks != doubledTicks - TIMEOUT_TICKS) {
      backoffTicks = doubledTicks - TIMEOUT_TICKS;
      resetTimers();
    }
  }

  /** Adapts the timeout to the longest round trip to a voter. */
  private void updateTimeout() {
    int ticks =
        channel.getRoundTripMillis(node.readState().membership().listAllVoters()) / tickMillis;
    // An estimate that alternates between two values must not keep restarting the timers.
    if (ticks > roundTripTicks || 2 * ticks <= roundTripTicks) {
      roundTripTicks = ticks;
    }
    int newTimeoutTicks = Math.max(TIMEOUT_TICKS, ROUND_TRIPS_PER_TIMEOUT * roundTripTicks);
    if (timeoutTicks != newTimeoutTicks) {
      timeoutTicks = newTimeoutTicks;
      node.setContactTimeout(timeoutTicks * tickMillis);
      resetTimers();
    }
  }

  private void resetTimers() {
    remainingTicks = Math.min(remainingTicks, timeoutTicks + backoffTicks);
    node.setElectionTimers((timeoutTicks + backoffTicks) * tickMillis);
  }

  /**
   * Handles a request from a rival in this candidate's term, which may split the votes. Only one of
   * the two campaigns again: a difference in their delays would not separate them on a link with a
   * longer latency. The other can still win this term.
   */
  void onRivalCandidate(int rivalId, LogPosition rivalLastEntry) {
    countElection();
    contactCount++;
    if (!hasPriorityOver(rivalId, rivalLastEntry)) {
      remainingSuspensionTicks =
          Math.max(remainingSuspensionTicks, 2 * (timeoutTicks + backoffTicks));
    } else if (mayCampaign()) {
      thread.schedule(
          cancelOnContact(node::restartElection),
          RESTART_DELAY_MILLIS + (long) backoffTicks * tickMillis);
    }
  }

  /**
   * Both rivals must get the same order. Their campaign orders can differ, because those depend on
   * the layout that each node has, or had when it opened its replica.
   */
  private boolean hasPriorityOver(int rivalId, LogPosition rivalLastEntry) {
    int logOrder = node.readState().lastEntry().compareTo(rivalLastEntry);
    return logOrder == 0 ? computePriority(nodeId) > computePriority(rivalId) : logOrder > 0;
  }

  /** A hash without collisions, so that no node wins the ties of all its groups. */
  private long computePriority(int voterId) {
    return new SplittableRandom((long) definition.groupId() << Integer.SIZE | voterId).nextLong();
  }

  void onProcessEnded(int endedNodeId) {
    endedNodeIds.add(endedNodeId);
    if (endedNodeId == leaderId) {
      startFailover();
    }
  }

  private void startFailover() {
    isLeaderSuspected = true;
    isFirstFailoverAttempt = true;
    node.expireLeader();
    remainingTicks = ThreadLocalRandom.current().nextInt(2, 4);
    schedulePreVote();
  }

  private void postponeCampaign(int tickCount) {
    isFirstFailoverAttempt = false;
    contactCount++;
    remainingTicks = Math.max(remainingTicks, tickCount);
  }

  /** Asks for pre-votes after a delay that differs for each voter. */
  private void schedulePreVote() {
    int rank = listVotersInCampaignOrder(leaderId).indexOf(nodeId);
    if (rank >= 0 && mayCampaign()) {
      // The first voter also waits, until the others have noticed the failure.
      thread.schedule(
          cancelOnContact(node::startPreVote), STAGGER_MILLIS / 2 + (long) rank * STAGGER_MILLIS);
    }
  }

  private List<Integer> listVotersInCampaignOrder(int failedLeaderId) {
    List<Integer> voters = new ArrayList<>(node.readState().membership().listAllVoters());
    voters.remove(Integer.valueOf(failedLeaderId));
    // The ids of the groups that a node leads are the node count apart. Their orders must differ,
    // so that the groups of a failed node spread over the others.
    Collections.rotate(voters, definition.groupId() / channel.getNodeCount());
    if (voters.remove(Integer.valueOf(definition.preferredLeader()))) {
      voters.addFirst(definition.preferredLeader());
    }
    return voters;
  }

  private Runnable cancelOnContact(Runnable task) {
    long expectedCount = contactCount;
    return () -> {
      if (contactCount == expectedCount) {
        task.run();
      }
    };
  }
}
