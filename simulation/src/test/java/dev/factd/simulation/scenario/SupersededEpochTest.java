package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Recoveries may lose writes, so this test does not close the cluster, which runs the oracle. */
class SupersededEpochTest {
  @Test
  void replicaWithASupersededEpochCatchesUp() {
    TestCluster context = new TestCluster(1);
    List<Integer> nodeIds = List.of(0, 1, 2);
    nodeIds.forEach(context.cluster::crashNode);
    nodeIds.forEach(nodeId -> context.cluster.startWithRecoveryFlag(nodeId, Set.copyOf(nodeIds)));
    SimulatedConsensus consensus = context.cluster.getConsensus();
    context.waitUntil(() -> consensus.getReplicas().stream().anyMatch(Replica::isLeader));
    Replica first =
        consensus.getReplicas().stream().filter(Replica::isLeader).findFirst().orElseThrow();
    Replica second = context.getReplica((first.getNodeId() + 1) % 3, ROOT_GROUP);
    // Each starts its epoch when its state machine runs again.
    first.delayApply(600 * MILLISECOND);
    second.delayApply(400 * MILLISECOND);
    context.runFor(100);
    second.startElection();
    context.runFor(200);
    assertThat(second.isLeader()).isTrue();
    context.network.dropMessages(matchNode(second.getNodeId()));
    context.runFor(400);
    context.electLeader(ROOT_GROUP, first.getNodeId());
    context.runFor(200);

    context.healNetwork();
    context.runFor(20_000);

    assertThat(first.hasCaughtUp()).isTrue();
    assertThat(second.hasCaughtUp()).isTrue();
  }
}
