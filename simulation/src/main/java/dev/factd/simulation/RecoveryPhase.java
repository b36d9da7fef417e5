package dev.factd.simulation;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ReplicaStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.oracle.RecoveryChecker;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a converged cluster lose writes, and recovers it with --force-members or --trust-disk. The
 * survivors lag behind a partition, or restart from old copies of their disks.
 */
final class RecoveryPhase {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedConsensus consensus;
  private final ClientTransport transport;
  private final Convergence convergence;
  private final RandomGraph graph;
  private final RecoveryChecker checker;
  private final Writer writer;
  private final Set<Integer> survivorIds = new TreeSet<>();
  private final List<Integer> lostNodeIds;
  private boolean isForced;
  private boolean hasLayoutChanged;
  private int damagedDiskCount;
  private int writeCount;
  private int lostWriteCount;
  private boolean isReading;

  RecoveryPhase(
      SimulatedCluster cluster,
      ClientTransport transport,
      Convergence convergence,
      Catalog catalog,
      RandomGraph graph) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.consensus = cluster.getConsensus();
    this.transport = transport;
    this.convergence = convergence;
    this.graph = graph;
    this.checker = new RecoveryChecker(cluster.getHistory(), catalog);
    this.writer = new Writer(cluster, transport);
    this.isForced = scheduler.drawBoolean(0.6);
    this.lostNodeIds = new ArrayList<>(cluster.getMemberIds());
    Collections.shuffle(lostNodeIds, scheduler.getRandom());
    // With --trust-disk, the lost nodes are a minority of every group, and return.
    int maxLostCount =
        scheduler
            .getRandom()
            .nextInt(isForced ? lostNodeIds.size() : cluster.getSettings().replicaCount() / 2 + 1);
    while (lostNodeIds.size() > maxLostCount || !hasSurvivorInEveryGroup()) {
      survivorIds.add(lostNodeIds.removeLast());
    }
  }

  /** Returns the number of acknowledged writes that the recovery has lost. */
  int run() {
    scheduler.trace(() -> "recovery of " + survivorIds + ", isForced=" + isForced);
    loseWrites();
    try {
      recoverAndConverge();
    } catch (Invariant.Stall stall) {
      // A move or a split can leave a shard without a survivor. It then waits for --accept-loss.
      if (!hasLayoutChanged
          || convergence.fetchStatuses().stream().noneMatch(RecoveryPhase::hasLostShard)) {
        throw stall;
      }
    } finally {
      // A violation of safety is reported in place of a stall.
      checker.checkHistory();
    }
    return lostWriteCount;
  }

  private void recoverAndConverge() {
    recoverSurvivors();
    Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        lostWriteCount == 0
            || !isForced
            || hasLayoutChanged
            || damagedDiskCount > cluster.getSettings().replicaCount() / 2,
        () -> "--force-members has lost a write that a survivor had");
    if (!isForced && hasLayoutChanged && !becomesReady()) {
      // Old disks from a move or a split may lack most replicas of a group.
      List<String> details = listRecoveryDetails();
      Invariant.CLUSTER_CONVERGES.checkProgress(
          details.stream().anyMatch(detail -> detail.contains("--force-members")),
          () -> "--trust-disk does not finish, and no status names a remedy: " + details);
      isForced = true;
      survivorIds.addAll(lostNodeIds);
      checker.checkHistory();
      crashAllNodes();
      recoverSurvivors();
    }
    sendWritesFor(scheduler.drawBoolean(0.5) ? 0 : SECOND);
    isReading = false;
    convergence.waitUntilReady();
    addReplacements();
    convergence.waitForPlacement();
    convergence.waitForState(checker.getExpectedState(), checker::listKeysWithoutNotice);
  }

  private boolean becomesReady() {
    long endNanos = scheduler.getTimeNanos() + 15 * SECOND;
    while (!convergence.findUnreadyNodes().isEmpty() && scheduler.getTimeNanos() < endNanos) {
      scheduler.runFor(100 * MILLISECOND);
    }
    return scheduler.getTimeNanos() < endNanos;
  }

  private List<String> listRecoveryDetails() {
    return convergence.fetchStatuses().stream()
        .flatMap(
            status ->
                Stream.concat(
                    Stream.of(status.getRoot()),
                    status.getShardsList().stream().map(ShardStatus::getReplica)))
        .map(ReplicaStatus::getRecoveryDetail)
        .toList();
  }

  private static boolean hasLostShard(NodeStatus status) {
    return status.getTopology().getLostShardsCount() > 0
        || status.getShardsList().stream()
            .anyMatch(
                shard ->
                    shard
                        .getReplica()
                        .getRecoveryDetail()
                        .contains("no node that --force-members lists has a log"));
  }

  private boolean hasSurvivorInEveryGroup() {
    return IntStream.rangeClosed(0, cluster.getShardCount())
        .noneMatch(
            groupId ->
                Collections.disjoint(consensus.getCommittedMembers(groupId).voters(), survivorIds));
  }

  /** Ends with all nodes down. */
  private void loseWrites() {
    long durationNanos = scheduler.drawLogUniform(20 * MILLISECOND, 2 * SECOND);
    if (scheduler.drawBoolean(0.3)) {
      int nodeId = cluster.startEmptyNode();
      survivorIds.add(nodeId);
      scheduleWithin(durationNanos, () -> sendMembershipChange(createAddition(nodeId)));
    }
    Map<Integer, Disk> oldDisks = new TreeMap<>();
    for (int nodeId : survivorIds) {
      if (scheduler.drawBoolean(0.7)) {
        scheduleWithin(durationNanos, () -> oldDisks.put(nodeId, consensus.copyDisk(nodeId)));
      }
    }
    if (scheduler.drawBoolean(0.5)) {
      scheduleWithin(durationNanos, this::isolateSurvivors);
    }
    if (scheduler.drawBoolean(0.3)) {
      ChangeMembershipRequest split =
          ChangeMembershipRequest.newBuilder().setShardCount(cluster.getShardCount() + 1).build();
      scheduleWithin(durationNanos, () -> sendMembershipChange(split));
    }
    long endNanos = scheduler.getTimeNanos() + durationNanos;
    while (scheduler.getTimeNanos() < endNanos) {
      sendWrite(endNanos);
    }
    crashAllNodes();
    cluster.getNetwork().dropMessages(Network.Filter.NONE);
    oldDisks.forEach(consensus::replaceDisk);
    damagedDiskCount = oldDisks.size() + lostNodeIds.size();
    // --force-members lists only nodes that have data.
    survivorIds.removeIf(
        nodeId -> isForced && !consensus.hasLog(nodeId, SimulatedConsensus.ROOT_GROUP_ID));
  }

  private void sendMembershipChange(ChangeMembershipRequest request) {
    hasLayoutChanged = true;
    transport.sendCall(drawMemberId(), api -> api.changeMembership(request), _ -> {});
  }

  private void crashAllNodes() {
    isReading = false;
    IntStream.range(0, cluster.getNodes().size()).forEach(cluster::crashNode);
    // No message outlasts this, as none outlasts its connection.
    scheduler.runFor(500 * MILLISECOND);
    checker.recordCrash();
  }

  private void isolateSurvivors() {
    // A short dead node timeout moves replicas away from the survivors.
    hasLayoutChanged |= cluster.getSettings().spareNodeCount() > 0;
    boolean dropsAllChannels = scheduler.drawBoolean(0.5);
    int onlyChannel = scheduler.getRandom().nextInt(cluster.getShardCount() + 1);
    cluster
        .getNetwork()
        .dropMessages(
            (senderId, receiverId, channel) ->
                survivorIds.contains(senderId) != survivorIds.contains(receiverId)
                    && (dropsAllChannels || channel == onlyChannel));
  }

  private void recoverSurvivors() {
    startSurvivors();
    if (scheduler.drawBoolean(0.3)) {
      // The operator repeats an interrupted recovery.
      scheduler.runFor(scheduler.drawLogUniform(10 * MILLISECOND, 3 * SECOND));
      checker.checkHistory();
      crashAllNodes();
      startSurvivors();
    }
    for (int count = scheduler.getRandom().nextInt(6); count > 0; count--) {
      scheduleWithin(3 * SECOND, this::startElection);
    }
    if (isForced) {
      cluster.getMemberIds().retainAll(survivorIds);
    }
    isReading = true;
    scheduler.repeatWhile(() -> isReading, 20 * MILLISECOND, this::sendLookup);
    for (int nodeId : isForced ? List.<Integer>of() : lostNodeIds) {
      scheduler.runFor(scheduler.drawLogUniform(10 * MILLISECOND, 4 * SECOND));
      cluster.startNode(nodeId);
    }
    lostWriteCount = checker.checkRecoveredEvidence(fetchEvidence());
    // The recovery may have lost the addition of a node.
    survivorIds.stream()
        .filter(nodeId -> !cluster.getMemberIds().contains(nodeId))
        .toList()
        .forEach(this::addNode);
  }

  private void startSurvivors() {
    for (int nodeId : survivorIds) {
      scheduler.runFor(scheduler.drawLogUniform(MILLISECOND, 500 * MILLISECOND));
      cluster.startWithRecoveryFlag(nodeId, isForced ? survivorIds : Set.of());
    }
  }

  private void startElection() {
    List<Replica> replicas = consensus.getReplicas();
    if (!replicas.isEmpty()) {
      scheduler.drawElement(replicas).startElection();
    }
  }

  private GetResponse fetchEvidence() {
    GetRequest request =
        GetRequest.newBuilder()
            .addAllKeys(
                IntStream.range(0, writeCount).mapToObj(RecoveryChecker::getMarkerKey).toList())
            .addAllKeys(graph.getEvidenceKeys())
            .build();
    CompletableFuture<GetResponse> response = new CompletableFuture<>();
    transport.retryCall(api -> api.getEvidence(request), response::complete);
    convergence.waitForCalls();
    return response.join();
  }

  private void addReplacements() {
    while (cluster.getMemberIds().size() < cluster.getSettings().replicaCount()) {
      addNode(cluster.startEmptyNode());
    }
  }

  private void addNode(int nodeId) {
    transport.retryCall(api -> api.changeMembership(createAddition(nodeId)), _ -> {});
    convergence.waitForCalls();
    cluster.getMemberIds().add(nodeId);
  }

  private static ChangeMembershipRequest createAddition(int nodeId) {
    return ChangeMembershipRequest.newBuilder()
        .setAdd(ClusterSettings.createNodeInfo(nodeId))
        .build();
  }

  private void sendWritesFor(long durationNanos) {
    for (long endNanos = scheduler.getTimeNanos() + durationNanos;
        scheduler.getTimeNanos() < endNanos; ) {
      Invariant.CLUSTER_CONVERGES.checkProgress(
          sendWrite(endNanos + 90 * SECOND), () -> "a write gets no response after the recovery");
    }
  }

  /**
   * Repeats one write until it has a response, and returns false if {@code endNanos} comes first.
   */
  private boolean sendWrite(long endNanos) {
    WriteRequest.Builder builder =
        WriteRequest.newBuilder()
            .addChanges(Writer.createPut(RecoveryChecker.getMarkerKey(writeCount++), 0));
    for (String key : new TreeSet<>(List.of(graph.drawEvidenceKey(), graph.drawEvidenceKey()))) {
      builder.addChanges(
          scheduler.drawBoolean(0.1)
              ? Change.newBuilder().setDeleteEvidence(key).build()
              : Writer.createPut(key, scheduler.getRandom().nextInt(8)));
    }
    WriteRequest request = writer.assignWriteId(builder);
    CompletableFuture<WriteResponse> response = new CompletableFuture<>();
    while (!response.isDone() && scheduler.getTimeNanos() < endNanos) {
      transport.sendCall(drawMemberId(), api -> api.write(request), response::complete);
      scheduler.runUntil(response::isDone, 200 * MILLISECOND);
    }
    scheduler.runFor(scheduler.drawExponential(30 * MILLISECOND));
    return response.isDone();
  }

  private void sendLookup() {
    LookupRequest.Builder request =
        LookupRequest.newBuilder().setWaitMs(scheduler.drawElement(List.of(0, 0, 100)));
    IntStream.range(0, 5).forEach(_ -> request.addKeys(graph.drawFactKey()));
    transport.sendLookup(drawMemberId(), request.build(), (_, _) -> {});
  }

  private int drawMemberId() {
    return scheduler.drawElement(cluster.getMemberIds());
  }

  private void scheduleWithin(long durationNanos, Runnable action) {
    scheduler.schedule(scheduler.getRandom().nextLong(durationNanos), action);
  }
}
