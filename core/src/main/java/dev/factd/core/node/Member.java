package dev.factd.core.node;

import com.google.common.util.concurrent.MoreExecutors;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.fact.FactStore;
import dev.factd.core.index.ChangeQueue;
import dev.factd.core.inspect.RevisionHistory;
import dev.factd.core.lookup.LookupHost;
import dev.factd.core.lookup.LookupService;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.notice.ConsumerRegistry;
import dev.factd.core.placement.FeatureLevel;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.RootWitnesses;
import dev.factd.core.repair.input.InputCopies;
import dev.factd.core.repair.input.InputFetcher;
import dev.factd.core.repair.worker.CrashBackoff;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.rollout.RolloutDriver;
import dev.factd.core.root.Barrier;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.root.RootListener;
import dev.factd.core.root.RootReplica;
import dev.factd.core.shard.ShardHost;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the cluster: it connects the replicas, runs their timers and follows the layout.
 * Runs on the node loop, apart from the {@link ShardHost} methods, {@link #getLayout} and {@link
 * #isRemoved}.
 */
final class Member implements ShardHost, RootListener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final LocalShards shards = new LocalShards();
  final EventLoop loop;
  final LeaderDirectory directory;
  final RootReplica root;
  final RevisionHistory revisions = new RevisionHistory();
  private final ChangeQueue changes = new ChangeQueue();
  final ShardCalls calls;
  private final Executor explanationExecutor;
  final LookupService lookups;
  final LayoutController controller;
  final MembershipCalls membershipCalls;
  final MessageRouter router;
  final Heartbeats heartbeats;
  final MemoryReporter memory;
  private final InputCopies inputCopies;
  final InputFetcher inputFetcher;
  final HealthMonitor health;
  final LeaderBalancer balancer;
  final LayoutExchange layoutExchange;
  final ReplicaManager replicas;
  final DiskTrusts diskTrusts;
  private final RolloutDriver rollouts;
  private final NodeConfig config;
  private final Environment environment;
  private final FailureDetector failureDetector;
  private final VoterStatus voterStatus;
  private final RootWitnesses witnesses = new RootWitnesses();
  private final DirectoryAdmission admission;
  private final CoalescedTask announcement;
  private final List<Integer> shardsWithNewLeader = new ArrayList<>();
  private volatile ClusterLayout layout;
  private volatile ShardMap shardMap;
  private volatile boolean isRemoved;
  private boolean hasOpenedShards;
  private boolean isStopping;
  private long nextHeartbeatNanos;

  Member(NodeConfig config, Environment environment, SplittableRandom random) {
    this.config = config;
    this.environment = environment;
    this.loop = environment.getNodeLoop();
    ClusterLayout savedLayout = environment.getSavedLayout();
    this.layout =
        savedLayout.getGeneration() > 0
            ? savedLayout.toBuilder().clearAwaitsAdmission().build()
            : InitialLayout.createLayout(config);
    this.admission = new DirectoryAdmission(config, environment);
    this.layoutExchange = new LayoutExchange(config, environment, admission.isExempt());
    this.shardMap = Layouts.getShardMap(layout);
    this.router = new MessageRouter(this, environment);
    this.directory = new LeaderDirectory(loop);
    this.calls =
        new ShardCalls(
            loop, directory, router::sendMessage, this::getShardCount, random.nextLong());
    this.explanationExecutor =
        MoreExecutors.newSequentialExecutor(environment.getBackgroundExecutor());
    this.failureDetector = new FailureDetector(loop, directory, config.deadNodeTimeoutMillis());
    this.memory = new MemoryReporter(this, environment, failureDetector);
    this.inputCopies = new InputCopies(memory.admission.getBudgets());
    this.root =
        new RootReplica(
            config.nodeId(),
            random.nextLong(),
            loop,
            directory,
            router::sendMessage,
            this::getVotingTerm,
            memory.admission.getBudgets(),
            this);
    this.inputFetcher =
        new InputFetcher(
            inputCopies,
            getEvidence(),
            this::getLocalStore,
            this::getShardMap,
            directory,
            router::sendMessage);
    this.rollouts = new RolloutDriver(root, loop, new ClusterCalls(this)::callAllShards);
    this.heartbeats = new Heartbeats(this, router, failureDetector, random.nextLong());
    this.health = new HealthMonitor(this, environment, router);
    this.balancer = new LeaderBalancer(this, environment);
    this.voterStatus =
        new VoterStatus(
            config.nodeId(), directory, shards, id -> failureDetector.getHealth(id).isSilent());
    this.diskTrusts = new DiskTrusts(this, environment.getConsensusFactory());
    this.controller = new LayoutController(root, directory, failureDetector, memory.reports);
    this.replicas = new ReplicaManager(this, environment, shards, this::getLayout, random);
    this.lookups =
        new LookupService(
            new LookupHost(
                config.nodeId(),
                getEvidence(),
                getBarrier(),
                directory,
                this::getShardMap,
                this::getLocalStore,
                this::sendToLeader),
            loop,
            random.nextLong());
    this.membershipCalls =
        new MembershipCalls(
            loop, this::getLayout, message -> sendToLeader(LeaderDirectory.ROOT_GROUP, message));
    this.announcement = new CoalescedTask(loop, heartbeats::broadcastHeartbeat);
    CoalescedTask leaderChangeReport = new CoalescedTask(loop, this::reportLeaderChanges);
    directory.addListener(
        groupId -> {
          shardsWithNewLeader.add(LeaderDirectory.getShard(groupId));
          leaderChangeReport.queueRun();
        });
  }

  /** A task for each pair of a change and a local leader would be quadratic in the shard count. */
  private void reportLeaderChanges() {
    List<Integer> changedShards = List.copyOf(shardsWithNewLeader);
    shardsWithNewLeader.clear();
    shards.runOnLeaders(leader -> changedShards.forEach(leader.getRepairs()::onLeaderChange));
  }

  void start() {
    nextHeartbeatNanos = loop.getNanoTime() + HEARTBEAT_INTERVAL_NANOS;
    adoptLayout(layout);
    if (!isRemoved) {
      replicas.preloadSnapshots();
    }
    tick();
  }

  /**
   * Reports this node as not ready, and hands over its leaderships and votes. It goes on serving.
   */
  void prepareToStop(CompletableFuture<Void> completion) {
    isStopping = true;
    heartbeats.broadcastHeartbeat();
    new LeadershipHandover(this).transferBeforeStop(completion);
  }

  ClusterLayout getLayout() {
    return layout;
  }

  Executor getBackgroundExecutor() {
    return environment.getBackgroundExecutor();
  }

  int getMaxFeatureLevel() {
    return environment.getMaxFeatureLevel();
  }

  boolean isStopping() {
    return isStopping;
  }

  boolean isRemoved() {
    return isRemoved;
  }

  /** Whether the layout is the cluster's, and not only what the configuration implies. */
  boolean hasJoined() {
    return hasOpenedShards && !isRemoved;
  }

  boolean isServing() {
    // If the disks of all voters are stalled, no other node would serve reads in place of this one.
    return hasJoined()
        && root.isCaughtUp()
        && getBarrier().isHealthy()
        && !(health.isDiskStalled()
            && layout.getVotersList().stream().anyMatch(failureDetector::isResponsive));
  }

  /**
   * A ready node votes in all its groups that can serve, so the cluster tolerates the failure of
   * another.
   */
  boolean isReady() {
    return isServing() && !isStopping && voterStatus.isConfirmed(loop.getNanoTime());
  }

  private void tick() {
    if (isRemoved) {
      return;
    }
    root.tick();
    rollouts.tick();
    getBarrier().getPacing().setWakeupDelay(environment.measureWakeupDelayNanos());
    environment.setFlushInterval(getBarrier().getPacing().getFlushIntervalNanos());
    directory.tick();
    calls.tick(getBarrier().isHealthy(), getBarrier().getPacing().getReadTimeoutNanos());
    if (admission.isPending() && root.isCaughtUp()) {
      admission.complete();
      environment.updateLayout(layout);
    }
    // An old disk replays old layouts, so replicas open only after a barrier. A layout that is
    // still older than the saved one is from another history, and must not delete replicas.
    if (!hasOpenedShards
        && getBarrier().isHealthy()
        && getEvidence().getRevision() > 0
        && root.getLayout().getGeneration() >= layout.getGeneration()) {
      hasOpenedShards = true;
      adoptLayout(root.getLayout());
    }
    if (isServing()) {
      voterStatus.update(layout, loop.getNanoTime());
    }
    failureDetector.tick(getBarrier().isHealthy());
    // Ticks are late on a node that lacks CPU time, but its heartbeats keep their rate.
    long latenessNanos = loop.getNanoTime() - nextHeartbeatNanos;
    if (latenessNanos >= 0) {
      nextHeartbeatNanos +=
          (latenessNanos / HEARTBEAT_INTERVAL_NANOS + 1) * HEARTBEAT_INTERVAL_NANOS;
      health.tick();
      balancer.tick();
      memory.tick();
      root.selectRelay(config.nodeId(), environment.getRelayFanout());
      heartbeats.sendPeriodicHeartbeat();
      if (root.isOpen()) {
        root.getGroup().setWitnesses(witnesses.getWitnessIds(layout));
      }
      controller.tick();
      diskTrusts.tick();
      replicas.advanceMoves(failureDetector.createDemotionPolicy(layout, layout.getReplicaCount()));
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  /** Before the first barrier, a layout supplies only addresses and the root group's contacts. */
  private void adoptLayout(ClusterLayout next) {
    FeatureLevel.checkIsSupported(next, getMaxFeatureLevel());
    if (isRemoved) {
      return;
    }
    layout = next;
    shardMap = Layouts.getShardMap(next);
    if (Layouts.isFormerNode(next, config.nodeId())) {
      leaveCluster();
      // The node exits once the environment has this layout.
      runAfterShardLoops(() -> environment.updateLayout(next));
      return;
    }
    if (hasOpenedShards) {
      replicas.updateReplicas();
    } else {
      openRootIfPermitted();
    }
    environment.updateLayout(admission.markLayout(next));
  }

  /** Runs {@code task} on the node loop, after the tasks that the shard loops have now. */
  private void runAfterShardLoops(Runnable task) {
    var _ =
        ClusterCalls.awaitAll(
                IntStream.range(0, layout.getShardsCount())
                    .mapToObj(environment::getShardLoop)
                    .distinct()
                    .map(shardLoop -> CompletableFuture.runAsync(() -> {}, shardLoop))
                    .toList())
            .thenRun(() -> loop.execute(task));
  }

  void openRootIfPermitted() {
    if (!isRemoved && !root.isOpen() && layoutExchange.mayOpenRoot(layout)) {
      root.open(
          environment,
          admission.markLayout(layout),
          config.survivorIds(),
          config.acceptedLossShards());
    }
  }

  private void leaveCluster() {
    isRemoved = true;
    // A node that a recovery has dropped or missed may hold writes that the survivors lack.
    if (layout.getRemovedNodesList().contains(config.nodeId()) && !replicas.followsRecovery()) {
      replicas.updateReplicas();
      if (root.isOpen()) {
        root.getGroup().destroy();
      } else {
        environment.getConsensusFactory().deleteGroup(LeaderDirectory.ROOT_GROUP);
      }
    }
  }

  /** Accepts another node's layout if this node cannot get it from its own root replica. */
  void receiveLayout(ClusterLayout received) {
    boolean isNewer =
        received.getGeneration() > layout.getGeneration() || !Layouts.isCommitted(layout);
    // A dropped node may have started a later epoch of its own, with --trust-disk.
    boolean isDropped = received.getLostNodesList().contains(config.nodeId());
    if (isDropped
        || (isNewer && (!hasOpenedShards || Layouts.isFormerNode(received, config.nodeId())))) {
      if (!root.isOpen() && !Layouts.isCommitted(layout)) {
        admission.require();
      }
      adoptLayout(received);
    }
  }

  private long getVotingTerm(int shard) {
    ShardReplica replica = shards.getReplica(shard);
    return replica == null ? ConsensusGroup.RECOVERING : replica.getVotingTerm();
  }

  @Override
  public void onRevision(long revision, long[] changedHashes, long[] writtenHashes) {
    changes.addRevision(revision, changedHashes);
    if (revision == getEvidence().getClaimRevision()) {
      // No index lists the readers of absent keys.
      shards.getReplicas().forEach(ShardReplica::onEvidenceReset);
    }
    shards.runOnLeaders(leader -> leader.getRepairs().onRevision(revision, changedHashes));
    revisions.addRevision(revision, writtenHashes);
  }

  @Override
  public void onEvidenceReset() {
    changes.addRevision(getEvidence().getRevision(), new long[0]);
    shards.getReplicas().forEach(ShardReplica::onEvidenceReset);
    revisions.clear();
  }

  @Override
  public void onLayoutChange(ClusterLayout next) {
    // A replay passes through layouts that are older than the saved one.
    if (next.getGeneration() > layout.getGeneration()) {
      adoptLayout(next);
    }
  }

  @Override
  public void announceLeadership() {
    // A heartbeat describes every local replica, so the elections of many shards share one.
    loop.execute(announcement::queueRun);
  }

  @Override
  public NodeConfig getConfig() {
    return config;
  }

  /** Returns the first revision after the last recovery or restore, or 0. */
  long getRecoveryEpoch() {
    return Math.max(getEvidence().getRecoveryEpoch(), getLayout().getRestoreRevision());
  }

  @Override
  public EvidenceTable getEvidence() {
    return root.getTable();
  }

  @Override
  public ChangeQueue getChanges() {
    return changes;
  }

  @Override
  public Barrier getBarrier() {
    return root.getBarrier();
  }

  @Override
  public ShardMap getShardMap() {
    return shardMap;
  }

  @Override
  public ShardMap getPlannedShardMap() {
    ClusterLayout current = layout;
    return ShardMap.of(current.getFoundingShardCount(), current.getShardsCount());
  }

  @Override
  public boolean hasImported(int shard) {
    return controller.lostShards.getSplitShardCount(shard) > 0;
  }

  @Override
  public long getTermFloor(int shard) {
    return layout.getTermFloorsOrDefault(shard, 0);
  }

  @Override
  public boolean isLossAccepted(int shard) {
    return layout.getAcceptedLossShardsList().contains(shard);
  }

  int getShardCount() {
    return shardMap.shardCount();
  }

  @Override
  public CompletableFuture<ShardReply> callShard(int shard, ShardRequest.Builder request) {
    return calls.call(shard, request);
  }

  @Override
  public @Nullable FactStore getLocalStore(int shard) {
    ShardReplica replica = shards.getReplica(shard);
    return replica == null ? null : replica.getStore();
  }

  @Override
  public void sendToLeader(int groupId, PeerMessage message) {
    int leaderId = directory.getLeaderId(groupId);
    if (leaderId != LeaderDirectory.NO_LEADER) {
      router.sendMessage(leaderId, message);
    }
  }

  @Override
  public Collection<WorkerSession> getWorkerSessions() {
    return shards.getWorkerSessions().getAll();
  }

  @Override
  public CrashBackoff getCrashBackoff() {
    return shards.getWorkerSessions().getCrashBackoff();
  }

  @Override
  public ConsumerRegistry getConsumers() {
    return shards.getConsumers();
  }

  @Override
  public NoticeLog createNoticeLog(int shard) {
    return environment.createNoticeLog(shard);
  }

  @Override
  public InputCopies getInputCopies() {
    return inputCopies;
  }

  @Override
  public int getFeatureLevel() {
    return layout.getFeatureLevel();
  }

  @Override
  public Executor getExplanationExecutor() {
    return explanationExecutor;
  }

  @Override
  public @Nullable InputFetcher getInputFetcher() {
    return layout.getFeatureLevel() >= InputFetcher.FEATURE_LEVEL ? inputFetcher : null;
  }

  @Override
  public MemoryAdmission getMemoryAdmission() {
    return memory.admission;
  }

  @Override
  public boolean hasBusyLeader() {
    return shards.getReplicas().stream().anyMatch(ShardReplica::isBusyLeader);
  }
}
