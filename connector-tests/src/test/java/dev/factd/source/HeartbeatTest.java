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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeartbeatTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static FactdClient client;

  @BeforeAll
  static void startNode() throws Exception {
    cluster = LocalCluster.builder(directory).setNodeCount(1).startAndWait(TIMEOUT);
    client = FactdClient.connect(cluster.getEndpoints().getFirst()).withTimeout(TIMEOUT);
  }

  @AfterAll
  static void stopNode() throws Exception {
    try (var _ = cluster;
        var _ = client) {}
  }

  @Test
  void renewalLeavesNoLeaseToExpireDuringAHold() throws Exception {
    Runnable renewal = putLease("prompt", 600_000);

    renewal.run();

    assertThat(client.get(SystemKeys.getSourceHeartbeatKey("prompt")).getVersion()).isPositive();
    assertThat(client.get(SourceKeys.getSourceLeaseKey("prompt")).getVersion()).isZero();
  }

  @Test
  void renewalThatArrivesAfterItsLeaseHasExpiredChangesNothing() throws Exception {
    Runnable renewal = putLease("late", 6_000);
    await()
        .atMost(TIMEOUT)
        .until(() -> client.get(SourceKeys.getSourceLeaseKey("late")).getVersion() == 0);

    renewal.run();

    assertThat(client.get(SystemKeys.getSourceHeartbeatKey("late")).getVersion()).isZero();
  }

  /** Returns the renewal that belongs to the lease. */
  private static Runnable putLease(String source, int heartbeatTtlMillis) throws Exception {
    SourceConfig config =
        SourceConfig.read(
            Files.writeString(
                directory.resolve(source + ".json"),
                """
                {"name": "%s", "url": "jdbc:postgresql://127.0.0.1/unused", "heartbeat_ttl_ms": %s,
                 "tables": [{"table": "costs", "key": "cost/{id}", "value": "amount"}]}
                """
                    .formatted(source, heartbeatTtlMillis)));
    FencedWriter writer = new FencedWriter(client, config);
    writer.claimSource(new ChangeSet());
    Heartbeat heartbeat = new Heartbeat(client, config);
    ChangeSet changes = new ChangeSet();
    heartbeat.addLease(changes, System.nanoTime());
    assertThat(changes.getChange(SourceKeys.getSourceLeaseKey(source))).isNotNull();
    writer.startWrite(changes, Position.NONE, FencedWriter.Mode.IMMEDIATE);
    writer.awaitWrite();
    return () -> heartbeat.sendRenewal(writer.getLastRevision()).join();
  }
}
