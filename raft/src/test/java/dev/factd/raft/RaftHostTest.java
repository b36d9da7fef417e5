package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs factd's own Raft core on real files and sockets. */
class RaftHostTest {
  @TempDir Path directory;

  /**
   * Release 0.5.0 wrote these files during the promotion of node 3. All nodes have the joint entry,
   * and only node 0 has the entry that ends it.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void unfinishedPromotionOfAnEarlierReleaseCompletes(int preferredLeader) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(getClass().getResourceAsStream("joint-configuration-0.5.0.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        FileUtils.copyToFile(zip, directory.resolve(entry.getName()).toFile());
      }
    }
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.groupId = 0;
      cluster.preferredLeader = preferredLeader;
      IntStream.range(0, 20)
          .forEach(index -> cluster.committedValues.add("value " + index + " ".repeat(100)));

      cluster.startNodes(0, 1, 2, 3);

      cluster.waitForConvergence();
      Members promoted = new Members(List.of(0, 1, 2, 3), List.of());
      TestCluster.await()
          .until(() -> cluster.getState(3).reportedMembers.getLast().equals(promoted));
      cluster.crashNodes(0);
      cluster.commitValues(1, 10);
    }
  }

  @Test
  void wipedLeaderCatchesUpFromASnapshot() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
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
