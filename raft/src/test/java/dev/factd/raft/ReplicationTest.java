package dev.factd.raft;

import static dev.factd.raft.TestCluster.assertRemainsTrue;
import static dev.factd.raft.TestCluster.await;
import static dev.factd.raft.TestCluster.remainsTrue;
import static dev.factd.testsupport.HostStalls.repeatAfterStalledElection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.CommitNotice;
import dev.factd.consensus.raft.RaftMessage.TimeoutNow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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
    repeatAfterStalledElection(this::commitBurst);
  }

  /** Returns a failure if the values were appended in several terms. */
  private Optional<AssertionError> commitBurst(Runnable electionRecorder) throws Exception {
    try (TestCluster cluster =
        new TestCluster(Files.createTempDirectory(directory, "cluster"), 3)) {
      cluster.startVoters();
      List<String> values = IntStream.range(0, 50_000).mapToObj(Integer::toString).toList();
      // A host stall may end the term. Its successor appends the values that were not committed.
      int termCount = 1;
      while (!appendMissingValues(cluster, values)) {
        electionRecorder.run();
        termCount++;
      }
      cluster.committedValues.addAll(values);
      cluster.waitForConvergence();
      return termCount == 1
          ? Optional.empty()
          : Optional.of(new AssertionError("the burst has needed " + termCount + " terms"));
    }
  }

  /** Returns whether all of {@code values} were applied before the leader's term ended. */
  private static boolean appendMissingValues(TestCluster cluster, List<String> values) {
    int leaderId = cluster.waitForLeader();
    long term = cluster.getLeaderTerm(leaderId);
    RecordingStateMachine state = cluster.getState(leaderId);
    values
        .subList(state.getValues().size(), values.size())
        .forEach(value -> cluster.appendValue(leaderId, term, value));
    await()
        .until(
            () ->
                state.getValues().size() >= values.size()
                    || !state.isLeader
                    || cluster.getLeaderTerm(leaderId) != term);
    return state.getValues().size() >= values.size();
  }

  @Test
  void followerWithBlockedExecutorDoesNotStopCommitsAndCatchesUp() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      // Until node 1 has joined, it needs node 2, and so is no second voter.
      cluster.waitForConvergence();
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
      FrameHolder frames = new FrameHolder();
      cluster.frameInterceptor = frames;
      long oldTerm = startUnansweredTransfer(cluster, frames);
      cluster.isolateNode(2);
      await().until(() -> !cluster.getState(0).isLeader || cluster.getLeaderTerm(0) > oldTerm);
      await()
          .until(
              () -> {
                cluster.appendValue(0, oldTerm, "rejected");
                return cluster.findLeader().isPresent();
              });
      assertThat(cluster.getLeaderTerm(cluster.waitForLeader())).isGreaterThan(oldTerm);
      cluster.appendValue(0, oldTerm, "rejected");
      frames.dropFrames();
      cluster.healNetwork();
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      assertThat(cluster.committedValues).doesNotContain("rejected");
    }
  }

  /** Returns the term in which node 0 has sent node 2 a TimeoutNow, which {@code frames} holds. */
  private static long startUnansweredTransfer(TestCluster cluster, FrameHolder frames) {
    Predicate<ReceivedFrame> isTransfer =
        frame ->
            frame.senderId() == 0
                && frame.getReceiverId() == 2
                && frame.message() instanceof TimeoutNow;
    frames.holdFrames(isTransfer);
    // A transfer starts only once the leader knows that its target has caught up.
    await()
        .until(
            () -> {
              cluster.getNode(0).group().transferLeadership(List.of(2));
              cluster.getNode(1).group().transferLeadership(List.of(0));
              cluster.getNode(2).group().transferLeadership(List.of(0));
              return frames.isHolding(isTransfer);
            });
    return ((TimeoutNow) frames.takeFrame(isTransfer).message()).term();
  }

  @Test
  void manyLearnersGetAllEntriesAndTheSmallOnesInBatches() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startNodes(0, 1, 2, 3, 4);
      cluster.changeMembers(new Members(List.of(0), List.of(1, 2, 3, 4)));
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      FrameHolder frames = new FrameHolder();
      cluster.frameInterceptor = frames;
      long startNanos = System.nanoTime();

      for (int count = 0; count < 20; count++) {
        cluster.commitValues(1, 10);
      }
      cluster.waitForConvergence();

      // Each batch of 300 ms has one request, and at most one commit notice.
      long maxBatchCount = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 300 + 2;
      assertThat(
              frames.listFrames(
                  frame ->
                      frame.getReceiverId() == 1
                          && (frame.message() instanceof CommitNotice
                              || !frame.getEntries().isEmpty())))
          .hasSizeLessThanOrEqualTo(Math.toIntExact(2 * maxBatchCount));
      cluster.commitValues(20, 4 * ConsensusGroup.LEARNER_BATCH_BYTES);
      cluster.waitForConvergence();
      assertThat(frames.listFrames(frame -> frame.message() instanceof CommitNotice)).isNotEmpty();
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
      // The transport reports the silence to the replicas from another thread.
      await().until(() -> cluster.getNode(0).node().consensus.peers.isPeerDown(2));

      cluster.getNode(0).group().transferLeadership(List.of(2));

      assertRemainsTrue(() -> cluster.getState(0).isLeader);
    }
  }

  @Test
  void isolatedFollowerDoesNotDeposeTheLeader() throws Exception {
    repeatAfterStalledElection(this::isolateFollowerFromLeader);
  }

  /** Returns a failure unless the leader keeps its term for longer than an election takes. */
  private Optional<AssertionError> isolateFollowerFromLeader(Runnable electionRecorder)
      throws Exception {
    try (TestCluster cluster =
        new TestCluster(Files.createTempDirectory(directory, "cluster"), 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      long term = cluster.getLeaderTerm(0);
      cluster.getNode(0).node().transport.injectFaults(Set.of(2), 0);
      // Node 1 no longer relays for node 0, but still receives the pre-votes of node 2.
      cluster.getNode(1).node().transport.setPeerAddresses(Map.of());
      if (remainsTrue(() -> cluster.getNode(2).group().getVotingTerm() == term)
          && cluster.findLeader().equals(Optional.of(0))) {
        return Optional.empty();
      }
      electionRecorder.run();
      return Optional.of(new AssertionError("node 0 no longer leads in term " + term));
    }
  }
}
