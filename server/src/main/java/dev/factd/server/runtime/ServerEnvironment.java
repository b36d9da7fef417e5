package dev.factd.server.runtime;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.PeerFilter;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.CpuReport;
import dev.factd.core.wire.HealthReport;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.Degradation;
import dev.factd.protocol.NodeInfo;
import dev.factd.raft.RaftHost;
import dev.factd.raft.storage.DiskOperations;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.transport.Lane;
import dev.factd.transport.PeerTransport;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real threads, network and disk behind a node's state machines. Thread-safe. */
public final class ServerEnvironment implements Environment {
  private static final Logger LOG = LoggerFactory.getLogger(ServerEnvironment.class);

  /** Larger messages use the bulk lane, so that they cannot delay votes and heartbeats. */
  private static final int MAX_CONTROL_MESSAGE_BYTES = 64 << 10;

  /**
   * A forwarded lookup passes through the node loop at both ends, so the barrier lane saves three
   * thread wake-ups. That lane ignores the flush interval. See journal/lookup-path.md.
   */
  private static final int MAX_BARRIER_LANE_LOOKUP_BYTES = 4 << 10;

  /** The root leader's node thread limits the rate of writes, so other threads parse batches. */
  private static final int MAX_ROOT_LINK_MESSAGE_BYTES = 512;

  /**
   * A connection to each shard thread of a peer saves a hand-off, but each connection sends a
   * packet in every flush interval. In a larger cluster, shard messages share the packets of the
   * control lane. See journal/remote-inputs.md.
   */
  private static final int MAX_SHARD_LINK_NODE_COUNT = 11;

  private static final int MAX_INLINE_REPLY_BYTES = 4 << 20;
  private static final int REVERT_REPORT_FEATURE_LEVEL = 1;
  private static final int CHANNEL = PeerTransport.FIRST_CHANNEL;

  private final EventLoops loops;
  private final PeerTransport transport;
  private final RaftHost consensus;
  private final LayoutFile layoutFile;
  private final PeerFilter peerFilter;
  private final Runnable removalHandler;
  private final Path scratchDirectory;
  private final int relayFanout;
  private final MemoryMonitor memoryMonitor = new MemoryMonitor();
  private final CpuMonitor cpuMonitor;
  private final AtomicLong noticeLogCount = new AtomicLong();
  private final AtomicLong freeNoticeBufferBytes =
      new AtomicLong(Runtime.getRuntime().maxMemory() / 32);
  private final long randomSeed = new SecureRandom().nextLong();
  private volatile boolean isPaced;
  private volatile boolean usesShardLinks;

  /** {@code removalHandler} runs on the node loop when this node is no longer a member. */
  public ServerEnvironment(
      EventLoops loops,
      PeerTransport transport,
      RaftHost consensus,
      LayoutFile layoutFile,
      Set<Integer> survivorIds,
      Path scratchDirectory,
      int relayFanout,
      Runnable removalHandler) {
    this.relayFanout = relayFanout;
    this.layoutFile = layoutFile;
    this.peerFilter = new PeerFilter(survivorIds, layoutFile.getLoadedLayout());
    this.removalHandler = removalHandler;
    this.loops = loops;
    this.cpuMonitor = new CpuMonitor(loops);
    this.transport = transport;
    transport.setGroupThreads(loops.getShardThreads());
    this.consensus = consensus;
    this.scratchDirectory = scratchDirectory;
  }

  /** Delivers the messages of other nodes to {@code node}, on the thread that read them. */
  public void deliverMessagesTo(NodeApi node) {
    transport.setHandler(
        CHANNEL,
        (senderId, payload) -> {
          if (isLargeReply(payload)) {
            getBackgroundExecutor().execute(() -> deliverLargeReply(node, senderId, payload));
            return;
          }
          PeerMessage message = parseMessage(payload);
          FatalErrors.runOrHalt(() -> node.receiveMessage(senderId, message));
        });
  }

  /** The decoding of a large explanation would delay the heartbeats on the reading thread. */
  private static boolean isLargeReply(byte[] payload) {
    return payload.length > MAX_INLINE_REPLY_BYTES
        && WireFormat.getTagFieldNumber(payload[0]) == PeerMessage.SHARD_REPLY_FIELD_NUMBER;
  }

  private static void deliverLargeReply(NodeApi node, int senderId, byte[] payload) {
    PeerMessage message = parseMessage(payload);
    // The message caches its size, which the node loop needs.
    var _ = message.getSerializedSize();
    FatalErrors.runOrHalt(() -> node.receiveMessage(senderId, message));
  }

  private static PeerMessage parseMessage(byte[] payload) {
    try {
      return PeerMessage.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new DecoderException(e);
    }
  }

  @Override
  public EventLoop getNodeLoop() {
    return loops.getNodeLoop();
  }

  @Override
  public EventLoop getShardLoop(int shard) {
    return loops.getShardLoop(shard);
  }

  @Override
  public ConsensusFactory getConsensusFactory() {
    return consensus;
  }

