package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.testsupport.OpenBugException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DamageTest {
  enum Damage {
    CORRUPT_ENTRY,
    CORRUPT_TERM,
    CORRUPT_SNAPSHOT,
    MISSING_TERM,
    MISSING_SNAPSHOT,
    MISSING_LOG,
    REVERTED_PROCESS
  }

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void damagedReplicaRejoinsAsIfEmpty(Damage damage) throws Exception {
    try (TestCluster cluster = startWithDamagedNodeZero(3, damage)) {
      cluster.waitForConvergence();
      assertThat(cluster.getDataDirectory(0).resolve("damaged/" + cluster.groupId)).isDirectory();
    }
  }

  @ParameterizedTest
  @EnumSource
  void damagedGroupOfOneRefusesToStart(Damage damage) throws Exception {
    try (TestCluster cluster = startWithDamagedNodeZero(1, damage)) {
      assertThat(cluster.takeFatalError()).hasMessageContainingAll("damaged", "no other replica");
      assertThat(cluster.getState(0).getValues()).isEmpty();
      assertThat(cluster.getDataDirectory(0).resolve("damaged")).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void groupWhoseEveryCopyIsDamagedOrWipedIsNotFoundedAgain(int damagedCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(3, 10);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1, 2);
      cluster.saveDisk(0);
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        if (nodeId < damagedCount) {
          flipByte(cluster.getGroupDirectory(nodeId).resolve("term"), 15);
        } else {
          cluster.wipeDisk(nodeId);
        }
      }
      cluster.startVoters();
      await().until(() -> cluster.getNode(0).group().describeRecovery().contains("damaged/"));
      // The second start finds no damage, only empty replicas.
      cluster.crashNodes(0, 1, 2);
      cluster.startVoters();

      TestCluster.assertRemainsTrue(() -> cluster.findLeader().isEmpty());

      cluster.crashNodes(0);
      cluster.restoreDisk(0);
      cluster.startNodes(0);
      // One replica of three may lack committed entries.
      await()
          .until(
              () ->
                  cluster
                      .getNode(0)
                      .group()
                      .describeRecovery()
                      .contains("most voters have an empty disk"));
      cluster.crashNodes(0, 1, 2);
      cluster.settings =
          cluster.settings.withOverride(new RecoveryOverride(false, Set.of(0, 1, 2), 0));
      cluster.startVoters();
      cluster.waitForConvergence();
    }
  }

  /** A recovery may lose a split, and a later split then creates a group with the same id. */
  @Test
  void newGroupIsFoundedBesideDamagedCopiesOfAnEarlierOne() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.getNode(nodeId).node().consensus.quarantineGroup(cluster.groupId);
        Files.createDirectories(
            cluster.getDataDirectory(nodeId).resolve("damaged/" + cluster.groupId));
      }

      for (int nodeId = 0; nodeId < 3; nodeId++) {
        TestNode node = cluster.getNode(nodeId).node();
        node.consensus.markNewGroup(cluster.groupId);
        cluster.openGroup(nodeId, node);
      }

      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
    }
  }

  @Test
  void groupOfOneDropsTornTail() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startVoters();
      cluster.commitValues(1, 1 << 20);
      cluster.crashNodes(0);
      Files.write(cluster.listFiles(0, "segment").getLast(), new byte[] {1, 2, 3}, APPEND);
      cluster.startVoters();
      cluster.commitValues(1, 10);
      cluster.crashNodes(0);
      cluster.startVoters();
      cluster.waitForConvergence();
    }
  }

  @Test
  void newerFormatIsRefusedAndKeptEvenNextToDamage() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.waitForConvergence();
      cluster.crashNodes(0);
      Path segment = cluster.listFiles(0, "segment").getLast();
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(segment)).putInt(4, 2);
      CRC32C checksum = new CRC32C();
      checksum.update(content.slice(0, 8));
      Files.write(segment, content.putInt(8, (int) checksum.getValue()).array());
      flipByte(cluster.getGroupDirectory(0).resolve("term"), 15);
      cluster.startNodes(0);
      assertThat(cluster.takeFatalError()).hasMessageContaining("format version 2");
      assertThat(segment).hasBinaryContent(content.array());
    }
  }

  @Test
  void fullDiskStopsReplicaWithoutAcknowledging() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      AtomicBoolean isDiskFull = new AtomicBoolean();
      cluster.settings = cluster.settings.withDiskFull(isDiskFull::get);
      cluster.startVoters();
      cluster.commitValues(5, 10);
      isDiskFull.set(true);
      cluster.appendValue(0, cluster.getLeaderTerm(0), "not stored");
      assertThat(cluster.takeFatalError()).hasMessageContaining("No space left");
      RecordingStateMachine state = cluster.getState(0);
      cluster.crashNodes(0);
      assertThat(state.getValues()).hasSize(5);
      isDiskFull.set(false);
      cluster.startVoters();
      cluster.waitForConvergence();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotDownloadSurvivesCrash(boolean isPartialFileCorrupt) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(10_000);
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.commitValues(1, 200_000);
      cluster.commitUntilLogIsCompacted(0);
      cluster.crashNodes(2);
      cluster.wipeDisk(2);
      RaftSettings fastSettings = cluster.settings;
      cluster.settings = fastSettings.withSnapshotBytesPerSecond(2_000);
      cluster.startNodes(2);
      await()
          .ignoreExceptions()
          .until(() -> Files.size(cluster.listFiles(2, "download").getFirst()) > 200);
      cluster.crashNodes(2);
      assertThat(cluster.listFiles(2, "snapshot")).isEmpty();
      Path partialFile = cluster.listFiles(2, "download").getFirst();
      if (isPartialFileCorrupt) {
        flipByte(partialFile, 150);
      }
      // A resumed download extends the same file, which this link keeps visible.
      Path link = Files.createLink(directory.resolve("link"), partialFile);

      cluster.settings = fastSettings;
      cluster.startNodes(2);
      cluster.waitForConvergence();
      assertThat(Files.size(link)).isGreaterThan(200_000);
      assertThat(cluster.listFiles(2, "download")).isEmpty();
    }
  }

  @Test
  void leaderReplacesItsDamagedSnapshot() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      Path damagedFile = wipeFollowerAfterCompaction(cluster);
      flipByte(damagedFile, 500);

      cluster.startNodes(2);

      cluster.waitForConvergence();
      await().until(() -> !cluster.listFiles(0, "snapshot").getLast().equals(damagedFile));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderReplacesASnapshotThatIsTruncatedOrDeletedDuringItsDownload(boolean isDeleted)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      Path damagedFile = wipeFollowerAfterCompaction(cluster);
      FrameHolder frames = new FrameHolder();
      frames.holdFrames(
          frame -> frame.message() instanceof ChunkMessage.Request request && request.offset() > 0);
      cluster.frameInterceptor = frames;
      // Each chunk has 5,000 bytes.
      cluster.settings = cluster.settings.withSnapshotBytesPerSecond(100_000);
      cluster.startNodes(2);
      await().until(() -> frames.isHolding(_ -> true));

      if (isDeleted) {
        Files.delete(damagedFile);
      } else {
        Files.write(damagedFile, new byte[0]);
      }
      frames.releaseFrames();

      cluster.waitForConvergence();
    }
  }

  /** Leaves node 2 stopped, and returns the snapshot file of the leader, which is node 0. */
  private static Path wipeFollowerAfterCompaction(TestCluster cluster) throws IOException {
    cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(10_000);
    cluster.startVoters();
    cluster.moveLeadership(0);
    cluster.commitUntilLogIsCompacted(0);
    // After this restart, no snapshot is due or being saved.
    cluster.crashNodes(0, 1, 2);
    cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(1 << 30);
    cluster.startVoters();
    cluster.moveLeadership(0);
    cluster.waitForConvergence();
    cluster.crashNodes(2);
    cluster.wipeDisk(2);
    return cluster.listFiles(0, "snapshot").getLast();
  }

  @Test
  @ExpectedToFail(
      value = "a reverted process discards every replica, also an intact one",
      withExceptions = OpenBugException.class)
  void revertOfMostMachinesLeavesAMajorityOfReplicas() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(3, 10);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1, 2);

      int intactCount = 0;
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        if (nodeId < 2) {
          GroupStorage.markReverted(cluster.getDataDirectory(nodeId));
        }
        if (GroupStorage.hasIntactLog(cluster.getDataDirectory(nodeId), cluster.groupId)) {
          intactCount++;
        }
      }

      boolean hasMajority = intactCount >= 2;
      OpenBugException.assertBugIsFixed(() -> assertThat(hasMajority).isTrue());
    }
  }

  /** A shard that continues from the files of a lost split is new to the layout. */
  @Test
  void newGroupOfOneRefusesItsDamagedFiles() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startVoters();
      cluster.commitValues(1, 10);
      TestNode node = cluster.getNode(0).node();
      cluster.getNode(0).group().close();
      flipByte(cluster.getGroupDirectory(0).resolve("term"), 15);

      node.consensus.markNewGroup(cluster.groupId);
      cluster.openGroup(0, node);

      assertThat(cluster.takeFatalError()).hasMessageContainingAll("damaged", "no other replica");
      assertThat(cluster.getDataDirectory(0).resolve("damaged")).doesNotExist();
    }
  }

  private TestCluster startWithDamagedNodeZero(int voterCount, Damage damage) throws IOException {
    TestCluster cluster = new TestCluster(directory, voterCount);
    cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(10_000);
    cluster.startVoters();
    cluster.commitUntilLogIsCompacted(0);
    cluster.crashNodes(0);
    Path termFile = cluster.getGroupDirectory(0).resolve("term");
    switch (damage) {
      case CORRUPT_ENTRY -> flipByte(cluster.listFiles(0, "segment").getFirst(), 60);
      case CORRUPT_TERM -> flipByte(termFile, 15);
      case CORRUPT_SNAPSHOT -> flipByte(cluster.listFiles(0, "snapshot").getLast(), 500);
      case MISSING_TERM -> Files.delete(termFile);
      case MISSING_SNAPSHOT -> deleteFiles(cluster, "snapshot");
      case MISSING_LOG -> deleteFiles(cluster, "segment");
      case REVERTED_PROCESS -> GroupStorage.markReverted(cluster.getDataDirectory(0));
    }
    cluster.startNodes(0);
    return cluster;
  }

  private static void deleteFiles(TestCluster cluster, String extension) throws IOException {
    for (Path file : cluster.listFiles(0, extension)) {
      Files.delete(file);
    }
  }

  private static void flipByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
  }
}
