package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.StateMachine;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.memory.ReplayMemory;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.MembershipChanges;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.core.placement.ShardFounding;
import dev.factd.core.table.MemorySize;
import dev.factd.core.table.RecordTable;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.FeedEntry;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.LoggedWrites;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.RootEntry;
import dev.factd.core.wire.Sync;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.WriteResponse;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's replica of the root group. It connects the log to the feed, the barrier and the node's
 * writes. Runs on the node loop.
 */
public final class RootReplica implements StateMachine {
  public static final long NO_TERM = 0;

  /** Bounds the time for which the maintenance of the table delays a barrier. */
  private static final int RECORDS_PER_TICK = 4096;

  private final int nodeId;
  private final long foundingUid;
  private final SplittableRandom termIds;
  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final HeapBudgets budgets;
  private final RootListener listener;
  private final RootState state = new RootState(new EvidenceTable());
  private final StartupExpiry startupExpiry = new StartupExpiry(state.table);
  private final EvidenceFeed feed;
  private final OverdueRecords overdueRecords;
  private final SyncExchange exchange;
  private final CoalescedTask exchangeAdvance;
  private final Barrier barrier;
  private final PendingWrites pendingWrites;
  private final LeaderTicker leaderTicker;
  private @Nullable ConsensusGroup group;
  private @Nullable RootLeader leader;
  private ClusterLayout initialLayout = ClusterLayout.getDefaultInstance();
  private Set<Integer> survivorIds = Set.of();
  private List<Integer> acceptedLossShards = List.of();
  private Members members = new Members(List.of(), List.of());
  private Executor allocator = Runnable::run;
  private final ReplayMemory replayMemory = new ReplayMemory(this::getLiveSize);
  private long leaderStartRevision;
  private boolean isCaughtUp;
  private boolean isStartingEpoch;

  /**
   * Creates the replica without opening it.
   *
   * @param sender sends a message to any node, including this one
   * @param votingTerms returns {@link ConsensusGroup#getVotingTerm} for a shard
   */
  public RootReplica(
      int nodeId,
      long incarnation,
      EventLoop loop,
      LeaderDirectory directory,
      BiConsumer<Integer, PeerMessage> sender,
      IntToLongFunction votingTerms,
      HeapBudgets budgets,
      RootListener listener) {
    this.nodeId = nodeId;
    this.loop = loop;
    state.table.getTimes().setLoop(loop);
    // Positive, and exact as a JSON number.
    this.foundingUid = incarnation >>> 11 | 1;
    this.termIds = new SplittableRandom(incarnation);
    this.directory = directory;
    this.sender = sender;
    this.budgets = budgets;
    this.listener = listener;
    this.feed = new EvidenceFeed(nodeId, state, loop, budgets, this::applyStable);
    this.overdueRecords = new OverdueRecords(state.table, feed.getClock(), loop.getNanoTime());
    this.exchange = new SyncExchange(nodeId, incarnation, loop, this, feed, sender, votingTerms);
    this.exchangeAdvance = new CoalescedTask(loop, exchange::advance);
    this.barrier = exchange.barrier;
    this.leaderTicker = new LeaderTicker(directory, sender);
    this.pendingWrites = new PendingWrites(loop, this::sendWrites, state::hasResult);
    directory.addListener(
        groupId -> {
          if (groupId == LeaderDirectory.ROOT_GROUP) {
            pendingWrites.resendAll();
          }
        });
  }

  /**
   * Opens the replica.
   *
   * @param layout the founding layout or any later one; it applies until the log supplies its own
   * @param survivors if not empty, the operator's list of the only nodes that still exist
   * @param acceptedLossShards the shards that the survivors may start without their facts
   */
  public void open(
      Environment environment,
      ClusterLayout layout,
      Set<Integer> survivors,
      List<Integer> acceptedLossShards) {
    this.acceptedLossShards = acceptedLossShards;
    allocator = environment.getBackgroundExecutor();
    initialLayout = layout;
    survivorIds = survivors;
    members = Layouts.getRootMembers(layout);
    feed.updateVoters(0, members.voters());
    barrier.setFenceCounter(environment::getFenceCount);
    // A survivor that this layout lacks may have the most recent log.
    Set<Integer> learners = new HashSet<>(members.learners());
    survivors.stream().filter(id -> !members.voters().contains(id)).forEach(learners::add);
    // Only a root log commits a layout or opens a shard, so empty replicas must not found it again.
    boolean hadLog =
        Layouts.isCommitted(layout)
            || environment.getConsensusFactory().listStoredGroupIds().stream()
                .anyMatch(groupId -> groupId != LeaderDirectory.ROOT_GROUP);
    CommittedMembers knownMembers =
        new CommittedMembers(
            new Members(members.voters(), List.copyOf(learners)),
            hadLog ? new LogPosition(1, 1) : LogPosition.EMPTY,
            List.of(),
            List.of(),
            ReplicaCounts.getEffectiveRootCount(layout),
            // No shard serves without a barrier, so only this group must rule out a recovery.
            true,
            layout.getRemovedNodesList(),
            layout.getAwaitsAdmission());
    group =
        environment
            .getConsensusFactory()
            .openGroup(LeaderDirectory.ROOT_GROUP, knownMembers, layout.getVoters(0), this, loop);
  }

