package dev.factd.raft;

import static dev.factd.raft.TestCluster.assertRemainsTrue;
import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void keepsEntriesAndSnapshotsAcrossWholeClusterRestart(int voterCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, voterCount)) {
      cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(20_000);
      cluster.startVoters();
      for (int round = 0; round < 10; round++) {
        cluster.commitValues(20, 1_000);
      }
      cluster.commitValues(1, 0);
      cluster.waitForConvergence();
      for (int nodeId : cluster.knownMembers.voters()) {
        await().until(() -> !cluster.listFiles(nodeId, "snapshot").isEmpty());
      }
      cluster.knownMembers.voters().forEach(cluster::crashNodes);

      cluster.startVoters();
      cluster.waitForConvergence();
      for (int nodeId = 0; nodeId < voterCount; nodeId++) {
        assertThat(cluster.getState(nodeId).valueCountAtCatchUp).isEqualTo(201);
        assertThat(cluster.getState(nodeId).loadedSnapshotCount).isPositive();
        assertThat(cluster.getNode(nodeId).group().describeRecovery()).isEmpty();
      }
      cluster.commitValues(5, 10);
      cluster.waitForConvergence();
    }
  }

  @Test
  void replicatesEntryOf32Megabytes() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(1, 32 << 20);
      cluster.commitValues(3, 10);
      cluster.waitForConvergence();
      cluster.crashNodes(2);
      cluster.wipeDisk(2);
      cluster.startNodes(2);
      cluster.waitForConvergence();
    }
  }

  @Test
  void appliesBurstLargerThanEveryQueueWithoutGap() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      int leader = cluster.waitForLeader();
      for (int index = 0; index < 50_000; index++) {
        cluster.appendValue(leader, cluster.getLeaderTerm(leader), Integer.toString(index));
        cluster.committedValues.add(Integer.toString(index));
      }
      cluster.waitForConvergence();
    }
  }

  @Test
  void followerWithBlockedExecutorDoesNotStopCommitsAndCatchesUp() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      CountDownLatch release = new CountDownLatch(1);
      var blocker = cluster.getNode(2).node().executor.submit(() -> awaitLatch(release));
      try {
        for (int round = 0; round < 8; round++) {
          cluster.commitValues(8, 1 << 20);
        }
      } finally {
        release.countDown();
      }
      blocker.get();
      cluster.waitForConvergence();
    }
  }

  private static Void awaitLatch(CountDownLatch latch) throws InterruptedException {
    latch.await();
    return null;
  }

  @Test
  void electsNewLeaderAfterCrash() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      int leader = cluster.waitForLeader();
      cluster.crashNodes(leader);
      cluster.commitValues(10, 100);
      cluster.startNodes(leader);
      cluster.waitForConvergence();
      assertThat(cluster.getState(leader).valueCountAtCatchUp).isEqualTo(20);
    }
  }

  @Test
  void isolatedLeaderStopsAndLosesItsUncommittedEntries() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      int oldLeader = cluster.waitForLeader();
      long oldTerm = cluster.getLeaderTerm(oldLeader);
      cluster.isolateNode(oldLeader);
      cluster.appendValue(oldLeader, oldTerm, "uncommitted");
      await().until(() -> !cluster.getState(oldLeader).isLeader);
      cluster.commitValues(10, 100);
      assertThat(cluster.getNode((oldLeader + 1) % 3).group().getVotingTerm())
          .isGreaterThan(oldTerm);

      cluster.healNetwork();
      cluster.waitForConvergence();
      cluster.crashNodes(oldLeader);
      cluster.startNodes(oldLeader);
      cluster.waitForConvergence();
    }
  }

  @Test
  void failedTransferEndsTheTermAndRejectsItsAppends() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      long oldTerm = cluster.getLeaderTerm(0);
      FrameHolder frames = new FrameHolder();
      frames.holdFrames(frame -> frame.getMessage() instanceof TimeoutNowRequest);
      cluster.frameInterceptor = frames;
      // A transfer starts only once the leader knows that its target has caught up.
      await()
          .until(
              () -> {
                cluster.getNode(0).group().transferLeadership(List.of(2));
                return !cluster.getState(0).isLeader || cluster.getLeaderTerm(0) > oldTerm;
              });
      await()
          .until(
              () -> {
                cluster.appendValue(0, oldTerm, "rejected");
                return cluster.findLeader().isPresent();
              });
      assertThat(cluster.getLeaderTerm(cluster.waitForLeader())).isGreaterThan(oldTerm);
      cluster.appendValue(0, oldTerm, "rejected");
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      assertThat(cluster.committedValues).doesNotContain("rejected");
    }
  }

  @Test
  void manyLearnersGetAllEntriesAndNoCommitNoticeForSmallOnes() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startNodes(0, 1, 2, 3, 4);
      cluster.changeMembers(new Members(List.of(0), List.of(1, 2, 3, 4)));
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      AtomicInteger noticeCount = new AtomicInteger();
      cluster.frameInterceptor =
          received -> {
            noticeCount.addAndGet(received.getMessage() instanceof CommitNotice ? 1 : 0);
            received.deliver();
          };

      for (int count = 0; count < 20; count++) {
        cluster.commitValues(1, 10);
      }
      cluster.waitForConvergence();
      assertThat(noticeCount).hasValue(0);

      cluster.commitValues(20, 4 * ConsensusGroup.LEARNER_BATCH_BYTES);
      cluster.waitForConvergence();
      await().until(() -> noticeCount.get() > 0);
    }
  }

  @Test
  void leaderStartsNoTransferToASilentNode() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      cluster.isolateNode(2);
      await().until(() -> cluster.getNode(0).node().transport.isSilent(2));

      cluster.getNode(0).group().transferLeadership(List.of(2));

      assertRemainsTrue(() -> cluster.getState(0).isLeader);
    }
  }

  @Test
  void isolatedFollowerDoesNotDeposeTheLeader() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      long term = cluster.getLeaderTerm(0);
      cluster.getNode(0).node().transport.injectFaults(Set.of(2), 0);
      // Node 1 no longer relays for node 0, but still receives the pre-votes of node 2.
      cluster.getNode(1).node().transport.setPeerAddresses(Map.of());
      assertRemainsTrue(() -> cluster.getNode(2).group().getVotingTerm() == term);
      assertThat(cluster.findLeader()).isEqualTo(Optional.of(0));
    }
  }
}
