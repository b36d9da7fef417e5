package dev.factd.consensus.replica;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.Takeover;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.raft.RaftOutput;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.raft.StoredState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one {@link RaftCore} to its host. Inputs only change the core. One flush at the end of
 * the loop's iteration then writes, sends and applies the effects of all. Runs on that loop.
 */
final class ReplicaDriver implements RaftOutput {
  private static final long LIMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The heartbeats of idle groups wait for a multiple of this, so they share wake-ups and writes.
   */
  private static final long IDLE_TIMER_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  final RaftCore core;
  final RejoinDriver rejoin;
  final MemberView members;
  final Applier applier;

  /** Any thread may set it. The next flush applies it. */
  volatile Set<Integer> witnessIds = Set.of();

  private final ReplicaHost host;
  private final ReplicaStorage storage;
  private final Snapshotter snapshotter;
  private final LongConsumer epochStarter;
  private final @Nullable SnapshotInfo storedSnapshot;
  private final Runnable flushTask = this::flushEffects;

  private volatile long term;
  private volatile Takeover.@Nullable Offer takeoverOffer;
  private volatile long commitWaitSeconds;
  private volatile boolean isStopped;
  private boolean isFlushQueued;
  private boolean hasTimer;
  private long timerNanos;
  private long limitUpdateNanos;
  private long durableTerm;
  private long electedTerm;
  private long entryLossCount;
  private boolean isEpochQueued;

  /** {@code epochStarter} gets the term of a leadership that must start a {@link RecoveryEpoch}. */
  ReplicaDriver(
      ReplicaOptions options,
      StoredState state,
      ReplicaHost host,
      StateMachine stateMachine,
      LongConsumer epochStarter) {
    this.host = host;
    this.epochStarter = epochStarter;
    storage = host.storage();
    storedSnapshot = state.snapshot();
    term = state.term();
    durableTerm = state.term();
    limitUpdateNanos = host.loop().getNanoTime();
    rejoin = new RejoinDriver(options, host, this::handleInput);
    core =
        new RaftCore(
            options.config(),
            state,
            options.knownMembers().members(),
            this,
            rejoin,
            host.loop().getNanoTime());
    core.setMemberRoundTrips(nodeId -> host.network().getRoundTripNanos(Set.of(nodeId)));
    core.setConnectionTest(host.network()::canCarryEntries);
    members = new MemberView(core, stateMachine, options.knownMembers());
    applier =
        new Applier(core, stateMachine, members, host.listener(), this::queueCall, () -> isStopped);
    snapshotter = new Snapshotter(options, core, storage, stateMachine, applier, this::handleInput);
  }

  void start(boolean isDiskCurrent) {
    rejoin.start(core, isDiskCurrent);
    if (storedSnapshot == null) {
      queueCall(members::reportKnownMembers);
    } else {
      snapshotter.loadSnapshot(storedSnapshot);
    }
    queueFlush();
  }

  /** Any thread may call it. */
  void stop() {
    isStopped = true;
  }

  /** Covers every message that this replica has sent. Any thread may call it. */
  long getTerm() {
    return term;
  }

  /** Returns false if the driver has stopped. Call it before each change of the core. */
  boolean prepareInput() {
    if (isStopped) {
      return false;
    }
    core.advanceTime(host.loop().getNanoTime());
    queueFlush();
    return true;
  }

  void changeMembers(Members target) {
    if (applier.isLeading() && members.isLastConfigurationReported()) {
      core.changeMembers(target);
    }
  }

  /** Any thread may call it. */
  Takeover.@Nullable Offer findTakeoverOffer() {
    return takeoverOffer;
  }

  /** Any thread may call it. */
  long getCommitWaitSeconds() {
    return commitWaitSeconds;
  }

  void followTakeover(Takeover takeover) {
    rejoin.updateTakeover(takeover);
    boolean wasLeader = core.isLeader();
    core.followTakeover(takeover);
    if (core.isLeader() && !wasLeader) {
      host.listener()
          .onWarning("takes over with node " + takeover.partnerId() + " as its second voter");
    }
  }

  void replaceSnapshot() {
    // A snapshot needs a new index, and each term starts with an entry.
    if (snapshotter.requestSnapshot() && core.isLeader()) {
      core.campaign();
    }
  }

  private void handleInput(Runnable input) {
    if (prepareInput()) {
      input.run();
    }
  }

  /** A call that runs within a flush needs no further one, so it queues none. */
  private void queueCall(Runnable call) {
    host.stateMachineExecutor()
        .execute(
            () -> {
              if (!isStopped) {
                queueFlush();
                call.run();
              }
            });
  }

  private void queueFlush() {
    if (!isFlushQueued) {
      isFlushQueued = true;
      host.loop().executeAtIterationEnd(flushTask);
    }
  }

