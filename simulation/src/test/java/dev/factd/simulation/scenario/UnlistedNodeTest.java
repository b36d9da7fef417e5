package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.RecoveryEpoch;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Nodes that keep running although {@code --force-members} does not list them. */
class UnlistedNodeTest {
  /** Node 0 waits for node 3, so the recovery does not finish. */
  @Test
  void unfinishedRecoveryLeavesTheirTermUnchanged() {
    TestCluster context = TestCluster.startWithLearners(1, 1);
    context.putEvidence("rate", 1);
    context.electLeader(ROOT_GROUP, 1);
    List.of(0, 3).forEach(context.cluster::crashNode);

    context.cluster.startWithRecoveryFlag(0, Set.of(0, 3));
    context.runFor(2_000);
    context.electLeader(ROOT_GROUP, 2);
    context.runFor(5_000);

    assertThat(List.of(1, 2))
        .noneMatch(id -> RecoveryEpoch.isBetween(0, context.getStatus(id).getRoot().getTerm()));
  }

  @Test
  void droppedNodesExitAlthoughTheyHaveStartedALaterEpoch() {
    TestCluster context = new TestCluster(1);
    List<Integer> droppedIds = List.of(1, 2);
    context.putEvidence("rate", 1);
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    context.network.dropMessages((senderId, receiverId, _) -> (senderId == 0) != (receiverId == 0));
    context.cluster.startWithRecoveryFlag(0, Set.of(0));
    context.waitUntilReady(0);
    droppedIds.forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.of()));
    droppedIds.forEach(context::waitUntilReady);

    context.healNetwork();
    context.runFor(5_000);

    assertThat(context.cluster.getNodes())
        .extracting(node -> node.getProcess().isRunning())
        .containsExactly(true, false, false);
  }
}