  public boolean isOpen() {
    return group != null;
  }

  public ConsensusGroup getGroup() {
    return Objects.requireNonNull(group);
  }

  /** Returns the committed members of the log. They follow the layout's voters and nodes. */
  public Members getMembers() {
    return members;
  }

  /** Returns the term if this replica leads and all entries of earlier terms are stable. */
  public long getStableTerm() {
    return leader != null
            && state.layout.getGeneration() > 0
            && state.table.getRevision() >= leaderStartRevision
        ? leader.term
        : NO_TERM;
  }

  /** Returns the term in which this replica leads, or {@link #NO_TERM}. */
  long getLeaderTerm() {
    return leader == null ? NO_TERM : leader.term;
  }

  int getLeaderId() {
    return directory.getLeaderId(LeaderDirectory.ROOT_GROUP);
  }

  /** Requires that this replica leads. */
  public void appendEntry(RootEntry entry) {
    Objects.requireNonNull(leader).appendEntry(entry);
  }

  public EvidenceTable getTable() {
    return state.table;
  }

  /** Any thread may call it. */
  public TermHistory getTermHistory() {
    return state.termHistory;
  }

  public Barrier getBarrier() {
    return barrier;
  }

  public boolean isCaughtUp() {
    return isCaughtUp && startupExpiry.isComplete();
  }

  /** See {@link OverdueRecords}. */
  public boolean hasOverdueRecord() {
    return overdueRecords.hasOverdueRecord(loop.getNanoTime());
  }

  private void advanceStartupExpiry() {
    if (isCaughtUp) {
      startupExpiry.advance(getGroup().getVotingTerm());
    }
  }

  /** Returns the stable layout, or the initial one before the log has any. */
  public ClusterLayout getLayout() {
    return state.layout.getGeneration() == 0 ? initialLayout : state.layout;
  }

  public @Nullable Leadership getLeadership() {
    return leader == null
        ? null
        : Leadership.newBuilder()
            .setTerm(leader.term)
            .addAllVoters(members.voters())
            .addAllOutgoingVoters(getGroup().listOutgoingVoters())
            .build();
  }

  /** Answers {@code caller} when the write is stable. {@code write} must have an id. */
  public void submitWrite(FlatWrite write, WriteCaller caller) {
    WriteResponse earlier = state.history.findResult(write.getId());
    // Only a later revision shows that an epoch, and so each write that it has applied, is stable.
    if (earlier != null && state.table.getRevision() > state.table.getRecoveryEpoch()) {
      caller.deliverResult(earlier);
    } else {
      pendingWrites.addWrite(write, caller);
    }
  }

  private boolean sendWrites(List<FlatWrite> writes) {
    int leaderId = getLeaderId();
    if (leaderId == LeaderDirectory.NO_LEADER || !barrier.isHealthy()) {
      return false;
    }
    if (leaderId != nodeId) {
      LoggedWrites.Builder message = LoggedWrites.newBuilder();
      writes.forEach(write -> message.addWrites(write.toByteString()));
      sender.accept(leaderId, PeerMessage.newBuilder().setWrites(message).build());
    } else if (leader != null) {
      leader.submitWrites(writes);
    }
    return true;
  }

  public void receiveWrites(LoggedWrites message) {
    if (leader == null) {
      return;
    }
    List<FlatWrite> writes = new ArrayList<>(message.getWritesCount());
    for (ByteString encoded : message.getWritesList()) {
      try {
        writes.add(FlatWrite.decodeWrite(encoded));
      } catch (InvalidProtocolBufferException _) {
        // No replica could apply it, so its request times out.
      }
    }
    leader.submitWrites(writes);
  }

