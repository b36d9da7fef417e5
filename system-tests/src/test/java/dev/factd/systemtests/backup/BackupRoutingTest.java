package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.createBackup;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.defineFacts;
import static dev.factd.systemtests.backup.Backups.restoreCluster;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.FactStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRoutingTest {
  /** A node that has moved to other ports still advertises those of its first start. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupAndClientIgnoreAnotherClusterAtTheAdvertisedAddress(
      boolean isRestoredCopy, @TempDir Path directory) throws Exception {
    try (PortReservation firstPorts = PortReservation.reserveAny(1)) {
      int basePort = firstPorts.getBasePort();
      Path production = directory.resolve("production");
      Path other = directory.resolve("other");
      Path emptyBackup = directory.resolve("empty-backup");
      try (LocalCluster cluster = startCluster(createBuilder(production).setBasePort(basePort));
          FactdClient client = FactdClient.connect(createOptions(cluster))) {
        createBackup(cluster, emptyBackup);
        defineFacts(client, List.of("a", "b", "c"), "copy");
      }
      try (LocalCluster _ =
              isRestoredCopy
                  ? restoreCluster(emptyBackup, other, basePort, 1)
                  : startCluster(createBuilder(other).setBasePort(basePort));
          LocalCluster moved = createBuilder(production).start();
          FactdClient client = FactdClient.connect(createOptions(moved))) {
        moved.waitUntilReady(TIMEOUT);
        assertThat(client.getTopology().getNodes(0).getClientAddress()).endsWith(":" + basePort);

        assertThat(createBackup(moved, directory.resolve("backup")).get("fact_count").asInt())
            .isEqualTo(3);

        assertThat(client.lookup("a").getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
      }
    }
  }

  private static LocalCluster.Builder createBuilder(Path directory) {
    return LocalCluster.builder(directory).setNodeCount(1);
  }
}
