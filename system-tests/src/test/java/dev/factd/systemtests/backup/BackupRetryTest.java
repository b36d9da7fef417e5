package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.defineFacts;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.cli.Main;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRetryTest {
  @Test
  void backupStartsAgainUntilTheOnlyReplicaOfAShardReturns(@TempDir Path directory)
      throws Exception {
    String backup = directory.resolve("backup").toString();
    LocalCluster.Builder builder =
        LocalCluster.builder(directory.resolve("cluster"))
            .setNodeCount(2)
            .addServerArguments("--replicas=1", "--shards=2");
    try (LocalCluster cluster = startCluster(builder);
        FactdClient client = FactdClient.connect(createOptions(cluster))) {
      defineFacts(client, IntStream.range(0, 100).mapToObj(Integer::toString).toList(), "copy");
      cluster.getNode(1).kill();
      StringWriter output = new StringWriter();
      PrintWriter writer = new PrintWriter(output, true);
      String[] arguments = {
        "backup", "create", backup, "--timeout=5m", "--endpoints", cluster.getNode(0).getEndpoint()
      };
      CompletableFuture<Integer> exitStatus =
          CompletableFuture.supplyAsync(
              () -> Main.runCommand(writer, writer, arguments),
              Thread.ofPlatform().daemon()::start);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(output.toString()).contains("Retrying"));

      cluster.getNode(1).restart();

      assertThat(exitStatus.join()).as(output::toString).isZero();
    }
    assertThat(runFactd("backup", "verify", backup).assertStatus(0).output()).contains("100 facts");
  }
}
