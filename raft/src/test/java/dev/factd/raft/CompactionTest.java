package dev.factd.raft;

import static dev.factd.raft.TestCluster.assertRemainsTrue;
import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionTest {
  private static final int STATE_BYTES = 1 << 20;

  @TempDir Path directory;

  @Test
  void logIsKeptForStoppedMemberAndDeletedOnceAllHaveIt() throws Exception {
    try (TestCluster cluster = startCluster()) {
      cluster.crashNodes(2);
      Path firstSegment = cluster.listFiles(0, "segment").getFirst();
      Path firstFollowerSegment = cluster.listFiles(1, "segment").getFirst();
      cluster.commitValues(1, STATE_BYTES);
      cluster.commitValues(1, 10);
      waitForFirstSnapshot(cluster, 0);
      waitForFirstSnapshot(cluster, 1);
      assertRemainsTrue(() -> Files.exists(firstSegment) && Files.exists(firstFollowerSegment));

      cluster.startNodes(2);
      cluster.waitForConvergence();

      assertThat(cluster.getState(2).loadedSnapshotCount).isZero();
      await().until(() -> !Files.exists(firstSegment) && !Files.exists(firstFollowerSegment));
      cluster.crashNodes(0, 1, 2);
      cluster.startVoters();
      cluster.waitForConvergence();
    }
  }

  @Test
  void restartedReplicaDeletesTheLogBeforeItsPreviousSnapshot() throws Exception {
    try (TestCluster cluster = startCluster()) {
      cluster.crashNodes(2);
      Path firstSegment = cluster.listFiles(1, "segment").getFirst();
      cluster.commitValues(1, STATE_BYTES);
      cluster.commitValues(1, 10);
      Path firstSnapshot = waitForFirstSnapshot(cluster, 1);
      cluster.changeMembers(new Members(List.of(0, 1), List.of(2)));
      cluster.crashNodes(1);
      cluster.startNodes(1);

      cluster.commitValues(1, 2 * STATE_BYTES);

      await().until(() -> !Files.exists(firstSnapshot));
      await().until(() -> !Files.exists(firstSegment));
    }
  }

  @Test
  void idleReplicaTakesSnapshotOfLogAboveQuarterOfState() throws Exception {
    try (TestCluster cluster = startCluster()) {
      cluster.commitValues(1, STATE_BYTES);
      Path firstSnapshot = waitForFirstSnapshot(cluster, 0);
      cluster.commitValues(1, STATE_BYTES / 8);
      assertRemainsTrue(() -> cluster.listFiles(0, "snapshot").equals(List.of(firstSnapshot)));

      cluster.commitValues(1, STATE_BYTES / 2);

      await().until(() -> !Files.exists(firstSnapshot));
      cluster.crashNodes(0);
      cluster.startNodes(0);
      cluster.waitForConvergence();
    }
  }

  @Test
  void abandonedSnapshotIsRepeated() throws Exception {
    try (TestCluster cluster = startCluster()) {
      cluster.getState(0).abandonmentCount.set(2);
      cluster.commitValues(1, STATE_BYTES);

      waitForFirstSnapshot(cluster, 0);

      assertThat(cluster.getState(0).abandonmentCount).hasValue(0);
      cluster.crashNodes(0);
      cluster.startNodes(0);
      cluster.waitForConvergence();
      assertThat(cluster.getState(0).loadedSnapshotCount).isPositive();
    }
  }

  private TestCluster startCluster() throws IOException {
    TestCluster cluster = new TestCluster(directory, 3);
    cluster.settings =
        cluster.settings.withMinimumSnapshotLogBytes(100_000).withCompactionIntervalMillis(10);
    cluster.startVoters();
    cluster.commitValues(1, 10);
    cluster.waitForConvergence();
    return cluster;
  }

  private static Path waitForFirstSnapshot(TestCluster cluster, int nodeId) {
    return await()
        .until(() -> cluster.listFiles(nodeId, "snapshot"), files -> !files.isEmpty())
        .getFirst();
  }
}
