package dev.factd.simulation.cluster;

import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.oracle.History;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** The nodes of a simulation, with their network and their replicated logs. */
public final class SimulatedCluster {
  private final Scheduler scheduler;
  private final ClusterSettings settings;
  private final Network network;
  private final SimulatedConsensus consensus;
  private final History history;
  private final List<SimulatedNode> nodes = new ArrayList<>();

  /** Starts all nodes with empty disks. */
  public SimulatedCluster(Scheduler scheduler, ClusterSettings settings) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.network = new Network(scheduler);
    this.consensus = new SimulatedConsensus(scheduler, network, settings.raft());
    this.history = new History(scheduler);
    for (int nodeId = 0; nodeId < settings.nodeCount(); nodeId++) {
      nodes.add(new SimulatedNode(this, nodeId));
    }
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
    if (!getNode(nodeId).getProcess().isRunning()) {
      scheduler.trace(() -> "node " + nodeId + " starts");
      nodes.set(nodeId, new SimulatedNode(this, nodeId));
    }
  }

  /** Returns whether a node runs, and has caught up in every group of which it is a member. */
  public boolean hasNodeCaughtUp(int nodeId) {
    return getNode(nodeId).hasCaughtUp() && consensus.hasCaughtUpInAllGroups(nodeId);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public Network getNetwork() {
    return network;
  }

  public SimulatedConsensus getConsensus() {
    return consensus;
  }

  public History getHistory() {
    return history;
  }
}
