package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A replica that lags frees its old state before it loads a snapshot. */
class SnapshotMemoryTest {
  @SeededTest
  void shardReplicaFreesItsFactsAndStillAnswers(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(200);
      context.network.dropMessages(TestCluster.matchNode(1, TestCluster.SHARD_GROUP));
      for (int index = 0; index < 150; index++) {
        context.defineFact("other/" + index);
      }
      context.runFor(500);

      context.healNetwork();
      waitForStatus(context, 1, status -> status.getShards(0).getFactCount() == 0);

      assertThat(context.lookupFact(1, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_VALID);
      waitForStatus(context, 1, status -> status.getShards(0).getFactCount() == 151);
    }
  }

  @SeededTest
  void rootReplicaFreesItsValuesAndServesNoReadOfThem(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      int nodeId = TestCluster.SHARD_LEADER;
      context.putEvidence("fee", 1);
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, nodeId, 300_000);
      Job job = worker.takeJob();

      startRootSnapshotLoad(context, nodeId);
      worker.startRead(job, Key.ofEvidence("fee"));

      waitForStatus(context, nodeId, status -> status.getEvidenceCount() == 3);
      context.healNetwork();
      context.runFor(1_000);
      assertThat(worker.commitJob(job)).isEqualTo(Outcome.OUTCOME_PARKED);
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void rootReplicaFreesItsWriteHistoryAndARetryGetsItsResultLater(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      int nodeId = TestCluster.SHARD_LEADER;
      WriteRequest write =
          context.createWrite(Change.newBuilder().setDeleteEvidence("fee").build());
      long revision = context.waitFor(context.getApi(nodeId).write(write)).getRevision();
      context.putEvidence("other", 1);
      context.runFor(200);
      startRootSnapshotLoad(context, nodeId);

      CompletableFuture<WriteResponse> retry = context.getApi(nodeId).write(write);

      waitForStatus(context, nodeId, status -> status.getEvidenceCount() == 1);
      assertThat(retry).isNotDone();
      context.healNetwork();
      assertThat(context.waitFor(retry).getRevision()).isEqualTo(revision);
    }
  }

  /** Returns when {@code nodeId} has freed its evidence. Its peer channel stays disconnected. */
  private static void startRootSnapshotLoad(TestCluster context, int nodeId) {
    context.network.dropMessages(
        TestCluster.matchNode(nodeId, TestCluster.ROOT_GROUP, Network.PEER_CHANNEL));
    for (int count = 0; count < 300; count++) {
      context.putEvidence("other", count);
    }
    context.runFor(500);
    context.network.dropMessages(TestCluster.matchNode(nodeId, Network.PEER_CHANNEL));
    waitForStatus(context, nodeId, status -> status.getEvidenceCount() == 0);
  }

  private static void waitForStatus(
      TestCluster context, int nodeId, Predicate<NodeStatus> condition) {
    for (int millis = 0; !condition.test(context.getStatus(nodeId)); millis++) {
      assertThat(millis).as("milliseconds until the expected status").isLessThan(10_000);
      context.runFor(1);
    }
  }
}
