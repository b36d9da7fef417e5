package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.testsupport.OpenBugException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader whose host loses large packets on all its links, as after an MTU mismatch. */
class LargeFrameLossTest {
  private static final int MAX_FRAME_BYTES = 1_400;

  /** The number of lost AppendEntries requests by which the leader must have stepped down. */
  private static final int MAX_LOST_FRAME_COUNT = 16;

  /** A pause of the test's process can also end a term, so one step-down proves nothing. */
  private static final int ROUND_COUNT = 10;

  @Test
  @ExpectedToFail(
      value = "heartbeats are small, so a leader whose entries reach no follower keeps its quorum",
      withExceptions = OpenBugException.class)
  void leaderStepsDownIfItsEntriesReachNoFollower(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      for (int round = 0; round < ROUND_COUNT; round++) {
        cluster.frameInterceptor = ReceivedFrame::deliver;
        cluster.commitMarker("round " + round);

        boolean hasSteppedDown = dropLargeFramesOfLeader(cluster);

        assertBugIsFixed(() -> assertThat(hasSteppedDown).isTrue());
      }
    }
  }

  /** Returns whether the leader steps down before it loses {@link #MAX_LOST_FRAME_COUNT} frames. */
  private static boolean dropLargeFramesOfLeader(TestCluster cluster) {
    int leaderId = cluster.waitForLeader();
    long term = cluster.getLeaderTerm(leaderId);
    AtomicInteger lostFrameCount = new AtomicInteger();
    cluster.frameInterceptor =
        frame -> {
          if (frame.senderId() == leaderId
              && frame.getMessage().getSerializedSize() > MAX_FRAME_BYTES) {
            lostFrameCount.incrementAndGet();
          } else {
            frame.deliver();
          }
        };
    cluster.appendValue(leaderId, term, "x".repeat(2 * MAX_FRAME_BYTES));
    BooleanSupplier hasSteppedDown =
        () -> !cluster.getState(leaderId).isLeader || cluster.getLeaderTerm(leaderId) != term;
    await()
        .until(() -> hasSteppedDown.getAsBoolean() || lostFrameCount.get() >= MAX_LOST_FRAME_COUNT);
    return hasSteppedDown.getAsBoolean();
  }
}
