package dev.factd.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import dev.factd.server.backup.BackupDirectory;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaptureDownloadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int FACT_COUNT = 100;

  /** With one replica for each shard, the endpoint cannot capture the other node's shard itself. */
  @Test
  void oneEndpointRelaysTheCapturesOfAnUnreachableNode(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .setNodeCount(2)
                .addServerArguments("--shards=2", "--replicas=1")
                .startAndWait(TIMEOUT);
        PortReservation unusedPorts = PortReservation.reserveAny(1)) {
      cluster.waitUntilBalanced(TIMEOUT);
      ClientOptions options =
          ClientOptions.of(cluster.getNode(0).getEndpoint()).withPinned(true).withTimeout(TIMEOUT);
      Topology.Builder topology = defineFacts(options).toBuilder();
      assertThat(topology.getShardsList())
          .flatMap(ShardInfo::getReplicasList)
          .containsExactlyInAnyOrder(0, 1);
      topology
          .getNodesBuilderList()
          .forEach(node -> node.setClientAddress("127.0.0.1:" + unusedPorts.getBasePort()));
      BackupDirectory backup = BackupCommand.openBackup(directory.resolve("backup"));

      try (Closeable _ = backup.createEmpty();
          CaptureDownload download = new CaptureDownload(options, topology.build())) {
        download.downloadAll(backup, 0);

        assertThat(backup.completeBackup(2, Instant.now(), false).factCount())
            .isEqualTo(FACT_COUNT);
      }
    }
  }

  private static Topology defineFacts(ClientOptions options) {
    try (FactdClient client = FactdClient.connect(options)) {
      client.defineAll(
          IntStream.range(0, FACT_COUNT)
              .mapToObj(
                  index ->
                      Definition.newBuilder().setKey("quote/" + index).setFunction("copy").build())
              .toList());
      return client.getTopology();
    }
  }
}
