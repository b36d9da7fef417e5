package dev.factd.consensus.replica;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.Takeover;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.RejoinRule;
import dev.factd.consensus.rejoin.PeerWait;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.Rejoin;
import dev.factd.consensus.rejoin.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Connects {@link Rejoin} to a Raft core and its host. It has no timer while nothing is awaited.
 */
final class RejoinDriver implements RejoinRule, Rejoin.Host {
  private static final long MIN_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int WARNING_INTERVAL_TICKS = 100;

  private final ReplicaOptions options;
  private final ReplicaHost host;
  private final Executor inputs;
  private final List<Runnable> unsentReplies = new ArrayList<>();

  // The core needs this object for its construction, and the rule needs the core.
  @SuppressWarnings("NullAway.Init")
  private RaftCore core;

  @SuppressWarnings("NullAway.Init")
  private Rejoin rejoin;

  private volatile String description = "loading the snapshot";
  private volatile PeerWait peerWait = PeerWait.NONE;
  private volatile @Nullable Quorum awaitedQuorum = Quorum.UNKNOWN;
  private String loggedDescription = "";
  private long tickCount;
  private boolean isTickScheduled;
  private long admittedTerm;

  /** {@code inputs} runs a task that changes the core, unless the replica has stopped. */
  RejoinDriver(ReplicaOptions options, ReplicaHost host, Executor inputs) {
    this.options = options;
    this.host = host;
    this.inputs = inputs;
  }

  void start(RaftCore startedCore, boolean isDiskCurrent) {
    core = startedCore;
    // The term separates the queries before an epoch from those after it.
    long firstQueryId =
        new SplittableRandom(options.config().randomSeed() ^ core.getTerm()).nextLong();
    rejoin =
        new Rejoin(
            options.config().nodeId(),
            options.knownMembers(),
            options.override(),
            firstQueryId,
            this);
    if (options.override().isActive()) {
      host.listener().onWarning("starts with " + options.override());
    }
    if (isDiskCurrent) {
      rejoin.trustDisk();
    } else if (options.isNewGroup()) {
      rejoin.markNewGroup();
    }
    runTick();
  }

  /** Any thread may call it. */
  String getDescription() {
    return description;
  }

  /** Any thread may call it. */
  PeerWait getPeerWait() {
    return peerWait;
  }

  /** Any thread may call it. */
  @Nullable Quorum findAwaitedQuorum() {
    return awaitedQuorum;
  }

  /** The replica has loaded and applied all that it can, so only other nodes can delay it. */
  void publishPeerWait() {
    peerWait = rejoin.findPeerWait();
  }

  void clearPeerWait() {
    peerWait = PeerWait.NONE;
  }

  void publishDescription() {
    boolean lacksLog = options.hasDamagedCopy() && core.getLastPosition().equals(LogPosition.EMPTY);
    description =
        rejoin.describeWait()
            + (lacksLog ? "; its files are in damaged/, so it needs an intact replica" : "");
  }

  boolean isCaughtUpAt(LogPosition appliedPosition) {
    LogPosition target = rejoin.getCatchUpTarget();
    return target != null && appliedPosition.isAtLeast(target);
  }

  void recordEmptyNode(int nodeId) {
    rejoin.recordEmptyNode(nodeId);
  }

  void trustDisk(long term, boolean isEpochRequired) {
    if (rejoin.trustDiskIfWaiting(term, isEpochRequired)) {
      host.listener().onWarning("trusts its disk by operator override");
    }
  }

  void updateTakeover(Takeover takeover) {
    rejoin.updateTakeover(takeover);
  }

  void receiveQuery(int senderId, PositionQuery query) {
    PositionReply reply = rejoin.answerQuery(query);
    unsentReplies.add(() -> host.network().sendReply(senderId, reply));
    if (!reply.fencedNodes().isEmpty()) {
      scheduleTick();
    }
  }

  void receiveReply(int senderId, PositionReply reply) {
    rejoin.onReply(senderId, reply);
  }

  /** A replica that has reported a term must not return from a crash as an empty one. */
  void flushReplies(boolean isTermDurable) {
    if (!unsentReplies.isEmpty()) {
      unsentReplies.forEach(isTermDurable ? Runnable::run : host.storage()::syncWrites);
      unsentReplies.clear();
    }
  }

  private long getTickNanos() {
    return MIN_TICK_NANOS * host.network().getQueryIntervalFactor();
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      host.loop().schedule(getTickNanos(), () -> inputs.execute(this::runTick));
    }
  }

  private void runTick() {
    isTickScheduled = false;
    rejoin.onTick();
    awaitedQuorum = rejoin.findAwaitedQuorum();
    if (rejoin.isRestored()) {
      return;
    }
    scheduleTick();
    if (++tickCount % WARNING_INTERVAL_TICKS == 0 && !description.equals(loggedDescription)) {
      loggedDescription = description;
      host.listener().onWarning("is recovering: " + description);
    }
  }

  @Override
  public boolean admitLeader(int leaderId, long term, long commitIndex) {
    if (!rejoin.admitLeader(leaderId, term, commitIndex)) {
      return false;
    }
    // The leader of a recovery, unlike any other, may overwrite committed entries.
    if (RecoveryEpoch.isBetween(admittedTerm, term)) {
      admittedTerm = term;
      LogPosition lastEntry = core.getLastPosition();
      if (lastEntry.index() > 0 && RecoveryEpoch.isBetween(lastEntry.term(), term)) {
        host.storage().saveOrphanedCopy(lastEntry);
      }
    }
    return true;
  }

  @Override
  public boolean mayVote(int candidateId, long term, LogPosition candidateLastEntry) {
    return rejoin.mayVote(candidateId, term, candidateLastEntry);
  }

  @Override
  public boolean isRestored() {
    return rejoin.isRestored();
  }

  @Override
  public void raiseLowerBound(LogPosition entry) {
    rejoin.raiseLowerBound(entry);
    scheduleTick();
  }

  @Override
  public ReplicaState readState() {
    return core.readState();
  }

  @Override
  public LogPosition getCommittedPosition() {
    return core.getCommittedPosition();
  }

  @Override
  public void adoptTerm(long term) {
    core.adoptTerm(term);
  }

  @Override
  public void forceMembers(Members members) {
    host.listener().onWarning("is forced to " + members + " by operator override");
    core.forceMembers(members);
  }

  /** A query is repeated on each tick until it has its reply. */
  @Override
  public void sendQuery(int nodeId, PositionQuery query) {
    host.network().sendQuery(nodeId, query);
    scheduleTick();
  }

  @Override
  public boolean isIncarnationStoredBy(int nodeId) {
    return host.network().isIncarnationStoredBy(nodeId);
  }

  @Override
  public long getFenceCount() {
    return host.network().getFenceCount();
  }

  @Override
  public void finalizeIncarnation() {
    host.network().finalizeIncarnation();
  }

  @Override
  public int getRoundTripTicks(Set<Integer> nodeIds) {
    return (int) (host.network().getRoundTripNanos(nodeIds) / getTickNanos());
  }
}
