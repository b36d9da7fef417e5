package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.Takeover;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftConfig;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.consensus.replica.ReplicaHost;
import dev.factd.consensus.replica.ReplicaListener;
import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.consensus.replica.ReplicaOptions;
import dev.factd.core.api.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Hosts the production replica and Raft core on a simulated loop, disk and network, with the
 * controls that faults and scenario tests use.
 */
public final class Replica implements ConsensusGroup, ReplicaListener, ReplicaLoop {
  private static final long LIVENESS_INTERVAL_NANOS = 50 * MILLISECOND;

  final dev.factd.consensus.replica.Replica replica;
  final ReplicaFiles files;
  final SimulatedLinks links;
  private final SimulatedConsensus consensus;
  private final int nodeId;
  private final int groupId;
  private final EventLoop loop;
  final SimulatedStorage storage;
  private final boolean needsCurrentFollowers;
  private final DelayQueue applyQueue;
  private final DelayQueue appendQueue;
  private final Set<Integer> silentNodeIds = new HashSet<>();
  private @Nullable RaftCore lastCore;
  private boolean hasEverCaughtUp;

  Replica(
      SimulatedConsensus consensus,
      int nodeId,
      int groupId,
      ReplicaFiles files,
      SimulatedDrive drive,
      LinkBandwidth bandwidth,
      EventLoop loop,
      StateMachine stateMachine,
      Executor executor) {
    this.consensus = consensus;
    this.nodeId = nodeId;
    this.groupId = groupId;
    this.files = files;
    this.loop = loop;
    needsCurrentFollowers = stateMachine.needsCurrentFollowers();
    links = new SimulatedLinks(consensus, nodeId, groupId, bandwidth);
    storage = new SimulatedStorage(consensus.scheduler, files, drive, loop, links);
    applyQueue = new DelayQueue(loop, executor);
    appendQueue = new DelayQueue(loop, Runnable::run);
    replica =
        new dev.factd.consensus.replica.Replica(
            new ReplicaHost(this, links, storage, this, this::queueCall), stateMachine);
  }

  void start(
      CommittedMembers knownMembers,
      int preferredLeader,
      RecoveryOverride override,
      boolean isNewGroup) {
    RaftSettings settings = consensus.settings;
    RaftConfig config =
        settings.createConfig(
            RaftConfig.createDefault(
                groupId,
                nodeId,
                preferredLeader,
                consensus.scheduler.getRandom().nextLong(),
                needsCurrentFollowers,
                settings.batchBytes()));
    replica.start(
        new ReplicaOptions(
            config, knownMembers, override, isNewGroup, settings.getSnapshotLogBytes()),
        files.recoverState());
    lastCore = replica.findCore();
    reportLiveness();
  }

  void onCrash() {
    storage.loseUnsyncedWrites();
  }

  private void queueCall(Runnable call) {
    applyQueue.submitTask(
        () -> {
          call.run();
          hasEverCaughtUp |= hasCaughtUp();
        });
  }

  private void reportLiveness() {
    if (replica.isStopped()) {
      return;
    }
    Set<Integer> peerIds = getMembership().listAllVoters();
    peerIds.addAll(getMembership().members().learners());
    peerIds.addAll(silentNodeIds);
    peerIds.remove(nodeId);
    for (int peerId : peerIds) {
      boolean isSilent = consensus.network.isSilent(nodeId, peerId);
      if (isSilent && silentNodeIds.add(peerId)) {
        replica.onPeerDown(peerId);
      } else if (!isSilent && silentNodeIds.remove(peerId)) {
        replica.onPeerUp(peerId);
      }
    }
    loop.schedule(LIVENESS_INTERVAL_NANOS, this::reportLiveness);
  }

  /** Returns the previous core while an epoch starts. */
  private RaftCore getCore() {
    lastCore = Objects.requireNonNullElse(replica.findCore(), lastCore);
    return lastCore;
  }

  public int getNodeId() {
    return nodeId;
  }

  public int getGroupId() {
    return groupId;
  }

  public LogPosition getLastPosition() {
    return getCore().getLastPosition();
  }

  public boolean isLeader() {
    return replica.findCore() != null && getCore().isLeader();
  }

