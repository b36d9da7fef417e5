package dev.factd.core.shard;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.SnapshotPreloader;
import dev.factd.consensus.StateMachine;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.ShardEntry;
import dev.factd.core.fact.SplitState;
import dev.factd.core.index.ReplicaIndex;
import dev.factd.core.index.StoreIndexer;
import dev.factd.core.memory.ReplayMemory;
import dev.factd.core.placement.DemotionPolicy;
import dev.factd.core.placement.Layouts;
import dev.factd.core.repair.ShardRepairs;
import dev.factd.core.root.Barrier;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.root.ReplicaStatuses;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.EntryPosition;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.Placement;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ShardStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's replica of one shard. The {@link StateMachine} methods run on the shard loop; any thread
 * may call the others.
 */
public final class ShardReplica implements StateMachine {
  /** A target of {@code generation} that the voters equal as of {@code position}. */
  private record ReachedTarget(long generation, LogPosition position) {}

  private record PreloadedStore(FactStore store, StoreIndexer indexer)
      implements SnapshotPreloader.DecodedState {
    @Override
    public boolean runIdleStep() {
      return indexer.prepareIndex();
    }

    @Override
    public void installInto(StateMachine replica) {
      ((ShardReplica) replica).replaceStore(store, indexer);
    }

    @Override
    public void discard() {
      store.destroy();
    }
  }

  private static final long NO_TERM = 0;
  private static final int MIN_BUSY_BACKLOG_COUNT = 2_000;
  // About the cost of a handover.
  private static final long MAX_UNINDEXED_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The loss of a shorter run costs about as much as the transfer itself. */
  private static final long LONG_RUN_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Twice the longest run. A shard that always has a long run can move this often. */
  private static final long MAX_PROTECTED_TENURE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int COMPACTION_STEP_SIZE = 1024;

  final int shard;
  final ShardHost host;
  final EventLoop loop;
  private final long randomSeed;
  private final ReplayMemory replayMemory = new ReplayMemory(this::getLiveSize);
  private final CoalescedTask compactionStep;
  private int remainingCompactionCount;
  private volatile FactStore store;
  private volatile ReplicaIndex index;
  private volatile @Nullable ConsensusGroup group;
  // The Raft term in which this replica leads. It then has at most one role: an importer until a
  // new shard is complete, and otherwise a leader, apart from the moment at which it splits.
  private volatile long leadingTerm = NO_TERM;
  private volatile long leaderStartNanos;
  private volatile @Nullable ShardLeader leader;
  private @Nullable ShardImporter importer;
  private volatile CommittedMembers members;
  private volatile boolean isCaughtUp;
  private volatile ReachedTarget reachedTarget = new ReachedTarget(0, LogPosition.EMPTY);

  public ShardReplica(
      int shard, CommittedMembers members, ShardHost host, EventLoop loop, long randomSeed) {
    this.shard = shard;
    this.host = host;
    this.loop = loop;
    this.compactionStep = new CoalescedTask(loop, this::runCompactionStep);
    this.randomSeed = randomSeed;
    this.members = members;
    this.store = new FactStore(host.getEvidence(), host.createNoticeLog(shard));
    this.index = createIndex(new StoreIndexer(store));
  }

  private ReplicaIndex createIndex(StoreIndexer indexer) {
    return new ReplicaIndex(
        indexer,
        host.getEvidence(),
        host.getChanges(),
        loop,
        () -> leader == null && host.hasBusyLeader());
  }

  public void open(ConsensusFactory factory, int preferredLeader) {
    // Opened on the loop, so that group is set before the first callback.
    loop.execute(
        () ->
            group =
                factory.openGroup(
                    LeaderDirectory.getGroupId(shard),
                    members,
                    preferredLeader,
                    this,
                    loop.getReplicaLoop()));
  }

  /** Stops the replica and deletes its data. */
  public void destroy() {
    stopReplica(ConsensusGroup::destroy);
  }

  /** Stops the replica and keeps its log and snapshot. */
  public void close() {
    stopReplica(ConsensusGroup::close);
  }

  private void stopReplica(Consumer<ConsensusGroup> groupStopper) {
    loop.execute(
        () -> {
          isCaughtUp = false;
          groupStopper.accept(getGroup());
          onLeaderStop();
          index.stop();
          store.destroy();
        });
  }

