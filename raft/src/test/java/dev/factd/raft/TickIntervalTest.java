package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.factd.raft.proto.ReplicaProtos.Query;
import dev.factd.raft.rpc.GroupChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The periodic messages of a shard's replica in a cluster with many replicas on each node. */
class TickIntervalTest {
  private static final int REPLICA_COUNT = 256;
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(800);
  private static final int MESSAGE_COUNT = 8;

  @TempDir Path directory;

  @Test
  void intervalOfShardsGrowsWithTheReplicaCount() {
    TickInterval interval = new TickInterval();
    interval.setMaxReplicaCount(0);
    assertThat(interval.getMillis(1)).isEqualTo(50);
    interval.setMaxReplicaCount(64);
    assertThat(interval.getMillis(1)).isEqualTo(50);
    interval.setMaxReplicaCount(1_024);
    assertThat(interval.getMillis(1)).isEqualTo(800);
    assertThat(interval.getMillis(0)).isEqualTo(50);
  }

  @Test
  void waitingReplicaSendsFewerQueries() throws Exception {
    try (TestCluster cluster = createShardCluster()) {
      cluster.startNodes(0, 1);
      setReplicaCount(cluster, 0, 1);

      assertThat(measureDuration(cluster, frame -> frame.getMessage() instanceof Query))
          .isGreaterThan(TICK_INTERVAL.multipliedBy(MESSAGE_COUNT / 2));
    }
  }

  @Test
  void currentAndLaterLeadersSendFewerHeartbeats() throws Exception {
    try (TestCluster cluster = createShardCluster()) {
      cluster.startVoters();
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      cluster.moveLeadership(0);
      setReplicaCount(cluster, 0, 1, 2);

      for (int leaderId : new int[] {0, 2}) {
        cluster.moveLeadership(leaderId);
        assertThat(measureDuration(cluster, TickIntervalTest::isHeartbeat))
            .isGreaterThan(HEARTBEAT_INTERVAL.multipliedBy(MESSAGE_COUNT / 2));
      }

      cluster.crashNodes(2);
      cluster.commitValues(1, 10);
      assertThat(cluster.committedValues).hasSize(2);
    }
  }

  private TestCluster createShardCluster() {
    TestCluster cluster = new TestCluster(directory, 3);
    return cluster.groupId == 0 ? new TestCluster(directory, 3) : cluster;
  }

  private static void setReplicaCount(TestCluster cluster, int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).node().consensus.setMaxReplicaCount(REPLICA_COUNT);
    }
  }

  private static boolean isHeartbeat(ReceivedFrame frame) {
    return frame.getMessage() instanceof AppendEntriesRequest request
        && !GroupChannel.isBulk(request);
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
