package dev.factd.raft;

import static dev.factd.raft.TestCluster.assertRemainsTrue;
import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.rejoin.RecoveryOverride;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinTest {
  private static final long CLOCK_MICROS = 1_800_000_000_000_000L;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicaThatLostEntriesWaitsForTheOnlyOtherCopy(boolean isDiskEmpty) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      cluster.saveDisk(1);
      cluster.isolateNode(2);
      cluster.commitValues(10, 100);
      cluster.crashNodes(0, 1);
      if (isDiskEmpty) {
        cluster.wipeDisk(1);
      } else {
        cluster.restoreDisk(1);
      }
      cluster.startNodes(1);
      cluster.healNetwork();

      waitForDescription(cluster, 1, "nodes [0]");
      assertRemainsTrue(() -> cluster.findLeader().isEmpty() && !cluster.getState(1).isCaughtUp);
      assertThat(cluster.getNode(1).group().getVotingTerm()).isEqualTo(ConsensusGroup.RECOVERING);
      cluster.startNodes(0);
      cluster.waitForConvergence();
      assertThat(cluster.getState(1).valueCountAtCatchUp).isEqualTo(20);
    }
  }

  @Test
  void recoveringReplicaDoesNotCountTowardCommit() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      long term = cluster.getLeaderTerm(0);
      cluster.crashNodes(2, 1);
      cluster.startNodes(1);
      cluster.appendValue(0, term, "unconfirmed");
      assertRemainsTrue(() -> cluster.getState(0).getValues().isEmpty());
      await().until(() -> !cluster.getState(0).isLeader);
    }
  }

  @Test
  void firstStartWaitsForAllThreeVoters() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startNodes(0, 1);
      waitForDescription(cluster, 0, "nodes [2]");
      assertRemainsTrue(() -> cluster.findLeader().isEmpty());
      cluster.startNodes(2);
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void largerGroupRejoinsEmptyReplicaWhileAnotherIsDown(int voterCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, voterCount)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1);
      cluster.wipeDisk(1);
      cluster.startNodes(1);
      cluster.waitForConvergence();
      cluster.commitValues(10, 100);

      cluster.startNodes(0);
      cluster.waitForConvergence();
      cluster.moveLeadership(0);
      cluster.commitValues(1, 100);
      cluster.waitForConvergence();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void groupOfTwoRebuildsEitherReplica(int wipedId) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.crashNodes(wipedId);
      cluster.wipeDisk(wipedId);
      cluster.startNodes(wipedId);
      cluster.waitForConvergence();
    }
  }

  @Test
  void learnerOfSingleVoterCatchesUpInIdleGroup() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.knownMembers = new Members(List.of(0), List.of(1));
      cluster.startNodes(0, 1);
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(1);
      cluster.startNodes(1);
      cluster.waitForConvergence();
      assertThat(cluster.getState(1).valueCountAtCatchUp).isEqualTo(10);
    }
  }

  @Test
  void trustedDiskEndsTheWaitForMissingReplica() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1);
      cluster.settings =
          cluster.settings.withOverride(new RecoveryOverride(true, Set.of(), CLOCK_MICROS));
      cluster.startNodes(1);
      cluster.waitForConvergence();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
    }
  }

  /** Learner 3 keeps running with the lost entries applied, and node 0 returns with them. */
  @Test
  void epochReplacesTheStateOfReplicasThatAppliedLostEntries() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.knownMembers = new Members(List.of(0, 1, 2), List.of(3));
      cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(1024);
      RaftSettings defaultSettings = cluster.settings;
      cluster.startNodes(0, 1, 2, 3);
      cluster.commitValues(10, 100);
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      cluster.crashNodes(1);
      cluster.saveDisk(1);
      cluster.startNodes(1);
      cluster.waitForConvergence();
      cluster.isolateNode(2);
      cluster.commitValues(30, 100);
      await().until(() -> cluster.getState(3).getValues().size() == 40);
      cluster.crashNodes(0, 1);
      cluster.restoreDisk(1);
      cluster.committedValues.subList(10, 40).clear();

      cluster.settings =
          defaultSettings.withOverride(new RecoveryOverride(true, Set.of(), CLOCK_MICROS));
      cluster.startNodes(1);
      cluster.healNetwork();
      cluster.commitValues(1, 100);
      cluster.settings = defaultSettings;
      cluster.startNodes(0);

      cluster.waitForConvergence();
      assertThat(cluster.getLeaderTerm(cluster.waitForLeader())).isGreaterThan(CLOCK_MICROS);
      assertOrphanedCopyHasValues(cluster, 3, 40);
    }
  }

  /** Forces the node to continue alone from its copy in orphaned/. */
  private static void assertOrphanedCopyHasValues(TestCluster cluster, int nodeId, int valueCount)
      throws IOException {
    cluster.crashNodes(0, 1, 2, 3);
    File[] copies = cluster.getDataDirectory(nodeId).resolve("orphaned").toFile().listFiles();
    assertThat(copies).hasSize(1);
    FileUtils.deleteDirectory(cluster.getGroupDirectory(nodeId).toFile());
    Files.move(copies[0].toPath(), cluster.getGroupDirectory(nodeId));
    cluster.settings =
        cluster.settings.withOverride(new RecoveryOverride(false, Set.of(nodeId), CLOCK_MICROS));
    cluster.startNodes(nodeId);
    await().until(() -> cluster.getState(nodeId).getValues().size() == valueCount);
  }

  @Test
  void ignoredNodesDoNotAdoptTheTermOfARecovery() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(1, 100);
      cluster.moveLeadership(1);
      cluster.waitForConvergence();
      TestNode node = cluster.getNode(0).node();
      cluster.getNode(0).group().close();
      node.consensus.ignoreNodes(nodeId -> nodeId != 0);
      node.consensus.forceMembersAtOpen(cluster.groupId, Set.of(0));

      cluster.openGroup(0, node);

      await().until(() -> RecoveryEpoch.isBetween(0, cluster.getNode(0).group().getVotingTerm()));
      assertRemainsTrue(
          () -> !RecoveryEpoch.isBetween(0, cluster.getNode(1).group().getVotingTerm()));
    }
  }

  /** The replay makes a regular snapshot due, whose write is slow. */
  @Test
  void epochWaitsUntilTheCaptureOfARegularSnapshotIsClosed() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startVoters();
      cluster.commitValues(30, 100);
      cluster.crashNodes(0);
      cluster.settings =
          cluster
              .settings
              .withMinimumSnapshotLogBytes(1024)
              .withOverride(new RecoveryOverride(false, Set.of(0), CLOCK_MICROS))
              .withDiskFull(
                  () -> {
                    if (SnapshotBlocker.isSnapshotWrite()) {
                      await().pollDelay(Duration.ofMillis(300)).until(() -> true);
                    }
                    return false;
                  });
      cluster.startNodes(0);

      await()
          .failFast(() -> !cluster.fatalErrors.isEmpty())
          .until(() -> cluster.findLeader().isPresent());
      assertThat(cluster.getState(0).getValues()).isEqualTo(cluster.committedValues);
    }
  }

  /** While one survivor writes its epoch's snapshot, the others may elect a second leader. */
  @RepeatedTest(4)
  void survivorsThatStartCompetingEpochsConverge(RepetitionInfo repetition) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.crashNodes(0, 1, 2);
      cluster.settings =
          cluster.settings.withOverride(new RecoveryOverride(false, Set.of(0, 1, 2), CLOCK_MICROS));
      Random random = new Random(repetition.getCurrentRepetition());
      cluster.frameInterceptor =
          frame -> {
            if (random.nextInt(8) > 0) {
              frame.deliver();
            }
          };
      cluster.startVoters();
      cluster.waitForLeader();
      cluster.frameInterceptor = ReceivedFrame::deliver;
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
    }
  }

  /** The learner's clock is later, so it ends the term of the epoch that the voter is writing. */
  @Test
  void epochThatStartsAfterALaterElectionReachesTheLearner() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.knownMembers = new Members(List.of(0, 1, 2), List.of(3));
      cluster.startNodes(0, 1, 2, 3);
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(3);
      cluster.commitValues(1, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1, 2);
      cluster.frameInterceptor =
          frame -> {
            if (!(frame.message() instanceof RaftMessage)) {
              frame.deliver();
            }
          };
      try (SnapshotBlocker snapshots = new SnapshotBlocker(cluster)) {
        snapshots.startNode(0, new RecoveryOverride(false, Set.of(0, 3), CLOCK_MICROS));
        snapshots.startNode(3, new RecoveryOverride(false, Set.of(0, 3), CLOCK_MICROS + 50_000));
        await().until(() -> snapshots.blockedNodeIds.contains(0));
        cluster.frameInterceptor = ReceivedFrame::deliver;
      }

      cluster.commitValues(1, 100);

      cluster.waitForConvergence();
    }
  }

  /** Two leaders commit their first entries while no epoch's snapshot has been written. */
  @Test
  void epochOfAnEndedTermDoesNotSupersedeThatOfTheNextLeader() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      List<Integer> nodeIds = List.of(0, 1, 2);
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1, 2);
      try (SnapshotBlocker snapshots = new SnapshotBlocker(cluster)) {
        for (int nodeId : nodeIds) {
          snapshots.startNode(
              nodeId, new RecoveryOverride(false, Set.copyOf(nodeIds), CLOCK_MICROS));
        }
        await().until(() -> snapshots.blockedNodeIds.size() >= 2);
        cluster.isolateNode(snapshots.blockedNodeIds.get(1));
      }

      cluster.commitValues(1, 100);
      cluster.healNetwork();

      cluster.waitForConvergence();
    }
  }

  @Test
  void survivorsKeepTheEntriesThatOnlyALearnerHas() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.knownMembers = new Members(List.of(0, 1, 2), List.of(3));
      cluster.startNodes(0, 1, 2, 3);
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      cluster.crashNodes(2);
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1, 3);

      cluster.settings =
          cluster.settings.withOverride(new RecoveryOverride(false, Set.of(2, 3), CLOCK_MICROS));
      cluster.startNodes(2, 3);

      cluster.waitForConvergence();
      assertThat(cluster.getState(2).valueCountAtCatchUp).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void survivorsOfLostMajorityFormNewGroup(int survivorCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1, 2, 3, 4);
      List<Integer> survivors = List.of(3, 4).subList(0, survivorCount);
      cluster.knownMembers = new Members(survivors, List.of());
      cluster.settings =
          cluster.settings.withOverride(
              new RecoveryOverride(false, Set.copyOf(survivors), CLOCK_MICROS));
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      assertThat(cluster.getState(3).reportedMembers).last().isEqualTo(cluster.knownMembers);

      survivors.forEach(cluster::crashNodes);
      cluster.settings = RaftSettings.createDefault();
      cluster.startVoters();
      cluster.waitForConvergence();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void overrideDoesNotApplyToReopenedReplica(boolean isDiskTrusted) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startNodes(1, 2);
      cluster.settings =
          isDiskTrusted
              ? cluster.settings.withOverride(new RecoveryOverride(true, Set.of(), CLOCK_MICROS))
              : cluster.settings.withOverride(new RecoveryOverride(false, Set.of(0), CLOCK_MICROS));
      cluster.startNodes(0);
      cluster.knownMembers = new Members(List.of(0, 1, 2), List.of());
      cluster.changeMembers(cluster.knownMembers);
      cluster.commitValues(10, 100);
      cluster.crashNodes(1, 2);

      cluster.getNode(0).group().destroy();
      cluster.openGroup(0, cluster.getNode(0).node());

      waitForDescription(cluster, 0, "nodes [1, 2]");
      assertThat(cluster.findLeader()).isEmpty();
    }
  }

  @Test
  void recoveryKeepsTheFilesOfAReplicaThatItsLayoutLacks() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      int unlistedId = cluster.groupId + 1;
      Path dataDirectory = cluster.getDataDirectory(0);
      Files.createFile(
          Files.createDirectories(dataDirectory.resolve("groups/" + unlistedId)).resolve("term"));
      cluster.settings =
          cluster.settings.withOverride(new RecoveryOverride(false, Set.of(0), CLOCK_MICROS));
      cluster.startNodes(0);
      cluster.getNode(0).node().consensus.deleteGroup(unlistedId);
      await().until(() -> Files.exists(dataDirectory.resolve("orphaned/" + unlistedId + "/term")));
    }
  }

  @Test
  void quarantineStopsAnOpenReplicaAndKeepsItsFiles() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startVoters();
      cluster.commitValues(1, 10);

      cluster.getNode(0).node().consensus.quarantineGroup(cluster.groupId);

      Path copy = cluster.getDataDirectory(0).resolve("orphaned/" + cluster.groupId);
      await().until(() -> Files.exists(copy.resolve("term")));
      assertThat(cluster.getGroupDirectory(0)).doesNotExist();
    }
  }

  @Test
  void onlyReplicaOfAGroupThatHadALogDoesNotStartEmpty() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.knownPosition = new LogPosition(1, 5);
      cluster.startNodes(0);
      waitForDescription(cluster, 0, "--force-members");
      assertRemainsTrue(() -> cluster.findLeader().isEmpty());

      cluster.crashNodes(0);
      cluster.settings =
          cluster.settings.withOverride(new RecoveryOverride(false, Set.of(0), CLOCK_MICROS));
      cluster.startNodes(0);
      waitForDescription(cluster, 0, "no node that --force-members lists has a log");
      assertRemainsTrue(() -> cluster.findLeader().isEmpty());

      // --accept-loss clears the position in the layout.
      cluster.crashNodes(0);
      cluster.knownPosition = LogPosition.EMPTY;
      cluster.startNodes(0);
      cluster.commitValues(1, 10);
      assertThat(cluster.getLeaderTerm(0)).isGreaterThan(CLOCK_MICROS);
    }
  }

  @Test
  void overridesExcludeEachOther() {
    assertThatThrownBy(() -> new RecoveryOverride(true, Set.of(0), 0))
        .hasMessage("isDiskTrusted excludes survivors [0]");
  }

  private static void waitForDescription(TestCluster cluster, int nodeId, String text) {
    await().until(() -> cluster.getNode(nodeId).group().describeRecovery().contains(text));
  }
}
