package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.Heartbeat;
import dev.factd.consensus.rejoin.PositionQuery;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The periodic messages of a shard's replica, of which a node may have a thousand. */
class PeriodicMessageTest {
  private static final int REPLICA_COUNT = 256;
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final int MESSAGE_COUNT = 8;

  @TempDir Path directory;

  @Test
  void waitingReplicaSendsFewerQueries() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startNodes(0, 1);
      TestNode node = cluster.getNode(0).node();
      for (int groupId = 2; groupId <= REPLICA_COUNT; groupId++) {
        node.consensus.openGroup(
            groupId,
            CommittedMembers.createFounding(new Members(List.of(0, 2), List.of())),
            0,
            new RecordingStateMachine(0),
            node.loop);
      }

      assertThat(measureDuration(cluster, frame -> frame.message() instanceof PositionQuery))
          .isGreaterThan(TICK_INTERVAL.multipliedBy(MESSAGE_COUNT / 2));
    }
  }

  @Test
  void currentAndLaterLeadersOfAnIdleGroupSendFewerHeartbeats() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();

      for (int leaderId : new int[] {0, 2}) {
        cluster.moveLeadership(leaderId);
        assertThat(
                measureDuration(
                    cluster,
                    frame -> frame.message() instanceof Heartbeat heartbeat && heartbeat.isIdle()))
            .isGreaterThan(HEARTBEAT_INTERVAL.multipliedBy(MESSAGE_COUNT / 2));
      }

      cluster.crashNodes(2);
      cluster.commitValues(1, 10);
      assertThat(cluster.committedValues).hasSize(2);
    }
  }

  /** Returns the time in which node 1 receives {@link #MESSAGE_COUNT} matching frames. */
  private static Duration measureDuration(TestCluster cluster, Predicate<ReceivedFrame> filter) {
    AtomicInteger frameCount = new AtomicInteger();
    cluster.frameInterceptor =
        frame -> {
          if (frame.getReceiverId() == 1 && filter.test(frame)) {
            frameCount.incrementAndGet();
          }
          frame.deliver();
        };
    TestCluster.await().until(() -> frameCount.get() > 0);
    long startNanos = System.nanoTime();
    frameCount.set(0);
    TestCluster.await().until(() -> frameCount.get() >= MESSAGE_COUNT);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
