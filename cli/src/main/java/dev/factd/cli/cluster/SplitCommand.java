package dev.factd.cli.cluster;

import dev.factd.client.FactdClient;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.Topology;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "split", description = "Split the shards of a running cluster, after adding nodes.")
public final class SplitCommand extends NodeCommand.ChangeCommand {
  private static final int MIN_SHARDS_PER_NODE = 2;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "The new shard count. Shards never merge. Default: double the founding count until there are 2 shards for each node.")
  private @Nullable Integer shardCount;

  private int targetCount;

  @Override
  Topology requestChange(FactdClient client) {
    Topology accepted =
        client.splitShards(
            shardCount != null ? shardCount : chooseShardCount(client.getTopology()));
    targetCount = accepted.getTargetShardCount();
    printDiagnostic(
        targetCount > accepted.getShardsCount()
            ? "Splitting into " + targetCount + " shards"
            : "The cluster has " + accepted.getShardsCount() + " shards, and shards never merge");
    return accepted;
  }

  @Override
  boolean hasChange(Topology topology) {
    return Math.max(topology.getShardsCount(), topology.getTargetShardCount()) >= targetCount;
  }

  @Override
  boolean isApplied(Topology topology) {
    return topology.getShardsCount() >= targetCount;
  }

  /** Only after a whole round of splits do all shards have the same size. */
  private static int chooseShardCount(Topology topology) {
    int count = ShardMap.of(topology).foundingCount();
    while (count < MIN_SHARDS_PER_NODE * topology.getNodesCount()
        && 2 * count <= ShardMap.MAX_SHARD_COUNT) {
      count *= 2;
    }
    return count;
  }
}
