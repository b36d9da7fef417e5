package dev.factd.simulation.cluster;

import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.node.Node;
import dev.factd.core.placement.FeatureLevel;
import dev.factd.core.placement.Layouts;
import dev.factd.core.table.MemorySize;
import dev.factd.core.table.WorkCounter;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.CpuReport;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.Limits;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.consensus.SimulatedDrive;
import dev.factd.simulation.oracle.NodeProbe;
import dev.factd.simulation.oracle.RecordingNode;
import dev.factd.simulation.oracle.RootLogRecorder;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.SimulatedProcess;
import dev.factd.simulation.runtime.TimingModel;
import dev.factd.transport.Lane;
import dev.factd.transport.incarnation.IncarnationTable;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of the production {@link Node}, from its start to its crash. */
public final class SimulatedNode implements Environment, NodeProbe {
  private final SimulatedCluster cluster;
  private final int nodeId;
  private final int maxFeatureLevel;
  private final SimulatedProcess process;
  private final SimulatedDrive drive;
  private final SimulatedProcess.Loop nodeLoop;
  private final SimulatedProcess.Loop connectionLoop;
  private final List<SimulatedProcess.Loop> shardLoops;
  private Function<MemorySize, List<MemoryLimit>> memoryModel;
  private final ConsensusFactory consensusFactory;
  private final IncarnationTable incarnations;
  private final Node node;
  private final NodeApi recordingApi;
  private List<Integer> peerIds = List.of();
  private LongSupplier diskWaitSupplier = () -> 0;
  private boolean hasLostEntries;
  private int maxMessageBytes = Integer.MAX_VALUE;
  private long wakeupDelayNanos;
  private CpuReport cpuReport = CpuReport.getDefaultInstance();

  // The replica that this run opened. It is kept after a removed node has destroyed it.
  private @Nullable Replica rootReplica;

  SimulatedNode(
      SimulatedCluster cluster,
      int nodeId,
      boolean isDiskTrusted,
      RecoveryOverride override,
      List<Integer> acceptedLossShards) {
    ClusterSettings settings = cluster.getSettings();
    this.cluster = cluster;
    this.nodeId = nodeId;
    memoryModel = _ -> cluster.getMemoryLimits();
    process =
        new SimulatedProcess(cluster.getScheduler(), "node " + nodeId, settings.maxClockDrift());
    process.setErrorHandler(this::handleError);
    maxFeatureLevel = cluster.getInstalledFeatureLevel(nodeId);
    nodeLoop = process.createLoop("node loop");
    connectionLoop = process.createLoop("connection loop");
    incarnations = cluster.getDuplicates().createIncarnationTable(nodeId, connectionLoop);
    cluster.getNetwork().attachNode(nodeId, connectionLoop, incarnations);
    shardLoops =
        IntStream.range(0, settings.shardLoopCount())
            .mapToObj(index -> process.createLoop("shard loop " + index))
            .toList();
    drive = new SimulatedDrive(cluster.getScheduler());
    consensusFactory =
        RootLogRecorder.wrapFactory(
            cluster
                .getConsensus()
                .createFactory(nodeId, process, drive, override, this::recordReplica),
            cluster.getHistory());
    node =
        new Node(
            settings.createNodeConfig(
                nodeId,
                cluster.listInitialNodeIds(nodeId),
                isDiskTrusted,
                override.survivors(),
                acceptedLossShards,
                cluster.isAutoInit()),
            this);
    recordingApi = new RecordingNode(node, this, cluster.getHistory());
    node.start();
  }

  /** Returns the API whose calls the oracle checks. Requests must be well formed. */
  public NodeApi getRecordingApi() {
    return recordingApi;
  }

  /** Returns the API without the oracle. */
  public Node getApi() {
    return node;
  }

  /** Returns the loop that stands for the threads of client connections. */
  public SimulatedProcess.Loop getConnectionLoop() {
    return connectionLoop;
  }

  @Override
  public SimulatedProcess.Loop getNodeLoop() {
    return nodeLoop;
  }

