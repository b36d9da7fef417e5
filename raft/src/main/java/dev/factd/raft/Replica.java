package dev.factd.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.factd.consensus.BatchLimit;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.StateMachine;
import dev.factd.raft.jraft.ByteLimitedRaftOptions;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.jraft.ReplicatorMonitor;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import dev.factd.raft.rpc.FollowerBatcher;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Peers;
import dev.factd.raft.rpc.TransportNodeOptions;
import dev.factd.raft.storage.Disk;
import dev.factd.raft.storage.FileSnapshotStorage;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.raft.storage.SegmentLogStorage;
import dev.factd.raft.storage.StoredMembers;
import dev.factd.raft.storage.SupersededFiles;
import dev.factd.raft.storage.TermStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the parts of one replica. Runs on the group thread unless a method says otherwise. */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final NodeContext context;
  private final GroupDefinition definition;
  private final GroupThread thread;
  private final Disk disk;
  private final GroupStorage storage;
  private final SegmentLogStorage logStorage;
  private final TermStorage termStorage;
  private final GroupChannel channel;
  private final RaftNode node;
  private final Delivery delivery;
  private final Leadership leadership;
  private final Snapshotter snapshotter;
  private final Applier applier;
  private final RejoinDriver rejoin;
  private final ElectionTrigger elections;
  private final EntryLossMonitor entryLosses;
  private final LogCompactor compactor;
  private final RequestHandler requests;

  /** Opens and verifies the files. See {@link Applier} for {@code epochStarter}. */
  Replica(
      NodeContext context,
      GroupDefinition definition,
      GroupThread thread,
      LongConsumer epochStarter)
      throws IOException {
    this.context = context;
    this.definition = definition;
    this.thread = thread;
    RaftSettings settings = context.settings();
    disk = new Disk(settings.isDiskFull(), thread::fail);
    storage =
        GroupStorage.open(
            disk,
            context.dataDirectory(),
            definition.groupId(),
            settings.getSegmentBytes(),
            definition.isReplaceable(context.nodeId(), settings.override()));
    logStorage = new SegmentLogStorage(storage.log());
    termStorage = new TermStorage(storage.terms());
    channel =
        new GroupChannel(
            definition.groupId(), context.transport(), context.isNodeIgnored(), thread);
    node = new RaftNode(definition.groupId(), context.nodeId());
    delivery = new Delivery(definition, thread, settings.heapBytes());
    leadership = new Leadership(context.nodeId(), node, channel, delivery, thread);
    snapshotter =
        new Snapshotter(context, definition.stateMachine(), storage.snapshots(), delivery, thread);
    applier = new Applier(node, delivery, snapshotter, leadership, thread, epochStarter);
    rejoin =
        new RejoinDriver(
            context,
            definition,
            node,
            channel,
            delivery,
            storage.hasDamagedCopy() && !definition.ignoresDamagedCopies());
    elections = new ElectionTrigger(context.nodeId(), definition, node, rejoin, channel, thread);
    entryLosses =
        new EntryLossMonitor(context, node, channel, leadership.positions.losses, elections);
    SnapshotTransfers transfers =
        new SnapshotTransfers(context, node, storage.snapshots(), thread, this::replaceSnapshot);
    compactor = new LogCompactor(context.nodeId(), node, channel, storage.snapshots());
    requests =
        new RequestHandler(
            node,
            channel,
            rejoin,
            elections,
            transfers,
            compactor,
            new SupersededFiles(
                context.dataDirectory(), definition.groupId(), storage.snapshots()));
  }

  /** Returns whether this is the only replica of its group, and has not evidently lost its data. */
  private boolean mayLeadWithoutRejoin() {
    CommittedMembers known = definition.knownMembers();
    return known.replicaCount() == 1
        && !definition.hasOtherVoter(context.nodeId())
        && !context.settings().override().isActive()
        && (storage.log().getLastLogIndex() > 0
            || (known.position().equals(LogPosition.EMPTY)
                && known.members().learners().isEmpty()));
  }

  /** Loads the snapshot, and starts to rejoin unless {@code isDiskCurrent}. */
  void start(boolean isDiskCurrent) throws IOException, InterruptedException {
    if (storage.snapshots().getCurrent() == null) {
      delivery.reportMembers(definition.knownMembers());
    }
    if (!isDiskCurrent && !mayLeadWithoutRejoin()) {
      // An old or partly copied log may end where this node was the only voter. SOFAJRaft would
      // then elect it without a request that the RPC client could drop.
      termStorage.restrictVotes(
          candidate -> rejoin.mayCampaign() || !candidate.equals(node.getServerId()));
    }
    if (!node.init(createOptions())) {
      throw new IOException("group " + definition.groupId() + " failed to start; see the log");
    }
    node.completeInit();
    rejoin.start(isDiskCurrent);
    thread.execute(this::handleTick);
    thread.repeat(this::handleCompactionTick, context.settings().compactionIntervalMillis());
  }

  void close() throws InterruptedException {
    channel.close();
    node.shutdown();
    node.join();
    logStorage.shutdown();
  }

  /** Makes {@code state} the snapshot that starts {@code epoch}. Call it after {@link #close}. */
  void saveEpochSnapshot(long epoch, StateMachine.Snapshot state) throws IOException {
    storage
        .snapshots()
        .saveSnapshot(
            StoredMembers.encodeSnapshotMeta(
                new LogPosition(epoch, epoch), Peers.toMembership(node.readConfiguration())),
            state::writeTo);
  }

  long readTerm() {
    return node.readState().term();
  }

  void handleFrame(int senderId, Frame frame) {
    if (frame.isResponse()) {
      leadership.learners.handleResponse(senderId, frame);
    } else {
      requests.handleRequest(senderId, frame);
    }
  }

  /**
   * Handles a frame of steady replication, and returns false for one that might wait for the disk
   * or the state machine. An I/O thread that waited would delay the heartbeats of all groups.
   */
  boolean tryHandleWithoutBlocking(int senderId, Frame frame) {
    if (!delivery.isCaughtUp() || !node.hasApplyCapacity()) {
      return false;
    }
    Runnable handler = () -> handleFrame(senderId, frame);
    return switch (frame.message()) {
      case AppendEntriesRequest request ->
          request.getTerm() == requests.getAcceptedTerm()
              && node.tryRunAsFollower(request.getTerm(), request.getPrevLogIndex(), handler);
      case CommitNotice notice ->
          node.tryRunAsFollower(notice.getTerm(), notice.getIndex(), handler);
      // The response to a follower that lags would make the leader read its log.
      case AppendEntriesResponse response
          when response.getSuccess()
              && response.getTerm() == storage.terms().getTerm()
              && channel.getLastIndexOfCall(frame.callId()) >= node.getCommitIndex() -> {
        handler.run();
        yield true;
      }
      default -> false;
    };
  }

  void onPeerDisconnected(int nodeId) {
    channel.failCallsTo(nodeId);
  }

  void onEmptyNode(int nodeId) {
    rejoin.recordEmptyNode(nodeId);
  }

  void onPeerRefused(int nodeId) {
    elections.onProcessEnded(nodeId);
  }

  /** Any thread may call it. */
  GroupThread getThread() {
    return thread;
  }

  /** Any thread may call it. */
  Leadership getLeadership() {
    return leadership;
  }

  /** Any thread may call it. */
  long getSyncWaitNanos() {
    return disk.getLogSyncWaitNanos();
  }

  /** Any thread may call it. */
  long getVotingTerm() {
    return delivery.isCaughtUp()
        ? Math.max(storage.terms().getTerm(), requests.getAcceptedTerm())
        : ConsensusGroup.RECOVERING;
  }

  /** Any thread may call it. */
  Quorum getQuorum() {
    return node.getQuorumTracker().getQuorum();
  }

  /** Any thread may call it. */
  long getAppliedIndex() {
    return delivery.getReportedIndex();
  }

  /** Any thread may call it. */
  String describeRecovery() {
    return delivery.isCaughtUp() ? "" : rejoin.getDescription();
  }

  /** Writes the state in memory again. A restart would discard the log with the damaged file. */
  private void replaceSnapshot() {
    if (snapshotter.requestSnapshot()) {
      LOG.warn("Group {} replaces its damaged snapshot", definition.groupId());
      // SOFAJRaft takes no second snapshot at one index, and each term starts with an entry.
      leadership.replaceTerm(node.readState().term());
    }
  }

  private void handleTick() {
    int tickMillis = context.tickInterval().getMillis(definition.groupId());
    channel.expireCalls();
    ReplicatorMonitor.resumeStalledReplicators(node);

    leadership.learners.onTick();
    leadership.updateOutgoingVoters();
    rejoin.onTick();
    entryLosses.onTick();
    elections.onTick(tickMillis);
    snapshotter.saveEarlyIfDue(node);
    thread.schedule(this::handleTick, tickMillis);
  }

  private void handleCompactionTick() {
    snapshotter.sampleLogGrowth();
    compactor.announceReplicatedIndex();
  }

  private NodeOptions createOptions() {
    NodeOptions options =
        new TransportNodeOptions(
            channel, leadership.followers, leadership.positions, elections::mayCampaign);
    options.setFsm(applier);
    options.setServiceFactory(new StorageFactory());
    options.setInitialConf(Peers.toConfiguration(definition.knownMembers().members()));
    options.setSnapshotUri("enabled");
    options.setSnapshotIntervalSecs(0);
    options.setElectionTimeoutMs(ElectionTrigger.TIMEOUT_MILLIS);
    options.setLeaderLeaseTimeRatio(100);

    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
    options.setSharedTimerPool(true);
    if (BatchLimit.isSmallHeap(context.settings().heapBytes())) {
      options.setRaftOptions(
          new ByteLimitedRaftOptions(
              node,
              context::getMaxCatchUpBytes,
              definition.stateMachine().needsCurrentFollowers()));
    }
    // Storage always syncs, and Frame and EntryCodec carry a CRC32C in place of SOFAJRaft's CRC64.
    RaftOptions raftOptions = options.getRaftOptions();
    raftOptions.setMaxElectionDelayMs(500);
    raftOptions.setElectionHeartbeatFactor(ElectionTrigger.HEARTBEATS_PER_TIMEOUT);
    raftOptions.setMaxBodySize(BatchLimit.selectBytes(context.settings().heapBytes()));
    raftOptions.setMaxAppendBufferSize(4 << 20);
    raftOptions.setMaxReplicatorInflightMsgs(FollowerBatcher.MAX_REQUEST_COUNT);
    raftOptions.setDisruptorBufferSize(2048);
    return options;
  }

  private final class StorageFactory implements JRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      // The earliest call at which the FSMCaller exists. It has applied nothing yet.
      node.getFsmCaller().addLastAppliedLogIndexListener(applier::onAppliedThrough);
      node.installQuorumTracker();
      return logStorage;
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
      return termStorage;
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
      return new FileSnapshotStorage(
          context.nodeId(),
          disk,
          storage.snapshots(),
          this::fetchChunk,
          context.snapshotThrottle());
    }

    private CompletableFuture<ByteBuffer> fetchChunk(
        int nodeId, long index, long offset, int maxBytes) {
      context.chunkPermits().acquireUninterruptibly();
      return channel
          .fetchChunk(nodeId, index, offset, maxBytes)
          .whenComplete((_, _) -> context.chunkPermits().release());
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
      return LogEntryV2CodecFactory.getInstance();
    }
  }
}
