package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import com.google.protobuf.ByteString;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.Rejoin;
import dev.factd.consensus.rejoin.ReplicaState;
import dev.factd.core.api.EventLoop;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A small Raft behind the production {@link Rejoin} rule. It has no pre-vote and no leader lease,
 * so it changes leaders in more situations than the production library. It runs on its own loop,
 * and a message is a call that the network delivers to another replica.
 */
public final class Replica implements ConsensusGroup {
  private static final long TICK_NANOS = 40 * MILLISECOND;

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /** What a leader knows about another member. */
  private static final class Progress {
    long nextIndex;
    long matchIndex;
    long lastReplyNanos;
  }

  private final SimulatedConsensus consensus;
  private final Scheduler scheduler;
  private final int nodeId;
  private final int groupId;
  private final RaftLog log;
  private final EventLoop loop;
  private final Applier applier;
  private final Rejoin rejoin;
  private final DelayQueue appendQueue;
  private final Set<Integer> votes = new HashSet<>();
  private final Map<Integer, Progress> followers = new TreeMap<>();
  private Role role = Role.FOLLOWER;
  private long electionDeadlineNanos;
  private boolean isDestroyed;

  Replica(
      SimulatedConsensus consensus,
      int nodeId,
      int groupId,
      CommittedMembers knownMembers,
      RaftLog log,
      EventLoop loop,
      Applier applier) {
    this.consensus = consensus;
    this.scheduler = consensus.scheduler;
    this.nodeId = nodeId;
    this.groupId = groupId;
    this.log = log;
    this.loop = loop;
    this.applier = applier;
    this.appendQueue = new DelayQueue(loop, this::submitTask);
    long firstQueryId = scheduler.getRandom().nextLong();
    this.rejoin = new Rejoin(nodeId, knownMembers, Set.of(), firstQueryId, new RejoinHost());
  }

  void start(boolean isPreferredLeader) {
    resetElectionDeadline();
    if (isPreferredLeader) {
      electionDeadlineNanos = loop.getNanoTime();
    }
    submitTask(applier::loadSnapshot);
    submitTask(this::runTick);
  }

  public int getNodeId() {
    return nodeId;
  }

  public int getGroupId() {
    return groupId;
  }

  public boolean isLeader() {
    return role == Role.LEADER;
  }

  public boolean hasCaughtUp() {
    return applier.hasCaughtUp();
  }

  /** Campaigns now, as after a timeout. */
  public void startElection() {
    submitTask(this::campaign);
  }

  /** Withholds all calls to the state machine, including the end of its leadership. */
  public void delayApply(long durationNanos) {
    trace("delays apply for " + durationNanos / MILLISECOND + " ms");
    applier.delayCalls(durationNanos);
  }

  /** Withholds calls to {@link #append}, as a full input queue of a Raft library does. */
  public void delayAppends(long durationNanos) {
    trace("delays appends for " + durationNanos / MILLISECOND + " ms");
    appendQueue.delayTasks(durationNanos);
  }

  @Override
  public void append(long term, byte[] payload) {
    appendQueue.submitTask(
        () -> {
          if (isLeader() && log.term == term) {
            appendEntry(new RaftLog.Entry(term, ByteString.copyFrom(payload), getMembership()));
          }
        });
  }

  @Override
  public long getVotingTerm() {
    return hasCaughtUp() ? log.term : RECOVERING;
  }

  @Override
  public String describeRecovery() {
    return hasCaughtUp() ? "" : rejoin.describeWait();
  }

  @Override
  public void transferLeadership(int targetId) {
    submitTask(
        () -> {
          if (isLeader() && targetId != nodeId && consensus.settings.isTransferEnabled()) {
            sendMessage(targetId, Replica::campaign);
          }
        });
  }

  @Override
  public void changeMembers(Members target) {
    submitTask(
        () -> {
          if (isLeader()
              && applier.getPosition().term() == log.term
              && getMembership().previousVoters().isEmpty()
              && log.getMembership(getCommitIndex()).equals(getMembership())
              && applier.hasReportedMembers(getMembers())) {
            startMembersStep(target);
          }
        });
  }

  private void startMembersStep(Members target) {
    List<Integer> voters = new ArrayList<>(getMembers().voters());
    // A future voter first catches up as a learner.
    List<Integer> joining = target.voters().stream().filter(id -> !voters.contains(id)).toList();
    List<Integer> leaving = voters.stream().filter(id -> !target.voters().contains(id)).toList();
    if (!joining.isEmpty()) {
      Progress progress = followers.get(joining.getFirst());
      if (progress != null && progress.matchIndex >= getCommitIndex()) {
        voters.add(joining.getFirst());
      }
    } else if (leaving.contains(nodeId)) {
      sendMessage(scheduler.drawElement(target.voters()), Replica::campaign);
    } else if (!leaving.isEmpty()) {
      voters.remove(/* element */ leaving.getFirst());
    }
    Stream<Integer> learners = Stream.concat(target.learners().stream(), joining.stream());
    Members next = new Members(voters, learners.filter(id -> !voters.contains(id)).toList());
    if (!next.equals(getMembers())) {
      // Voters change through a joint configuration, as in the production library.
      List<Integer> previousVoters =
          next.voters().equals(getMembers().voters()) ? List.of() : getMembers().voters();
      appendEntry(new RaftLog.Entry(log.term, null, new Membership(next, previousVoters)));
    }
  }