  @Override
  public SimulatedProcess.Loop getShardLoop(int shard) {
    return shardLoops.get(shard % shardLoops.size());
  }

  public SimulatedDrive getDrive() {
    return drive;
  }

  /** Makes the node report that its disk hangs from now on. Its replicas are not affected. */
  public void reportDiskStall() {
    long startNanos = nodeLoop.getNanoTime();
    diskWaitSupplier = () -> nodeLoop.getNanoTime() - startNanos;
  }

  /** Makes the node report disk operations of {@code durationNanos} that overlap by half. */
  public void reportSlowDisk(long durationNanos) {
    diskWaitSupplier =
        () -> durationNanos / 2 + Math.floorMod(nodeLoop.getNanoTime(), durationNanos / 2);
  }

  public void endDiskStall() {
    diskWaitSupplier = () -> 0;
  }

  /** Makes the node report a step-down for lost entries. Its Raft replicas are not affected. */
  public void reportLostEntries(boolean isReported) {
    hasLostEntries = isReported;
  }

  /** Drops the node's larger messages, except those of Raft. */
  public void setMaxMessageBytes(int byteCount) {
    maxMessageBytes = byteCount;
  }

  /** Makes the node report this load. Its loops are not affected. */
  public void setCpuReport(CpuReport report) {
    cpuReport = report;
  }

  /** Makes the node batch its work as if its threads waited this long for a core. */
  public void setWakeupDelay(long delayNanos) {
    wakeupDelayNanos = delayNanos;
  }

  @Override
  public long measureWakeupDelayNanos() {
    return wakeupDelayNanos;
  }

  @Override
  public CpuReport getCpuReport() {
    return cpuReport;
  }

  @Override
  public long getFenceCount() {
    return incarnations.getFenceCount();
  }

  @Override
  public long getDiskWaitNanos() {
    return Math.max(drive.getWaitNanos(), diskWaitSupplier.getAsLong());
  }

  @Override
  public boolean hasLostEntries() {
    return hasLostEntries || cluster.getNetwork().isLaneDisconnected(nodeId, nodeId, Lane.BULK);
  }

  @Override
  public ConsensusFactory getConsensusFactory() {
    return consensusFactory;
  }

  private void recordReplica(Replica replica) {
    if (replica.getGroupId() == SimulatedConsensus.ROOT_GROUP_ID) {
      rootReplica = replica;
    }
  }