  @Override
  public void sendMessage(int nodeId, PeerMessage message) {
    Lane lane = selectLane(message);
    if (message.hasShardMessage() && lane == Lane.CONTROL && usesShardLinks) {
      int groupId = LeaderDirectory.getGroupId(message.getShardMessage().getTargetShard());
      transport.sendToGroup(nodeId, groupId, lane, CHANNEL, message.toByteArray());
    } else if ((message.hasWrites() || message.hasRepairReport())
        && message.getSerializedSize() <= MAX_ROOT_LINK_MESSAGE_BYTES) {
      transport.sendToGroup(
          nodeId, LeaderDirectory.ROOT_GROUP, lane, CHANNEL, message.toByteArray());
    } else {
      transport.send(nodeId, lane, CHANNEL, message.toByteArray());
    }
  }

  @Override
  public void setFlushInterval(long intervalNanos) {
    isPaced = intervalNanos > 0;
    transport.setFlushInterval(intervalNanos);
  }

  @Override
  public long measureWakeupDelayNanos() {
    return loops.measureWakeupDelayNanos();
  }

  private Lane selectLane(PeerMessage message) {
    boolean isLookup = message.getShardRequest().hasLookup() || message.getShardReply().hasLookup();
    if (message.hasSync()
        || (isLookup && !isPaced && message.getSerializedSize() <= MAX_BARRIER_LANE_LOOKUP_BYTES)) {
      return Lane.BARRIER;
    }
    return message.getSerializedSize() <= MAX_CONTROL_MESSAGE_BYTES ? Lane.CONTROL : Lane.BULK;
  }

  @Override
  public void updateLayout(ClusterLayout layout) {
    usesShardLinks = layout.getNodesCount() <= MAX_SHARD_LINK_NODE_COUNT;
    transport.getClusterUid().learnValue(layout.getClusterUid());
    transport.setPeerAddresses(
        layout.getNodesList().stream().collect(toMap(NodeInfo::getId, NodeInfo::getPeerAddress)));
    consensus.ignoreNodes(nodeId -> peerFilter.isIgnored(layout, nodeId));
    transport.getIncarnations().setFormerNodeIds(Layouts.getFormerNodeIds(layout));
    if (layout.getFeatureLevel() >= REVERT_REPORT_FEATURE_LEVEL) {
      transport.enableRevertReports();
    }
    layoutFile.saveLayout(layout);
    if (Layouts.isFormerNode(layout, transport.getNodeId())) {
      removalHandler.run();
    }
  }

  @Override
  public ClusterLayout getSavedLayout() {
    return layoutFile.getLoadedLayout();
  }

  @Override
  public boolean hasRootLog() {
    try {
      return GroupStorage.hasIntactLog(layoutFile.getDirectory(), LeaderDirectory.ROOT_GROUP);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Set<Integer> listForeignNodeIds() {
    return transport.getClusterUid().listForeignNodeIds();
  }

  @Override
  public NoticeLog createNoticeLog(int shard) {
    return new BufferedNoticeLog(
        new FileNoticeLog(
            scratchDirectory,
            "notices-" + shard + "-" + noticeLogCount.getAndIncrement(),
            FileNoticeLog.DEFAULT_SEGMENT_BYTES),
        BufferedNoticeLog.DEFAULT_BUFFER_BYTES,
        freeNoticeBufferBytes);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return ForkJoinPool.commonPool();
  }

  @Override
  public long getFenceCount() {
    return transport.getIncarnations().getFenceCount();
  }

  @Override
  public long getSyncWaitNanos() {
    return consensus.getSyncWaitNanos();
  }

  @Override
  public long getDiskWaitNanos() {
    return DiskOperations.getWaitNanos();
  }

  @Override
  public boolean hasLostEntries() {
    return consensus.hasLostEntries() || transport.isLosingLargeFrames();
  }

  @Override
  public List<Integer> listRelayedNodeIds() {
    return transport.listRelayedNodeIds();
  }

  @Override
  public int getCpuContentionPercent() {
    return cpuMonitor.getContentionPercent();
  }

  @Override
  public CpuReport getCpuReport() {
    return cpuMonitor.getReport();
  }

  @Override
  public void onLeaderPlan(String description) {
    LOG.info("{}", description);
  }

  @Override
  public void onDegradationChange(HealthReport report) {
    if (report.getDegradation() == Degradation.DEGRADATION_NONE) {
      LOG.info("This node is healthy again, and accepts leaderships");
    } else {
      LOG.warn(
          "This node hands over its leaderships because of {}: round trip {} us, log sync {} us, {} workers, {}% of the CPU time taken by other processes",
          report.getDegradation(),
          report.getRoundTripMicros(),
          report.getSyncMicros(),
          report.getWorkerCount(),
          report.getCpuContentionPercent());
    }
  }

  @Override
  public int getRelayFanout() {
    return relayFanout;
  }

  @Override
  public long getRandomSeed() {
    return randomSeed;
  }

  @Override
  public List<MemoryLimit> measureMemory(MemorySize tableSize) {
    return memoryMonitor.measureMemory(tableSize);
  }

  /** Returns the off-heap memory that is free now. Any thread may call this. */
  public long getOffHeapHeadroomBytes() {
    return memoryMonitor.getOffHeapHeadroomBytes();
  }
}
