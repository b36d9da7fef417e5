package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.runtime.SimulatedProcess;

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
  void scanListsAFactWhoseRedefinitionTheNewLeaderHasNotYetLogged(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      // More root rows than a new leader reads in one step.
      WriteRequest.Builder deletes = WriteRequest.newBuilder();
      deletes.addChangesBuilder().setDeleteFact("quote");
      for (int index = 0; index < 5_000; index++) {
        deletes.addChangesBuilder().setDeleteFact("quote/" + index);
      }
      context.waitFor(context.getApi(0).write(context.writer.assignWriteId(deletes)));
      context.runFor(200);
      // The old leader logs the new fact, but cannot replicate it.
      context.network.dropMessages(TestCluster.matchNode(SHARD_LEADER, SHARD_GROUP));
      context.redefineFact("quote");
      // The second pause begins directly after the term, so the scan follows the first step.
      SimulatedProcess.Loop loop = context.cluster.getNode(1).getShardLoop(0);
      loop.pause(500 * MILLISECOND);
      context.electLeader(SHARD_GROUP, 1);
      loop.execute(() -> loop.pause(500 * MILLISECOND));

      ScanFactsResponse response =
          context.waitFor(context.getApi(1).scanFacts(ScanFactsRequest.getDefaultInstance()));

      assertThat(response.getFactsCount()).isEqualTo(1);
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