  /**
   * Takes one step toward the shard's desired replicas, if this replica leads. The placement is
   * read after a barrier, so it is at least as new as any that an earlier leader followed.
   */
  public void followPlacement(Supplier<Placement> placementSupplier, DemotionPolicy demotions) {
    long term = leadingTerm;
    confirmAndRun(
        /* isUrgent= */ false,
        () -> leadingTerm == term,
        () -> {
          Placement placement = placementSupplier.get();
          Members target = demotions.planShardMembers(placement, members.members().voters());
          if (!target.equals(members.members())) {
            getGroup().changeMembers(target);
          } else if (Layouts.getDesiredReplicas(placement).containsAll(target.voters())) {
            // While other replicas are down, the target keeps the source of a move as a voter.
            reachedTarget = new ReachedTarget(placement.getGeneration(), members.position());
          }
        },
        _ -> {});
  }

  public void transferLeadership(List<Integer> candidateIds) {
    if (leadingTerm != NO_TERM) {
      getGroup().transferLeadership(candidateIds);
    }
  }

  /** Returns the committed members. */
  public Members getMembers() {
    return members.members();
  }

  ConsensusGroup getGroup() {
    return Objects.requireNonNull(group);
  }

  /** Returns null until the replica is open. */
  public @Nullable ConsensusGroup findGroup() {
    return group;
  }

  public int getShard() {
    return shard;
  }

  /** Returns the Raft term in which this replica leads, or 0. */
  public long getLeadingTerm() {
    return leadingTerm;
  }

  public long getVotingTerm() {
    ConsensusGroup opened = group;
    return opened == null ? ConsensusGroup.RECOVERING : opened.getVotingTerm();
  }

  /** Returns null until the replica has caught up. */
  public @Nullable FactStore getStore() {
    return isCaughtUp ? store : null;
  }

  public ReplicaIndex getIndex() {
    return index;
  }

  /** The evidence table has new content, in which any key may have changed. */
  public void onEvidenceReset() {
    loop.execute(
        () -> {
          index.checkAllFacts();
          ShardLeader current = leader;
          if (current != null) {
            current.repairs.onEvidenceReset();
          }
        });
  }

  public @Nullable Leadership getLeadership() {
    ShardLeader current = leader;
    ReachedTarget reached = reachedTarget;
    // A sweep must not be reported without the splits before it, nor a term with a later offset.
    long sweptRevision = store.getSweptRevision();
    SplitState split = store.getSplitState();
    long term = leadingTerm;
    return term == NO_TERM
        ? null
        : Leadership.newBuilder()
            .setGroupId(LeaderDirectory.getGroupId(shard))
            .setTerm(term + split.termOffset())
            // Read before the voters, so that a demotion that commits in between is not missed.
            .addAllOutgoingVoters(getGroup().listOutgoingVoters())
            .addAllVoters(members.members().voters())
            .setSweptRevision(sweptRevision)
            .setSplitShardCount(split.map().shardCount())
            .setReleasedShardCount(split.getReleasedShardCount())
            .setFunctionCount(current == null ? 0 : current.repairs.getFunctionCount())
            .setReachedGeneration(reached.generation)
            .setReachedPosition(
                EntryPosition.newBuilder()
                    .setTerm(reached.position.term())
                    .setIndex(reached.position.index()))
            .build();
  }

  /** Returns the recent memory of the tables, the index and the stale facts. */
  public MemorySize getMemorySize() {
    return store
        .getMemorySize()
        .plus(MemorySize.ofOffHeap(index.getPostingBytes()))
        .plus(getStaleMemorySize());
  }

  private MemorySize getLiveSize() {
    FactStore current = store;
    return current.getTable().getLiveSize().plus(current.getSegments().getTable().getLiveSize());
  }

  public ReplayMemory getReplayMemory() {
    return replayMemory;
  }

  /** Returns the part of {@link #getMemorySize} that grows with the number of stale facts. */
  public MemorySize getStaleMemorySize() {
    ShardLeader current = leader;
    return MemorySize.ofOffHeap(
        index.getStaleTableBytes() + (current == null ? 0 : current.repairs.getMemoryBytes()));
  }

  /** Returns whether there is work. See {@link dev.factd.core.table.RecordTable#compact}. */
  public boolean compact(int count, boolean isTight) {
    store.setTight(isTight);
    boolean needsCompaction = store.needsCompaction();
    if (needsCompaction) {
      loop.execute(() -> addCompactionWork(count));
    }
    return needsCompaction;
  }

  private void addCompactionWork(int count) {
    remainingCompactionCount = count;
    compactionStep.queueRun();
  }

  private void runCompactionStep() {
    store.compact(Math.min(remainingCompactionCount, COMPACTION_STEP_SIZE));
    remainingCompactionCount -= COMPACTION_STEP_SIZE;
    if (remainingCompactionCount > 0 && store.needsCompaction()) {
      compactionStep.queueRun();
    }
  }

