package dev.factd.simulation.cluster;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.consensus.SimulatedDrive;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Injects overlapping faults. Each seed enables a random subset of the kinds. */
public final class FaultInjector {
  private static final long READINESS_INTERVAL_NANOS = 20 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Network network;
  private final SimulatedConsensus consensus;
  private final Map<Integer, Disk> backups = new HashMap<>();
  // Nodes that lost data and have not been ready since. Invariant: a minority of any group.
  private final Set<Integer> damagedNodeIds = new TreeSet<>();
  private final Set<Integer> reusedNodeIds = new TreeSet<>();
  private Network.Filter partition = Network.Filter.NONE;
  private double stepPauseProbability;
  private boolean isActive = true;
  private int faultCount;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.getRandom();
    this.network = cluster.getNetwork();
    this.consensus = cluster.getConsensus();
  }

  public void start(boolean hasDuplicateProcesses) {
    List<Runnable> faults =
        new ArrayList<>(
            List.of(
                this::partitionNetwork,
                this::partitionNetwork,
                this::changeNetworkQuality,
                () -> restartNode(drawTargetId()),
                this::restartWithDamagedDisk,
                this::reelectLeader,
                this::restartCluster,
                () -> drawTargetProcess().pause(drawDurationNanos()),
                () ->
                    scheduler
                        .drawElement(drawTargetProcess().getLoops())
                        .pause(drawDurationNanos()),
                this::advanceClock,
                this::slowDisk,
                this::hangDisk,
                () -> applyToReplica(Replica::startElection),
                () -> applyToReplica(replica -> replica.delayApply(drawDurationNanos()))));
    faults.removeIf(fault -> scheduler.drawBoolean(0.5));
    if (hasDuplicateProcesses) {
      network.enableFencing();
      faults.add(this::duplicateProcess);
    }
    stepPauseProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.0005, 0.005));
    applyStepPauseProbability();
    scheduler.schedule(SECOND, this::admitEmptyNodes);
    if (!faults.isEmpty()) {
      scheduler.repeatWhile(
          () -> isActive,
          scheduler.drawLogUniform(80 * MILLISECOND, SECOND),
          () -> {
            faultCount++;
            reuseRemovedNodeIds();
            scheduler.drawElement(faults).run();
          });
    }
  }

  /** Adds {@link OverlappingFailures}. The shards must have three replicas. */
  public void startOverlappingFailures() {
    new OverlappingFailures(cluster, this).startRound();
  }

  boolean isActive() {
    return isActive;
  }

  /** Heals the network and the disks, and starts all nodes. Pauses end by themselves. */
  public void stop() {
    scheduler.trace(() -> "faults stop");
    isActive = false;
    stepPauseProbability = 0;
    network.dropMessages(Network.Filter.NONE);
    network.setQuality(Network.Quality.RELIABLE);
    for (int nodeId = 0; nodeId < cluster.getNodes().size(); nodeId++) {
      cluster.getDuplicates().removeOriginal(nodeId);
      startNode(nodeId);
      SimulatedDrive drive = cluster.getNode(nodeId).getDrive();
      drive.setMeanExtraDelay(0);
      drive.endHang();
    }
  }

  public int getFaultCount() {
    return faultCount;
  }

  private void partitionNetwork() {
    Set<Integer> side = new TreeSet<>(Set.of(drawTargetId()));
    while (scheduler.drawBoolean(Math.min(0.7, 0.1 * cluster.getNodes().size()))) {
      side.add(cluster.drawNodeId());
    }
    boolean dropsOutbound = scheduler.drawBoolean(0.8);
    boolean dropsInbound = !dropsOutbound || scheduler.drawBoolean(0.75);
    // A partition of one channel lets a node pass barriers while one of its replicas is cut off.
    boolean dropsAllChannels = scheduler.drawBoolean(0.6);
    int onlyChannel = random.nextInt(Network.PEER_CHANNEL, cluster.getShardCount() + 1);
    Network.Filter filter =
        (senderId, receiverId, channel) ->
            side.contains(senderId) != side.contains(receiverId)
                && (side.contains(senderId) ? dropsOutbound : dropsInbound)
                && (dropsAllChannels || channel == onlyChannel);
    scheduler.trace(
        () ->
            "partition of %s: outbound=%b inbound=%b channel=%s"
                .formatted(
                    side, dropsOutbound, dropsInbound, dropsAllChannels ? "all" : onlyChannel));
    partition = filter;
    network.dropMessages(filter);
    scheduler.schedule(
        drawDurationNanos() * 2,
        () -> {
          if (partition.equals(filter)) {
            scheduler.trace(() -> "partition heals");
            network.dropMessages(Network.Filter.NONE);
          }
        });
  }

  private void advanceClock() {
    drawTargetProcess().advanceClock(drawDurationNanos() * 10);
  }

  private void slowDisk() {
    int nodeId = drawTargetId();
    long delayNanos = scheduler.drawLogUniform(MILLISECOND, 300 * MILLISECOND);
    scheduler.trace(() -> "node " + nodeId + " has a disk delay of " + delayNanos + " ns");
    cluster.getNode(nodeId).getDrive().setMeanExtraDelay(delayNanos);
  }

  /** The longest hangs outlast the disk timeout of the Raft core. */
  private void hangDisk() {
    int nodeId = drawTargetId();
    long durationNanos = 4 * drawDurationNanos();
    scheduler.trace(() -> "node " + nodeId + " has a hung disk for " + durationNanos + " ns");
    SimulatedDrive drive = cluster.getNode(nodeId).getDrive();
    drive.startHang();
    scheduler.schedule(
        durationNanos,
        () -> {
          if (isActive) {
            drive.endHang();
          }
        });
  }

  private void changeNetworkQuality() {
    Network.Quality quality =
        new Network.Quality(
            scheduler.drawLogUniform(50 * MICROSECOND, 10 * MILLISECOND),
            scheduler.drawElement(List.of(0.0, 0.02, 0.2)),
            scheduler.drawElement(List.of(0.0, 0.02, 0.2)),
            scheduler.drawElement(List.of(0.0, 0.005, 0.05)));
    scheduler.trace(quality::toString);
    network.setQuality(quality);
  }

  private void restartNode(int nodeId) {
    cluster.crashNode(nodeId);
    scheduler.schedule(drawDurationNanos(), () -> startNode(nodeId));
  }

  /** Does what the status tells an operator to do if voters beside an empty node have restarted. */
  private void admitEmptyNodes() {
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      if (node.getProcess().isRunning() && !node.hasCaughtUp()) {
        var _ =
            node.getApi()
                .getStatus()
                .thenAccept(
                    status -> handleWait(node.getNodeId(), status.getRoot().getRecoveryDetail()));
      }
    }
    scheduler.schedule(SECOND, this::admitEmptyNodes);
  }

  private void handleWait(int nodeId, String recoveryDetail) {
    boolean lacksLayout = recoveryDetail.contains("this data directory is new");
    boolean lacksAdmission =
        recoveryDetail.contains("no current majority can admit")
            && consensus.getSavedLayout(nodeId).getAwaitsAdmission();
    if (reusedNodeIds.contains(nodeId) || !(lacksLayout || lacksAdmission)) {
      return;
    }
    // A wait beside voters that have all caught up must end by itself, or the seed stalls.
    Set<Integer> voters = listRootVoters();
    if (!haveOtherVotersCaughtUp(nodeId, voters)) {
      restartWithTrustedDisk(nodeId);
    } else if (lacksLayout && voters.size() == 2 && voters.remove(nodeId)) {
      // Only a node that has passed a barrier sends the layout, and each barrier needs both voters.
      var _ =
          cluster
              .getNode(voters.iterator().next())
              .getApi()
              .getTopology()
              .whenComplete(
                  (_, notJoinedError) -> {
                    if (notJoinedError != null) {
                      restartWithTrustedDisk(nodeId);
                    }
                  });
    }
  }

  private void restartWithTrustedDisk(int nodeId) {
    scheduler.schedule(
        0,
        () -> {
          cluster.crashNode(nodeId);
          cluster.startNode(nodeId, true);
        });
  }

  private Set<Integer> listRootVoters() {
    Set<Integer> voters =
        new TreeSet<>(consensus.getCommittedMembers(SimulatedConsensus.ROOT_GROUP_ID).voters());
    // The rejoin rule counts the voters of the newest log, although that may be uncommitted.
    consensus.getReplicas().stream()
        .filter(replica -> replica.getGroupId() == SimulatedConsensus.ROOT_GROUP_ID)
        .max(Comparator.comparing(Replica::getLastPosition))
        .ifPresent(newest -> voters.addAll(newest.getMembership().listAllVoters()));
    return voters;
  }

  private boolean haveOtherVotersCaughtUp(int nodeId, Set<Integer> voters) {
    return voters.size() > 1
        && voters.stream()
            .filter(id -> id != nodeId)
            .map(id -> consensus.findReplica(id, SimulatedConsensus.ROOT_GROUP_ID))
            .allMatch(replica -> replica != null && replica.hasCaughtUp());
  }

  /** Starts removed nodes on empty disks. They are no members, so they count as no damaged disk. */
  private void reuseRemovedNodeIds() {
    for (int nodeId = 0; nodeId < cluster.getNodes().size(); nodeId++) {
      if (consensus.getSavedLayout(nodeId).getRemovedNodesList().contains(nodeId)
          && scheduler.drawBoolean(0.5)) {
        reusedNodeIds.add(nodeId);
        cluster.crashNode(nodeId);
        consensus.replaceDisk(nodeId, new Disk());
        startNode(nodeId);
      }
    }
  }

  private void restartCluster() {
    if (scheduler.drawBoolean(0.3)) {
      for (int nodeId = 0; nodeId < cluster.getNodes().size(); nodeId++) {
        restartNode(nodeId);
      }
    }
  }

  private boolean tryMarkDamaged(int nodeId) {
    boolean isTolerated = damagedNodeIds.size() < cluster.getSettings().replicaCount() / 2;
    if (isTolerated && damagedNodeIds.add(nodeId)) {
      scheduler.schedule(READINESS_INTERVAL_NANOS, () -> pollReadiness(nodeId));
    }
    return isTolerated;
  }

  /** An operator has only the readiness probe to tell that a node's data is complete again. */
  private void pollReadiness(int nodeId) {
    if (!isActive || !damagedNodeIds.contains(nodeId)) {
      return;
    }
    SimulatedNode node = cluster.getNode(nodeId);
    if (node.getProcess().isRunning() && !cluster.getDuplicates().mayRunReplacedProcess(nodeId)) {
      var _ =
          node.getApi()
              .getStatus()
              .thenAccept(
                  status -> {
                    if (status.getIsReady()
                        && !cluster.getDuplicates().mayRunReplacedProcess(nodeId)) {
                      damagedNodeIds.remove(nodeId);
                    }
                  });
    }
    scheduler.schedule(READINESS_INTERVAL_NANOS, () -> pollReadiness(nodeId));
  }

  /** Two processes take turns as one node. Each lacks what the other has acknowledged. */
  private void duplicateProcess() {
    int nodeId = drawTargetId();
    if (!cluster.getDuplicates().hasDuplicate(nodeId) && tryMarkDamaged(nodeId)) {
      cluster
          .getDuplicates()
          .startDuplicate(nodeId, random.nextBoolean() ? consensus.copyDisk(nodeId) : new Disk());
      scheduleProcessSwap(nodeId);
    }
  }

  private void scheduleProcessSwap(int nodeId) {
    scheduler.schedule(
        2 * drawDurationNanos(),
        () -> {
          if (isActive && scheduler.drawBoolean(0.7)) {
            cluster.getDuplicates().swapProcesses(nodeId);
            if (random.nextBoolean()) {
              partitionNetwork();
            }
            scheduleProcessSwap(nodeId);
          } else if (isActive) {
            cluster.getDuplicates().removeOriginal(nodeId);
            startNode(nodeId);
          }
        });
  }

  /** Does nothing, and returns false, if a group could then have a majority of damaged disks. */
  boolean restartWithDisk(int nodeId, Disk disk) {
    boolean isTolerated = tryMarkDamaged(nodeId);
    if (isTolerated) {
      restartNode(nodeId);
      consensus.replaceDisk(nodeId, disk);
    }
    return isTolerated;
  }

  private void restartWithDamagedDisk() {
    int nodeId = drawTargetId();
    if (restartWithDisk(nodeId, backups.getOrDefault(nodeId, new Disk()))) {
      backups.remove(nodeId);
    }
    int backupNodeId = cluster.drawNodeId();
    backups.putIfAbsent(backupNodeId, consensus.copyDisk(backupNodeId));
  }

  /** A leader loses its term and wins a later one, while its appends are still queued. */
  private void reelectLeader() {
    applyToReplica(
        challenger -> {
          long durationNanos = drawDurationNanos();
          for (Replica leader : findLeaders()) {
            if (leader.getGroupId() == challenger.getGroupId()) {
              leader.delayAppends(durationNanos);
              scheduler.schedule(durationNanos / 3, challenger::startElection);
              scheduler.schedule(durationNanos * 2 / 3, leader::startElection);
            }
          }
        });
  }

  private List<Replica> findLeaders() {
    return consensus.getReplicas().stream().filter(Replica::isLeader).toList();
  }

  void startNode(int nodeId) {
    cluster.startNode(nodeId);
    applyStepPauseProbability();
  }

  private void applyStepPauseProbability() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().setStepPauseProbability(stepPauseProbability);
    }
  }

  private void applyToReplica(Consumer<Replica> fault) {
    List<Replica> replicas = consensus.getReplicas();
    if (!replicas.isEmpty()) {
      fault.accept(scheduler.drawElement(replicas));
    }
  }

  /** Prefers nodes that lead a group. */
  private int drawTargetId() {
    List<Replica> leaders = findLeaders();
    return leaders.isEmpty() || random.nextBoolean()
        ? cluster.drawNodeId()
        : scheduler.drawElement(leaders).getNodeId();
  }

  private SimulatedProcess drawTargetProcess() {
    return cluster.getNode(drawTargetId()).getProcess();
  }

  private long drawDurationNanos() {
    return scheduler.drawLogUniform(10 * MILLISECOND, 1_200 * MILLISECOND);
  }
}
