package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Rule 5: every answer but VALID comes from a confirmed leader with no pending commit. */
class LeaderAnswerTest {
  @SeededTest
  void repeatedCopiesOfAWaitingLookupWaitOnce(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      CompletableFuture<LookupResult> result = context.startLookup(0, "quote", 30_000);
      context.runFor(5_000);
      assertThat(countWaitingLookups(context)).isEqualTo(1);

      context.startWorker();

      assertThat(context.waitFor(result).getStatus()).isEqualTo(FACT_STATUS_VALID);
      assertThat(countWaitingLookups(context)).isZero();
    }
  }

  private static long countWaitingLookups(TestCluster context) {
    return context.getStatus(SHARD_LEADER).getShards(0).getLeader().getWaitingLookupCount();
  }

  @SeededTest
  void deposedLeaderDoesNotAnswerWithOlderVersion(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      // Node 1 can be elected only if it has the definition too.
      context.runFor(100);
      context.network.dropMessages(matchNode(SHARD_LEADER, SHARD_GROUP));
      // The other nodes announce the new leader; node 2 must not depend on hearing that.
      context.network.holdMessages(matchNode(SHARD_LEADER, PEER_CHANNEL));
      context.electLeader(SHARD_GROUP, 1);
      ManualWorker worker = new ManualWorker(context, 1);
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(OUTCOME_ACCEPTED);
      long version = context.waitUntilValid("quote").getVersion();
      context.network.holdMessages(Network.Filter.NONE);

      LookupResult result = context.lookupFact(SHARD_LEADER, "quote");

      assertThat(context.getReplica(SHARD_LEADER, SHARD_GROUP).isLeader()).isTrue();
      assertThat(result.getStatus()).isIn(FACT_STATUS_VALID, FACT_STATUS_REFUSED);
      assertThat(result.getVersion()).isIn(version, 0L);
    }
  }

  @SeededTest
  void lookupWaitsForPendingCommit(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      context.network.holdMessages(matchNode(SHARD_LEADER, SHARD_GROUP));
      CompletableFuture<Outcome> outcome = worker.startCommit(job);
      context.runFor(50);
      context.putEvidence("rate", 2);

      CompletableFuture<LookupResult> lookup = context.startLookup(0, "quote", 0);
      context.runFor(200);
      assertThat(lookup).isNotDone();
      context.healNetwork();

      assertThat(context.waitFor(outcome)).isEqualTo(OUTCOME_ACCEPTED);
      assertThat(context.waitFor(lookup).getStatus()).isEqualTo(FACT_STATUS_STALE);
      assertThat(lookup.join().getVersion())
          .isEqualTo(context.collectNotices("quote").getFirst().getVersion());
    }
  }

  @SeededTest
  void laggingReplicaForwardsToLeader(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.runFor(100);
      context.getReplica(1, SHARD_GROUP).delayApply(2 * SECOND);
      context.startWorker();
      LookupResult committed = context.waitUntilValid("quote");

      assertThat(context.lookupFact(1, "quote"))
          .isEqualTo(committed.toBuilder().setNodeId(1).build());
    }
  }

  @SeededTest
  void dependentsStayStaleUntilEachIsRepaired(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.putEvidence("rate", 1);
      context.defineFact("cost", Key.ofEvidence("rate"));
      context.defineFact("tax", Key.ofFact("cost"));
      context.defineFact("quote", Key.ofFact("tax"), Key.ofFact("cost"));
      List<String> keys = List.of("cost", "tax", "quote");
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      keys.forEach(key -> worker.commitJob(worker.takeJob()));

      context.putEvidence("rate", 2);

      for (int repairedCount = 0; repairedCount < keys.size(); repairedCount++) {
        for (int index = 0; index < keys.size(); index++) {
          for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(context.lookupFact(nodeId, keys.get(index)).getStatus())
                .isEqualTo(index < repairedCount ? FACT_STATUS_VALID : FACT_STATUS_STALE);
          }
        }
        Job job = worker.takeJob();
        assertThat(job.getKey()).isEqualTo(keys.get(repairedCount));
        assertThat(worker.commitJob(job)).isEqualTo(OUTCOME_ACCEPTED);
      }
    }
  }
}
