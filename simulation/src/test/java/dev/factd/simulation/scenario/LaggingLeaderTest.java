package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.simulation.runtime.Network;

class LaggingLeaderTest {
  @SeededTest
  void leaderWhoseEvidenceLacksADeleteDoesNotRecreateTheFact(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.writeChange(
          Change.newBuilder()
              .setRedefineFact(context.catalog.getInitialDefinition("quote"))
              .build());
      context.runFor(200);
      // Node 1 receives the shard's log, but not the root log.
      context.network.dropMessages(
          TestCluster.matchNode(1, TestCluster.ROOT_GROUP, Network.PEER_CHANNEL));
      context.writeChange(Change.newBuilder().setDeleteFact("quote").build());
      context.runFor(200);

      context.electLeader(SHARD_GROUP, 1);
      context.runFor(500);
      assertThat(context.getStatus(0).getShards(0).getFactCount()).isZero();
      context.healNetwork();

      assertThat(context.collectNotices("quote")).hasSize(1);
    }
  }

  @SeededTest
  void newLeaderCreatesAFactThatWasRedefinedBeforeItsTerm(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.writeChange(Change.newBuilder().setDeleteFact("quote").build());
      context.runFor(200);
      // The old leader logs the new fact, but cannot replicate it.
      context.network.dropMessages(TestCluster.matchNode(SHARD_LEADER, SHARD_GROUP));
      context.writeChange(
          Change.newBuilder()
              .setRedefineFact(context.catalog.getInitialDefinition("quote"))
              .build());

      context.runFor(5_000);

      assertThat(context.getStatus(0).getShards(0).getFactCount()).isEqualTo(1);
    }
  }
}
