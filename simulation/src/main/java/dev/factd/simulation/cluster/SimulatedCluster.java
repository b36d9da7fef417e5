package dev.factd.simulation.cluster;

import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.core.placement.FeatureLevel;
import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.oracle.History;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The nodes of a simulation, with their network and their replicated logs. */
public final class SimulatedCluster {
  private final Scheduler scheduler;
  private final ClusterSettings settings;
  private final List<MemoryLimit> memoryLimits;
  private final Network network;
  private final SimulatedConsensus consensus;
  private final History history;
  private final DuplicateProcesses duplicates = new DuplicateProcesses(this);
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Integer> initialNodeIds;
  private final List<Integer> memberIds = new ArrayList<>();
  private final Map<Integer, Integer> installedFeatureLevels = new HashMap<>();

  private IntConsumer outdatedBuildHandler = _ -> {};
  private int defaultFeatureLevel = FeatureLevel.MAX_SUPPORTED;
  private int shardCount;
  private int relayFanout = 1;
  private boolean isAutoInit = true;

  /** Starts all nodes with empty disks. */
  public SimulatedCluster(Scheduler scheduler, ClusterSettings settings) {
    this(scheduler, settings, List.of());
  }

  /** Every node reports {@code memoryLimits}, also after a restart. */
  public SimulatedCluster(
      Scheduler scheduler, ClusterSettings settings, List<MemoryLimit> memoryLimits) {
    this.memoryLimits = memoryLimits;
    this.scheduler = scheduler;
    this.settings = settings;
    this.shardCount = settings.shardCount();
    this.initialNodeIds = IntStream.range(0, settings.nodeCount()).boxed().toList();
    this.network = new Network(scheduler);
    this.consensus = new SimulatedConsensus(scheduler, network, settings.raft());
    this.history = new History(scheduler);
    for (int nodeId = 0; nodeId < settings.nodeCount() + settings.spareNodeCount(); nodeId++) {
      startEmptyNode();
    }
    memberIds.addAll(initialNodeIds);
  }

  /** Returns the mutable list of the nodes that are members once all requests are carried out. */
  public List<Integer> getMemberIds() {
    return memberIds;
  }

  public List<SimulatedNode> getMembers() {
    return memberIds.stream().map(this::getNode).toList();
  }

  /** Returns the most shards that any layout has had. */
  public int getShardCount() {
    return shardCount;
  }

  /** Returns the nodes of --nodes, or none for a node that starts with --address. */
  List<Integer> listInitialNodeIds(int nodeId) {
    return initialNodeIds.contains(nodeId) ? initialNodeIds : List.of();
  }

  /** Until a layout is committed, nodes start with --auto-init. */
  boolean isAutoInit() {
    return isAutoInit;
  }

  /** Applies to the nodes that start from now on. */
  public void disableAutoInit() {
    isAutoInit = false;
  }

  void recordLayout(ClusterLayout layout) {
    isAutoInit &= !Layouts.isCommitted(layout);
    shardCount = Math.max(shardCount, layout.getShardsCount());
  }

  /** Returns the newest run of a node, which may have crashed. */
  public SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  public int drawNodeId() {
    return scheduler.getRandom().nextInt(nodes.size());
  }

  public void crashNode(int nodeId) {
    if (getNode(nodeId).getProcess().isRunning()) {
      scheduler.trace(() -> "node " + nodeId + " crashes");
      getNode(nodeId).getProcess().crash();
    }
  }

  /** Starts a node unless it is running. */
  public void startNode(int nodeId) {
    startNode(nodeId, false);
  }

  /** {@code isDiskTrusted} has the effect of --trust-disk on an empty data directory. */
  public void startNode(int nodeId, boolean isDiskTrusted) {
    if (!getNode(nodeId).getProcess().isRunning()) {
      startProcess(nodeId, isDiskTrusted);
    }
  }

  void startProcess(int nodeId, boolean isDiskTrusted) {
    scheduler.trace(() -> "node " + nodeId + " starts");
    nodes.set(
        nodeId, new SimulatedNode(this, nodeId, isDiskTrusted, RecoveryOverride.NONE, List.of()));
  }

  /**
   * Starts a crashed node with --force-members, or with --trust-disk if {@code survivorIds} is
   * empty.
   */
  public void startWithRecoveryFlag(int nodeId, Set<Integer> survivorIds) {
    startWithRecoveryFlag(nodeId, survivorIds, List.of());
  }

  /** Adds --accept-loss unless {@code acceptedLossShards} is empty. */
  public void startWithRecoveryFlag(
      int nodeId, Set<Integer> survivorIds, List<Integer> acceptedLossShards) {
    RecoveryOverride override = consensus.createOverride(survivorIds.isEmpty(), survivorIds);
    scheduler.trace(
        () ->
            "node "
                + nodeId
                + " starts with "
                + override
                + ", acceptedLossShards="
                + acceptedLossShards);
    nodes.set(
        nodeId,
        new SimulatedNode(this, nodeId, override.isDiskTrusted(), override, acceptedLossShards));
  }

  /** The later processes of a node support at most {@code maxFeatureLevel}. */
  public void installBuild(int nodeId, int maxFeatureLevel) {
    installedFeatureLevels.put(nodeId, maxFeatureLevel);
  }

  /** Installs a build on every node, and on those that are added later. */
  public void installBuildEverywhere(int maxFeatureLevel) {
    installedFeatureLevels.clear();
    defaultFeatureLevel = maxFeatureLevel;
  }

  int getInstalledFeatureLevel(int nodeId) {
    return installedFeatureLevels.getOrDefault(nodeId, defaultFeatureLevel);
  }

  /** {@code handler} gets the id of each node that has stopped because it lacks a feature level. */
  public void setOutdatedBuildHandler(IntConsumer handler) {
    outdatedBuildHandler = handler;
  }

  void stopOutdatedNode(int nodeId) {
    crashNode(nodeId);
    outdatedBuildHandler.accept(nodeId);
  }

  /** Gives crashed nodes the disks of a restore. */
  public void installRestoredDisks(Map<Integer, Disk> disks) {
    disks.forEach(consensus::replaceDisk);
  }

  /** Starts a node with an empty disk, and returns its id, which is the next unused one. */
  public int startEmptyNode() {
    int nodeId = nodes.size();
    nodes.add(new SimulatedNode(this, nodeId, false, RecoveryOverride.NONE, List.of()));
    return nodeId;
  }

  /** Returns whether a node runs, and has caught up in every group of which it is a member. */
  public boolean hasNodeCaughtUp(int nodeId) {
    return getNode(nodeId).hasCaughtUp() && consensus.hasCaughtUpInAllGroups(nodeId);
  }

  int getRelayFanout() {
    return relayFanout;
  }

  public void setRelayFanout(int relayFanout) {
    this.relayFanout = relayFanout;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public List<MemoryLimit> getMemoryLimits() {
    return memoryLimits;
  }

  public Network getNetwork() {
    return network;
  }

  public SimulatedConsensus getConsensus() {
    return consensus;
  }

  public DuplicateProcesses getDuplicates() {
    return duplicates;
  }

  public History getHistory() {
    return history;
  }
}
