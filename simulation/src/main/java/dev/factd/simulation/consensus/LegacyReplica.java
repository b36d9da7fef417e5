package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import com.google.protobuf.ByteString;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.consensus.rejoin.Rejoin;
import dev.factd.consensus.rejoin.ReplicaState;
import dev.factd.core.api.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A small Raft behind the production {@link Rejoin} rule. It has few pre-votes and no leader lease,
 * so it changes leaders in more situations than the production library. It runs on its own loop,
 * and a message is a call that the network delivers to another replica. This class holds the role
 * and the commit index, and connects the parts.
 */
final class LegacyReplica implements Replica {
  private static final long TICK_NANOS = 40 * MILLISECOND;

  enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  final SimulatedConsensus consensus;
  final RaftLog log;
  final EventLoop loop;
  final Election election;
  final Replicator replicator;
  final Follower follower;
  final MemberChanges memberChanges;
  Role role = Role.FOLLOWER;
  // The start of a recovery epoch replaces both, as it reopens a production replica.
  Applier applier;
  Rejoin rejoin;
  private final Supplier<Applier> applierFactory;
  private final CommittedMembers knownMembers;
  private final int nodeId;
  private final int groupId;
  private final DelayQueue appendQueue;
  private boolean isClosed;
  private boolean hadCaughtUpBeforeEpoch;

  LegacyReplica(
      SimulatedConsensus consensus,
      int nodeId,
      int groupId,
      CommittedMembers knownMembers,
      RaftLog log,
      EventLoop loop,
      RecoveryOverride override,
      Supplier<Applier> applierFactory) {
    this.consensus = consensus;
    this.nodeId = nodeId;
    this.groupId = groupId;
    this.log = log;
    this.loop = loop;
    this.knownMembers = knownMembers;
    this.applierFactory = applierFactory;
    this.applier = applierFactory.get();
    log.forcedMembership = null;
    this.appendQueue = new DelayQueue(loop, this::submitTask);
    this.rejoin = createRejoin(override);
    this.election = new Election(this);
    this.replicator = new Replicator(this);
    this.follower = new Follower(this);
    this.memberChanges = new MemberChanges(this);
  }

  private Rejoin createRejoin(RecoveryOverride override) {
    long firstQueryId = consensus.scheduler.getRandom().nextLong();
    return new Rejoin(nodeId, knownMembers, override, firstQueryId, new RejoinHost());
  }

  private void reopenAfterEpoch() {
    trace("has started the epoch at " + log.getLastPosition());
    role = Role.FOLLOWER;
    election.resetDeadline();
    hadCaughtUpBeforeEpoch = hasEverCaughtUp();
    applier = applierFactory.get();
    applier.loadSnapshot();
    rejoin = createRejoin(RecoveryOverride.NONE);
    rejoin.trustDisk();
  }

  void start(boolean isPreferredLeader) {
    election.start(isPreferredLeader);
    submitTask(applier::loadSnapshot);
    submitTask(this::runTick);
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  @Override
  public boolean isLeader() {
    return role == Role.LEADER;
  }

  @Override
  public Membership getMembership() {
    return log.getLastMembership();
  }

  @Override
  public boolean hasCaughtUp() {
    return applier.hasCaughtUp();
  }

  @Override
  public boolean hasEverCaughtUp() {
    return hadCaughtUpBeforeEpoch || hasCaughtUp();
  }

  @Override
  public void startElection() {
    submitTask(election::campaign);
  }

  @Override
  public void delayApply(long durationNanos) {
    trace("delays apply for " + durationNanos / MILLISECOND + " ms");
    applier.delayCalls(durationNanos);
  }

  @Override
  public void delayAppends(long durationNanos) {
    trace("delays appends for " + durationNanos / MILLISECOND + " ms");
    appendQueue.delayTasks(durationNanos);
  }

  @Override
  public void append(long term, byte[] payload) {
    consensus
        .scheduler
        .getTiming()
        .syncEntry(groupId, payload.length, () -> queueAppend(term, payload));
  }

  private void queueAppend(long term, byte[] payload) {
    appendQueue.submitTask(
        () -> {
          // A leader that is no voter steps down next. No query round would find its entries.
          if (isLeader() && log.term == term && isVoter()) {
            replicator.appendEntry(
                new RaftLog.Entry(term, ByteString.copyFrom(payload), log.getLastMembership()));
          }
        });
  }

  @Override
  public long getVotingTerm() {
    return hasCaughtUp() ? log.term : RECOVERING;
  }

  @Override
  public Quorum getQuorum() {
    return applier.getQuorum();
  }

  @Override
  public long getAppliedIndex() {
    return applier.getPosition().index();
  }

  @Override
  public String describeRecovery() {
    return hasCaughtUp() ? "" : rejoin.describeWait();
  }

  @Override
  public void transferLeadership(List<Integer> candidateIds) {
    if (consensus.settings.isTransferEnabled()) {
      submitTask(() -> memberChanges.transferToFirstOf(candidateIds));
    }
  }

  @Override
  public void changeMembers(Members target) {
    submitTask(() -> memberChanges.changeMembers(target));
  }

  @Override
  public void reportEmptyNode(int emptyNodeId) {
    rejoin.recordEmptyNode(emptyNodeId);
  }

  @Override
  public List<Integer> listOutgoingVoters() {
    Members reported = applier.getReportedMembers();
    return reported == null ? List.of() : log.getLastMembership().listOmittedVoters(reported);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      applier.stop();
      consensus.removeReplica(nodeId, groupId);
    }
  }