  /** Returns the stale facts that count toward {@code max-stale-facts}, or 0 on a follower. */
  public int getBacklogCount() {
    ShardLeader current = leader;
    return current == null ? 0 : current.repairs.getBacklogCount();
  }

  /** Whether this replica leads, and has many stale facts or may have. */
  public boolean isBusyLeader() {
    return getBacklogCount() >= MIN_BUSY_BACKLOG_COUNT || (leader != null && !index.isBuilt());
  }

  /** Whether this replica has led for a while, and still finds stale facts only by its build. */
  public boolean isLeadingWithoutIndex() {
    return leader != null
        && !index.isBuilt()
        && loop.getNanoTime() - leaderStartNanos > MAX_UNINDEXED_NANOS;
  }

  /** Runs {@code action} on the shard loop if this replica leads. */
  public void runAsLeader(Consumer<ShardLeader> action) {
    runAsLeader(action, () -> {});
  }

  /** Runs {@code action} on the shard loop if this replica leads, otherwise {@code onNotLeader}. */
  public void runAsLeader(Consumer<ShardLeader> action, Runnable onNotLeader) {
    if (leader == null) {
      onNotLeader.run();
      return;
    }
    loop.execute(
        () -> {
          ShardLeader current = leader;
          if (current == null) {
            onNotLeader.run();
          } else {
            current.recordRequest();
            action.accept(current);
          }
        });
  }

  /**
   * Runs {@code action} on the shard loop after a barrier and a leadership check that both start
   * after this call. Otherwise calls {@code onRefusal}, on any thread.
   */
  public void runAsConfirmedLeader(
      Consumer<ShardLeader> action, Consumer<RequestException> onRefusal) {
    confirmAndRun(/* isUrgent= */ false, action, onRefusal);
  }

  /** Serves a request as a confirmed leader. A lookup overtakes the queued work of a storm. */
  public void receiveRequest(
      ShardRequest request,
      Consumer<ShardReply.Builder> replier,
      Consumer<RequestException> onRefusal) {
    confirmAndRun(
        request.hasLookup(),
        current -> current.requests.receiveRequest(request, replier),
        onRefusal);
  }

  private void confirmAndRun(
      boolean isUrgent, Consumer<ShardLeader> action, Consumer<RequestException> onRefusal) {
    ShardLeader claimant = leader;
    if (claimant == null) {
      onRefusal.accept(createNotLeaderError(shard));
      return;
    }
    confirmAndRun(
        isUrgent,
        () -> leader == claimant,
        () -> {
          claimant.recordRequest();
          action.accept(claimant);
        },
        onRefusal);
  }

  private void confirmAndRun(
      boolean isUrgent,
      BooleanSupplier isClaimValid,
      Runnable action,
      Consumer<RequestException> onRefusal) {
    long term = leadingTerm;
    if (term == NO_TERM) {
      onRefusal.accept(createNotLeaderError(shard));
      return;
    }
    Runnable confirmed =
        () -> {
          if (isClaimValid.getAsBoolean()) {
            action.run();
          } else {
            onRefusal.accept(createNotLeaderError(shard));
          }
        };
    host.getBarrier()
        .awaitAsLeader(
            new Barrier.LeaderClaim(
                LeaderDirectory.getGroupId(shard), term, getGroup().getQuorum()),
            isUrgent,
            isUrgent ? () -> loop.executeUrgently(confirmed) : () -> loop.execute(confirmed),
            onRefusal);
  }

  public static RequestException createNotLeaderError(int shard) {
    return new RequestException(
        ErrorCode.ERROR_CODE_UNAVAILABLE, "shard " + shard + " has no reachable leader");
  }

  /**
   * Makes a transfer that only improves the balance. It voids every lease, so it waits for the scan
   * and for long runs, and if {@code requiresIdleness} also until few repairs are left.
   */
  public void transferLeadershipForBalance(int nodeId, boolean requiresIdleness) {
    runAsLeader(
        current -> {
          ShardRepairs repairs = current.repairs;
          if ((requiresIdleness ? repairs.isNearlyIdle() : !repairs.getFinder().isScanning())
              && (loop.getNanoTime() - leaderStartNanos > MAX_PROTECTED_TENURE_NANOS
                  || !repairs.hasLeaseOlderThan(LONG_RUN_NANOS))) {
            getGroup().transferLeadership(List.of(nodeId));
          }
        });
  }

