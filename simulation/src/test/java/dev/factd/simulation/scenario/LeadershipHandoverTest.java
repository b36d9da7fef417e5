package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.consensus.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The handover before a stop, in simulated time, so that the host's speed has no effect. */
class LeadershipHandoverTest {
  @SeededTest
  void rollingRestartHandsOverLeadershipsWithinTheServersTimeout(long seed) {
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
    try (TestCluster context = new TestCluster(seed, settings)) {
      List<Integer> nodeIds = List.of(0, 1, 2);
      nodeIds.forEach(context::waitUntilReady);
      for (int nodeId : nodeIds) {
        context.electLeader(TestCluster.ROOT_GROUP, nodeId);

        CompletableFuture<Void> handover = context.cluster.getNode(nodeId).getApi().prepareToStop();
        context.scheduler.runUntil(handover::isDone, 5 * SECOND);

        assertThat(handover).isCompleted();
        assertThat(context.cluster.getConsensus().getReplicas())
            .filteredOn(replica -> replica.getNodeId() == nodeId)
            .noneMatch(Replica::isLeader);
        context.cluster.crashNode(nodeId);
        context.cluster.startNode(nodeId);
        context.waitUntilReady(nodeId);
      }
    }
  }
}
