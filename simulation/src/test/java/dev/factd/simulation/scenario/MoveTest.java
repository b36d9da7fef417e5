package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import dev.factd.core.placement.Layouts;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults while the replica of node 2 is copied to node 3, which gets none of the shard's log. */
class MoveTest {
  private static final int SOURCE = 2;
  private static final int DESTINATION = 3;
  private static final Network.Filter STALLED_COPY = matchNode(DESTINATION, SHARD_GROUP);

  @SeededTest
  void sourceWithALostDiskIsReadyOnlyOnceItHasCaughtUp(long seed) {
    try (TestCluster context = startMove(seed)) {
      context.network.dropMessages(
          (senderId, receiverId, channel) -> channel == SHARD_GROUP && receiverId >= SOURCE);
      context.restartWithDisk(SOURCE, new Disk());
      context.runFor(5_000);

      assertThat(context.getReplica(SOURCE, ROOT_GROUP).hasCaughtUp()).isTrue();
      assertThat(context.getStatus(SOURCE).getIsReady()).isFalse();

      context.network.dropMessages(STALLED_COPY);
      context.waitUntilReady(SOURCE);
      assertThat(context.getReplica(SOURCE, SHARD_GROUP).hasCaughtUp()).isTrue();
    }
  }

  @SeededTest
  void silentVoterIsDemotedDuringTheCopy(long seed) {
    try (TestCluster context = startMove(seed)) {
      context.cluster.crashNode(1);
      context.runFor(10_000);

      assertThat(getShardMembers(context))
          .isEqualTo(new Members(List.of(0, SOURCE), List.of(1, DESTINATION)));
    }
  }

  @SeededTest
  void sourceThatReturnsIsReadyOnlyWithItsVote(long seed) {
    try (TestCluster context = startCluster(seed)) {
      context.cluster.crashNode(SOURCE);
      context.runFor(10_000);
      replaceSource(context);
      assertThat(getShardMembers(context).voters()).containsExactly(0, 1);

      context.cluster.startNode(SOURCE);
      context.waitUntilReady(SOURCE);

      assertThat(getShardMembers(context).voters()).containsExactly(0, 1, SOURCE);
    }
  }

