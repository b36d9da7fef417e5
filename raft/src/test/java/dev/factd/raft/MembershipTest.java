package dev.factd.raft;

import static dev.factd.raft.TestCluster.assertRemainsTrue;
import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.Heartbeat;
import dev.factd.consensus.raft.RaftMessage.VoteRequest;
import dev.factd.consensus.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void leaderListsAVoterAsOutgoingUntilItsDemotionCommits() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      FrameHolder frames = new FrameHolder();
      cluster.frameInterceptor = frames;
      cluster.startVoters();
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      List<ConsensusGroup> groups =
          Stream.of(0, 1, 2).map(id -> cluster.getNode(id).group()).toList();
      assertThat(groups).allMatch(group -> group.listOutgoingVoters().isEmpty());
      frames.holdFrames(ReceivedFrame::hasJointEntry);
      Members target = new Members(List.of(0, 1), List.of(2));

      await()
          .until(
              () -> {
                groups.forEach(group -> group.changeMembers(target));
                return groups.stream()
                    .anyMatch(group -> group.listOutgoingVoters().equals(List.of(2)));
              });
      assertThat(cluster.getState(0).reportedMembers.getLast().voters()).containsExactly(0, 1, 2);

      frames.releaseFrames();
      cluster.changeMembers(target);
      await().until(() -> groups.get(cluster.waitForLeader()).listOutgoingVoters().isEmpty());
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outgoingVoterElectsVoterThatLacksItsRemoval(boolean shouldRestart) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      FrameHolder frames = holdRemovalOfLeader(cluster);
      await().until(() -> cluster.findLeader().isEmpty());

      // Node 1 needs the vote of node 0, whose log is longer and no longer lists it as a voter.
      if (shouldRestart) {
        cluster.crashNodes(0, 1);
        cluster.startVoters();
      }
      frames.dropFrames();

      cluster.changeMembers(new Members(List.of(1), List.of()));
      cluster.crashNodes(0);
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
    }
  }

  @Test
  void leaderAppendsNothingAfterItsOwnRemoval() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      FrameHolder frames = holdRemovalOfLeader(cluster);

      cluster.appendValue(0, cluster.getLeaderTerm(0), "late");
      await().until(() -> !cluster.getState(0).isLeader);
      frames.releaseFrames();

      cluster.commitMarker("end");
      assertThat(cluster.committedValues).doesNotContain("late");
    }
  }

  /** Leaves node 0 as the leader, with the only copy of the configuration without it. */
  private static FrameHolder holdRemovalOfLeader(TestCluster cluster) throws IOException {
    FrameHolder frames = new FrameHolder();
    cluster.frameInterceptor = frames;
    cluster.startVoters();
    cluster.commitValues(10, 100);
    cluster.moveLeadership(1);
    cluster.waitForConvergence();
    // Node 1 starts to remove node 0 and loses its leadership. Node 0 continues the change.
    frames.holdFrames(
        frame ->
            switch (frame.message()) {
              case AppendReply _ -> frame.senderId() == 0;
              case VoteRequest _ -> frame.senderId() == 1;
              case AppendRequest _, Heartbeat _ ->
                  hasSingleVoterEntry(frame)
                      || frames.isHolding(MembershipTest::hasSingleVoterEntry);
              default -> false;
            });
    cluster.getNode(1).group().changeMembers(new Members(List.of(1), List.of()));
    // A leader that steps down by itself withdraws its change.
    await().until(() -> !cluster.getNode(0).group().listOutgoingVoters().isEmpty());
    TestCluster.Running successor = cluster.getNode(0);
    successor.node().loop.execute(((Replica) successor.group())::startElection);
    await()
        .until(
            () ->
                frames.isHolding(MembershipTest::hasSingleVoterEntry)
                    && cluster.getState(0).isLeader);
    return frames;
  }

  private static boolean hasSingleVoterEntry(ReceivedFrame frame) {
    return frame.hasMembership(membership -> membership.listAllVoters().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerSingleVoterDoesNotElectItselfWhileItCopiesTheLog(boolean shouldRestart)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FrameHolder frames = new FrameHolder();
      cluster.frameInterceptor = frames;
      Members foundingMembers = cluster.knownMembers;
      cluster.startNodes(0, 1);
      // The value fills a request, so the entries that add node 1 are in the next one.
      cluster.commitValues(1, 2 << 20);
      cluster.knownMembers = new Members(List.of(1), List.of());
      cluster.changeMembers(cluster.knownMembers);
      cluster.knownPosition = cluster.getState(1).lastMembers.position();
      cluster.getNode(0).group().destroy();
      cluster.openGroup(0, cluster.getNode(0).node());
      cluster.commitValues(10, 100);

      frames.holdFrames(ReceivedFrame::hasJointEntry);
      await()
          .until(
              () -> {
                cluster.getNode(1).group().changeMembers(foundingMembers);
                return cluster.getState(0).getValues().size() == 1;
              });
      cluster.crashNodes(1);
      frames.dropFrames();
      if (shouldRestart) {
        cluster.crashNodes(0);
        cluster.startNodes(0);
      }

      assertRemainsTrue(() -> cluster.getState(0).leaderTerms.isEmpty());
      cluster.startNodes(1);
      cluster.changeMembers(foundingMembers);
      cluster.crashNodes(1);
      cluster.waitForConvergence();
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
