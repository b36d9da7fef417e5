package dev.factd.bench.verify;

import dev.factd.bench.control.Role;
import dev.factd.bench.graph.Family;
import dev.factd.bench.run.FaultDuration;
import dev.factd.bench.run.Faults;
import dev.factd.bench.run.GrayFaults;
import dev.factd.bench.run.Run;
import dev.factd.bench.run.RunAction;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Event.NodeFault;
import dev.factd.bench.workload.Event.Slowdown;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.ShardInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Injects one fault, ends it, and waits until its nodes have caught up. Owned by one thread. */
final class FaultInjector {
  /** How long a fault waits for the state that it needs, such as a snapshot transfer. */
  private static final Duration TRIGGER_TIMEOUT = Duration.ofSeconds(20);

  /** Covers the delivery of a signal and the messages that are in flight. */
  private static final Duration SIGNAL_DELAY = Duration.ofMillis(300);

  /** Longer than an election. */
  private static final int STALLED_SYNC_MILLIS = 4_000;

  private interface Damage {
    /** Returns false if the node had no file to damage. */
    boolean apply(Path dataDirectory) throws IOException;
  }

  private final Run run;
  private final Faults faults;
  private final FaultType type;
  private final SplittableRandom random;
  private final Duration duration;

  FaultInjector(Run run, FaultType type, SplittableRandom random) {
    this.run = run;
    this.type = type;
    this.random = random;
    faults = run.getFaults();
    duration = Duration.ofMillis(random.nextLong(300, 3_500));
  }

  /** Returns false if the fault's precondition never held, so that it does not count. */
  boolean injectFault(LocalNode node) throws Exception {
    int nodeId = node.getId();
    switch (type) {
      case KILL_NODE, PAUSE_NODE -> injectTolerableFault(node, FaultDuration.of(duration));
      case WIPE_NODE ->
          faults.injectNodeFault(NodeFault.Kind.WIPE_NODE, nodeId, FaultDuration.of(duration));
      case ROLLBACK_NODE ->
          faults.injectNodeFault(NodeFault.Kind.ROLLBACK_NODE, nodeId, FaultDuration.of(duration));
      case PARTITION, ONE_WAY_PARTITION, CUT_LINK, ISOLATE_WORKERS, SLOW_NODE, BREAK_WORKERS ->
          injectTolerableFault(node, FaultDuration.of(duration.plusSeconds(1)));
      case STALLED_DISK ->
          faults
              .getGrayFaults()
              .slowNode(
                  node,
                  new Slowdown(0, STALLED_SYNC_MILLIS, 1),
                  FaultDuration.of(duration.plusSeconds(1)));
      case SLOW_NETWORK -> delayMessages(List.of(node), List.of());
      case SLOW_RECEIVER -> delayMessages(run.getCluster().getMemberNodes(), List.of(nodeId));
      case SLOW_ROOT_LEADER ->
          delayMessages(List.of(run.getCluster().findRootLeader().orElse(node)), List.of());
      case DEPOSED_SHARD_LEADER -> {
        return deposeShardLeader(node);
      }
      case PAUSE_ALL_WORKERS -> pauseAllWorkers();
      case OVERLOAD -> overloadCluster();
      case FORCE_MEMBERS, TRUST_DISK ->
          throw new IllegalArgumentException(type + " needs a cluster of its own");
      case SHARD_IN_MINORITY -> isolateShard();
      case LARGE_MINORITY -> isolateLargestMinority();
      case KILL_CLUSTER -> killCluster();
      case EMPTY_DISK_WITHOUT_MAJORITY, OLD_DISK_WITHOUT_MAJORITY -> loseDiskWithoutMajority();
      case FULL_DISK -> {
        return fillDisk(node);
      }
      case TORN_LOG_TAIL -> {
        return damageDisk(node, directory -> DiskDamage.tearLogTails(directory, random));
      }
      case CORRUPT_LOG_ENTRY -> {
        return damageDisk(node, directory -> DiskDamage.corruptFile(directory, "log", random));
      }
      case CORRUPT_SNAPSHOT -> {
        return damageDisk(node, directory -> DiskDamage.corruptFile(directory, "snapshot", random));
      }
      case CRASH_IN_SNAPSHOT_TRANSFER -> {
        return crashInSnapshotTransfer(node);
      }
      case FULL_OUTBOX -> {
        return fillOutbox();
      }
      case ADD_NODE -> {
        return addNode();
      }
      case SPLIT_SHARDS -> {
        int shardCount = run.getTopology().getShardsCount() + random.nextInt(1, 4);
        runWithOptionalCrash(node, _ -> faults.getMembership().splitShards(shardCount));
      }
      case REMOVE_NODE -> removeNode(node);
    }
    return true;
  }

