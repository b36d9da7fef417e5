package dev.factd.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeartbeatTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void renewalThatArrivesAfterItsLeaseHasExpiredChangesNothing(@TempDir Path directory)
      throws Exception {
    SourceConfig config =
        SourceConfig.read(
            Files.writeString(
                directory.resolve("source.json"),
                """
                {"name": "erp", "url": "jdbc:postgresql://127.0.0.1/unused", "heartbeat_ttl_ms": 6000,
                 "tables": [{"table": "costs", "key": "cost/{id}", "value": "amount"}]}
                """));
    try (LocalCluster cluster =
            LocalCluster.builder(directory).setNodeCount(1).startAndWait(TIMEOUT);
        FactdClient client =
            FactdClient.connect(cluster.getEndpoints().getFirst()).withTimeout(TIMEOUT)) {
      FencedWriter writer = new FencedWriter(client, config);
      writer.claimSource(new ChangeSet());
      Heartbeat heartbeat = new Heartbeat(client, config);
      ChangeSet changes = new ChangeSet();
      heartbeat.addLease(changes, System.nanoTime());
      assertThat(changes.getChange(SourceKeys.getSourceLeaseKey("erp"))).isNotNull();
      writer.startWrite(changes, Position.NONE, FencedWriter.Mode.IMMEDIATE);
      writer.awaitWrite();
      await()
          .atMost(TIMEOUT)
          .until(() -> client.get(SourceKeys.getSourceLeaseKey("erp")).getVersion() == 0);

      heartbeat.sendRenewal(writer.getLastRevision()).join();

      assertThat(client.get(SystemKeys.getSourceHeartbeatKey("erp")).getVersion()).isZero();
    }
  }
}