  @Override
  public void sendMessage(int receiverId, PeerMessage message) {
    cluster.getScheduler().tracePeerMessage(() -> nodeId + " -> " + receiverId + " " + message);
    if (message.getSerializedSize() > Limits.MAX_MESSAGE_BYTES) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "the transport would drop a %s message of %d bytes",
              message.getMessageCase(),
              message.getSerializedSize()));
    }
    if (!incarnations.equals(cluster.getNetwork().getIncarnations(nodeId))) {
      return; // A client has called a suspended process.
    }
    // The transport also reaches a node that has connected to this one.
    if (!peerIds.contains(receiverId) && !cluster.getNode(receiverId).peerIds.contains(nodeId)) {
      return;
    }
    if (message.getSerializedSize() > maxMessageBytes
        || (message.hasSync()
            && cluster.getNetwork().isLaneDisconnected(nodeId, receiverId, Lane.BARRIER))) {
      return;
    }
    cluster.getScheduler().getTiming().recordPeerMessage(nodeId, receiverId, message);
    cluster
        .getNetwork()
        .sendMessage(
            nodeId,
            receiverId,
            Network.PEER_CHANNEL,
            () -> cluster.getNode(receiverId).deliverMessage(nodeId, message));
  }

  private void deliverMessage(int senderId, PeerMessage message) {
    EventLoop loop = message.hasSync() ? nodeLoop : connectionLoop;
    loop.execute(() -> node.receiveMessage(senderId, message));
  }

  @Override
  public void updateLayout(ClusterLayout layout) {
    cluster.recordLayout(layout);
    peerIds = Layouts.listNodeIds(layout);
    cluster.getConsensus().saveLayout(nodeId, layout);
    if (Layouts.isFormerNode(layout, nodeId)) {
      cluster.getScheduler().schedule(Scheduler.MILLISECOND, this::exitProcess);
    }
  }

  private void exitProcess() {
    if (process.isRunning()) {
      cluster.crashNode(nodeId);
    }
  }

  @Override
  public ClusterLayout getSavedLayout() {
    return cluster.getConsensus().getSavedLayout(nodeId);
  }

  @Override
  public boolean hasRootLog() {
    return cluster.getConsensus().hasRootEntry(nodeId);
  }

  @Override
  public int getMaxFeatureLevel() {
    return maxFeatureLevel;
  }

  private void handleError(RuntimeException error) {
    if (!(error instanceof FeatureLevel.OutdatedBuildException)) {
      throw error;
    }
    cluster.stopOutdatedNode(nodeId);
  }

  @Override
  public NoticeLog createNoticeLog(int shard) {
    return new MemoryNoticeLog();
  }

  /** A small fanout gives the small clusters of random simulations several levels of relays. */
  @Override
  public int getRelayFanout() {
    return cluster.getScheduler().getTiming() instanceof TimingModel.Randomized
        ? cluster.getRelayFanout()
        : Environment.super.getRelayFanout();
  }

  /** Runs each task at once, outside of the budget of the calling one. */
  @Override
  public Executor getBackgroundExecutor() {
    return WorkCounter::measureSteps;
  }

  @Override
  public long getRandomSeed() {
    return cluster.getScheduler().getRandom().nextLong();
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public int getShardCount() {
    return cluster.getSettings().shardCount();
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public boolean isInMinoritySince(long timeNanos) {
    return matchesRootMajority(
        timeNanos,
        voter ->
            isPathDownSince(voter, nodeId, Network.PEER_CHANNEL, timeNanos)
                || isPathDownSince(nodeId, voter, Network.PEER_CHANNEL, timeNanos));
  }

  @Override
  public boolean isUnreachableSince(long timeNanos) {
    return matchesRootMajority(timeNanos, voter -> isRootLinkDownSince(voter, nodeId, timeNanos));
  }

  @Override
  public boolean isUnableToSendSince(long timeNanos) {
    return matchesRootMajority(timeNanos, voter -> isRootLinkDownSince(nodeId, voter, timeNanos));
  }

  /** Either channel can carry a root entry, or tell a node which revisions are stable. */
  private boolean isRootLinkDownSince(int senderId, int receiverId, long timeNanos) {
    return isPathDownSince(senderId, receiverId, Network.PEER_CHANNEL, timeNanos)
        && isPathDownSince(senderId, receiverId, SimulatedConsensus.ROOT_GROUP_ID, timeNanos);
  }

  /** A third node can carry a request or an entry around one cut link. */
  private boolean isPathDownSince(int senderId, int receiverId, int channel, long timeNanos) {
    Network network = cluster.getNetwork();
    return IntStream.range(0, cluster.getNodes().size())
        .allMatch(
            viaId ->
                network.isLinkDownSince(senderId, viaId, channel, timeNanos)
                    || network.isLinkDownSince(viaId, receiverId, channel, timeNanos));
  }

  /** Returns whether the voters that do not match form no majority, in any recent configuration. */
  private boolean matchesRootMajority(long timeNanos, Predicate<Integer> otherVoterFilter) {
    return cluster.getConsensus().listRootVoterSetsSince(timeNanos).stream()
        .allMatch(
            voters ->
                2
                        * voters.stream()
                            .filter(voter -> voter != nodeId)
                            .filter(otherVoterFilter)
                            .count()
                    >= voters.size());
  }

  @Override
  public boolean hasCaughtUp() {
    return rootReplica != null && rootReplica.hasEverCaughtUp();
  }

  /** {@code model} returns the node's limits for the size of its tables. */
  public void setMemoryModel(Function<MemorySize, List<MemoryLimit>> model) {
    memoryModel = model;
  }

  @Override
  public List<MemoryLimit> measureMemory(MemorySize tableSize) {
    return memoryModel.apply(tableSize);
  }
}
