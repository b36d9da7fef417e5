package dev.factd.consensus.replica;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.Takeover;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.raft.StoredState;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.RecoveryOverride;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's replica of a group, without threads or I/O. Any thread may call the methods of {@link
 * ConsensusGroup}, and only the host's loop the others. See journal/raft-gate.md.
 */
public final class Replica implements ConsensusGroup {
  private final ReplicaHost host;
  private final StateMachine stateMachine;
  private final Set<Integer> downNodeIds = new TreeSet<>();

  /** Null until the start, and while the snapshot of an epoch is being saved. */
  private volatile @Nullable ReplicaDriver driver;

  /** The core of a driver whose start waits for the clock. */
  private @Nullable RaftCore waitingCore;

  private volatile boolean isStopped;

  public Replica(ReplicaHost host, StateMachine stateMachine) {
    this.host = host;
    this.stateMachine = stateMachine;
  }

  /** Call it once, when the storage has read and verified its files. Earlier messages are lost. */
  public void start(ReplicaOptions options, StoredState state) {
    ReplicaDriver created = createDriver(options, state);
    long waitMicros = computeClockWaitMicros(options, state);
    if (waitMicros == 0) {
      startDriver(created, false);
      return;
    }
    waitingCore = created.core;
    host.loop()
        .schedule(
            TimeUnit.MICROSECONDS.toNanos(waitMicros),
            () -> {
              waitingCore = null;
              startDriver(created, false);
            });
  }

  /** A replica with an override stores its recovery term as soon as its driver starts. */
  private static long computeClockWaitMicros(ReplicaOptions options, StoredState state) {
    RecoveryOverride override = options.override();
    if (!override.isActive()) {
      return 0;
    }
    long term = RecoveryEpoch.chooseTerm(override.clockMicros(), state.term(), state.lastIndex());
    return RecoveryEpoch.computeClockWaitMicros(term, override.clockMicros());
  }

  private ReplicaDriver createDriver(ReplicaOptions options, StoredState state) {
    return new ReplicaDriver(
        options, state, host, stateMachine, epoch -> startEpoch(options, epoch));
  }

  private void startDriver(ReplicaDriver started, boolean isDiskCurrent) {
    driver = started;
    // Either this sees a concurrent stop, or that stop sees the driver.
    if (!isStopped) {
      started.start(isDiskCurrent);
      downNodeIds.forEach(started.core::onPeerDown);
    }
  }

  /** Replaces the log with a snapshot at {@code epoch}, and continues with a new Raft core. */
  private void startEpoch(ReplicaOptions options, long epoch) {
    ReplicaDriver leader = Objects.requireNonNull(driver);
    leader.stop();
    driver = null;
    host.listener().onWarning("starts the recovery epoch " + epoch);
    stateMachine.startEpoch(epoch);
    saveEpochSnapshot(options, new LogPosition(epoch, epoch), leader.core.getMembership());
  }

  private void saveEpochSnapshot(
      ReplicaOptions options, LogPosition position, Membership membership) {
    if (!isStopped) {
      host.storage()
          .saveSnapshot(
              position,
              membership,
              stateMachine.captureSnapshot(),
              snapshot -> continueAfterEpoch(options, snapshot),
              () -> saveEpochSnapshot(options, position, membership));
    }
  }

  private void continueAfterEpoch(ReplicaOptions options, SnapshotInfo snapshot) {
    if (isStopped) {
      return;
    }
    long epoch = snapshot.position().index();
    host.storage().resetLog(snapshot.position());
    ReplicaDriver next =
        createDriver(
            new ReplicaOptions(
                options.config(),
                options.knownMembers(),
                RecoveryOverride.NONE,
                false,
                options.minSnapshotLogBytes(),
                options.growthSampleNanos(),
                false),
            new StoredState(
                epoch, options.config().nodeId(), snapshot, List.of(), epoch, List.of()));
    startDriver(next, true);
  }

  public void receiveMessage(int senderId, RaftMessage message) {
    ReplicaDriver current = prepareInput();
    if (current != null) {
      current.core.receiveMessage(senderId, message);
    }
  }

  public void receiveQuery(int senderId, PositionQuery query) {
    handleInput(current -> current.rejoin.receiveQuery(senderId, query));
  }

  public void receiveReply(int senderId, PositionReply reply) {
    handleInput(current -> current.rejoin.receiveReply(senderId, reply));
  }

  /** Reports that a node is silent, or that its process has ended. */
  public void onPeerDown(int nodeId) {
    downNodeIds.add(nodeId);
    handleInput(current -> current.core.onPeerDown(nodeId));
  }

  public void onPeerUp(int nodeId) {
    downNodeIds.remove(nodeId);
    handleInput(current -> current.core.onPeerUp(nodeId));
  }

