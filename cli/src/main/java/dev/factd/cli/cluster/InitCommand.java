package dev.factd.cli.cluster;

import dev.factd.client.FactdClient;
import dev.factd.protocol.Topology;
import picocli.CommandLine.Command;

@Command(
    name = "init",
    description =
        "Found a new cluster, once all nodes of 'factd server --nodes' run. Refused if a node has data.")
public final class InitCommand extends NodeCommand.ChangeCommand {
  @Override
  Topology requestChange(FactdClient client) {
    return Topology.newBuilder().addAllNodes(client.initCluster().getNodesList()).build();
  }

  @Override
  boolean hasChange(Topology topology) {
    return true;
  }

  @Override
  boolean isAddedNode(int nodeId) {
    return true;
  }
}
