package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.backup.Backups.toBytes;
import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands around an upgrade, beside a node that has failed. */
class FailedNodeTest {
  @TempDir private Path directory;

  @Test
  void finalizeIsRefusedWhileANodeIsDown() throws Exception {
    try (LocalCluster cluster = startThreeNodes()) {
      cluster.getNode(2).kill();

      assertThat(
              runFactd("upgrade", "finalize", "--endpoints=" + cluster.getNode(0).getEndpoint())
                  .assertStatus(ExitStatus.CONFLICT)
                  .error())
          .contains("[2] do not answer");
    }
  }

  @Test
  void rootGroupIsNotCapturedOnANodeWithAStalledDisk() throws Exception {
    try (LocalCluster cluster = startThreeNodes();
        FactdClient client = FactdClient.connect(Backups.createOptions(cluster))) {
      LocalNode node = cluster.getNode(0);
      node.setSyncDelayMillis(600_000);
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                client.put("rate", toBytes(System.nanoTime()));
                return node.fetchStatus().filter(NodeStatus::getIsDiskStalled).isPresent();
              });

      assertThat(
              runFactd(
                      "backup",
                      "create",
                      directory.resolve("backup").toString(),
                      "--timeout=2m",
                      "--endpoints=" + node.getEndpoint())
                  .assertStatus(ExitStatus.OK)
                  .error())
          .contains("Node 0 has a stalled disk");
    }
  }

  /** The open of a FIFO blocks like a hung disk, and no write of the idle cluster shows that. */
  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void backupOfAnIdleClusterLeavesOutANodeWhoseScratchFileHangs() throws Exception {
    try (LocalCluster cluster = startThreeNodes();
        FactdClient client = FactdClient.connect(Backups.createOptions(cluster))) {
      ShardInfo shard =
          await()
              .atMost(TIMEOUT)
              .until(() -> client.getTopology().getShards(0), ShardInfo::hasLeader);
      LocalNode leader = cluster.getNode(shard.getLeader());
      Path scratchFile = leader.getDataDirectory().resolve("scratch/backup-0");
      assertThat(new ProcessBuilder("mkfifo", scratchFile.toString()).start().waitFor()).isZero();

      runFactd(
              "backup",
              "create",
              directory.resolve("backup").toString(),
              "--timeout=2m",
              "--endpoints=" + leader.getEndpoint())
          .assertStatus(ExitStatus.OK);
    }
  }

  private LocalCluster startThreeNodes() throws Exception {
    return startCluster(
        LocalCluster.builder(directory).setNodeCount(3).addServerArguments("--shards=1"));
  }
}
