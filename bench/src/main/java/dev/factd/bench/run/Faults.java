package dev.factd.bench.run;

import com.google.common.base.Joiner;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.factd.bench.agent.ProcessControl;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.ProcessAction;
import dev.factd.bench.control.Role;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event.NodeFault;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Injects faults into the processes of a run. Each method blocks for the fault's duration, ends the
 * fault, and records it in the history and the measurements. Thread-safe; faults may overlap.
 */
public final class Faults {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Run run;
  private final Partitions partitions;
  private final Queue<Event.Fault> outages = new ConcurrentLinkedQueue<>();
  private final Membership membership;
  private final GrayFaults grayFaults;
  private final Multiset<Integer> nodesExpectedToExit = HashMultiset.create();
  private final Map<Integer, Object> workerPauseLocks = new ConcurrentHashMap<>();

  Faults(Run run) {
    this.run = run;
    partitions = new Partitions(run);
    membership = new Membership(run, partitions);
    grayFaults = new GrayFaults(run, partitions);
  }

  public GrayFaults getGrayFaults() {
    return grayFaults;
  }

  public Membership getMembership() {
    return membership;
  }

  /**
   * WIPE_NODE needs a local cluster, and ROLLBACK_NODE also an earlier {@link
   * LocalNode#saveDataDirectory}.
   */
  public void injectNodeFault(NodeFault.Kind kind, int nodeId, FaultDuration duration)
      throws IOException, InterruptedException {
    String type = kind.name().toLowerCase(Locale.ROOT);
    List<Integer> nodeIds =
        kind == NodeFault.Kind.KILL_ZONE ? listZoneNodes(nodeId) : List.of(nodeId);
    run.printProgress("%s %s %s", type, Joiner.on(',').join(nodeIds), duration);
    long startNanos = System.nanoTime();
    long endNanos =
        kind == NodeFault.Kind.PAUSE_NODE
            ? pauseNode(nodeId, duration)
            : restartNodes(nodeIds, kind, duration);
    recordRejoin(type, nodeIds, new Interval(startNanos, endNanos));
  }

  /** With {@code isOneWay}, only the messages that {@code nodeIds} send are dropped. */
  public void partitionNodes(List<Integer> nodeIds, boolean isOneWay, FaultDuration duration)
      throws IOException, InterruptedException {
    run.printProgress("partition %s %s", nodeIds, duration);
    var partition = new Partitions.Partition(nodeIds, isOneWay);
    long startNanos = System.nanoTime();
    partitions.addPartition(partition);
    duration.waitUntilEnd();
    partitions.removePartition(partition);
    recordRejoin("partition", nodeIds, new Interval(startNanos, System.nanoTime()));
  }

  public void pauseWorker(int index, FaultDuration duration)
      throws IOException, InterruptedException {
    run.printProgress("pause worker %d %s", index, duration);
    long signalNanos = System.nanoTime();
    // An overlapping pause waits, because its SIGCONT would falsify this window.
    synchronized (workerPauseLocks.computeIfAbsent(index, _ -> new Object())) {
      ProcessControl process = run.getParticipants().getProcess(Role.WORKER, index);
      process.applyAction(ProcessAction.PAUSE);
      long startNanos = System.nanoTime();
      duration.waitUntilEnd();
      var pause = new Event.Fault(FaultKind.WORKER_PAUSE, index, startNanos, System.nanoTime());
      // A restart or another sender's SIGCONT lets the worker renew its leases in the window.
      if (process.isStopped()) {
        run.getHistory().append(pause);
      }
      process.applyAction(ProcessAction.RESUME);
    }
    run.getMeasurements()
        .workerPauses
        .add(new Measurements.Outage(index, new Interval(signalNanos, System.nanoTime())));
  }

  public void killWorker(int index, FaultDuration duration)
      throws IOException, InterruptedException {
    run.printProgress("kill worker %d %s", index, duration);
    restartParticipant(Role.WORKER, index, duration);
  }

  /** Kills the subscriber after it has received a batch and before it acknowledges that batch. */
  public void stopSubscriber(int index, FaultDuration duration)
      throws IOException, InterruptedException {
    run.printProgress("stop subscriber %d %s", index, duration);
    long startNanos = System.nanoTime();
    run.getParticipants().requestOne(Role.SUBSCRIBER, index, new Message.WithholdAcknowledgement());
    restartParticipant(Role.SUBSCRIBER, index, duration);
    run.getMeasurements()
        .subscriberOutages
        .add(new Measurements.Outage(index, new Interval(startNanos, System.nanoTime())));
  }

  /** A node's exit fails the run, unless it is between this call and {@link #forbidExit}. */
  public synchronized void allowExit(int nodeId) {
    nodesExpectedToExit.add(nodeId);
  }

  public synchronized void forbidExit(int nodeId) {
    nodesExpectedToExit.remove(nodeId);
  }

