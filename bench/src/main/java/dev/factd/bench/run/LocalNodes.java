package dev.factd.bench.run;

import dev.factd.bench.control.Message;
import dev.factd.bench.control.ProcessAction;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import java.io.IOException;
import java.util.List;

/** The nodes of the cluster that the run has started. */
record LocalNodes(LocalCluster cluster) implements Nodes {
  @Override
  public List<NodeInfo> listMembers() {
    return cluster.getMemberNodes().stream().map(LocalNode::getNodeInfo).toList();
  }

  @Override
  public boolean isControllable() {
    return true;
  }

  @Override
  public void applyAction(List<Integer> nodeIds, ProcessAction action) throws IOException {
    List<LocalNode> nodes = nodeIds.stream().map(cluster::getNode).toList();
    if (action == ProcessAction.KILL) {
      // A large process takes long to exit, and a zone fails at once.
      nodes.forEach(node -> node.getProcess().sendKillSignal());
    }
    for (LocalNode node : nodes) {
      switch (action) {
        case START -> node.restart();
        case KILL -> node.kill();
        case PAUSE -> node.pause();
        case RESUME -> node.resume();
      }
    }
  }

  @Override
  public boolean isReady(int nodeId) {
    LocalNode node = cluster.getNode(nodeId);
    return node.isRemoved() || node.fetchStatus().filter(NodeStatus::getIsReady).isPresent();
  }

  @Override
  public List<Message.NodeUsage> listUsages() {
    return cluster.getNodes().stream()
        .map(
            node ->
                new Message.NodeUsage(
                    node.getCpuSeconds(),
                    node.getProcess().getRssBytes(),
                    node.getPeakRssBytes(),
                    node.getDiskBytes()))
        .toList();
  }
}