  public void receiveRepairReport(RepairReport report) {
    if (leader != null) {
      leader.coalescer.recordReport(report);
    }
  }

  public void receiveSync(int senderId, Sync sync) {
    exchange.receiveSync(senderId, sync);
  }

  public void learnStableRevision(long revision) {
    if (revision > state.table.getRevision()) {
      feed.learnStableRevision(revision);
      exchange.advance();
    }
  }

  private void applyStable(long revision, DecodedEntry decoded) {
    RootEntry entry = decoded.header();
    boolean isLayoutChange = state.isLayoutChange(entry);
    overdueRecords.recordEntry(loop.getNanoTime());
    state.table.getTimes().recordEntry(revision, entry.getClockMs(), entry.getWallClockMs());
    RootState.Applied applied = state.applyEntry(revision, decoded);
    advanceStartupExpiry();
    listener.onRevision(revision, applied.changedHashes(), applied.writtenHashes());
    if (isLayoutChange) {
      listener.onLayoutChange(state.layout);
    }
    if (!isStartingEpoch) {
      pendingWrites.completeWrites(decoded.writes(), applied.responses());
    }
    if (leader != null) {
      leader.expirer.onExpiriesApplied(entry.getExpiriesCount());
      leader.onWritesApplied(decoded.writes());
    }
  }

  /** Selects this node's relay among the healthy nodes. Call it with each heartbeat. */
  public void selectRelay(int nodeId, int fanout) {
    barrier.setRelayId(
        RelayTree.findRelayId(
            getLayout(),
            nodeId,
            fanout,
            id -> directory.getHealthyNanos(id) >= 0,
            id -> directory.getHeartbeat(id).getHealth().getCpu().getLostPercent()));
  }

  public void tick() {
    barrier.getPacing().setNodeCounts(getLayout().getNodesCount(), getLayout().getVotersCount());
    advanceStartupExpiry();
    exchange.tick();
    pendingWrites.tick(barrier.isHealthy());
    state.table.getRows().freeTombstones(state.table.getDroppedThrough(), RECORDS_PER_TICK);
    state.table.compact(RECORDS_PER_TICK);
    budgets.setHistoryBytes(state.history.estimateHeapBytes());
    if (leader != null) {
      leaderTicker.tick(leader, getLayout());
    }
  }

  public void fillStatus(NodeStatus.Builder status) {
    if (group == null) {
      return;
    }
    status
        .setRoot(ReplicaStatuses.describeReplica(group, leader == null ? null : leader.term))
        .setTombstoneCount(state.table.getTombstoneCount());
    if (exchange.hasDiverged()) {
      status
          .getRootBuilder()
          .setIsRecovering(true)
          .setRecoveryDetail(
              "its history differs from that of another node, because data directories were rolled back; put the current ones back, or start a root voter once with --trust-disk");
    }
    if (leader != null) {
      leader.coalescer.fillStatus(status);
    }
  }

  @Override
  public void applyEntry(long logIndex, long term, byte[] payload) {
    if (!RootLeader.isReservedIndex(payload)) {
      feed.receiveEntry(
          FeedEntry.newBuilder()
              .setRevision(logIndex)
              .setPayload(UnsafeByteOperations.unsafeWrap(payload))
              .build());
      startupExpiry.onEntryCommitted(logIndex, term);
    }
    feed.updateVoters(logIndex, members.voters());
    if (leader != null && leader.term == term) {
      leader.onEntryCommitted(payload.length);
    }
    if (payload.length >= ConsensusGroup.LEARNER_BATCH_BYTES && barrier.isHealthy()) {
      // The entries that follow a large one are pushed only to a node that is known to have it.
      barrier.await(() -> {}, _ -> {});
    }
    exchangeAdvance.queueRun();
  }

  @Override
  public void onLeaderStart(long term) {
    long termId = termIds.nextLong(1, Long.MAX_VALUE);
    long now = loop.getNanoTime();
    LogClock clock =
        startupExpiry.isClockCurrent()
            ? feed.getClock().startTerm(termId, now)
            : feed.getClock().startTermAfterDowntime(termId, now, loop.getWallClockMillis());
    leader = new RootLeader(term, getGroup(), loop, state, barrier.getPacing(), budgets, clock);
    leaderStartRevision = feed.getReceivedRevision();
    leaderTicker.startTerm(state.table.getDroppedThrough());
    RootEntry.Builder firstEntry = RootEntry.newBuilder().setTermId(termId);
    if (state.layout.getGeneration() == 0) {
      firstEntry.setLayout(initialLayout.toBuilder().setClusterUid(foundingUid));
    }
    leader.appendEntry(firstEntry.build());
    listener.announceLeadership();
  }

