package dev.factd.systemtests.cli;

import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.cli.common.ExitStatus;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrustDisksCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void succeedsOnlyOnceTheRestartedNodesContinue(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .setNodeCount(3)
            .addServerArguments("--shards=1")
            .startAndWait(TIMEOUT)) {
      LocalNode node = cluster.getNode(0);
      String[] command = {
        "node", "trust-disks", "--timeout=2m", "--endpoints=" + node.getEndpoint()
      };
      cluster.getNodes().forEach(LocalNode::kill);
      node.restart();

      assertThat(runFactd(command).assertStatus(ExitStatus.CONFLICT).error())
          .contains("--force-members");

      cluster.getNode(1).restart();
      await().atMost(TIMEOUT).until(() -> runFactd(command).exitStatus() == ExitStatus.OK);

      for (LocalNode restarted : List.of(node, cluster.getNode(1))) {
        assertThat(restarted.fetchStatus().orElseThrow().getRoot().getIsRecovering()).isFalse();
      }
    }
  }
}