  @Override
  public void destroy() {
    isDestroyed = true;
    applier.stop();
    consensus.removeReplica(nodeId, groupId);
  }

  void submitTask(Runnable task) {
    loop.execute(
        () -> {
          if (!isDestroyed) {
            task.run();
          }
        });
  }

  private void runTick() {
    if (isDestroyed) {
      return;
    }
    rejoin.onTick();
    long nowNanos = loop.getNanoTime();
    if (isLeader()) {
      long silenceNanos = -findMajorityValue(0, progress -> progress.lastReplyNanos - nowNanos);
      if (silenceNanos > consensus.settings.stepDownTimeoutNanos()) {
        becomeFollower();
      } else {
        followers.keySet().forEach(this::sendEntries);
      }
    } else if (nowNanos - electionDeadlineNanos >= 0) {
      campaign();
    }
    loop.schedule(TICK_NANOS, this::runTick);
  }

  private void campaign() {
    if (isLeader() || !rejoin.isRestored() || !getMembership().listAllVoters().contains(nodeId)) {
      return;
    }
    long term = log.term + 1;
    LogPosition lastPosition = log.getLastPosition();
    adoptTerm(term);
    role = Role.CANDIDATE;
    log.votedFor = nodeId;
    resetElectionDeadline();
    votes.clear();
    for (int voter : getMembership().listAllVoters()) {
      if (voter != nodeId) {
        sendMessage(voter, peer -> peer.handleVoteRequest(nodeId, term, lastPosition));
      }
    }
    handleVote(nodeId, term);
  }

  private void handleVoteRequest(int candidateId, long term, LogPosition lastPosition) {
    if (!rejoin.mayVote(candidateId, term, lastPosition)
        || (!getMembership().listAllVoters().contains(candidateId)
            && !lastPosition.isAtLeast(log.getLastPosition()))) {
      return;
    }
    adoptTerm(term);
    if (term == log.term
        && (log.votedFor == RaftLog.NO_VOTE || log.votedFor == candidateId)
        && lastPosition.isAtLeast(log.getLastPosition())) {
      log.votedFor = candidateId;
      resetElectionDeadline();
      sendMessage(candidateId, peer -> peer.handleVote(nodeId, term));
    } else {
      long currentTerm = log.term;
      sendMessage(candidateId, peer -> peer.adoptTerm(currentTerm));
    }
  }

  private void handleVote(int voterId, long term) {
    if (role == Role.CANDIDATE
        && term == log.term
        && votes.add(voterId)
        && getMembership().listVoterSets().stream()
            .allMatch(
                voters -> voters.stream().filter(votes::contains).count() > voters.size() / 2)) {
      trace("leads in term " + term);
      consensus.checkLeader(groupId, term, nodeId);
      role = Role.LEADER;
      followers.clear();
      appendEntry(new RaftLog.Entry(term, null, getMembership()));
    }
  }