  /** Reports that the entries in flight to a node may be lost. */
  public void onConnectionReset(int nodeId) {
    handleInput(current -> current.core.onConnectionReset(nodeId));
  }

  /** Writes the state again after the next entry, because the snapshot's file is damaged. */
  public void replaceSnapshot() {
    handleInput(ReplicaDriver::replaceSnapshot);
  }

  /** Campaigns without a pre-vote, if the rejoin rule allows it. */
  public void startElection() {
    handleInput(current -> current.core.campaign());
  }

  /** Returns the Raft core for inspection, or null while the replica has none. */
  public @Nullable RaftCore findCore() {
    ReplicaDriver current = findDriver();
    return current == null ? waitingCore : current.core;
  }

  /** Any thread may call it. */
  public boolean isStopped() {
    return isStopped;
  }

  @Override
  public void append(long term, byte[] payload) {
    submitInput(current -> current.core.propose(term, payload));
  }

  @Override
  public long getVotingTerm() {
    ReplicaDriver current = findDriver();
    return current == null || !current.applier.isCaughtUp() ? RECOVERING : current.getTerm();
  }

  @Override
  public Quorum getQuorum() {
    ReplicaDriver current = findDriver();
    return current == null ? Quorum.UNKNOWN : current.members.getQuorum();
  }

  @Override
  public long getAppliedIndex() {
    ReplicaDriver current = findDriver();
    return current == null ? 0 : current.applier.getPosition().index();
  }

  @Override
  public long getCommitWaitSeconds() {
    ReplicaDriver current = findDriver();
    return current == null ? 0 : current.getCommitWaitSeconds();
  }

  @Override
  public String describeRecovery() {
    ReplicaDriver current = findDriver();
    if (current == null) {
      return isStopped ? "stopped" : "loading the log and the snapshot";
    }
    return current.applier.isCaughtUp() ? "" : current.rejoin.getDescription();
  }

  @Override
  public boolean waitsOnlyFor(IntPredicate isSilent) {
    ReplicaDriver current = findDriver();
    return current != null
        && (current.applier.isCaughtUp() || current.rejoin.getPeerWait().isCausedBy(isSilent));
  }

  @Override
  public void transferLeadership(List<Integer> candidateIds) {
    submitInput(current -> current.core.transferLeadership(candidateIds));
  }

  @Override
  public void changeMembers(Members target) {
    target.checkIsValid();
    submitInput(current -> current.changeMembers(target));
  }

  @Override
  public void setWitnesses(Set<Integer> nodeIds) {
    ReplicaDriver current = findDriver();
    if (current != null) {
      current.witnessIds = nodeIds;
    }
  }

  @Override
  public List<Integer> listOutgoingVoters() {
    ReplicaDriver current = findDriver();
    return current == null ? List.of() : current.members.getOutgoingVoters();
  }

  @Override
  public void reportEmptyNode(int nodeId) {
    submitInput(current -> current.rejoin.recordEmptyNode(nodeId));
  }

  @Override
  public Takeover.@Nullable Offer findTakeoverOffer() {
    ReplicaDriver current = findDriver();
    return current == null ? null : current.findTakeoverOffer();
  }

  @Override
  public void followTakeover(Takeover takeover) {
    submitInput(current -> current.followTakeover(takeover));
  }

  @Override
  public @Nullable Quorum findAwaitedQuorum() {
    ReplicaDriver current = findDriver();
    return current == null ? Quorum.UNKNOWN : current.rejoin.findAwaitedQuorum();
  }

  @Override
  public void trustDisk(long term, boolean isEpochRequired) {
    submitInput(current -> current.rejoin.trustDisk(term, isEpochRequired));
  }

  @Override
  public void close() {
    stop(false);
  }

  @Override
  public void destroy() {
    stop(true);
  }

  private synchronized void stop(boolean shouldDeleteFiles) {
    if (isStopped) {
      return;
    }
    isStopped = true;
    ReplicaDriver current = driver;
    if (current != null) {
      current.stop();
    }
    host.loop().execute(() -> host.storage().close(shouldDeleteFiles));
  }

  private void submitInput(Consumer<ReplicaDriver> input) {
    host.loop().execute(() -> handleInput(input));
  }

  private void handleInput(Consumer<ReplicaDriver> input) {
    ReplicaDriver current = prepareInput();
    if (current != null) {
      input.accept(current);
    }
  }

  private @Nullable ReplicaDriver prepareInput() {
    ReplicaDriver current = findDriver();
    return current != null && current.prepareInput() ? current : null;
  }

  private @Nullable ReplicaDriver findDriver() {
    return isStopped ? null : driver;
  }
}
