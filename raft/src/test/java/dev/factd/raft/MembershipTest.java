package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.consensus.Members;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path directory;

  @Test
  void growsFromOneVoterAndThenReplacesItOneStepAtATime() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(10_000);
      cluster.startNodes(0);
      cluster.commitUntilLogIsCompacted(0);
      cluster.startNodes(1, 2, 3);
      Members target = new Members(List.of(1, 2, 3), List.of());
      cluster.changeMembers(target);
      assertThat(cluster.getState(0).reportedMembers.stream().map(Members::voters).distinct())
          .startsWith(List.of(0))
          .extracting(List::size)
          .startsWith(1, 2, 3, 4);

      cluster.getNode(0).group().destroy();
      await().until(() -> !Files.exists(cluster.getGroupDirectory(0)));
      cluster.crashNodes(0);
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      assertThat(cluster.getState(3).loadedSnapshotCount).isPositive();
      assertThat(cluster.getState(3).reportedMembers).last().isEqualTo(target);
    }
  }

  @Test
  void promotedLearnerCountsTowardCommitAndCanLead() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startNodes(0, 1, 2, 3);
      cluster.changeMembers(new Members(List.of(0, 1, 2), List.of(3)));
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();

      Members target = new Members(List.of(0, 1, 3), List.of(2));
      cluster.changeMembers(target);
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      cluster.isolateNode(1);
      cluster.commitValues(10, 100);
      cluster.crashNodes(0);
      cluster.healNetwork();
      assertThat(cluster.waitForLeader()).isEqualTo(3);
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      assertThat(cluster.getState(2).reportedMembers).last().isEqualTo(target);
    }
  }

  @Test
  void replacesFailedVoterAndRejoinsDiskFromBeforeTheChange() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.saveDisk(1);
      cluster.crashNodes(2);
      cluster.startNodes(3);
      Members target = new Members(List.of(0, 1, 3), List.of());
      cluster.changeMembers(target);
      cluster.commitValues(10, 100);

      cluster.crashNodes(1);
      cluster.restoreDisk(1);
      cluster.startNodes(1);
      cluster.waitForConvergence();
      assertThat(cluster.getState(1).reportedMembers).last().isEqualTo(target);
    }
  }

  @Test
  void voterThatLagsBehindAChangeElectsTheNewVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      cluster.startNodes(3);
      cluster.isolateNode(1);
      cluster.moveLeadership(0);
      Members target = new Members(List.of(0, 1, 3), List.of());
      cluster.changeMembers(target);
      cluster.commitValues(10, 100);
      await().until(() -> cluster.getState(3).isCaughtUp);

      cluster.crashNodes(0, 2);
      cluster.healNetwork();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      assertThat(cluster.getState(1).reportedMembers).last().isEqualTo(target);
    }
  }

  @Test
  void destroyedReplicaCanBeOpenedAgainAtOnce() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      TestCluster.Running destroyed = cluster.getNode(2);
      assertThatThrownBy(() -> cluster.openGroup(2, destroyed.node()))
          .hasMessageContaining("twice");
      destroyed.group().destroy();
      cluster.openGroup(2, destroyed.node());
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      assertThat(destroyed.state().getValues()).hasSize(10);
    }
  }

  @Test
  void rejectsInvalidTarget() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startVoters();
      Members target = new Members(List.of(0, 1), List.of(1));
      assertThatThrownBy(() -> cluster.getNode(0).group().changeMembers(target))
          .hasMessageContaining("list no node twice");
    }
  }
}
