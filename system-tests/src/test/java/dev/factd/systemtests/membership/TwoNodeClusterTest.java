package dev.factd.systemtests.membership;

import static dev.factd.systemtests.membership.CheckedLoad.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes have no redundancy, so neither starts on an empty disk under default settings. */
class TwoNodeClusterTest {
  @Test
  void onlyAnEmptyNodeNeedsTheReplicaCount(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).setNodeCount(2).addServerArguments("--shards=2").start()) {
      for (LocalNode node : cluster.getNodes()) {
        assertStartIsRefused(node);
        node.restart("--replicas=1", "--auto-init");
      }
      cluster.waitUntilReady(TIMEOUT);
      // The only root voter refuses its own vote until the other node has replied.
      assertThat(cluster.getNode(0).getLogFile()).content().doesNotContain("failed to persist");

      LocalNode node = cluster.getNode(1);
      node.restart();
      cluster.waitUntilReady(TIMEOUT);

      node.wipe();
      // The first refusal must not initialize the directory.
      for (int attempt = 0; attempt < 2; attempt++) {
        node.restart();
        assertStartIsRefused(node);
      }
    }
  }

  private static void assertStartIsRefused(LocalNode node) throws InterruptedException {
    assertThat(node.getProcess().waitForExit(TIMEOUT)).as("the node has exited").isTrue();
    assertThat(node.getProcess().getExitCode()).isEqualTo(2);
    assertThat(node.getLogFile()).content().contains("pass --replicas 1");
  }
}
