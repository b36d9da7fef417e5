package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member answers heartbeats, but gets no entries. */
class LaggingMemberTest {
  @TempDir Path directory;
  private final FrameHolder frames = new FrameHolder();

  @Test
  void newVoterIsALearnerUntilItHasTheLogAndDelaysNoDemotion() throws Exception {
    try (TestCluster cluster = startCluster()) {
      holdEntriesTo(3);
      cluster.startNodes(3);

      waitForMembers(
          cluster,
          new Members(List.of(0, 1, 3), List.of()),
          new Members(List.of(0, 1, 2), List.of(3)));
      await().until(() -> frames.isHolding(frame -> frame.getReceiverId() == 3));
      Members target = new Members(List.of(0, 2, 3), List.of(1));
      waitForMembers(cluster, target, new Members(List.of(0, 2), List.of(1, 3)));

      frames.releaseFrames();
      cluster.changeMembers(target);
      cluster.waitForConvergence();
      assertThat(cluster.getState(3).getValues()).hasSize(10);
    }
  }

  @ParameterizedTest
  @CsvSource({"512, 5", "2048, 53"})
  void requestsOfACatchUpAreSmallerOnASmallHeap(long heapMib, int expectedEntryCount)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.settings = cluster.settings.withHeapBytes(heapMib << 20);
      LongAccumulator maxRequestBytes = new LongAccumulator(Math::max, 0);
      cluster.frameInterceptor =
          frame -> {
            maxRequestBytes.accumulate(
                frame.getEntries().stream()
                    .filter(entry -> entry.payload() != null)
                    .mapToLong(entry -> entry.payload().length)
                    .sum());
            frame.deliver();
          };
      cluster.startVoters();
      cluster.commitValues(1, 20_000);
      cluster.waitForConvergence();
      cluster.crashNodes(2);
      cluster.commitValues(60, 20_000);

      cluster.startNodes(2);

      cluster.waitForConvergence();
      assertThat(maxRequestBytes.get()).isEqualTo(expectedEntryCount * 20_000L);
    }
  }

  /** The node has one replica, whose committed requests may take 1/32 of the heap, and 9 MiB. */
  @ParameterizedTest
  @CsvSource({"64, 1048576, 2", "64, 100000, 21", "2048, 100000, 95"})
  void bytesLimitTheRequestsToALaggingFollower(
      long heapMib, int valueBytes, int expectedRequestCount) throws Exception {
    try (TestCluster cluster = startCluster(heapMib << 20)) {
      Set<Long> requestIndexes = holdEntriesTo(2);

      for (int count = 0; count < expectedRequestCount + 4; count++) {
        cluster.commitValues(1, valueBytes);
      }

      await().until(() -> requestIndexes.size() >= expectedRequestCount);
      assertThat(requestIndexes).hasSize(expectedRequestCount);
      frames.releaseFrames();
      cluster.waitForConvergence();
    }
  }

  @Test
  void smallHeapSendsNineMibOfUncommittedEntriesInOneRoundTrip() throws Exception {
    try (TestCluster cluster = startCluster(64 << 20)) {
      Set<Long> requestIndexes = holdEntriesTo(1, 2);
      int leaderId = cluster.waitForLeader();

      for (int count = 0; count < 80; count++) {
        cluster.appendValue(leaderId, cluster.getLeaderTerm(leaderId), "x".repeat(128 << 10));
      }

      await().until(() -> requestIndexes.size() >= 72);
      assertThat(requestIndexes).hasSize(72);
      frames.releaseFrames();
      cluster.commitMarker("last");
      cluster.waitForConvergence();
    }
  }

  /** A node that is no member gets no entries, so it could not catch up after a restart. */
  @Test
  void learnerStaysAMemberDuringItsPromotion() throws Exception {
    try (TestCluster cluster = startCluster()) {
      cluster.startNodes(3);
      Members withLearner = new Members(List.of(0, 1, 2), List.of(3));
      Members promoted = new Members(List.of(0, 1, 2, 3), List.of());
      cluster.changeMembers(withLearner);

      cluster.changeMembers(promoted);

      assertThat(cluster.getState(cluster.waitForLeader()).reportedMembers)
          .endsWith(withLearner, promoted);
      cluster.crashNodes(2);
      cluster.commitValues(10, 100);
    }
  }

  /** The leader sends learners their entries in batches, so each lags under load. */
  @Test
  void oneOfManyLearnersIsPromotedWhileEntriesCommit() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startNodes(0, 1, 2, 3, 4);
      cluster.changeMembers(new Members(List.of(0), List.of(1, 2, 3, 4)));
      Members target = new Members(List.of(0, 1), List.of(2, 3, 4));

      await()
          .until(
              () -> {
                cluster.commitValues(1, 10);
                int leaderId = cluster.waitForLeader();
                cluster.getNode(leaderId).group().changeMembers(target);
                return cluster.getState(leaderId).reportedMembers.getLast().equals(target);
              });

      cluster.waitForConvergence();
    }
  }

  @Test
  void leadershipSkipsAVoterThatLags() throws Exception {
    try (TestCluster cluster = startCluster()) {
      holdEntriesTo(2);
      cluster.commitValues(1, 100);
      // A voter that has just caught up may lack the newest entries for half a second.
      Thread.sleep(1_000);

      // A transfer would drop the entry and end the term. So may an election, hence the repetition.
      await()
          .until(
              () -> {
                int leaderId = cluster.waitForLeader();
                long term = cluster.getLeaderTerm(leaderId);
                RecordingStateMachine leader = cluster.getState(leaderId);
                cluster.getNode(leaderId).group().transferLeadership(List.of(2));
                cluster.appendValue(leaderId, term, "term " + term);
                await()
                    .until(
                        () ->
                            leader.getValues().contains("term " + term)
                                || !leader.isLeader
                                || cluster.getLeaderTerm(leaderId) != term);
                return leader.getValues().contains("term " + term);
              });

      int successorId = 1 - cluster.waitForLeader();
      await()
          .until(
              () -> {
                cluster
                    .getNode(1 - successorId)
                    .group()
                    .transferLeadership(List.of(2, successorId));
                return cluster.getState(successorId).isLeader;
              });
    }
  }

  private TestCluster startCluster() throws IOException {
    return startCluster(Runtime.getRuntime().maxMemory());
  }

  private TestCluster startCluster(long heapBytes) throws IOException {
    TestCluster cluster = new TestCluster(directory, 3);
    cluster.settings = cluster.settings.withHeapBytes(heapBytes);
    cluster.frameInterceptor = frames;
    cluster.startVoters();
    cluster.moveLeadership(0);
    cluster.commitValues(10, 100);
    cluster.waitForConvergence();
    return cluster;
  }

  /** Returns a live set of the held requests' previous indexes. */
  private Set<Long> holdEntriesTo(Integer... nodeIds) {
    Set<Long> requestIndexes = ConcurrentHashMap.newKeySet();
    frames.holdFrames(
        frame -> {
          if (List.of(nodeIds).contains(frame.getReceiverId())
              && frame.message() instanceof AppendRequest request
              && !request.entries().isEmpty()) {
            requestIndexes.add(request.previous().index());
            return true;
          }
          return false;
        });
    return requestIndexes;
  }

  private static void waitForMembers(TestCluster cluster, Members target, Members expected) {
    await()
        .until(
            () -> {
              int leaderId = cluster.waitForLeader();
              cluster.getNode(leaderId).group().changeMembers(target);
              return cluster.getState(leaderId).reportedMembers.getLast().equals(expected);
            });
  }
}