  /** Requires a type in {@link LastingFaults#TYPES}. */
  void injectTolerableFault(LocalNode node, FaultDuration length)
      throws IOException, InterruptedException {
    int nodeId = node.getId();
    GrayFaults grayFaults = faults.getGrayFaults();
    switch (type) {
      case KILL_NODE -> faults.injectNodeFault(NodeFault.Kind.KILL_NODE, nodeId, length);
      case PAUSE_NODE -> faults.injectNodeFault(NodeFault.Kind.PAUSE_NODE, nodeId, length);
      case PARTITION -> faults.partitionNodes(List.of(nodeId), false, length);
      case ONE_WAY_PARTITION -> faults.partitionNodes(List.of(nodeId), true, length);
      case CUT_LINK -> grayFaults.cutLink(List.of(nodeId, drawOtherMember(node).getId()), length);
      case ISOLATE_WORKERS -> grayFaults.isolateWorkers(node, length);
      case SLOW_NODE -> grayFaults.slowNode(node, drawSlowdown(), length);
      case BREAK_WORKERS ->
          grayFaults.breakWorker(
              random.nextInt(run.getWorkload().workers().processCount()), length);
      default -> throw new IllegalArgumentException(type + " is not a tolerable fault");
    }
  }

  private LocalNode drawOtherMember(LocalNode node) {
    List<LocalNode> others = new ArrayList<>(run.getCluster().getMemberNodes());
    others.remove(node);
    return others.get(random.nextInt(others.size()));
  }

  private Slowdown drawSlowdown() {
    return switch (random.nextInt(3)) {
      case 0 -> new Slowdown(random.nextInt(20, 150), 0, 1);
      case 1 -> new Slowdown(0, random.nextInt(100, 600), 1);
      default -> new Slowdown(0, 0, random.nextInt(2, 6) / 10.0);
    };
  }

  /** Returns the replicas of each shard that has no majority of root voters among them. */
  static List<List<Integer>> listMinorityShards(Run run) {
    List<Integer> voters = run.getTopology().getRootVotersList();
    return run.getTopology().getShardsList().stream()
        .map(ShardInfo::getReplicasList)
        .filter(replicas -> replicas.stream().filter(voters::contains).count() <= voters.size() / 2)
        .toList();
  }

  private boolean addNode() throws Exception {
    if (run.getCluster().getMemberNodes().size() > run.getWorkload().cluster().nodeCount() + 1) {
      return false;
    }
    LocalNode node = run.getCluster().startNewNode();
    runWithOptionalCrash(node, _ -> faults.getMembership().addNode(node));
    return true;
  }

  private void removeNode(LocalNode node) throws Exception {
    if (run.getCluster().getMemberNodes().size() == run.getWorkload().cluster().replicaCount()) {
      addNode();
    }
    runWithOptionalCrash(node, _ -> faults.getMembership().removeNode(node));
  }

  /** Every second time, kills and restarts {@code node} during the change. */
  private void runWithOptionalCrash(LocalNode node, RunAction change) throws Exception {
    Future<?> thread = run.startThread("verify-membership", change);
    if (random.nextBoolean()) {
      Thread.sleep(duration);
      faults.injectNodeFault(NodeFault.Kind.KILL_NODE, node.getId(), FaultDuration.of(duration));
    }
    thread.get();
  }

  /** An empty {@code receiverIds} stands for all nodes. */
  private void delayMessages(List<LocalNode> senders, List<Integer> receiverIds)
      throws IOException, InterruptedException {
    int delayMillis = random.nextInt(5, 300);
    run.printProgress(
        "%s %s by %d ms",
        type, receiverIds.isEmpty() ? listIds(senders) : receiverIds, delayMillis);
    long startNanos = System.nanoTime();
    for (LocalNode sender : senders) {
      sender.limitDelayTo(receiverIds);
      sender.setDelayMillis(delayMillis);
    }
    Thread.sleep(duration);
    for (LocalNode sender : senders) {
      sender.setDelayMillis(run.getOptions().peerDelayMillis);
      sender.limitDelayTo(List.of());
    }
    recordRejoin(senders, startNanos);
  }

  /** Facts then stay stale for longer than a lease, and than a sweep of tombstones. */
  private void pauseAllWorkers() throws Exception {
    long startNanos = System.nanoTime();
    List<Future<?>> pauses = new ArrayList<>();
    for (int index : IntStream.range(0, run.getParticipants().getCount(Role.WORKER)).toArray()) {
      pauses.add(
          run.startThread(
              "verify-pause",
              _ -> faults.pauseWorker(index, FaultDuration.of(duration.plusSeconds(5)))));
    }
    for (Future<?> pause : pauses) {
      pause.get();
    }
    recordRejoin(List.of(), startNanos);
  }

