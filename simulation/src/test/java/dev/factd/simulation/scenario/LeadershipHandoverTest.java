package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.consensus.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The handover before a stop, in simulated time, so that the host's speed has no effect. */
class LeadershipHandoverTest {
  @SeededTest
  void nodeRestartsJustAfterAnotherHasStopped(long seed) {
    try (TestCluster context = startCluster(seed)) {
      stopNodes(context, 5 * SECOND, 0);

      context.cluster.crashNode(1);
      context.cluster.startNode(1);

      context.waitUntilReady(1);
      context.cluster.startNode(0);
    }
  }

  @SeededTest
  void nodesThatStopTogetherDoNotWaitForTheirDemotion(long seed) {
    try (TestCluster context = startCluster(seed)) {
      stopNodes(context, SECOND, 0, 1, 2);

      List.of(0, 1, 2).forEach(context.cluster::startNode);

      List.of(0, 1, 2).forEach(context::waitUntilReady);
    }
  }

  static void stopNodes(TestCluster context, long timeoutNanos, Integer... nodeIds) {
    CompletableFuture<?> handover =
        CompletableFuture.allOf(
            Stream.of(nodeIds)
                .map(id -> context.cluster.getNode(id).getApi().prepareToStop())
                .toArray(CompletableFuture[]::new));
    context.scheduler.runUntil(handover::isDone, timeoutNanos);
    assertThat(handover).isCompleted();
    List.of(nodeIds).forEach(context.cluster::crashNode);
  }

  private static TestCluster startCluster(long seed) {
    ClusterSettings settings =
        new ClusterSettings(
            3,
            0,
            3,
            1,
            1,
            NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
            NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
            NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
            0,
            new RaftSettings(SECOND, 5 * SECOND, 40, /* isTransferEnabled= */ true));
    TestCluster context = new TestCluster(seed, settings);
    List.of(0, 1, 2).forEach(context::waitUntilReady);
    return context;
  }

  @SeededTest
  void rollingRestartHandsOverLeadershipsAndVotesWithinTheServersTimeout(long seed) {
    try (TestCluster context = startCluster(seed)) {
      for (int nodeId : List.of(0, 1, 2)) {
        context.electLeader(TestCluster.ROOT_GROUP, nodeId);

        CompletableFuture<Void> handover = context.cluster.getNode(nodeId).getApi().prepareToStop();
        context.scheduler.runUntil(handover::isDone, 5 * SECOND);

        assertThat(handover).isCompleted();
        assertThat(context.cluster.getConsensus().getReplicas())
            .filteredOn(replica -> replica.getNodeId() == nodeId)
            .noneMatch(Replica::isLeader);
        for (int groupId : List.of(TestCluster.ROOT_GROUP, TestCluster.SHARD_GROUP)) {
          assertThat(context.cluster.getConsensus().getCommittedMembers(groupId).voters())
              .doesNotContain(nodeId);
        }
        context.cluster.crashNode(nodeId);
        context.cluster.startNode(nodeId);
        context.waitUntilReady(nodeId);
      }
    }
  }
}
