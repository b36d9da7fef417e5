package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

class ForcedMembersTest {
  @TempDir Path directory;

  @ConcurrentTest
  void flagAppliesOnlyOnceTheMajorityHasStopped() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      List<LocalNode> nodes = cluster.getProcesses().getNodes();
      LocalNode survivor = nodes.getFirst();
      survivor.kill();
      cluster.getClient().put("rate", encodeNumber(1));

      survivor.restart("--force-members=0");
      assertExit(survivor, 2, "--force-members would drop the nodes [1, 2]");
      assertThat(cluster.getClient().get("rate").getValue()).isEqualTo(encodeNumber(1));

      nodes.get(2).kill();
      waitUntil(
          "node 1 is not ready",
          () -> !nodes.get(1).fetchStatus().map(NodeStatus::getIsReady).orElse(true));
      survivor.restart("--force-members=0");
      assertExit(nodes.get(1), 3, "because --force-members has dropped it");
      waitUntilAsserted(
          () ->
              assertThat(survivor.getLogFile())
                  .content()
                  .containsPattern("FACTD_MIN_EPOCH=\\d{16} "));

      survivor.kill();
      nodes.get(1).restart();
      assertExit(nodes.get(1), 3, "because --force-members has dropped it");
    }
  }

  private static void assertExit(LocalNode node, int expectedStatus, String expectedText) {
    waitUntil("node " + node.getId() + " exits", () -> !node.isAlive());
    assertThat(node.getProcess().getExitCode()).isEqualTo(expectedStatus);
    assertThat(node.getLogFile()).content().contains(expectedText);
  }
}
