package dev.factd.cli.cluster;

import dev.factd.client.FactdClient;
import dev.factd.protocol.Topology;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "replicas", description = "Raise the replica count of a running cluster.")
public final class ReplicasCommand extends NodeCommand.ChangeCommand {
  @Parameters(
      paramLabel = "N",
      description = "3 or 5. With 1, a single replica no longer rises to 3 when nodes are added.")
  private int replicaCount;

  @Override
  Topology requestChange(FactdClient client) {
    return client.setReplicaCount(replicaCount);
  }

  @Override
  boolean hasChange(Topology topology) {
    return topology.getReplicaCount() >= replicaCount;
  }

  @Override
  boolean isApplied(Topology topology) {
    return topology.getShardsList().stream()
        .allMatch(shard -> shard.getReplicasCount() >= replicaCount);
  }
}