  /** After the load has ended, every fact must be repaired. */
  private void overloadCluster() throws Exception {
    run.printProgress("%s %s", type, FaultDuration.of(duration));
    long startNanos = System.nanoTime();
    Overload.sendRequests(run, duration, random);
    faults.recordFault(FaultKind.NODE_SLOW, Event.ANY_NODE, startNanos);
    new RepairWait(run, "after " + type).waitUntilEnd();
    recordRejoin(run.getCluster().getMemberNodes(), startNanos);
  }

  /**
   * Cuts the leader of a shard off from the other replicas during a storm, so that it cannot learn
   * of its successor. It may still reach most root voters.
   */
  private boolean deposeShardLeader(LocalNode node) throws Exception {
    List<Integer> voters = run.getTopology().getRootVotersList();
    Optional<List<Integer>> followerIds =
        node.fetchStatus().stream()
            .flatMap(status -> status.getTopology().getShardsList().stream())
            .filter(shard -> shard.hasLeader() && shard.getLeader() == node.getId())
            .map(
                shard -> shard.getReplicasList().stream().filter(id -> id != node.getId()).toList())
            .min(Comparator.comparingLong(ids -> ids.stream().filter(voters::contains).count()));
    if (followerIds.isEmpty()) {
      return false;
    }
    Family rates = run.getGraph().getFamily(VerifyWorkload.RATE);
    run.getWriter().changeRecords(rates.listIds(), System.nanoTime()).join();
    setRelaysDisabled(true);
    List<Future<?>> cuts = new ArrayList<>();
    for (int followerId : followerIds.get()) {
      cuts.add(
          run.startThread(
              "verify-link",
              _ ->
                  faults
                      .getGrayFaults()
                      .cutLink(
                          List.of(node.getId(), followerId),
                          FaultDuration.of(duration.plusSeconds(1)))));
    }

    for (Future<?> cut : cuts) {
      cut.get();
    }
    setRelaysDisabled(false);
    return true;
  }

  private void setRelaysDisabled(boolean isDisabled) throws IOException {
    for (LocalNode node : run.getCluster().getNodes()) {
      node.setRelayDisabled(isDisabled);
    }
  }

  private boolean fillDisk(LocalNode node) throws IOException, InterruptedException {
    long startNanos = beginOutage(List.of(node));
    node.setDiskFull(true);
    boolean hasExited = node.getProcess().waitForExit(TRIGGER_TIMEOUT);
    node.setDiskFull(false);
    endOutage(List.of(node), FaultKind.NODE_DOWN, startNanos);
    return hasExited;
  }

  private boolean damageDisk(LocalNode node, Damage damage)
      throws IOException, InterruptedException {
    long startNanos = beginOutage(List.of(node));
    node.kill();
    boolean isDamaged = damage.apply(node.getDataDirectory());
    endOutage(List.of(node), FaultKind.DISK_LOSS, startNanos);
    return isDamaged;
  }

  private boolean crashInSnapshotTransfer(LocalNode node) throws IOException, InterruptedException {
    long startNanos = beginOutage(List.of(node));
    node.wipe();
    node.restart();
    boolean hasBegun = false;
    while (!hasBegun && System.nanoTime() - startNanos < TRIGGER_TIMEOUT.toNanos()) {
      Thread.sleep(1);
      hasBegun =
          DiskDamage.listGroupFiles(node.getDataDirectory(), "snapshot").stream()
              .anyMatch(file -> file.toString().endsWith(".download"));
    }
    endOutage(List.of(node), FaultKind.DISK_LOSS, startNanos);
    return hasBegun;
  }

  private void killCluster() throws IOException, InterruptedException {
    List<LocalNode> nodes = run.getCluster().getMemberNodes();
    long startNanos = beginOutage(nodes);
    nodes.parallelStream().forEach(LocalNode::kill);
    endOutage(nodes, FaultKind.NODE_DOWN, startNanos);
  }

  private void isolateShard() throws IOException, InterruptedException {
    List<List<Integer>> shards = listMinorityShards(run);
    faults.partitionNodes(
        shards.get(random.nextInt(shards.size())),
        false,
        FaultDuration.of(duration.plusSeconds(2)));
  }

  /**
   * Cuts all other nodes off from a bare majority of root voters, so relays keep their children.
   */
  private void isolateLargestMinority() throws IOException, InterruptedException {
    List<Integer> voters = new ArrayList<>(run.getTopology().getRootVotersList());
    Collections.shuffle(voters, random);
    List<Integer> minorityIds = new ArrayList<>(listIds(run.getCluster().getMemberNodes()));
    minorityIds.removeAll(voters.subList(0, voters.size() / 2 + 1));
    faults.partitionNodes(minorityIds, false, FaultDuration.of(duration.plusSeconds(1)));
  }

