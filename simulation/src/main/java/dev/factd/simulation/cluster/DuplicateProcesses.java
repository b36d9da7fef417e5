package dev.factd.simulation.cluster;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.core.api.EventLoop;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import dev.factd.transport.incarnation.IncarnationTable;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Gives a node a second process on another disk. One of the two runs and has the node's address,
 * and the other is suspended, as after the failover of a virtual machine.
 */
public final class DuplicateProcesses {
  private record SuspendedProcess(SimulatedNode node, boolean isOriginal, Runnable reattachment) {}

  private final SimulatedCluster cluster;
  private final Map<Integer, SuspendedProcess> suspendedProcesses = new HashMap<>();

  DuplicateProcesses(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public boolean hasDuplicate(int nodeId) {
    return suspendedProcesses.containsKey(nodeId);
  }

  /** Returns whether a node has two processes, or one that another node has fenced. */
  boolean mayRunReplacedProcess(int nodeId) {
    Network network = cluster.getNetwork();
    Incarnation running = network.getIncarnations(nodeId).getAnnouncement().sender();
    return hasDuplicate(nodeId)
        || cluster.getNodes().stream()
            .anyMatch(
                peer -> !network.getIncarnations(peer.getNodeId()).isAdmitted(nodeId, running));
  }

  /** Suspends a node's only process, and starts another on {@code disk}. */
  public void startDuplicate(int nodeId, Disk disk) {
    cluster.getNetwork().enableFencing();
    suspendedProcesses.put(nodeId, suspendProcess(nodeId, true));
    cluster.getConsensus().replaceDisk(nodeId, disk);
    cluster.startProcess(nodeId, false);
  }

  /** Suspends the running process of a node and resumes the other, if it has two. */
  public void swapProcesses(int nodeId) {
    SuspendedProcess suspended = suspendedProcesses.get(nodeId);
    if (suspended != null) {
      suspendedProcesses.put(nodeId, suspendProcess(nodeId, !suspended.isOriginal));
      resumeProcess(suspended);
    }
  }

  /** Crashes the original process and discards its disk, if the node has two. */
  public void removeOriginal(int nodeId) {
    SuspendedProcess suspended = suspendedProcesses.get(nodeId);
    if (suspended != null && suspended.isOriginal) {
      swapProcesses(nodeId);
    }
    SuspendedProcess duplicate = suspendedProcesses.remove(nodeId);
    if (duplicate != null) {
      cluster.crashNode(nodeId);
      resumeProcess(duplicate);
    }
  }

  /** Creates the production table for a process that starts now, with an arbitrary wall clock. */
  IncarnationTable createIncarnationTable(int nodeId, EventLoop loop) {
    Scheduler scheduler = cluster.getScheduler();
    Map<Integer, Incarnation> stored = cluster.getConsensus().getStoredIncarnations(nodeId);
    IncarnationTable.Host host =
        new IncarnationTable.Host() {
          @Override
          public void storeState(Announcement state, Runnable onStored) {
            loop.schedule(
                scheduler.drawLogUniform(MILLISECOND / 10, 20 * MILLISECOND),
                () -> {
                  stored.putAll(state.incarnations());
                  onStored.run();
                });
          }

          // A supervisor restarts the process, which then replaces the other one in turn.
          @Override
          public void onReplaced() {
            loop.execute(
                () -> {
                  cluster.crashNode(nodeId);
                  cluster.startNode(nodeId);
                });
          }
        };
    // The origin of the loop's clock is random.
    Incarnation candidate =
        new Incarnation(Math.floorMod(loop.getNanoTime(), 100), new UUID(loop.getNanoTime(), 0));
    return new IncarnationTable(nodeId, candidate, Map.copyOf(stored), host);
  }

  private SuspendedProcess suspendProcess(int nodeId, boolean isOriginal) {
    cluster
        .getScheduler()
        .trace(() -> "node " + nodeId + " suspends its " + (isOriginal ? "original" : "duplicate"));
    SimulatedNode node = cluster.getNode(nodeId);
    node.getProcess().setSuspended(true);
    Runnable networkReattachment = cluster.getNetwork().captureNode(nodeId);
    Runnable consensusReattachment = cluster.getConsensus().detachNode(nodeId);
    return new SuspendedProcess(
        node,
        isOriginal,
        () -> {
          networkReattachment.run();
          consensusReattachment.run();
        });
  }

  private void resumeProcess(SuspendedProcess suspended) {
    suspended.reattachment.run();
    cluster.getNodes().set(suspended.node.getNodeId(), suspended.node);
    suspended.node.getProcess().setSuspended(false);
  }
}
