package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.consensus.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A demoted node counts toward nothing, since a new process may replace a voter without it. */
class BarrierQuorumTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void voterAndDemotedNodePassNoBarrier(boolean isDemotionApplied) {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(1_000);
      context.network.dropMessages(matchNode(2));
      context.runFor(5_000);
      if (!isDemotionApplied) {
        context.getReplica(1, ROOT_GROUP).delayApply(10 * SECOND);
      }
      waitForDemotion(context, ROOT_GROUP);

      context.network.dropMessages(matchNode(0));
      context.runFor(1_000);

      assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);
      assertThat(context.lookupFact(2, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  @SeededTest
  void demotedNodeMakesNoRevisionStable(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.network.dropMessages(matchNode(2));
      waitForDemotion(context, ROOT_GROUP);
      context.network.dropMessages(matchNode(2, ROOT_GROUP));
      context.runFor(1_000);
      context.getReplica(1, ROOT_GROUP).delayApply(SECOND);
      context.network.holdMessages(matchNode(1, PEER_CHANNEL));

      CompletableFuture<WriteResponse> write =
          context.getApi(0).write(context.createWrite(Writer.createPut("rate", 1)));
      context.runFor(500);

      assertThat(write).isNotDone();
      context.healNetwork();
      assertThat(context.waitFor(write).getVersion()).isPositive();
    }
  }

  @SeededTest
  void demotedReplicaConfirmsNoLeaderThatHasNotAppliedTheDemotion(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.electLeader(SHARD_GROUP, 0);
      assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
      Replica leader = context.getReplica(0, SHARD_GROUP);
      leader.delayApply(6 * SECOND);
      leader.changeMembers(new Members(List.of(0, 1), List.of(2)));
      waitForDemotion(context, SHARD_GROUP);

      context.network.dropMessages(matchNode(1));

      assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  private static void waitForDemotion(TestCluster context, int groupId) {
    context.waitUntil(
        () -> !context.cluster.getConsensus().getCommittedMembers(groupId).voters().contains(2));
  }
}
