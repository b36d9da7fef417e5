package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.defineFacts;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.launcher.PortReservation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRoutingTest {
  /** A node that has moved to other ports still advertises those of its first start. */
  @Test
  void backupUsesTheEndpointIfAnotherClusterHasTheAdvertisedAddress(@TempDir Path directory)
      throws Exception {
    try (PortReservation firstPorts = PortReservation.reserveAny(1)) {
      LocalCluster.Builder builder =
          LocalCluster.builder(directory.resolve("production"))
              .setNodeCount(1)
              .setBasePort(firstPorts.getBasePort());
      try (LocalCluster cluster = startCluster(builder);
          FactdClient client = FactdClient.connect(createOptions(cluster))) {
        defineFacts(client, List.of("a", "b", "c"), "copy");
      }
      try (LocalCluster _ =
              startCluster(
                  LocalCluster.builder(directory.resolve("development"))
                      .setNodeCount(1)
                      .setBasePort(firstPorts.getBasePort()));
          LocalCluster moved =
              LocalCluster.builder(directory.resolve("production")).setNodeCount(1).start()) {
        moved.waitUntilReady(TIMEOUT);
        LocalNode node = moved.getNode(0);
        try (FactdClient client =
            FactdClient.connect(
                ClientOptions.of(node.getEndpoint()).withPinned(true).withTimeout(TIMEOUT))) {
          assertThat(client.getTopology().getNodes(0).getClientAddress())
              .endsWith(":" + firstPorts.getBasePort());
        }

        String backup = directory.resolve("backup").toString();
        assertThat(
                runFactd(
                        "backup",
                        "create",
                        backup,
                        "--timeout=2m",
                        "--endpoints",
                        node.getEndpoint())
                    .assertStatus(0)
                    .output())
            .contains(" 3 facts");
      }
    }
  }
}
