package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.launcher.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code factd node can-stop} refuses stops after which a group has no majority. */
@Execution(ExecutionMode.CONCURRENT)
class CanStopTest {
  /** On a busy host, the command also refuses because a node is briefly not ready. */
  private static final int ATTEMPT_COUNT = 30;

  @Test
  void onlyNodeThatConnectsTheOtherTwoIsRefused(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(1);
      // A node can use a relay for a second after its start.
      waitUntil("node 1 uses no relay", () -> hasRelayedNodes(node, List.of()));
      node.setUnreachablePeers(List.of(2));
      cluster.getProcesses().getNode(2).setUnreachablePeers(List.of(1));
      // A node probes only the routes that it uses.
      waitUntil("node 1 uses the relay", () -> hasRelayedNodes(node, List.of(2)));

      boolean isApproved = isEverApproved(cluster, "0");

      assertThat(isApproved).as("approval of node 0").isFalse();
    }
  }

  @Test
  void twoCallersDoNotBothGetApprovalToStopOneOfThreeNodes(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      assertThat(isEverApproved(cluster, "0")).isTrue();

      boolean isApproved = isEverApproved(cluster, "1");

      assertThat(isApproved).as("approval of node 1").isFalse();
    }
  }

  @Test
  void majorityOfTheNewShardOfASplitIsRefused(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 5, "--shards=1")) {
      assertThat(cluster.getClient().getTopology().getShards(0).getReplicasList())
          .containsExactlyInAnyOrder(0, 1, 2);
      List<LocalNode> newHosts = cluster.getProcesses().getNodes().subList(3, 5);
      for (LocalNode node : newHosts) {
        blockOpenOfSecondShard(node);
      }
      cluster.getClient().splitShards(2);
      for (LocalNode node : newHosts) {
        waitUntil(
            "node " + node.getId() + " hosts the new shard",
            () -> node.fetchStatus().filter(status -> status.getShardsCount() > 0).isPresent());
      }

      boolean isApproved = isEverApproved(cluster, "3,4");

      assertThat(isApproved).as("approval of nodes 3 and 4").isFalse();
    }
  }

  private static boolean hasRelayedNodes(LocalNode node, List<Integer> nodeIds) {
    return node.fetchStatus()
        .filter(status -> status.getRelayedNodesList().equals(nodeIds))
        .isPresent();
  }

  /** The open of a FIFO blocks, so the split stays pending as during a long copy. */
  private static void blockOpenOfSecondShard(LocalNode node) throws Exception {
    Path termFile =
        Files.createDirectories(node.getDataDirectory().resolve("groups/2")).resolve("term");
    assertThat(new ProcessBuilder("mkfifo", termFile.toString()).start().waitFor()).isZero();
  }

  private static boolean isEverApproved(TestCluster cluster, String nodeIds)
      throws InterruptedException {
    String endpoints = String.join(",", cluster.getProcesses().getEndpoints());
    for (int count = 0; count < ATTEMPT_COUNT; count++) {
      if (runFactd("node", "can-stop", nodeIds, "--endpoints", endpoints).exitStatus() == 0) {
        return true;
      }
      Thread.sleep(1_000);
    }
    return false;
  }
}