  /** Adds a fault that has ended to the report, after waiting until its nodes are ready. */
  public void recordRejoin(String type, List<Integer> nodeIds, Interval interval)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Sleeps.toNanos(run.getOptions().rejoinTimeoutSeconds);
    boolean hasRejoined = nodeIds.stream().allMatch(this::isReady);
    while (!hasRejoined && System.nanoTime() < deadlineNanos) {
      Thread.sleep(POLL_INTERVAL);
      if (run.hasLocalCluster()) {
        nodeIds.forEach(this::admitDirectoryIfBlocked);
      }
      hasRejoined = nodeIds.stream().allMatch(this::isReady);
    }
    run.getMeasurements()
        .nodeFaults
        .add(new Measurements.NodeFault(type, nodeIds, interval, hasRejoined, System.nanoTime()));
  }

  /** Acts as the operator if the restart of another voter has overlapped the loss of a disk. */
  private synchronized void admitDirectoryIfBlocked(int nodeId) {
    if (outages.stream()
        .filter(outage -> outage.kind() == FaultKind.NODE_DOWN && outage.target() != nodeId)
        .map(Event.Fault::target)
        .distinct()
        .allMatch(this::isReady)) {
      return;
    }
    LocalNode node = run.getCluster().getNode(nodeId);
    String reason =
        "no current majority can admit the new data directories of nodes [" + nodeId + "]";
    if (node.fetchStatus()
        .filter(status -> status.getRoot().getRecoveryDetail().contains(reason))
        .isPresent()) {
      run.printProgress("admit the new data directory of node %d with --trust-disk", nodeId);
      try {
        // On a partly copied log, the flag would start a recovery epoch.
        node.wipe();
        node.restart("--trust-disk");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Throws when a node exits unexpectedly. Runs until the thread is interrupted. */
  void watchNodes() throws IOException, InterruptedException {
    while (true) {
      for (LocalNode node : run.getCluster().getNodes()) {
        checkAlive(node);
      }
      Thread.sleep(POLL_INTERVAL.multipliedBy(10));
    }
  }

  private synchronized void checkAlive(LocalNode node) throws IOException {
    if (!nodesExpectedToExit.contains(node.getId()) && !node.isAlive()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "Node %d exited with status %d. The end of %s:\n%s",
              node.getId(),
              node.getProcess().getExitCode(),
              node.getLogFile(),
              node.getProcess().readLogTail()));
    }
  }

  private boolean isReady(int nodeId) {
    return run.getNodes().isReady(nodeId);
  }

  /** Returns the time at which the node was resumed. */
  private long pauseNode(int nodeId, FaultDuration duration)
      throws IOException, InterruptedException {
    run.getNodes().applyAction(List.of(nodeId), ProcessAction.PAUSE);
    long startNanos = System.nanoTime();
    duration.waitUntilEnd();
    var pause = new Event.Fault(FaultKind.NODE_PAUSE, nodeId, startNanos, System.nanoTime());
    run.getHistory().append(pause);
    if (run.hasLocalCluster() && run.getCluster().getNode(nodeId).getProcess().isStopped()) {
      outages.add(pause);
    }
    run.getNodes().applyAction(List.of(nodeId), ProcessAction.RESUME);
    return System.nanoTime();
  }

  /** A node without a zone is alone in its own. */
  private List<Integer> listZoneNodes(int nodeId) {
    List<NodeInfo> members = run.getNodes().listMembers();
    List<String> zones =
        members.stream()
            .filter(node -> node.getId() == nodeId && !node.getZone().isEmpty())
            .map(NodeInfo::getZone)
            .toList();
    return members.stream()
        .filter(node -> node.getId() == nodeId || zones.contains(node.getZone()))
        .map(NodeInfo::getId)
        .toList();
  }

  /** Returns the time at which the last node was restarted. */
  private long restartNodes(List<Integer> nodeIds, NodeFault.Kind kind, FaultDuration duration)
      throws IOException, InterruptedException {
    nodeIds.forEach(this::allowExit);
    run.getNodes().applyAction(nodeIds, ProcessAction.KILL);
    long startNanos = System.nanoTime();
    FaultKind outageKind = FaultKind.DISK_LOSS;
    switch (kind) {
      case WIPE_NODE -> run.getCluster().getNode(nodeIds.getFirst()).wipe();
      case ROLLBACK_NODE -> run.getCluster().getNode(nodeIds.getFirst()).restoreDataDirectory();
      default -> outageKind = FaultKind.NODE_DOWN;
    }
    duration.waitUntilEnd();
    for (int nodeId : nodeIds) {
      recordOutage(outageKind, nodeId, startNanos);
    }
    run.getNodes().applyAction(nodeIds, ProcessAction.START);
    nodeIds.forEach(this::forbidExit);
    return System.nanoTime();
  }

  private void restartParticipant(Role role, int index, FaultDuration duration)
      throws IOException, InterruptedException {
    run.getParticipants().killProcess(role, index);
    duration.waitUntilEnd();
    run.getParticipants().restartProcess(role, index);
  }

  /** Adds a fault that ends now to the history. */
  public void recordFault(FaultKind kind, int target, long startNanos) {
    run.getHistory().append(new Event.Fault(kind, target, startNanos, System.nanoTime()));
  }

  /** Like {@link #recordFault}, for a node that was unavailable for the whole window. */
  void recordOutage(FaultKind kind, int nodeId, long startNanos) {
    Event.Fault outage = new Event.Fault(kind, nodeId, startNanos, System.nanoTime());
    outages.add(outage);
    run.getHistory().append(outage);
  }

  /** Records nothing for a cluster with spare nodes, in which the voters may have changed. */
  void recordBlockedRecoveries() {
    if (run.hasLocalCluster()
        && run.getCluster().getNodes().size() == run.getWorkload().cluster().replicaCount()) {
      List<Integer> voters = run.getCluster().getNodes().stream().map(LocalNode::getId).toList();
      run.getHistory().appendAll(BlockedRecoveries.listWindows(outages, voters));
    }
  }
}