  @Override
  public void destroy() {
    close();
    consensus.deleteLog(nodeId, groupId);
  }

  @Override
  public Members getCommittedMembers() {
    return log.getMembership(getCommitIndex()).getEffectiveMembers();
  }

  @Override
  public void receiveReply(int senderId, PositionReply reply) {
    rejoin.onReply(senderId, reply);
  }

  @Override
  public void submitTask(Runnable task) {
    loop.execute(
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  private void runTick() {
    if (isClosed) {
      return;
    }
    rejoin.onTick();
    if (isLeader()) {
      replicator.sendHeartbeats();
    } else {
      election.campaignIfDue();
    }
    loop.schedule(TICK_NANOS, this::runTick);
  }

  void commitThrough(long commitIndex) {
    for (long index = getCommitIndex() + 1; index <= commitIndex; index++) {
      consensus.checkCommit(groupId, index, log.getEntry(index));
      applier.applyNextEntry();
      if (isLeader() && applier.getPosition().term() == log.term) {
        if (RecoveryEpoch.isDue(applier.getPosition())) {
          applier.startEpoch(log.term, this::reopenAfterEpoch);
        } else {
          applier.reportLeaderStart(log.term);
        }
      }
    }
    LogPosition target = rejoin.getCatchUpTarget();
    if (target != null
        && applier.getPosition().isAtLeast(target)
        && !RecoveryEpoch.isDue(applier.getPosition())) {
      applier.reportCaughtUp();
    }
  }

  void adoptTerm(long term) {
    if (term > log.term) {
      log.term = term;
      log.votedFor = RaftLog.NO_VOTE;
      becomeFollower();
    }
  }

  void becomeFollower() {
    if (isLeader()) {
      trace("steps down");
      election.resetDeadline();
      applier.reportLeaderStop();
    }
    role = Role.FOLLOWER;
  }

  boolean isVoter() {
    return log.getLastMembership().listAllVoters().contains(nodeId);
  }

  long getCommitIndex() {
    return applier.getPosition().index();
  }

  void sendMessage(int receiverId, Consumer<LegacyReplica> handler) {
    consensus.sendMessage(
        nodeId, receiverId, groupId, peer -> handler.accept((LegacyReplica) peer));
  }

  void trace(String event) {
    consensus.scheduler.trace(() -> "node " + nodeId + " group " + groupId + " " + event);
  }

  private final class RejoinHost implements Rejoin.Host {
    @Override
    public boolean isIncarnationStoredBy(int peerId) {
      return consensus.network.isIncarnationStoredBy(nodeId, peerId);
    }

    @Override
    public long getFenceCount() {
      return consensus.network.getIncarnations(nodeId).getFenceCount();
    }

    @Override
    public void finalizeIncarnation() {
      consensus.network.getIncarnations(nodeId).finalizeGeneration();
    }

    @Override
    public ReplicaState readState() {
      return new ReplicaState(
          log.term,
          role != Role.FOLLOWER,
          log.getLastPosition(),
          log.getLastMembership(),
          log.listVotersFrom(getCommitIndex()));
    }

    @Override
    public void adoptTerm(long term) {
      LegacyReplica.this.adoptTerm(term);
    }

    @Override
    public void forceMembers(Members members) {
      log.forcedMembership = new Membership(members, List.of());
      becomeFollower();
    }

    @Override
    public void sendQuery(int receiverId, PositionQuery query) {
      consensus.queryQuarantinedReplica(nodeId, receiverId, groupId, query);
      sendMessage(
          receiverId,
          peer -> {
            PositionReply reply = peer.rejoin.answerQuery(query);
            peer.sendMessage(nodeId, sender -> sender.rejoin.onReply(receiverId, reply));
          });
    }
  }
}
