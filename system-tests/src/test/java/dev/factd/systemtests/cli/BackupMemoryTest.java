package dev.factd.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.systemtests.backup.Backups;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupMemoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** {@code MaxRAM} emulates the size of the host. */
  @Test
  void backupSucceedsWithEvidenceOfAThirdOfTheHostsMemory(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .setNodeCount(1)
                .startAndWait(TIMEOUT);
        FactdClient client =
            FactdClient.connect(ClientOptions.of(cluster.getEndpoints()).withTimeout(TIMEOUT));
        Shell shell = new Shell(directory)) {
      Backups.putRandomEvidence(client, 170 << 20);

      CommandResult result =
          shell.runScript(
              directory,
              "JAVA_TOOL_OPTIONS=-XX:MaxRAM=512m \"$TEST_FACTD\" backup create backup --timeout 2m --endpoints "
                  + cluster.getNode(0).getEndpoint());

      assertThat(result.output() + result.error()).doesNotContain("OutOfMemoryError");
      result.assertStatus(0);
      shell
          .runScript(
              directory,
              "JAVA_TOOL_OPTIONS=-XX:MaxRAM=512m \"$TEST_FACTD\" backup restore backup --separate-copy --output-directory restored --nodes 0=127.0.0.1:1:2")
          .assertStatus(0);
      // Only a restore holds the evidence in memory.
      shell
          .runScript(
              directory,
              "_JAVA_OPTIONS='-Xmx64m -XX:MaxDirectMemorySize=32m' \"$TEST_FACTD\" backup verify backup")
          .assertStatus(0);
    }
  }
}
