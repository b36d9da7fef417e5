package dev.factd.simulation;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.simulation.client.Worker;
import dev.factd.simulation.client.Workload;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.consensus.SimulatedDrive;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Injects one fault at a time, of the kinds under which repairs must go on. */
final class TolerableFaults {
  /** All kinds but the last have the names of the workload events that they model. */
  enum Kind {
    CUT_LINK,
    ISOLATE_WORKERS,
    SLOW_NODE,
    BREAK_WORKERS,
    KILL_NODE,
    HANG_DISK;

    boolean stopsReplicas() {
      return this == KILL_NODE || this == HANG_DISK;
    }
  }

  private static final long CPU_PERIOD_NANOS = 50 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Workload workload;
  private final List<Runnable> healActions = new ArrayList<>();
  private int faultCount;
  private int healedFaultCount;

  TolerableFaults(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.workload = workload;
  }

  int getFaultCount() {
    return faultCount;
  }

  /** Replaces the fault at random intervals. Only {@link FaultInjector} stops replicas then. */
  void injectWhile(BooleanSupplier isActive) {
    List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
    kinds.removeIf(kind -> kind.stopsReplicas() || scheduler.drawBoolean(0.7));
    scheduler.repeatWhile(
        () -> isActive.getAsBoolean() && !kinds.isEmpty(),
        SECOND,
        () -> injectFault(scheduler.drawElement(kinds)));
  }

  /** Heals the previous fault, and injects one that lasts until {@link #healFault}. */
  void injectFault(Kind kind) {
    healFault();
    List<Integer> nodeIds = new ArrayList<>(cluster.getMemberIds());
    // Without a third node, a cut link is a partition, and a kill leaves no majority.
    if ((kind == Kind.CUT_LINK && nodeIds.size() < 3)
        || (kind.stopsReplicas() && cluster.getSettings().replicaCount() < 3)) {
      return;
    }
    faultCount++;
    Collections.shuffle(nodeIds, scheduler.getRandom());
    scheduler.trace(() -> kind + " on node " + nodeIds.getFirst());
    switch (kind) {
      case CUT_LINK -> cutLink(nodeIds.getFirst(), nodeIds.getLast());
      case ISOLATE_WORKERS ->
          workload
              .getWorkers()
              .forEach(worker -> healActions.add(worker.getStream(nodeIds.getFirst()).blackhole()));
      case SLOW_NODE -> slowNode(nodeIds.getFirst());
      case BREAK_WORKERS -> breakWorkers();
      case KILL_NODE -> killNode(nodeIds.getFirst());
      case HANG_DISK -> hangDisk(cluster.getNode(nodeIds.getFirst()).getDrive());
    }
  }

  void healFault() {
    if (healedFaultCount < faultCount) {
      scheduler.trace(() -> "the tolerable fault heals");
      healedFaultCount = faultCount;
      healActions.forEach(Runnable::run);
      healActions.clear();
    }
  }

  private void cutLink(int firstId, int secondId) {
    boolean isTwoWay = scheduler.drawBoolean(0.5);
    scheduler.trace(
        () -> "the link " + firstId + (isTwoWay ? " <-> " : " -> ") + secondId + " is cut");
    cluster
        .getNetwork()
        .dropMessages(
            (senderId, receiverId, _) ->
                senderId != receiverId
                    && ((senderId == firstId && receiverId == secondId)
                        || (isTwoWay && senderId == secondId && receiverId == firstId)));
    healActions.add(() -> cluster.getNetwork().dropMessages(Network.Filter.NONE));
  }

  private void slowNode(int nodeId) {
    cluster
        .getNetwork()
        .setSendDelay(nodeId, scheduler.drawLogUniform(MILLISECOND, 200 * MILLISECOND));
    healActions.add(() -> cluster.getNetwork().setSendDelay(nodeId, 0));
    if (scheduler.drawBoolean(0.5)) {
      throttleCpu(nodeId, scheduler.getRandom().nextLong(CPU_PERIOD_NANOS * 9 / 10), faultCount);
    }
  }

  private void throttleCpu(int nodeId, long pauseNanos, int faultNumber) {
    if (healedFaultCount < faultNumber) {
      cluster.getNode(nodeId).getProcess().pause(pauseNanos);
      scheduler.schedule(CPU_PERIOD_NANOS, () -> throttleCpu(nodeId, pauseNanos, faultNumber));
    }
  }

  /** Breaks every worker but one. */
  private void breakWorkers() {
    if (workload.getWorkers().size() == 1) {
      workload.startWorker("added worker");
    }
    Set<Map<String, Integer>> intactVersions = new HashSet<>();
    for (Worker worker : workload.getWorkers()) {
      if (intactVersions.add(worker.getFunctionVersions())) {
        continue;
      }
      worker.setBroken(true);
      healActions.add(() -> worker.setBroken(false));
    }
  }

  private void hangDisk(SimulatedDrive drive) {
    drive.startHang();
    healActions.add(drive::endHang);
  }

  private void killNode(int nodeId) {
    cluster.crashNode(nodeId);
    healActions.add(() -> cluster.startNode(nodeId));
  }
}