  public CompletableFuture<ShardStatus> getStatus() {
    return CompletableFuture.supplyAsync(this::buildStatus, loop);
  }

  private ShardStatus buildStatus() {
    ShardLeader current = leader;
    ShardStatus.Builder status =
        ShardStatus.newBuilder()
            .setShard(shard)
            .setReplica(
                ReplicaStatuses.describeReplica(getGroup(), current == null ? null : current.term))
            .setFactCount(store.getTable().getSize())
            .setMemoryBytes(getMemorySize().getTotalBytes())
            .setIndexBytes(
                index.getPostingBytes()
                    + (current == null ? 0 : current.repairs.getIndex().getMemoryBytes()))
            .setOutboxBytes(store.getOutbox().getByteCount())
            .setOutboxQuotaBytes(host.getConfig().outboxQuotaBytes())
            .setLastVersion(store.getOutbox().getLastVersion());
    return current == null ? status.build() : status.setLeader(current.getStatus()).build();
  }

  @Override
  public void applyEntry(long logIndex, long term, byte[] payload) {
    long termOffset = store.getSplitState().termOffset();
    ShardEntry.apply(payload, term, store);
    ShardLeader current = leader;
    if (term == leadingTerm && termOffset != store.getSplitState().termOffset()) {
      stopRole();
      startRole();
    } else if (term == leadingTerm && current != null) {
      current.log.onEntryApplied();
    }
  }

  @Override
  public void onLeaderStart(long term) {
    leaderStartNanos = loop.getNanoTime();
    leadingTerm = term;
    index.start();
    startRole();
  }

  @Override
  public void onLeaderStop() {
    if (leadingTerm != NO_TERM) {
      leadingTerm = NO_TERM;
      stopRole();
      host.announceLeadership();
    }
  }

  private boolean needsImport() {
    return shard >= host.getShardMap().foundingCount()
        && store.getSplitState().equals(SplitState.NONE);
  }

  private void startRole() {
    if (needsImport()) {
      importer = new ShardImporter(this, store, leadingTerm);
      importer.start();
    } else {
      ShardLeader started = new ShardLeader(this, store, leadingTerm, randomSeed);
      leader = started;
      started.start();
    }
    host.announceLeadership();
  }

  void stopRole() {
    ShardLeader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stop();
      index.setLateListener(null);
    }
    if (importer != null) {
      importer.stop();
      importer = null;
    }
  }

  @Override
  public void onMembersChange(CommittedMembers members) {
    this.members = members;
  }

  @Override
  public void onCaughtUp() {
    isCaughtUp = true;
    index.start();
  }

  @Override
  public void startEpoch(long epoch) {
    // An import resumes after the last version, so it raises the version only when it completes.
    if (!needsImport()) {
      store.startEpoch(epoch);
      store.freezeNextChild(shard, host.getPlannedShardMap());
    }
  }

  @Override
  public boolean needsSnapshot() {
    return replayMemory.needsSnapshot();
  }

  @Override
  public Snapshot captureSnapshot() {
    return replayMemory.trackSnapshot(store.captureSnapshot());
  }

  @Override
  public Runnable readSnapshot(InputStream input, Executor releaser) throws IOException {
    // An empty store has no current copy, so its lookups go to the leader meanwhile.
    if (store.getTable().getSize() > 0) {
      releaser.execute(
          () -> replaceStore(new FactStore(host.getEvidence(), host.createNoticeLog(shard))));
    }
    FactStore loaded =
        FactStore.readSnapshot(input, host.getEvidence(), host.createNoticeLog(shard));
    return () -> replaceStore(loaded);
  }

  /** Returns a preloader for the replica of {@code shard} that {@code host} may open later. */
  public static SnapshotPreloader createPreloader(int shard, ShardHost host) {
    return input -> {
      NoticeLog noticeLog = host.createNoticeLog(shard);
      try {
        FactStore loaded = FactStore.readSnapshot(input, host.getEvidence(), noticeLog);
        return new PreloadedStore(loaded, new StoreIndexer(loaded));
      } catch (IOException | RuntimeException e) {
        noticeLog.destroy();
        throw e;
      }
    };
  }

  private void replaceStore(FactStore next) {
    replaceStore(next, new StoreIndexer(next));
  }

  private void replaceStore(FactStore next, StoreIndexer indexer) {
    onLeaderStop();
    index.stop();
    store.destroy();
    store = next;
    replayMemory.recordLoadedSnapshot();
    index = createIndex(indexer);
    if (isCaughtUp) {
      index.start();
    }
  }
}
