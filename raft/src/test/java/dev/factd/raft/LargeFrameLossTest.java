package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader whose host loses large packets on all its links, as after an MTU mismatch. */
class LargeFrameLossTest {
  private static final int MAX_FRAME_BYTES = 1_400;
  private static final String LARGE_VALUE = "x".repeat(2 * MAX_FRAME_BYTES);

  /** The number of lost AppendEntries requests by which the leader must have stepped down. */
  private static final int MAX_LOST_FRAME_COUNT = 16;

  /** A pause of the test's process can also end a term, so one step-down proves nothing. */
  private static final int ROUND_COUNT = 10;

  @Test
  void leaderStepsDownIfItsEntriesReachNoFollower(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      for (int round = 0; round < ROUND_COUNT; round++) {
        cluster.frameInterceptor = ReceivedFrame::deliver;
        cluster.commitMarker("round " + round);

        boolean hasSteppedDown = dropLargeFramesOfLeader(cluster);

        assertThat(hasSteppedDown).isTrue();
      }
    }
  }

  @Test
  void anotherLeaderCommitsWhileTheFaultLasts(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      // Node 0 is the preferred leader, and will have the longest log.
      cluster.startVoters();
      // A voter that misses the first election may not vote until it has the leader's entries.
      cluster.waitForConvergence();
      cluster.frameInterceptor =
          frame -> {
            if (frame.senderId() != 0 || !isLarge(frame)) {
              frame.deliver();
            }
          };
      RaftHost faultyNode = cluster.getNode(0).node().consensus;
      // An unrelated election may end a term of node 0 before it has detected the loss.
      while (!faultyNode.hasLostEntries()) {
        cluster.moveLeadership(0);
        long term = cluster.getLeaderTerm(0);
        cluster.appendValue(0, term, LARGE_VALUE);
        await().until(() -> !cluster.getState(0).isLeader || cluster.getLeaderTerm(0) != term);
      }

      cluster.commitMarker(LARGE_VALUE);

      cluster.waitForConvergence();
      assertThat(cluster.committedValues).hasSize(1).doesNotContain(LARGE_VALUE);
      assertThat(cluster.getNode(1).node().consensus.hasLostEntries()).isFalse();
      assertThat(cluster.getNode(2).node().consensus.hasLostEntries()).isFalse();
    }
  }

  @Test
  void followerThatLosesLargeFramesDoesNotDegradeTheLeader(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      AtomicInteger lostFrameCount = new AtomicInteger();
      cluster.frameInterceptor =
          frame -> {
            if (frame.getReceiverId() == 2 && isLarge(frame)) {
              lostFrameCount.incrementAndGet();
            } else {
              frame.deliver();
            }
          };
      cluster.commitMarker(LARGE_VALUE);
      await().until(() -> lostFrameCount.get() >= MAX_LOST_FRAME_COUNT / 2);

      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(cluster.getNode(nodeId).node().consensus.hasLostEntries()).isFalse();
      }
    }
  }

  private static boolean isLarge(ReceivedFrame frame) {
    return frame.byteCount() > MAX_FRAME_BYTES;
  }

  /** Returns whether the leader steps down before it loses {@link #MAX_LOST_FRAME_COUNT} frames. */
  private static boolean dropLargeFramesOfLeader(TestCluster cluster) {
    int leaderId = cluster.waitForLeader();
    long term = cluster.getLeaderTerm(leaderId);
    AtomicInteger lostFrameCount = new AtomicInteger();
    cluster.frameInterceptor =
        frame -> {
          if (frame.senderId() == leaderId && isLarge(frame)) {
            lostFrameCount.incrementAndGet();
          } else {
            frame.deliver();
          }
        };
    cluster.appendValue(leaderId, term, LARGE_VALUE);
    BooleanSupplier hasSteppedDown =
        () -> !cluster.getState(leaderId).isLeader || cluster.getLeaderTerm(leaderId) != term;
    await()
        .until(() -> hasSteppedDown.getAsBoolean() || lostFrameCount.get() >= MAX_LOST_FRAME_COUNT);
    return hasSteppedDown.getAsBoolean();
  }
}
