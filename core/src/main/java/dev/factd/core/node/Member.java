package dev.factd.core.node;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactStore;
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
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the cluster: it opens its replicas, sends heartbeats and routes peer messages.
 * Runs on the node loop, apart from the {@link ShardHost} methods and {@link #receiveMessage}.
 */
final class Member implements ShardHost, RootListener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int TICKS_PER_HEARTBEAT = 10;
  private static final int TICKS_PER_BALANCING = 100;
  private static final long READY_BEFORE_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(3);

  final LocalShards shards = new LocalShards();
  final EventLoop loop;
  final LeaderDirectory directory;
  final RootReplica root;
  final ShardCalls calls;
  private final NodeConfig config;
  private final Environment environment;
  private final SplittableRandom random;
  private volatile ClusterLayout layout;
  private boolean hasOpenedShards;
  private long tickCount;

  Member(NodeConfig config, Environment environment, SplittableRandom random) {
    this.config = config;
    this.environment = environment;
    this.random = random;
    this.loop = environment.getNodeLoop();
    this.layout = Genesis.createLayout(config);
    this.directory = new LeaderDirectory(loop);
    this.calls = new ShardCalls(loop, directory, this::sendMessage, random.nextLong());
    this.root =
        new RootReplica(
            config.nodeId(),
            random.nextLong(),
            layout,
            loop,
            directory,
            this::sendMessage,
            this::getVotingTerm,
            this);
    directory.addListener(
        groupId ->
            shards.runOnLeaders(
                leader -> leader.onLeaderChange(LeaderDirectory.getShard(groupId))));
  }

  void start() {
    environment.updatePeers(layout.getNodesList());
    root.open(environment);
    tick();
  }

  ClusterLayout getLayout() {
    return layout;
  }

  /** Whether the layout is the cluster's, and not only what the configuration implies. */
  boolean hasJoined() {
    return hasOpenedShards;
  }

  boolean isReady() {
    return hasOpenedShards
        && root.isCaughtUp()
        && getBarrier().isHealthy()
        && shards.getReplicas().stream().allMatch(replica -> replica.getStore() != null);
  }

  private void tick() {
    root.tick();
    directory.tick();
    calls.tick(getBarrier().isHealthy());
    // An old disk replays old layouts, so replicas open only after a barrier.
    if (!hasOpenedShards && getBarrier().isHealthy() && getEvidence().getRevision() > 0) {
      hasOpenedShards = true;
      openReplicas();
    }
    if (++tickCount % TICKS_PER_HEARTBEAT == 0) {
      sendHeartbeat();
    }
    if (tickCount % TICKS_PER_BALANCING == 0) {
      balanceLeaders();
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void openReplicas() {
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      List<Integer> replicas = layout.getShards(shard).getReplicasList();
      if (replicas.contains(config.nodeId()) && shards.getReplica(shard) == null) {
        ShardReplica replica =
            new ShardReplica(
                shard, replicas, this, environment.getShardLoop(shard), random.nextLong());
        replica.open(environment.getConsensusFactory(), replicas.getFirst());
        shards.setReplica(shard, replica);
      }
    }
  }

  /** Returns each shard's leadership to its preferred replica once that node is back. */
  private void balanceLeaders() {
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      ShardReplica replica = shards.getReplica(shard);
      int preferred = layout.getShards(shard).getReplicas(0);
      if (replica != null
          && preferred != config.nodeId()
          && directory.getReadyNanos(preferred) > READY_BEFORE_TRANSFER_NANOS) {
        replica.transferLeadershipIfIdle(preferred);
      }
    }
  }

  private void sendHeartbeat() {
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder().setIsReady(isReady()).setStableRevision(getEvidence().getRevision());
    addLeadership(heartbeat, root.getLeadership());
    shards.getReplicas().forEach(replica -> addLeadership(heartbeat, replica.getLeadership()));
    PeerMessage message = PeerMessage.newBuilder().setHeartbeat(heartbeat).build();
    for (NodeInfo node : layout.getNodesList()) {
      sendMessage(node.getId(), message);
    }
  }

  private static void addLeadership(Heartbeat.Builder heartbeat, @Nullable Leadership leadership) {
    if (leadership != null) {
      heartbeat.addLeaderships(leadership);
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
    switch (message.getMessageCase()) {
      case SYNC -> loop.execute(() -> root.receiveSync(senderId, message.getSync()));
      case HEARTBEAT ->
          loop.execute(
              () -> {
                directory.recordHeartbeat(senderId, message.getHeartbeat());
                root.learnStableRevision(message.getHeartbeat().getStableRevision());
              });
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
                    .setShardReply(reply.setCallId(request.getCallId()))
                    .build());
    Consumer<RequestException> refuser =
        error -> replier.accept(ShardReply.newBuilder().setError(error.getDetail()));
    ShardReplica replica = shards.getReplica(request.getShard());
    if (replica == null) {
      refuser.accept(ShardReplica.createNotLeaderError(request.getShard()));
    } else {
      replica.runAsConfirmedLeader(leader -> leader.receiveRequest(request, replier), refuser);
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
    layout = next;
    environment.updatePeers(next.getNodesList());
    if (hasOpenedShards) {
      openReplicas();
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
