package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs factd's own Raft core on real files and sockets. */
class RaftHostTest {
  @TempDir Path directory;

  @Test
  void eachImplementationContinuesFromTheFilesOfTheOther() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(16 << 10);
      for (boolean isCoreEnabled : List.of(false, true, false)) {
        cluster.isCoreEnabled = isCoreEnabled;
        cluster.startVoters();
        cluster.commitValues(50, 1_000);
        cluster.waitForConvergence();
        cluster.crashNodes(0, 1, 2);
      }
    }
  }

  @Test
  void wipedLeaderCatchesUpFromASnapshot() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.isCoreEnabled = true;
      cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(16 << 10);
      cluster.startVoters();
      for (int nodeId : List.of(0, 1, 2)) {
        cluster.commitUntilLogIsCompacted(nodeId);
      }
      int leaderId = cluster.waitForLeader();
      cluster.crashNodes(leaderId);
      cluster.wipeDisk(leaderId);
      cluster.commitValues(5, 1_000);

      cluster.startNodes(leaderId);

      cluster.waitForConvergence();
      assertThat(cluster.listFiles(leaderId, "snapshot")).isNotEmpty();
    }
  }
}
