package dev.factd.consensus.raft;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.MemberSteps;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.Takeover;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.CommitNotice;
import dev.factd.consensus.raft.RaftMessage.ForwardOrder;
import dev.factd.consensus.raft.RaftMessage.ForwardedAppend;
import dev.factd.consensus.raft.RaftMessage.Heartbeat;
import dev.factd.consensus.raft.RaftMessage.HeartbeatReply;
import dev.factd.consensus.raft.RaftMessage.SnapshotOffer;
import dev.factd.consensus.raft.RaftMessage.TimeoutNow;
import dev.factd.consensus.raft.RaftMessage.VoteReply;
import dev.factd.consensus.raft.RaftMessage.VoteRequest;
import dev.factd.consensus.raft.RaftState.Role;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.ReplicaState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica's Raft, as a state machine without threads, I/O or a clock. One thread makes all
 * calls. In each iteration it calls {@link #advanceTime}, passes any inputs, calls {@link #flush},
 * and takes the committed entries. Messages leave only during a flush. See journal/raft-core.md.
 */
public final class RaftCore {
  public static final int NO_NODE = -1;

  /** A log that lacks a committed entry wins no election. A leader's contact ends this wait. */
  private static final int OUTDATED_LOG_TIMEOUT_COUNT = 600;

  private final RaftState state;
  private final RaftLog log;
  private final Election election;
  private final Follower follower;
  private final LeadershipMonitor monitor;
  private final CommittedEntries committedEntries;
  private @Nullable Leader lastLeader;

  /**
   * Calls neither {@code output} nor {@code rejoin}.
   *
   * @param initialMembers the members until the log or the snapshot names any
   */
  public RaftCore(
      RaftConfig config,
      StoredState stored,
      Members initialMembers,
      RaftOutput output,
      RejoinRule rejoin,
      long nowNanos) {
    log = new RaftLog(stored, initialMembers);
    state = new RaftState(config, stored, log, output, rejoin, nowNanos);
    election = new Election(state);
    follower = new Follower(state, election.timer);
    monitor = new LeadershipMonitor(state, election);
    committedEntries = new CommittedEntries(log, output);
  }

  /** {@code nowNanos} is from a monotonic clock with any origin. */
  public void advanceTime(long nowNanos) {
    state.timers.advanceTime(nowNanos);
  }

  /**
   * Handles timeouts, and emits the effects of all inputs since the last call, with at most one
   * sync. Returns the delay in nanoseconds after which it must be called even without an input.
   */
  public long flush() {
    state.timers.clearDeadline();
    if (!isLeader() && election.advanceCampaign()) {
      lastLeader = new Leader(state, getMembership());
    }
    long unneededIndex = committedEntries.getTakenIndex();
    Leader leader = findLeader();
    if (leader != null) {
      leader.advanceReplication();
      monitor.checkLeadership(leader);
      unneededIndex = Math.min(unneededIndex, leader.findUnneededIndex());
    } else if (Forwarding.isUsed(state)) {
      unneededIndex = Math.min(unneededIndex, state.replicatedIndex);
    }
    state.flushOutput();
    log.evictEntries(unneededIndex, state.config.cacheBytes());
    log.evictEntriesThrough(committedEntries.getTakenIndex(), state.catchUpBytes);
    return state.timers.getFlushDelayNanos();
  }

  public void receiveMessage(int senderId, RaftMessage message) {
    boolean isFromLeader = senderId == state.leaderId && message.term() == state.getTerm();
    switch (message) {
      case AppendRequest request -> follower.handleAppend(senderId, request);
      case Heartbeat heartbeat -> follower.handleHeartbeat(senderId, heartbeat);
      case SnapshotOffer offer -> follower.handleOffer(senderId, offer);
      case VoteRequest request -> receiveVoteRequest(senderId, request);
      case CommitNotice notice when isFromLeader -> follower.learnCommit(notice.committed());
      case CommitNotice notice
          when notice.term() >= state.getTerm()
              && !log.getLastPosition().isAtLeast(notice.committed()) ->
          election.timer.suspendCampaigns(OUTDATED_LOG_TIMEOUT_COUNT);
      case TimeoutNow _ when isFromLeader -> election.campaign();
      case ForwardOrder order when isFromLeader -> Forwarding.handleOrder(state, order);
      case ForwardedAppend(int leaderId, AppendRequest request)
          when leaderId == state.leaderId && request.term() == state.getTerm() ->
          follower.handleAppend(leaderId, request);
      case CommitNotice _, TimeoutNow _, ForwardOrder _, ForwardedAppend _ -> {}
      case VoteReply _, AppendReply _, HeartbeatReply _ -> receiveReply(senderId, message);
    }
  }

  private void receiveVoteRequest(int senderId, VoteRequest request) {
    election.handleRequest(senderId, request);
    if (isLeader() && findReplicator(senderId) == null) {
      // The sender has missed its removal, and gets no heartbeat that would end its requests.
      state.sendMessage(senderId, new CommitNotice(getTerm(), getCommittedPosition()));
    }
  }

  private void receiveReply(int senderId, RaftMessage message) {
    if (state.role == Role.FOLLOWER) {
      return; // A reply to an earlier process must not give an empty disk a term.
    }
    if (message instanceof VoteReply reply) {
      election.handleReply(senderId, reply);
      return;
    }
    state.adoptTerm(message.term());
    Replicator replicator = findReplicator(senderId);
    if (replicator == null || message.term() < state.getTerm()) {
      return;
    }
    if (message instanceof AppendReply reply) {
      replicator.handleReply(reply);
    } else if (message instanceof HeartbeatReply reply) {
      replicator.handleReply(reply);
    }
  }

  /** Appends an entry as the leader of {@code term}. After a false, that term appends no more. */
  public boolean propose(long term, byte[] payload) {
    Leader leader = findLeader();
    if (leader == null || term != state.getTerm() || !monitor.acceptsEntries()) {
      return false;
    }
    leader.appendPayload(payload);
    return true;
  }

  /** Reports that the sync {@code syncId} and all earlier ones have finished. */
  public void onSynced(long syncId) {
    state.onSynced(syncId);
  }

  /** {@code entries} is empty if the first one has been deleted since the request. */
  public void onEntriesRead(int readerId, List<Entry> entries) {
    // A truncation between two reads can mix the entries of two logs.
    boolean isCurrent = entries.stream().map(Entry::getPosition).allMatch(log::containsPosition);
    List<Entry> currentEntries = isCurrent ? entries : List.of();
    Replicator replicator = findReplicator(readerId);
    if (readerId == CommittedEntries.READER_ID) {
      committedEntries.onEntriesRead(currentEntries);
    } else if (replicator != null) {
      replicator.onEntriesRead(currentEntries);
    }
  }

  /**
   * Returns the next committed entries, configurations included, through the one that reaches
   * {@code maxBytes}. They may not be durable here yet. It returns none while it reads them from
   * the disk.
   */
  public List<Entry> takeCommittedEntries(int maxBytes) {
    return committedEntries.takeEntries(maxBytes);
  }

  /** Reports a durable snapshot of entries that have been taken. */
  public void onSnapshotSaved(SnapshotInfo snapshot) {
    log.recordSnapshot(snapshot);
  }

  /** Deletes the entries through {@code index}, as far as the snapshot covers them. */
  public void compactLog(long index) {
    log.compactThrough(index, state.output);
  }

  /**
   * Reports that a downloaded snapshot is durable. Returns whether the state machine must load it,
   * in which case the committed entries continue after it.
   */
  public boolean onSnapshotDownloaded(SnapshotInfo snapshot) {
    LogPosition position = snapshot.position();
    boolean isNeeded =
        position.index() > committedEntries.getTakenIndex() || !log.containsPosition(position);
    follower.onSnapshotDownloaded(snapshot);
    if (isNeeded) {
      committedEntries.continueAfter(position.index());
    }
    return isNeeded;
  }

  public void onSnapshotDownloadFailed() {
    follower.onSnapshotDownloadFailed();
  }

  /**
   * Reports that a node is silent or has ended, until {@link #onPeerUp}. No promise depends on it.
   */
  public void onPeerDown(int nodeId) {
    if (state.downNodeIds.add(nodeId) && nodeId == state.leaderId) {
      election.timer.onLeaderDown();
    }
  }

  public void onPeerUp(int nodeId) {
    Replicator replicator = findReplicator(nodeId);
    if (state.downNodeIds.remove(nodeId) && replicator != null) {
      replicator.onPeerUp();
    }
  }

  /** Reports that requests to a node may have been lost. Otherwise a later probe finds that. */
  public void onConnectionReset(int nodeId) {
    Replicator replicator = findReplicator(nodeId);
    if (replicator != null) {
      replicator.onConnectionReset();
    }
  }

  /** Sets the longest round trip to a voter. Timeouts grow with it. */
  public void setRoundTripNanos(long roundTripNanos) {
    state.timers.setRoundTripNanos(roundTripNanos);
  }

  /** Sets the function that returns the round trip to a member, for which its promotion allows. */
  public void setMemberRoundTrips(IntToLongFunction roundTripNanosFunction) {
    state.memberRoundTripNanos = roundTripNanosFunction;
  }

  /** Sets the test of whether entries to a member, and their acknowledgements, are connected. */
  public void setConnectionTest(IntPredicate canCarryEntries) {
    state.canCarryEntries = canCarryEntries;
  }

  /** See {@link ConsensusGroup#setWitnesses}. */
  public void setWitnesses(Set<Integer> nodeIds) {
    state.witnessIds = nodeIds;
  }

  /**
   * Limits the committed entries that a lagging member keeps in this leader's memory: those in
   * flight to it, and those in the cache. Callers of {@link #propose} bound the uncommitted ones.
   */
  public void setCatchUpBytes(long catchUpBytes) {
    state.catchUpBytes = catchUpBytes;
  }

  /** See {@link ConsensusGroup#changeMembers}. The previous step need only be committed. */
  public void changeMembers(Members target) {
    Leader leader = findLeader();
    if (leader == null || !leader.mayChangeMembers() || !monitor.acceptsEntries()) {
      return;
    }
    int nodeId = state.config.nodeId();
    Members current = getMembership().members();
    Members next = MemberSteps.planNextStep(current, target, nodeId, leader::isCaughtUp);
    if (!next.voters().contains(nodeId)) {
      monitor.startTransfer(leader, target.voters());
    } else if (!next.equals(current)) {
      leader.startChange(next);
    }
  }

  /** See {@link ConsensusGroup#transferLeadership}. A transfer that times out ends the term too. */
  public void transferLeadership(List<Integer> candidateIds) {
    Leader leader = findLeader();
    if (leader != null) {
      monitor.startTransfer(leader, candidateIds);
    }
  }

  /** Starts an election without a pre-vote, if this replica may. A leader so replaces its term. */
  public void campaign() {
    election.campaign();
  }

  /** See {@link ConsensusGroup#findTakeoverOffer}. */
  public Takeover.@Nullable Offer findTakeoverOffer() {
    int otherId = election.timer.hasLiveLeader() ? NO_NODE : findOnlyOtherVoter();
    return otherId != NO_NODE
            && (state.downNodeIds.contains(otherId)
                || !state.canCarryEntries.test(otherId)
                || election.timer.hasFailedPreVotes()
                || monitor.hasAbandonedTerm())
            && !state.isDiskHung()
        ? new Takeover.Offer(getTerm() + 1, getLastPosition().term(), otherId)
        : null;
  }

  /** See {@link ConsensusGroup#followTakeover}. */
  public void followTakeover(Takeover takeover) {
    if (getTerm() >= takeover.term()) {
      return;
    }
    int nodeId = state.config.nodeId();
    int otherId = findOnlyOtherVoter();
    if (takeover.survivorId() == nodeId
        && otherId != NO_NODE
        && otherId != takeover.partnerId()
        && !state.downNodeIds.contains(takeover.partnerId())
        && getLastPosition().term() >= takeover.stableTerm()) {
      state.saveTerm(takeover.term(), nodeId);
      // A learner that had the entry before the partner would make a restarted survivor ask only
      // the partner, which may lack committed entries.
      Members members = new Members(List.of(nodeId, takeover.partnerId()), List.of());
      lastLeader = new Leader(state, new Membership(members, List.of()));
    } else if (isLeader()) {
      // Only a commit in that term or a later one ends the grant.
      state.adoptTerm(takeover.term());
    }
  }

  /**
   * Returns the second of two voters if no quorum can lack this replica, and it has forgotten
   * nothing. Otherwise returns {@link #NO_NODE}.
   */
  private int findOnlyOtherVoter() {
    List<Integer> voters = getMembership().members().voters();
    int ownIndex = voters.indexOf(state.config.nodeId());
    return voters.size() == 2
            && ownIndex >= 0
            && getMembership().previousVoters().isEmpty()
            && state.rejoin.isRestored()
            && !RecoveryEpoch.isDue(new LogPosition(getTerm(), log.getLastIndex()))
        ? voters.get(1 - ownIndex)
        : NO_NODE;
  }

  /** Raises the term to {@code term}, as a follower, if it is lower. */
  public void adoptTerm(long term) {
    state.adoptTerm(term);
  }

  /** Replaces the members outside the log, until it has a configuration of this term or later. */
  public void forceMembers(Members members) {
    log.configurations.forceMembership(new Membership(members, List.of()), state.getTerm());
    state.becomeFollower();
  }

  public ReplicaState readState() {
    Set<Integer> earlierVoters = new TreeSet<>();
    log.configurations
        .listFrom(committedEntries.getTakenIndex())
        .headMap(log.configurations.getLastIndex())
        .values()
        .forEach(membership -> earlierVoters.addAll(membership.listAllVoters()));
    return new ReplicaState(
        getTerm(),
        isLeader() || state.role == Role.CANDIDATE,
        getLastPosition(),
        getMembership(),
        earlierVoters);
  }

  /** Returns the voter sets of the configurations from {@code reportedIndex} to the log's end. */
  public Quorum getQuorum(long reportedIndex) {
    return Quorum.createDistinct(
        log.configurations.listFrom(reportedIndex).values().stream()
            .flatMap(membership -> membership.listVoterSets().stream())
            .toList());
  }

  public long getTerm() {
    return state.getTerm();
  }

  public boolean isLeader() {
    return state.role == Role.LEADER;
  }

  /** Returns the leader of the current term, or {@link #NO_NODE}. */
  public int getLeaderId() {
    return state.leaderId;
  }

  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  /** Returns the newest entry that is known to be committed. The log may lack it. */
  public LogPosition getCommittedPosition() {
    return LogPosition.max(log.getPosition(log.getCommitIndex()), follower.getHighestCommit());
  }

  /** Returns the last committed index that every member has, as far as this replica knows. */
  public long getReplicatedIndex() {
    return state.replicatedIndex;
  }

  /**
   * Returns the lowest index after which a member that is catching up needs this leader's log, or
   * {@link Long#MAX_VALUE}.
   */
  public long findCatchUpIndex() {
    Leader leader = findLeader();
    return leader == null ? Long.MAX_VALUE : leader.findCatchUpIndex();
  }

  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  /** Returns the last configuration, committed or not. It is the same object until a change. */
  public Membership getMembership() {
    return state.getMembership();
  }

  /** Returns the configuration at {@code index}, which must not be compacted. */
  public Membership getMembership(long index) {
    return log.configurations.listFrom(index).firstEntry().getValue();
  }

  /** See {@link ConsensusGroup#getCommitWaitSeconds}. */
  public long getCommitWaitNanos() {
    Leader leader = findLeader();
    return leader == null ? 0 : leader.getCommitWaitNanos();
  }

  /** Counts the leaderships that ended because a majority got the heartbeats, but no entries. */
  public long getEntryLossCount() {
    return monitor.getEntryLossCount();
  }

  private @Nullable Leader findLeader() {
    return isLeader() ? lastLeader : null;
  }

  private @Nullable Replicator findReplicator(int nodeId) {
    Leader leader = findLeader();
    return leader == null ? null : leader.findReplicator(nodeId);
  }
}