  /**
   * Lets a minority of root voters fall behind, then takes the disk of one current voter while the
   * other current voters are paused. Until they resume, every majority would miss writes.
   */
  private void loseDiskWithoutMajority() throws Exception {
    List<Integer> voters = new ArrayList<>(run.getTopology().getRootVotersList());
    Collections.shuffle(voters, random);
    int minoritySize = voters.size() / 2;
    List<Integer> laggingIds = voters.subList(0, minoritySize);
    LocalNode damaged = run.getCluster().getNode(voters.get(minoritySize));
    List<Integer> pausedIds = voters.subList(minoritySize + 1, voters.size());
    Future<?> partition =
        run.startThread(
            "verify-partition",
            _ -> faults.partitionNodes(laggingIds, false, FaultDuration.of(Duration.ofSeconds(3))));
    Thread.sleep(Duration.ofSeconds(2));
    long startNanos = beginOutage(List.of(damaged));
    for (int nodeId : pausedIds) {
      run.getCluster().getNode(nodeId).pause();
    }
    if (type == FaultType.EMPTY_DISK_WITHOUT_MAJORITY) {
      damaged.wipe();
    } else {
      damaged.restoreDataDirectory();
    }
    Thread.sleep(SIGNAL_DELAY);
    long blockedNanos = System.nanoTime();
    damaged.restart();
    waitUntilListening(damaged);
    Thread.sleep(duration.plusSeconds(2));
    var window =
        new Event.Fault(
            FaultKind.RECOVERY_BLOCKED, Event.ANY_NODE, blockedNanos, System.nanoTime());
    // After another sender's SIGCONT, a current majority may answer.
    if (pausedIds.stream().allMatch(id -> run.getCluster().getNode(id).getProcess().isStopped())) {
      run.getHistory().append(window);
    }
    for (int nodeId : pausedIds) {
      faults.recordFault(FaultKind.NODE_PAUSE, nodeId, startNanos);
      run.getCluster().getNode(nodeId).resume();
    }
    faults.recordFault(FaultKind.DISK_LOSS, damaged.getId(), startNanos);
    waitForRejoin(List.of(damaged), startNanos);
    partition.get();
  }

  private static void waitUntilListening(LocalNode node) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (node.fetchStatus().isEmpty()
        && System.nanoTime() - startNanos < TRIGGER_TIMEOUT.toNanos()) {
      Thread.sleep(100);
    }
  }

  /** Keeps a subscriber away, and causes storms until its backlog stops the repairs of a shard. */
  private boolean fillOutbox() throws IOException, InterruptedException {
    run.printProgress("%s", type);
    List<Integer> records = run.getGraph().getFamily(VerifyWorkload.RATE).listIds();
    run.getParticipants().killProcess(Role.SUBSCRIBER, VerifyWorkload.ABSENT_SUBSCRIBER);
    boolean isBlocked = false;
    while (!isBlocked && System.nanoTime() < run.getWindow().endNanos()) {
      run.getWriter().changeRecords(records, System.nanoTime()).join();
      Thread.sleep(Duration.ofSeconds(1));
      isBlocked =
          run.getCluster().getNodes().stream()
              .flatMap(node -> node.fetchStatus().stream())
              .flatMap(status -> status.getShardsList().stream())
              .anyMatch(shard -> !shard.getLeader().getBlockingSubscription().isEmpty());
    }
    Thread.sleep(duration);
    run.getParticipants().restartProcess(Role.SUBSCRIBER, VerifyWorkload.ABSENT_SUBSCRIBER);
    return isBlocked;
  }

  private long beginOutage(List<LocalNode> nodes) {
    run.printProgress("%s %s", type, listIds(nodes));
    nodes.forEach(node -> faults.allowExit(node.getId()));
    return System.nanoTime();
  }

  private void endOutage(List<LocalNode> nodes, FaultKind kind, long startNanos)
      throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      node.restart();
      faults.recordFault(kind, node.getId(), startNanos);
    }
    waitForRejoin(nodes, startNanos);
  }

  private void waitForRejoin(List<LocalNode> nodes, long startNanos) throws InterruptedException {
    nodes.forEach(node -> faults.forbidExit(node.getId()));
    recordRejoin(nodes, startNanos);
  }

  private void recordRejoin(List<LocalNode> nodes, long startNanos) throws InterruptedException {
    faults.recordRejoin(
        type.toString(), listIds(nodes), new Interval(startNanos, System.nanoTime()));
  }

  private static List<Integer> listIds(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::getId).toList();
  }
}
