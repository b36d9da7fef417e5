package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

class LaggingLeaderTest {
  @SeededTest
  void leaderWhoseEvidenceLacksADeleteDoesNotRecreateTheFact(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.deleteRedefinedQuoteUnseenBy(1);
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
      context.deleteFact("quote");
      context.runFor(200);
      // The old leader logs the new fact, but cannot replicate it.
      context.network.dropMessages(TestCluster.matchNode(SHARD_LEADER, SHARD_GROUP));
      context.redefineFact("quote");

      context.runFor(5_000);

      assertThat(context.getStatus(0).getShards(0).getFactCount()).isEqualTo(1);
    }
  }
}