  @SeededTest
  void restartOfAllVotersDoesNotWaitForADemotedOne(long seed) {
    try (TestCluster context = startCluster(seed)) {
      context.cluster.crashNode(1);
      context.runFor(10_000);
      replaceSource(context);

      // The destination keeps running as a root voter, so the root group does not wait either.
      List.of(0, SOURCE).forEach(context.cluster::crashNode);
      context.healNetwork();
      List.of(0, SOURCE).forEach(context.cluster::startNode);

      assertThat(context.explainFact("quote").getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    }
  }

  @SeededTest
  void replacementOfADeadVoterNeverNeedsTheNewNode(long seed) {
    try (TestCluster context = startCluster(seed)) {
      context.cluster.crashNode(SOURCE);
      context.runFor(10_000);
      var _ = context.getApi(0).changeMembership(createReplacement());
      context.waitUntil(
          () ->
              context
                  .cluster
                  .getConsensus()
                  .getSavedLayout(0)
                  .getVotersList()
                  .contains(DESTINATION));

      context.cluster.crashNode(DESTINATION);
      context.runFor(3_000);

      assertThat(context.writeChange(Writer.createPut("rate", 2)).getVersion()).isPositive();
    }
  }

  @SeededTest
  void demotedVoterThatRunsButNeverCatchesUpCanBeReplaced(long seed) {
    try (TestCluster context = startCluster(seed)) {
      SimulatedConsensus consensus = context.cluster.getConsensus();
      context.cluster.crashNode(SOURCE);
      context.runFor(10_000);
      context.network.dropMessages(matchNode(SOURCE, ROOT_GROUP));
      context.cluster.startNode(SOURCE);
      context.runFor(10_000);

      var _ = context.getApi(0).changeMembership(createReplacement());

      context.waitUntil(() -> Layouts.isFormerNode(consensus.getSavedLayout(0), SOURCE));
      assertThat(consensus.getCommittedMembers(ROOT_GROUP).voters())
          .containsExactly(0, 1, DESTINATION);
    }
  }

  /** Only the first of the two dead voters is demoted. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void replacementOfOneOfTwoDeadVotersNeverNeedsTheNewNode(int replacedId) {
    try (TestCluster context = TestCluster.startWithSpareNode(1, 5)) {
      SimulatedConsensus consensus = context.cluster.getConsensus();
      context.waitUntilReady(0);
      for (int nodeId : List.of(3, 4)) {
        context.cluster.crashNode(nodeId);
        context.runFor(15_000);
      }
      var _ = context.getApi(0).changeMembership(createReplacement(replacedId, 5));
      context.waitUntil(() -> consensus.getSavedLayout(0).getVotersList().contains(5));

      context.cluster.crashNode(5);
      context.runFor(3_000);

      assertThat(context.writeChange(Writer.createPut("rate", 2)).getVersion()).isPositive();
      context.cluster.startNode(5);
      context.waitUntil(() -> Layouts.isFormerNode(consensus.getSavedLayout(0), replacedId));
    }
  }

  /** The log keeps the replaced voter 4, because the layout's voters 3 and 5 are both absent. */
  @Test
  void newVoterThatIsLostBesideTwoDeadOnesCanBeReplaced() {
    try (TestCluster context = TestCluster.startWithSpareNodes(1, 5, 2)) {
      SimulatedConsensus consensus = context.cluster.getConsensus();
      context.waitUntilReady(0);
      for (int nodeId : List.of(3, 4)) {
        context.cluster.crashNode(nodeId);
        context.runFor(15_000);
      }
      var _ = context.getApi(0).changeMembership(createReplacement(4, 5));
      context.waitUntil(
          () ->
              consensus.getReplicas().stream()
                  .anyMatch(
                      replica -> replica.getNodeId() == 5 && replica.describeRecovery().isEmpty()));
      // Node 5 becomes ready, but does not count as caught up.
      context.network.dropMessages(matchNode(5));
      context.runFor(2_500);
      context.network.dropMessages(matchNode(5, ROOT_GROUP));
      context.waitUntil(() -> consensus.getSavedLayout(0).getVotersList().contains(5));
      context.cluster.crashNode(5);
      context.runFor(10_000);
      assertThat(consensus.getCommittedMembers(ROOT_GROUP).voters()).containsExactly(0, 1, 2, 4);

      var _ = context.getApi(0).changeMembership(createReplacement(5, 6));

      context.waitUntil(() -> consensus.getSavedLayout(0).getRemovedNodesCount() == 2);
      assertThat(consensus.getCommittedMembers(ROOT_GROUP).voters()).containsExactly(0, 1, 2, 6);
    }
  }

  @SeededTest
  void removedNodeDeletesItsReplicasBeforeItExits(long seed) {
    try (TestCluster context = startCluster(seed)) {
      SimulatedConsensus consensus = context.cluster.getConsensus();
      context.cluster.getNode(SOURCE).getShardLoop(0).pause(10 * Scheduler.SECOND);
      context.callWithRetries(api -> api.changeMembership(createReplacement()));

      // A server exits when it saves this layout.
      context.waitUntil(() -> Layouts.isFormerNode(consensus.getSavedLayout(SOURCE), SOURCE));

      assertThat(consensus.hasLog(SOURCE, SHARD_GROUP)).isFalse();
    }
  }

  private static TestCluster startCluster(long seed) {
    TestCluster context = TestCluster.startWithSpareNode(seed, 3);
    context.electLeader(ROOT_GROUP, 0);
    context.electLeader(SHARD_GROUP, 0);
    context.defineQuote();
    return context;
  }

  private static TestCluster startMove(long seed) {
    TestCluster context = startCluster(seed);
    replaceSource(context);
    return context;
  }

  private static void replaceSource(TestCluster context) {
    context.network.dropMessages(STALLED_COPY);
    context.callWithRetries(api -> api.changeMembership(createReplacement()));
    context.runFor(3_000);
    assertThat(getShardMembers(context).learners()).contains(DESTINATION);
  }

  private static ChangeMembershipRequest createReplacement() {
    return createReplacement(SOURCE, DESTINATION);
  }

  private static ChangeMembershipRequest createReplacement(int oldId, int newId) {
    return ChangeMembershipRequest.newBuilder()
        .setRemove(oldId)
        .setAdd(ClusterSettings.createNodeInfo(newId))
        .build();
  }

  private static Members getShardMembers(TestCluster context) {
    return context.cluster.getConsensus().getCommittedMembers(SHARD_GROUP);
  }
}
