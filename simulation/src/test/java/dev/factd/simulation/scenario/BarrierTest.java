package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.GetRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Values;
import dev.factd.simulation.runtime.Network;
import java.util.concurrent.CompletableFuture;

/** Rule 3, rule 4 and the stable rule. */
class BarrierTest {
  @SeededTest
  void replyToEarlierRoundDoesNotServeLaterLookup(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(100);
      context.network.holdMessages((senderId, receiverId, channel) -> receiverId == 1);
      CompletableFuture<LookupResult> beforeWrite = context.startLookup(1, "quote", 0);
      context.runFor(10);
      context.network.holdMessages(Network.Filter.NONE);
      context.network.dropMessages(matchNode(1));
      context.putEvidence("rate", 2);
      CompletableFuture<LookupResult> afterWrite = context.startLookup(1, "quote", 0);
      context.runFor(1);

      context.network.dropMessages(
          (senderId, receiverId, channel) ->
              senderId == 1 || (receiverId == 1 && channel != PEER_CHANNEL));
      context.network.releaseMessages();

      assertThat(context.waitFor(beforeWrite).getStatus()).isEqualTo(FACT_STATUS_VALID);
      assertThat(context.waitFor(afterWrite).getStatus()).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  @SeededTest
  void commitWaitsForWriteThatItsLeaderHasNotSeen(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      context.network.dropMessages(matchNode(SHARD_LEADER, PEER_CHANNEL, ROOT_GROUP));
      context.putEvidence("rate", 2);

      CompletableFuture<Outcome> outcome = worker.startCommit(job);
      context.runFor(200);
      assertThat(outcome).isNotDone();
      context.healNetwork();

      assertThat(context.waitFor(outcome)).isEqualTo(OUTCOME_EVIDENCE_SUPERSEDED);
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(OUTCOME_ACCEPTED);
      assertThat(context.collectNotices("quote")).hasSize(1);
    }
  }

  @SeededTest
  void minorityGrantsNoLeaseAndAcknowledgesNoWrite(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.network.dropMessages(matchNode(SHARD_LEADER));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      WriteRequest request = context.createWrite(Writer.createPut("other", 1));
      CompletableFuture<WriteResponse> write = context.getApi(SHARD_LEADER).write(request);

      context.runFor(4_000);

      assertThat(worker.hasJob()).isFalse();
      assertThat(write).isCompletedExceptionally();
      assertThat(context.lookupFact(SHARD_LEADER, "quote").getStatus())
          .isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  @SeededTest
  void committedRevisionStaysHiddenUntilItIsStable(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.getReplica(1, ROOT_GROUP).delayApply(SECOND);
      context.getReplica(2, ROOT_GROUP).delayApply(SECOND);
      context.network.dropMessages(matchNode(0, PEER_CHANNEL));
      long appliedIndex = context.getStatus(0).getRoot().getAppliedIndex();

      CompletableFuture<WriteResponse> write =
          context.getApi(0).write(context.createWrite(Writer.createPut("rate", 2)));
      context.runFor(200);

      assertThat(context.getStatus(0).getRoot().getAppliedIndex()).isGreaterThan(appliedIndex);
      assertThat(write).isNotDone();
      GetRequest get = GetRequest.newBuilder().addKeys("rate").build();
      assertThat(context.waitFor(context.getApi(1).getEvidence(get)).getRecords(0).getValue())
          .isEqualTo(Values.encodeValue(1));
      context.healNetwork();
      assertThat(context.waitFor(write).getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    }
  }

  @SeededTest
  void validLookupNeedsNoLeader(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(100);

      context.network.dropMessages((senderId, receiverId, channel) -> channel != PEER_CHANNEL);
      context.runFor(8_000);

      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(context.getReplica(nodeId, SHARD_GROUP).isLeader()).isFalse();
        assertThat(context.lookupFact(nodeId, "quote").getStatus()).isEqualTo(FACT_STATUS_VALID);
      }
      context.healNetwork();
      context.runFor(5_000);
    }
  }
}
