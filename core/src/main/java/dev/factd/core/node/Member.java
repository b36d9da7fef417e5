package dev.factd.core.node;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactStore;
import dev.factd.core.placement.Layouts;
import dev.factd.core.root.Barrier;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.root.RootListener;
import dev.factd.core.root.RootReplica;
import dev.factd.core.shard.ConsumerSession;
import dev.factd.core.shard.ShardHost;
import dev.factd.core.shard.ShardLeader;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.shard.WorkerSession;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.NodeInfo;
import java.util.Collection;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the cluster: it follows the layout, sends heartbeats and routes peer messages.
 * Runs on the node loop, apart from the {@link ShardHost} methods and {@link #receiveMessage}.
 */
final class Member implements ShardHost, RootListener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int TICKS_PER_HEARTBEAT = 10;
  private static final int TICKS_PER_BALANCING = 100;

  final LocalShards shards = new LocalShards();
  final EventLoop loop;
  final LeaderDirectory directory;
  final RootReplica root;
  final ShardCalls calls;
  final LayoutController controller;
  final MembershipCalls membershipCalls;
  private final NodeConfig config;
  private final Environment environment;
  private final FailureDetector failureDetector;
  private final ReplicaManager replicas;
  private volatile ClusterLayout layout;
  private volatile boolean isRemoved;
  private boolean hasOpenedShards;
  private boolean isStopping;
  private long tickCount;

  Member(NodeConfig config, Environment environment, SplittableRandom random) {
    this.config = config;
    this.environment = environment;
    this.loop = environment.getNodeLoop();
    ClusterLayout savedLayout = environment.getSavedLayout();
    this.layout = savedLayout.getGeneration() > 0 ? savedLayout : Genesis.createLayout(config);
    this.directory = new LeaderDirectory(loop);
    this.calls = new ShardCalls(loop, directory, this::sendMessage, random.nextLong());
    this.root =
        new RootReplica(
            config.nodeId(),
            random.nextLong(),
            config.barrierMode(),
            loop,
            directory,
            this::sendMessage,
            this::getVotingTerm,
            this);
    this.failureDetector = new FailureDetector(loop, directory, config.deadNodeTimeoutMillis());
    this.controller = new LayoutController(root, directory, failureDetector);
    this.replicas =
        new ReplicaManager(this, environment, shards, directory, this::getLayout, random);
    this.membershipCalls =
        new MembershipCalls(
            loop, this::getLayout, message -> sendToLeader(LeaderDirectory.ROOT_GROUP, message));
    directory.addListener(
        groupId ->
            shards.runOnLeaders(
                leader -> leader.onLeaderChange(LeaderDirectory.getShard(groupId))));
  }

  void start() {
    adoptLayout(layout);
    tick();
  }

  /** Reports this node as not ready, and hands over its leaderships. It goes on serving. */
  void prepareToStop(CompletableFuture<Void> completion) {
    isStopping = true;
    sendHeartbeat();
    new LeadershipHandover(this, completion).transferLeaderships();
  }

  ClusterLayout getLayout() {
    return layout;
  }

  /** Whether the layout is the cluster's, and not only what the configuration implies. */
  boolean hasJoined() {
    return hasOpenedShards && !isRemoved;
  }

  boolean isReady() {
    return hasJoined()
        && !isStopping
        && root.isCaughtUp()
        && getBarrier().isHealthy()
        && replicas.hasCaughtUp();
  }

  private void tick() {
    if (isRemoved) {
      return;
    }
    root.tick();
    environment.setFlushInterval(getBarrier().getPacing().getFlushIntervalNanos());
    directory.tick();
    calls.tick(getBarrier().isHealthy());
    // An old disk replays old layouts, so replicas open only after a barrier.
    if (!hasOpenedShards && getBarrier().isHealthy() && getEvidence().getRevision() > 0) {
      hasOpenedShards = true;
      adoptLayout(root.getLayout());
    }
    if (!getBarrier().isHealthy()) {
      failureDetector.resetTimeouts();
    }
    if (++tickCount % TICKS_PER_HEARTBEAT == 0) {
      sendHeartbeat();
      controller.tick();
      replicas.advanceMoves();
    }
    if (tickCount % TICKS_PER_BALANCING == 0) {
      replicas.balanceLeaders();
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  /** Before the first barrier, a layout supplies only addresses and the root group's contacts. */
  private void adoptLayout(ClusterLayout next) {
    if (isRemoved) {
      return;
    }
    layout = next;
    if (Layouts.isFormerNode(next, config.nodeId())) {
      leaveCluster();
    } else if (hasOpenedShards) {
      replicas.updateReplicas();
    } else if (!root.isOpen() && next.getGeneration() > 0) {
      root.open(environment, next, config.survivorIds());
    }
    environment.updateLayout(next);
  }

  private void leaveCluster() {
    isRemoved = true;
    // The disk of a lost node may hold acknowledged writes that the survivors lack.
    if (layout.getRemovedNodesList().contains(config.nodeId())) {
      replicas.updateReplicas();
      if (root.isOpen()) {
        root.getGroup().destroy();
      } else {
        environment.getConsensusFactory().deleteGroup(LeaderDirectory.ROOT_GROUP);
      }
    }
  }

  /** Accepts another node's layout if this node cannot get it from its own root replica. */
  private void receiveLayout(ClusterLayout received) {
    if (Layouts.isFormerNode(received, config.nodeId())
        || (!hasOpenedShards && received.getGeneration() > layout.getGeneration())) {
      adoptLayout(received);
    }
  }

  private void receiveHeartbeat(int senderId, Heartbeat heartbeat) {
    if (!root.isOpen()) {
      // Its generation of 0 asks for the layout.
      sendMessage(senderId, PeerMessage.newBuilder().setHeartbeat(createHeartbeat()).build());
      return;
    }
    if (!heartbeat.getIsReady() && heartbeat.getLayoutGeneration() < layout.getGeneration()) {
      sendLayout(senderId);
    }
    directory.recordHeartbeat(senderId, heartbeat);
    failureDetector.recordHeartbeat(senderId);
    root.learnStableRevision(heartbeat.getStableRevision());
  }

  private void sendLayout(int nodeId) {
    sendMessage(nodeId, PeerMessage.newBuilder().setLayout(layout).build());
  }

  private static Heartbeat.Builder createHeartbeat() {
    return Heartbeat.newBuilder().setSkipsReservedIndexes(true);
  }

  private void sendHeartbeat() {
    Heartbeat.Builder heartbeat =
        createHeartbeat()
            .setIsReady(isReady())
            .setStableRevision(getEvidence().getRevision())
            .setLayoutGeneration(layout.getGeneration());
    addLeadership(heartbeat, root.getLeadership(), false);
    boolean isBacklogFull =
        shards.getReplicas().stream().mapToLong(ShardReplica::getStaleCount).sum()
            >= config.maxStaleFactCount();
    for (ShardReplica replica : shards.getReplicas()) {
      addLeadership(heartbeat, replica.getLeadership(), isBacklogFull);
    }
    PeerMessage message = PeerMessage.newBuilder().setHeartbeat(heartbeat).build();
    for (NodeInfo node : layout.getNodesList()) {
      sendMessage(node.getId(), message);
    }
  }

  private static void addLeadership(
      Heartbeat.Builder heartbeat, @Nullable Leadership leadership, boolean isBacklogFull) {
    if (leadership != null) {
      heartbeat.addLeaderships(leadership.toBuilder().setIsBacklogFull(isBacklogFull));
    }
  }

  private long getVotingTerm(int shard) {
    ShardReplica replica = shards.getReplica(shard);
    return replica == null ? ConsensusGroup.RECOVERING : replica.getVotingTerm();
  }

  private void sendMessage(int nodeId, PeerMessage message) {
    if (nodeId == config.nodeId()) {
      receiveMessage(nodeId, message);
    } else {
      environment.sendMessage(nodeId, message);
    }
  }

  void receiveMessage(int senderId, PeerMessage message) {
    if (isRemoved) {
      return;
    }
    if (Layouts.isFormerNode(layout, senderId)) {
      if (message.hasHeartbeat()) {
        sendLayout(senderId);
      }
      return;
    }
    switch (message.getMessageCase()) {
      case SYNC -> loop.execute(() -> root.receiveSync(senderId, message.getSync()));
      case HEARTBEAT -> loop.execute(() -> receiveHeartbeat(senderId, message.getHeartbeat()));
      case LAYOUT -> loop.execute(() -> receiveLayout(message.getLayout()));
      case MEMBERSHIP_CHANGE ->
          loop.execute(() -> controller.receiveRequest(message.getMembershipChange()));
      case WRITES -> loop.execute(() -> root.receiveWrites(message.getWrites()));
      case REPAIR_REPORT -> loop.execute(() -> root.receiveRepairReport(message.getRepairReport()));
      case SHARD_REPLY -> loop.execute(() -> calls.receiveReply(message.getShardReply()));
      case SHARD_REQUEST -> receiveRequest(senderId, message.getShardRequest());
      case SHARD_MESSAGE -> {
        ShardReplica replica = shards.getReplica(message.getShardMessage().getTargetShard());
        if (replica != null) {
          replica.runAsLeader(leader -> leader.receiveMessage(message.getShardMessage()));
        }
      }
      case PUBLICATION_SCHEDULE ->
          shards.runOnLeaders(leader -> leader.receiveSchedule(message.getPublicationSchedule()));
      case MESSAGE_NOT_SET -> {}
    }
  }

  private void receiveRequest(int senderId, ShardRequest request) {
    Consumer<ShardReply.Builder> replier =
        reply ->
            sendMessage(
                senderId,
                PeerMessage.newBuilder()
                    .setShardReply(reply.setCallId(request.getCallId()).setTerm(request.getTerm()))
                    .build());
    Consumer<RequestException> refuser =
        error -> replier.accept(ShardReply.newBuilder().setError(error.getDetail()));
    ShardReplica replica = shards.getReplica(request.getShard());
    if (replica == null) {
      refuser.accept(ShardReplica.createNotLeaderError(request.getShard()));
    } else {
      replica.receiveRequest(request, replier, refuser);
    }
  }

  @Override
  public void onRevision(long revision, long[] changedHashes) {
    shards.runOnLeaders(leader -> leader.onRevision(revision, changedHashes));
  }

  @Override
  public void onEvidenceReset() {
    shards.runOnLeaders(ShardLeader::onEvidenceReset);
  }

  @Override
  public void onLayoutChange(ClusterLayout next) {
    // A replay passes through layouts that are older than the saved one.
    if (hasOpenedShards || next.getGeneration() > layout.getGeneration()) {
      adoptLayout(next);
    }
  }

  @Override
  public void announceLeadership() {
    loop.execute(this::sendHeartbeat);
  }

  @Override
  public NodeConfig getConfig() {
    return config;
  }

  @Override
  public EvidenceTable getEvidence() {
    return root.getTable();
  }

  @Override
  public Barrier getBarrier() {
    return root.getBarrier();
  }

  @Override
  public int getShardCount() {
    return layout.getShardsCount();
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
      sendMessage(leaderId, message);
    }
  }

  @Override
  public Collection<WorkerSession> getWorkerSessions() {
    return shards.getWorkerSessions();
  }

  @Override
  public Collection<ConsumerSession> getConsumerSessions() {
    return shards.getConsumerSessions();
  }

  @Override
  public NoticeLog createNoticeLog(int shard) {
    return environment.createNoticeLog(shard);
  }
}