  private void flushEffects() {
    if (isStopped) {
      return;
    }
    long nowNanos = host.loop().getNanoTime();
    core.advanceTime(nowNanos);
    updateLimits(nowNanos);
    core.setWitnesses(witnessIds);
    // Other threads must count a configuration before this replica acknowledges it.
    members.publishChanges();
    long delayNanos = core.flush();
    members.publishChanges();
    reportLeadership();
    rejoin.flushReplies(durableTerm == term);
    boolean hasMoreEntries = applier.applyCommittedEntries(rejoin);
    snapshotter.saveAndCompactIfDue(nowNanos);
    startEpochIfDue();
    isFlushQueued = false;
    if (hasMoreEntries) {
      host.loop().execute(this::queueFlush);
    }
    boolean isIdleLeader = core.isLeader() && delayNanos > 10 * IDLE_TIMER_STEP_NANOS;
    long paddingNanos =
        isIdleLeader ? Math.floorMod(-(nowNanos + delayNanos), IDLE_TIMER_STEP_NANOS) : 0;
    scheduleTimer(nowNanos, delayNanos + paddingNanos);
  }

  private void updateLimits(long nowNanos) {
    if (nowNanos - limitUpdateNanos >= 0) {
      limitUpdateNanos = nowNanos + LIMIT_INTERVAL_NANOS;
      core.setRoundTripNanos(
          host.network().getRoundTripNanos(core.getMembership().listAllVoters()));
      core.setCatchUpBytes(host.network().getCatchUpBytes());
    }
  }

  private void reportLeadership() {
    Takeover.Offer offer = core.findTakeoverOffer();
    if (!Objects.equals(offer, takeoverOffer)) {
      takeoverOffer = offer;
    }
    long waitSeconds = TimeUnit.NANOSECONDS.toSeconds(core.getCommitWaitNanos());
    if (waitSeconds != commitWaitSeconds) {
      commitWaitSeconds = waitSeconds;
    }
    if (core.isLeader() && core.getTerm() != electedTerm) {
      electedTerm = core.getTerm();
      host.listener().onElected(electedTerm);
    }
    if (core.getEntryLossCount() != entryLossCount) {
      entryLossCount = core.getEntryLossCount();
      host.listener().onEntryLoss();
    }
  }

  /** An epoch whose term has ended could supersede that of the next leader, so it never starts. */
  private void startEpochIfDue() {
    if (isEpochQueued || !applier.isEpochDue() || snapshotter.isBusy()) {
      return;
    }
    isEpochQueued = true;
    long epoch = core.getTerm();
    queueCall(
        () -> {
          isEpochQueued = false;
          if (core.getTerm() == epoch && !snapshotter.isBusy()) {
            epochStarter.accept(epoch);
          }
        });
  }

  /** Timers cannot be cancelled, so a deadline that has moved later waits for the earlier timer. */
  private void scheduleTimer(long nowNanos, long delayNanos) {
    if (hasTimer && timerNanos - nowNanos <= delayNanos) {
      return;
    }
    long deadlineNanos = nowNanos + delayNanos;
    hasTimer = true;
    timerNanos = deadlineNanos;
    host.loop()
        .schedule(
            delayNanos,
            () -> {
              if (timerNanos == deadlineNanos) {
                hasTimer = false;
                queueFlush();
              }
            });
  }

  @Override
  public void sendMessage(int nodeId, RaftMessage message) {
    host.network().sendMessage(nodeId, message);
  }

  @Override
  public void saveTerm(long newTerm, int votedFor) {
    term = newTerm;
    storage.saveTerm(newTerm, votedFor);
  }

  @Override
  public void appendEntries(List<Entry> entries) {
    storage.appendEntries(entries);
  }

  @Override
  public void truncateSuffix(long lastKeptIndex) {
    storage.truncateSuffix(lastKeptIndex);
  }

  @Override
  public void truncatePrefix(long firstKeptIndex) {
    storage.truncatePrefix(firstKeptIndex);
  }

  @Override
  public void resetLog(LogPosition position) {
    storage.resetLog(position);
  }

  @Override
  public void requestSync(long syncId) {
    long savedTerm = term;
    storage.syncWrites(
        () -> {
          if (prepareInput()) {
            durableTerm = Math.max(durableTerm, savedTerm);
            core.onSynced(syncId);
          }
        });
  }

  @Override
  public void readEntries(int readerId, long firstIndex, long lastIndex, int maxBytes) {
    storage.readEntries(
        firstIndex,
        lastIndex,
        maxBytes,
        entries -> handleInput(() -> core.onEntriesRead(readerId, entries)));
  }

  @Override
  public void downloadSnapshot(int nodeId, SnapshotInfo snapshot) {
    host.loop().execute(() -> handleInput(() -> snapshotter.downloadSnapshot(nodeId, snapshot)));
  }
}