  @Override
  public void onLeaderStop() {
    if (leader != null) {
      leader.stop();
    }
    leader = null;
    listener.announceLeadership();
  }

  @Override
  public void onMembersChange(CommittedMembers committed) {
    members = committed.members();
    feed.updateVoters(committed.position().index(), members.voters());
    exchangeAdvance.queueRun();
  }

  /** A barrier waits until the local replica has applied the leader's commits. */
  @Override
  public boolean needsCurrentFollowers() {
    return true;
  }

  /**
   * No shard of a restarted node opens before this log is replayed, and a write replays about eight
   * times as slowly as a record loads. See journal/evidence-path.md.
   */
  @Override
  public double getMaxLogFraction() {
    return 1.0 / 8;
  }

  @Override
  public void onCaughtUp() {
    isCaughtUp = true;
    startupExpiry.onCaughtUp(feed.getReceivedRevision());
    advanceStartupExpiry();
    // The recovery epoch has dropped the lost nodes. A later epoch must keep the nodes added since.
    survivorIds = Set.of();
    acceptedLossShards = List.of();
  }

  @Override
  public void startEpoch(long epoch) {
    // The voters that would confirm the stability of the last entries may no longer exist. Their
    // writes stay pending, and get their results when they are sent again.
    feed.learnStableRevision(feed.getReceivedRevision());
    isStartingEpoch = true;
    feed.applyStableEntries();
    isStartingEpoch = false;
    ClusterLayout layout =
        survivorIds.isEmpty()
            ? getLayout()
            : MembershipChanges.dropLostNodes(getLayout(), survivorIds, members.voters());
    // The generation exceeds that of every layout in the lost entries.
    state.layout =
        ShardFounding.acceptLoss(layout, acceptedLossShards).toBuilder()
            .setGeneration(epoch)
            .setClusterUid(Layouts.isCommitted(layout) ? layout.getClusterUid() : foundingUid)
            .build();
    state.startEpoch(epoch);
    publishReplacedState();
  }

  private MemorySize getLiveSize() {
    return Stream.of(state.table.getRows().records)
        .map(RecordTable::getLiveSize)
        .reduce(MemorySize.ZERO, MemorySize::plus);
  }

  public ReplayMemory getReplayMemory() {
    return replayMemory;
  }

  @Override
  public boolean needsSnapshot() {
    return replayMemory.needsSnapshot();
  }

  @Override
  public Snapshot captureSnapshot() {
    return replayMemory.trackSnapshot(new RootSnapshot(state, feed.copyUnstableEntries()));
  }

  /** Captures the stable state for {@link RootBackup}. */
  public Snapshot captureBackup() {
    return RootBackup.captureState(state.table, state.layout, state.holdPolicies);
  }

  @Override
  public Runnable readSnapshot(InputStream input, Executor releaser) throws IOException {
    RootSnapshot.Contents contents =
        RootSnapshot.read(
            input,
            revision -> {
              if (state.table.getRevision() > 0) {
                releaser.execute(() -> releaseValuesBefore(revision));
              }
              return state.table.getRevision() < revision;
            },
            allocator);
    return () -> installSnapshot(contents);
  }

  /** No barrier passes until the snapshot of {@code revision} is installed, since it is stable. */
  private void releaseValuesBefore(long revision) {
    if (state.table.getRevision() < revision) {
      state.table.releaseValues();
      // No entry applies meanwhile. A retry stays pending, and gets its result from the snapshot.
      state.history = new WriteHistory(revision);
    }
  }

  private void installSnapshot(RootSnapshot.Contents contents) {
    // Other nodes may have supplied entries past the snapshot.
    if (contents.header().getRevision() > state.table.getRevision()) {
      contents.replaceState(state);
      publishReplacedState();
    }
    replayMemory.recordLoadedSnapshot();
    contents.unstableEntries().forEach(feed::receiveEntry);
    exchange.advance();
  }

  private void publishReplacedState() {
    feed.skipThrough(state.table.getRevision());
    barrier.discardStartedRounds();
    pendingWrites.onEvidenceReset();
    listener.onLayoutChange(getLayout());
    listener.onEvidenceReset();
  }
}
