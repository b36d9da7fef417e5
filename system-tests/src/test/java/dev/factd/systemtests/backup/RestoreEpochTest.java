package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.createBackup;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.restoreCluster;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.backup.Backups.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreEpochTest {
  @TempDir private Path directory;

  /**
   * The backup has an older recovery epoch than the client, so the restore must start a new one.
   */
  @Test
  void clientThatHasSeenARecoveryAcceptsTheRestoreOfAnEarlierBackup() throws Exception {
    Path backup = directory.resolve("backup");
    try (PortReservation ports = PortReservation.reserveAny(1);
        LocalCluster original =
            startCluster(
                LocalCluster.builder(directory.resolve("original"))
                    .setBasePort(ports.getBasePort())
                    .setNodeCount(1)
                    .addServerArguments("--shards=1"));
        FactdClient client = FactdClient.connect(createOptions(original))) {
      client.put("rate", toBytes("saved"));
      createBackup(original, backup);
      original.getNode(0).restart("--force-members=0");
      client.put("rate", toBytes("lost"));
      original.close();

      try (LocalCluster _ =
          restoreCluster(backup, directory.resolve("restored"), ports.getBasePort(), 1)) {
        assertThat(client.get("rate").getValue()).isEqualTo(toBytes("saved"));
      }
    }
  }
}
