package dev.factd.simulation;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.core.root.LeaderDirectory;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ReplicaStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Workload;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.oracle.RecoveryChecker;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a converged cluster lose writes, and recovers it with --force-members, --trust-disk or
 * 'factd node trust-disks'. The survivors lag behind a partition, or restart from old copies of
 * their disks. A shard that has lost its facts is given up with --accept-loss.
 */
final class RecoveryPhase {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedConsensus consensus;
  private final ClientTransport transport;
  private final Convergence convergence;
  private final Workload workload;
  private final RecoveryLoad load;
  private final RecoveryChecker checker;
  private final Set<Integer> survivorIds = new TreeSet<>();
  private final List<Integer> lostNodeIds;
  private final int shardCount;
  private boolean isForced;
  private boolean usesTrustCommand;
  private long commandClockMicros;
  private boolean hasLayoutChanged;
  private int damagedDiskCount;
  private List<Integer> acceptedLossShards = List.of();

  RecoveryPhase(
      SimulatedCluster cluster,
      ClientTransport transport,
      Convergence convergence,
      Workload workload,
      RecoveryLoad load) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.consensus = cluster.getConsensus();
    this.transport = transport;
    this.convergence = convergence;
    this.workload = workload;
    this.load = load;
    this.checker = load.getChecker();
    this.shardCount = convergence.fetchTopology().getShardsCount();
    // After an earlier recovery, only a group's leader tells its voters.
    convergence.waitForPlacement();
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
    usesTrustCommand = !isForced && !lostNodeIds.isEmpty() && scheduler.drawBoolean(0.6);
  }

  void run() {
    scheduler.trace(
        () ->
            "recovery of "
                + survivorIds
                + ", isForced="
                + isForced
                + ", usesTrustCommand="
                + usesTrustCommand);
    loseWrites();
    OptionalInt wipedShard =
        isForced && scheduler.drawBoolean(0.25) ? OptionalInt.of(wipeShard()) : OptionalInt.empty();
    load.runAndCheckHistory(
        () -> {
          recoverGroups();
          if (wipedShard.isPresent()) {
            waitForLostShard(wipedShard.getAsInt());
            acceptLoss();
          }
          convergeDespiteLostShards();
        });
  }

  private void recoverGroups() {
    int earlierLostCount = load.getLostWriteCount();
    recoverSurvivors();
    Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        load.getLostWriteCount() == earlierLostCount
            || hasLayoutChanged
            || damagedDiskCount > cluster.getSettings().replicaCount() / 2
            || (!isForced && !usesTrustCommand),
        () -> "the recovery has lost a write that a survivor had");
    if (!isForced && hasLayoutChanged && !becomesReady()) {
      // Old disks from a move or a split may lack most replicas of a group.
      List<String> details = listRecoveryDetails();
      Invariant.CLUSTER_CONVERGES.checkProgress(
          details.stream().anyMatch(detail -> detail.contains("--force-members")),
          () -> "--trust-disk does not finish, and no status names a remedy: " + details);
      forceAllMembers();
    }
  }

  private void forceAllMembers() {
    isForced = true;
    usesTrustCommand = false;
    survivorIds.addAll(cluster.getMemberIds());
    checker.checkHistory();
    load.crashAllNodes();
    recoverSurvivors();
  }

  /** Deletes the log of one shard on every node, and returns that shard. */
  private int wipeShard() {
    int shard = scheduler.getRandom().nextInt(shardCount);
    scheduler.trace(() -> "shard " + shard + " is wiped");
    IntStream.range(0, cluster.getNodes().size())
        .forEach(nodeId -> consensus.deleteLog(nodeId, LeaderDirectory.getGroupId(shard)));
    return shard;
  }

  private void waitForLostShard(int shard) {
    // An unaccepted loss must last, so lookups get time to show a shard that has started empty.
    scheduler.runFor(scheduler.drawLogUniform(SECOND, 10 * SECOND));
    convergence.waitUntilEmpty(
        Invariant.CLUSTER_CONVERGES,
        "no status names the lost shards",
        () -> findLostShards().contains(shard) ? List.of() : List.of(shard));
  }

  private void convergeDespiteLostShards() {
    try {
      converge();
    } catch (Invariant.Stall stall) {
      // A move or a split can leave a shard without a survivor.
      if (!hasLayoutChanged || acceptedLossShards.containsAll(findLostShards())) {
        throw stall;
      }
      acceptLoss();
      convergeDespiteLostShards();
    }
  }

  private void acceptLoss() {
    acceptedLossShards = findLostShards();
    workload.stopSubscribers();
    checker.checkHistory();
    checker.recordAcceptedLoss();
    forceAllMembers();
  }

  private void importDefinitions() {
    DefineRequest request =
        DefineRequest.newBuilder().addAllDefinitions(checker.listDefinitions()).build();
    if (request.getDefinitionsCount() > 0) {
      transport.retryCall(api -> api.define(request), _ -> {});
    }
    convergence.waitForCalls();
    checker.recordDefinitionImport();
  }

  private void converge() {
    load.sendWritesFor(scheduler.drawBoolean(0.5) ? 0 : SECOND);
    load.stopLookups();
    convergence.waitUntilReady();
    addReplacements();
    convergence.waitForPlacement();
    workload.stopSubscribers();
    if (usesTrustCommand && !hasShardEpoch()) {
      workload.resynchronizeSubscribers();
    } else {
      new Resynchronization(transport, convergence, workload).run();
    }
    if (!acceptedLossShards.isEmpty()) {
      importDefinitions();
    }
    convergence.waitForCalls();
    // An earlier commit has no notice.
    checker.recordResynchronization();
    long subscribedNanos = scheduler.getTimeNanos();
    convergence.waitForState(checker.getExpectedState(), checker::listKeysWithoutCommit);
    load.sendWritesFor(100 * MILLISECOND);
    convergence.waitForState(
        checker.getExpectedState(), () -> checker.listKeysWithoutNotice(subscribedNanos));
  }

  /** Only the epoch of a shard interrupts subscriptions. */
  private boolean hasShardEpoch() {
    return consensus.getReplicas().stream()
        .anyMatch(
            replica ->
                replica.getGroupId() != SimulatedConsensus.ROOT_GROUP_ID
                    && replica.getLastPosition().term() >= commandClockMicros);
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

  private List<Integer> findLostShards() {
    Set<Integer> shards = new TreeSet<>();
    for (NodeStatus status : convergence.fetchStatuses()) {
      shards.addAll(status.getTopology().getLostShardsList());
      status.getShardsList().stream()
          .filter(
              shard ->
                  shard
                      .getReplica()
                      .getRecoveryDetail()
                      .contains("no node that --force-members lists has a log"))
          .forEach(shard -> shards.add(shard.getShard()));
    }
    return List.copyOf(shards);
  }

  private boolean hasSurvivorInEveryGroup() {
    return IntStream.rangeClosed(0, shardCount)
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
    // Without a flag, the groups that lack no node continue, and would not notice more old disks.
    int oldDiskLimit =
        usesTrustCommand ? cluster.getSettings().replicaCount() / 2 : survivorIds.size();
    for (int nodeId : survivorIds) {
      if (scheduler.drawBoolean(usesTrustCommand ? 0.4 : 0.7) && oldDiskLimit-- > 0) {
        scheduleWithin(durationNanos, () -> oldDisks.put(nodeId, consensus.copyDisk(nodeId)));
      }
    }
    if (scheduler.drawBoolean(0.5)) {
      scheduleWithin(durationNanos, this::isolateSurvivors);
    }
    if (scheduler.drawBoolean(0.3)) {
      ChangeMembershipRequest split =
          ChangeMembershipRequest.newBuilder().setShardCount(shardCount + 1).build();
      scheduleWithin(durationNanos, () -> sendMembershipChange(split));
    }
    long endNanos = scheduler.getTimeNanos() + durationNanos;
    while (scheduler.getTimeNanos() < endNanos) {
      load.sendWrite(endNanos);
    }
    load.crashAllNodes();
    cluster.getNetwork().dropMessages(Network.Filter.NONE);
    oldDisks.forEach(consensus::replaceDisk);
    damagedDiskCount = oldDisks.size() + lostNodeIds.size();
    // --force-members lists only nodes that have data.
    survivorIds.removeIf(
        nodeId -> isForced && !consensus.hasLog(nodeId, SimulatedConsensus.ROOT_GROUP_ID));
  }

  private void sendMembershipChange(ChangeMembershipRequest request) {
    hasLayoutChanged = true;
    load.sendMembershipChange(request);
  }

  private void isolateSurvivors() {
    // A short dead node timeout moves replicas away from the survivors.
    hasLayoutChanged |= cluster.getSettings().spareNodeCount() > 0;
    boolean dropsAllChannels = scheduler.drawBoolean(0.5);
    int onlyChannel = scheduler.getRandom().nextInt(shardCount + 1);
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
      load.crashAllNodes();
      startSurvivors();
    }
    for (int count = scheduler.getRandom().nextInt(6); count > 0; count--) {
      scheduleWithin(3 * SECOND, this::startElection);
    }
    if (isForced) {
      cluster.getMemberIds().retainAll(survivorIds);
    }
    load.startLookups();
    if (usesTrustCommand && !runTrustCommand()) {
      // No group waits, because the lost nodes were demoted or had no replica.
      usesTrustCommand = false;
      load.crashAllNodes();
      recoverSurvivors();
      return;
    }
    for (int nodeId : isForced ? List.<Integer>of() : lostNodeIds) {
      scheduler.runFor(scheduler.drawLogUniform(10 * MILLISECOND, 4 * SECOND));
      cluster.startNode(nodeId);
    }
    load.checkRecoveredEvidence();
    // The recovery may have lost the addition of a node.
    survivorIds.stream()
        .filter(nodeId -> !cluster.getMemberIds().contains(nodeId))
        .toList()
        .forEach(this::addNode);
  }

  private boolean runTrustCommand() {
    commandClockMicros = consensus.beginLossOfEntries();
    boolean mustServe = !hasLayoutChanged && scheduler.drawBoolean(0.5);
    boolean hasEpoch = new TrustCommand(cluster, transport, survivorIds).run(mustServe);
    checker.recordLateEpoch();
    return hasEpoch;
  }

  private void startSurvivors() {
    for (int nodeId : survivorIds) {
      scheduler.runFor(scheduler.drawLogUniform(MILLISECOND, 500 * MILLISECOND));
      if (usesTrustCommand) {
        cluster.startNode(nodeId);
      } else {
        cluster.startWithRecoveryFlag(
            nodeId, isForced ? survivorIds : Set.of(), acceptedLossShards);
      }
    }
  }

  private void startElection() {
    List<Replica> replicas = consensus.getReplicas();
    if (!replicas.isEmpty()) {
      scheduler.drawElement(replicas).startElection();
    }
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

  private void scheduleWithin(long durationNanos, Runnable action) {
    scheduler.schedule(scheduler.getRandom().nextLong(durationNanos), action);
  }
}