  private void appendEntry(RaftLog.Entry entry) {
    long index = log.getLastIndex() + 1;
    log.putEntry(index, entry);
    Set<Integer> peerIds = new HashSet<>(entry.membership().listAllVoters());
    peerIds.addAll(entry.membership().members().learners());
    peerIds.remove(nodeId);
    followers.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      if (!followers.containsKey(peerId)) {
        Progress progress = new Progress();
        progress.nextIndex = index;
        progress.lastReplyNanos = loop.getNanoTime();
        followers.put(peerId, progress);
      }
    }
    followers.keySet().forEach(this::sendEntries);
    advanceLeaderCommit();
  }

  private void sendEntries(int followerId) {
    long nextIndex = Objects.requireNonNull(followers.get(followerId)).nextIndex;
    long firstIndex = Math.max(nextIndex, log.getSnapshotIndex() + 1);
    AppendRequest request =
        new AppendRequest(
            nodeId,
            log.term,
            getCommitIndex(),
            log.getPosition(firstIndex - 1),
            log.copyEntriesFrom(firstIndex),
            nextIndex <= log.getSnapshotIndex() ? log.getSnapshot() : null);
    sendMessage(followerId, peer -> peer.handleEntries(request));
  }

  private record AppendRequest(
      int leaderId,
      long term,
      long commitIndex,
      LogPosition previous,
      List<RaftLog.Entry> entries,
      RaftLog.@Nullable Snapshot snapshot) {}

  private void handleEntries(AppendRequest request) {
    if (!rejoin.admitLeader(request.leaderId, request.term, request.commitIndex)) {
      return;
    }
    adoptTerm(request.term);
    long term = log.term;
    if (request.term < term) {
      sendMessage(request.leaderId, peer -> peer.adoptTerm(term));
      return;
    }
    becomeFollower();
    resetElectionDeadline();
    if (request.snapshot != null && !log.containsPosition(request.previous)) {
      trace("installs the snapshot at " + request.previous);
      log.putSnapshot(request.snapshot);
      applier.loadSnapshot();
    }
    boolean isAccepted = log.containsPosition(request.previous);
    long index = request.previous.index();
    if (isAccepted) {
      for (RaftLog.Entry entry : request.entries) {
        log.putEntry(++index, entry);
      }
      commitThrough(Math.min(index, request.commitIndex));
    }
    long matchIndex = isAccepted ? index : getCommitIndex();
    sendMessage(
        request.leaderId, peer -> peer.handleAppendReply(nodeId, term, isAccepted, matchIndex));
  }

  private void handleAppendReply(int followerId, long term, boolean isAccepted, long matchIndex) {
    Progress progress = followers.get(followerId);
    if (!isLeader() || term != log.term || progress == null) {
      return;
    }
    progress.lastReplyNanos = loop.getNanoTime();
    // A rejection may lower matchIndex: the follower may have lost its disk.
    progress.matchIndex = isAccepted ? Math.max(progress.matchIndex, matchIndex) : matchIndex;
    progress.nextIndex = progress.matchIndex + 1;
    advanceLeaderCommit();
  }

  private void advanceLeaderCommit() {
    long index = findMajorityValue(log.getLastIndex(), progress -> progress.matchIndex);
    if (index > getCommitIndex() && log.getPosition(index).term() == log.term) {
      commitThrough(index);
      // Otherwise the followers learn the commit index from the next entry or heartbeat.
      if (scheduler.drawBoolean(0.3)) {
        followers.keySet().forEach(this::sendEntries);
      }
      completeVoterChange();
    }
  }

  /** Leaves a committed joint configuration, and steps down once this replica is no voter. */
  private void completeVoterChange() {
    Membership membership = getMembership();
    if (!membership.equals(log.getMembership(getCommitIndex()))) {
      return;
    }
    if (!membership.previousVoters().isEmpty()) {
      appendEntry(new RaftLog.Entry(log.term, null, new Membership(getMembers(), List.of())));
    } else if (!getMembers().voters().contains(nodeId)) {
      becomeFollower();
    }
  }

  /** Returns the highest value that a majority of each voter set has reached. */
  private long findMajorityValue(long ownValue, ToLongFunction<Progress> field) {
    return getMembership().listVoterSets().stream()
        .mapToLong(voters -> findMajorityValue(voters, ownValue, field))
        .min()
        .orElseThrow();
  }

  private long findMajorityValue(
      List<Integer> voters, long ownValue, ToLongFunction<Progress> field) {
    long[] values = new long[voters.size()];
    Arrays.setAll(
        values,
        index -> {
          Progress progress = followers.get(voters.get(index));
          return progress == null ? ownValue : field.applyAsLong(progress);
        });
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  private void commitThrough(long commitIndex) {
    for (long index = getCommitIndex() + 1; index <= commitIndex; index++) {
      consensus.checkCommit(groupId, index, log.getEntry(index));
      applier.applyNextEntry();
      if (isLeader() && applier.getPosition().term() == log.term) {
        applier.reportLeaderStart(log.term);
      }
    }
    LogPosition target = rejoin.getCatchUpTarget();
    if (target != null && applier.getPosition().isAtLeast(target)) {
      applier.reportCaughtUp();
    }
  }

  private void adoptTerm(long term) {
    if (term > log.term) {
      log.term = term;
      log.votedFor = RaftLog.NO_VOTE;
      becomeFollower();
    }
  }

  private void becomeFollower() {
    if (isLeader()) {
      trace("steps down");
      resetElectionDeadline();
      applier.reportLeaderStop();
    }
    role = Role.FOLLOWER;
  }

  private void resetElectionDeadline() {
    long timeoutNanos = consensus.settings.electionTimeoutNanos();
    electionDeadlineNanos =
        loop.getNanoTime() + scheduler.getRandom().nextLong(timeoutNanos, 2 * timeoutNanos);
  }

  private long getCommitIndex() {
    return applier.getPosition().index();
  }

  private Members getMembers() {
    return getMembership().members();
  }

  private Membership getMembership() {
    return log.getMembership(log.getLastIndex());
  }

  private void sendMessage(int receiverId, Consumer<Replica> handler) {
    consensus.sendMessage(nodeId, receiverId, groupId, handler);
  }

  private void trace(String event) {
    scheduler.trace(() -> "node " + nodeId + " group " + groupId + " " + event);
  }

  private final class RejoinHost implements Rejoin.Host {
    @Override
    public ReplicaState readState() {
      return new ReplicaState(
          log.term, role != Role.FOLLOWER, log.getLastPosition(), getMembership());
    }

    @Override
    public void adoptTerm(long term) {
      Replica.this.adoptTerm(term);
    }

    @Override
    public void forceMembers(Members members) {
      throw new IllegalStateException("forceMembers needs survivors, and none were given");
    }

    @Override
    public void sendQuery(int receiverId, PositionQuery query) {
      sendMessage(
          receiverId,
          peer -> {
            PositionReply reply = peer.rejoin.answerQuery(query);
            peer.sendMessage(nodeId, sender -> sender.rejoin.onReply(receiverId, reply));
          });
    }
  }
}