  /** Returns the last configuration in the log, committed or not. */
  public Membership getMembership() {
    return getCore().getMembership();
  }

  public Members getCommittedMembers() {
    return getCore().getMembership(getCore().getCommitIndex()).getEffectiveMembers();
  }

  public boolean hasCaughtUp() {
    return replica.getVotingTerm() != RECOVERING;
  }

  /** Unlike {@link #hasCaughtUp}, it stays true when this replica starts a recovery epoch. */
  public boolean hasEverCaughtUp() {
    return hasEverCaughtUp || hasCaughtUp();
  }

  /** Campaigns now, without a pre-vote. */
  public void startElection() {
    loop.execute(
        () -> {
          if (!isLeader()) {
            replica.startElection();
          }
        });
  }

  /** Withholds all calls to the state machine, including the end of its leadership. */
  public void delayApply(long durationNanos) {
    onWarning("delays apply for " + durationNanos / MILLISECOND + " ms");
    applyQueue.delayTasks(durationNanos);
  }

  /** Withholds calls to {@link #append}, as a full input queue does. */
  public void delayAppends(long durationNanos) {
    onWarning("delays appends for " + durationNanos / MILLISECOND + " ms");
    appendQueue.delayTasks(durationNanos);
  }

  @Override
  public void append(long term, byte[] payload) {
    consensus.scheduler.getTiming().recordEntry(payload.length);
    appendQueue.submitTask(() -> replica.append(term, payload));
  }

  @Override
  public long getVotingTerm() {
    return replica.getVotingTerm();
  }

  @Override
  public Quorum getQuorum() {
    return replica.getQuorum();
  }

  @Override
  public long getAppliedIndex() {
    return replica.getAppliedIndex();
  }

  @Override
  public long getCommitWaitSeconds() {
    return replica.getCommitWaitSeconds();
  }

  @Override
  public String describeRecovery() {
    return replica.describeRecovery();
  }

  @Override
  public boolean waitsOnlyFor(IntPredicate isSilent) {
    return replica.waitsOnlyFor(isSilent);
  }

  @Override
  public void transferLeadership(List<Integer> candidateIds) {
    if (consensus.settings.isTransferEnabled()) {
      replica.transferLeadership(candidateIds);
    }
  }

  @Override
  public void changeMembers(Members target) {
    replica.changeMembers(target);
  }

  @Override
  public void setWitnesses(Set<Integer> nodeIds) {
    replica.setWitnesses(nodeIds);
  }

  @Override
  public List<Integer> listOutgoingVoters() {
    return replica.listOutgoingVoters();
  }

  @Override
  public void reportEmptyNode(int emptyNodeId) {
    replica.reportEmptyNode(emptyNodeId);
  }

  @Override
  public Takeover.@Nullable Offer findTakeoverOffer() {
    return replica.findTakeoverOffer();
  }

  @Override
  public void followTakeover(Takeover takeover) {
    replica.followTakeover(takeover);
  }

  @Override
  public @Nullable Quorum findAwaitedQuorum() {
    return replica.findAwaitedQuorum();
  }

  @Override
  public void trustDisk(long term, boolean isEpochRequired) {
    replica.trustDisk(term, isEpochRequired);
  }

  @Override
  public void close() {
    if (!replica.isStopped()) {
      replica.close();
      storage.loseUnsyncedWrites();
      consensus.removeReplica(nodeId, groupId);
    }
  }

  @Override
  public void destroy() {
    close();
    consensus.deleteLog(nodeId, groupId);
  }

  @Override
  public void onWarning(String message) {
    consensus.scheduler.trace(() -> "node " + nodeId + " group " + groupId + " " + message);
  }

  @Override
  public void onElected(long term) {
    onWarning("leads in term " + term);
    consensus.checkLeader(groupId, term, nodeId);
  }

  @Override
  public void onCommitted(List<Entry> entries) {
    for (Entry entry : entries) {
      consensus.checkCommit(groupId, entry, getCore().getMembership(entry.index()));
    }
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void executeAtIterationEnd(Runnable task) {
    loop.executeAtIterationEnd(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }
}
