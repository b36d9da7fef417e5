package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import dev.factd.protocol.ShardInfo;
import dev.factd.simulation.client.Job;
import java.util.concurrent.CompletableFuture;

class FailoverTest {
  @SeededTest
  void deposedLeaderRefusesAResultWithoutWaitingForTheBarrierTimeout(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      context.defineQuote();
      Job job = worker.takeJob();
      context.network.dropMessages(TestCluster.matchNode(SHARD_LEADER, SHARD_GROUP));
      context.electLeader(SHARD_GROUP, 1);
      CompletableFuture<Outcome> outcome = worker.startCommit(job);
      context.runFor(20);

      context.healNetwork();
      context.runFor(500);

      assertThat(outcome).isCompletedWithValue(Outcome.OUTCOME_NOT_LEADER);
    }
  }

  @SeededTest
  void topologyNamesTheTermOfTheLeadersLeases(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      context.defineQuote();
      Job job = worker.takeJob();

      ShardInfo shard = context.waitFor(context.getApi(0).getTopology()).getShards(0);

      assertThat(shard.getLeader()).isEqualTo(SHARD_LEADER);
      assertThat(shard.getLeaderTerm()).isEqualTo(job.getId().term());
    }
  }
}
