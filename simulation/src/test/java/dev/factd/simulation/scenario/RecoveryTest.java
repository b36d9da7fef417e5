package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Subscriber;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.model.Values;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rules 8, 9 and 10, and recovery from cycles. */
class RecoveryTest {
  @SeededTest
  void absentSubscriberStopsRepairsAndLosesNothing(long seed) {
    try (TestCluster context =
        new TestCluster(seed, 1, 500, NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS)) {
      Subscriber subscriber = context.startSubscriber("billing");
      subscriber.setAbsent(true);
      context.defineQuote();
      context.startWorker();
      for (int value = 2; value < 100; value++) {
        context.putEvidence("rate", value);
        context.runFor(50);
      }

      CompletableFuture<LookupResult> waiting = context.startLookup(0, "quote", 20_000);
      context.runFor(500);
      assertThat(waiting).isDone();
      assertThat(waiting.join().getStatus()).isEqualTo(FACT_STATUS_STALE);
      assertThat(waiting.join().getMessage()).contains("billing");

      context.electLeader(SHARD_GROUP, 1);
      subscriber.setAbsent(false);
      context.waitUntilValid("quote");
      assertThat(context.collectNotices("quote")).hasSizeGreaterThan(2);
      assertThat(subscriber.getMissingNotices()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a full outbox ends each wait, since the subscriber's handler may be the caller",
      withExceptions = OpenBugException.class)
  void lookupWaitsForASubscriberThatReturns() {
    try (TestCluster context =
        new TestCluster(1, 1, 500, NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS)) {
      Subscriber subscriber = context.startSubscriber("billing");
      subscriber.setAbsent(true);
      context.defineQuote();
      context.startWorker();
      for (int value = 2; value < 100; value++) {
        context.putEvidence("rate", value);
        context.runFor(50);
      }

      CompletableFuture<LookupResult> waiting = context.startLookup(0, "quote", 20_000);
      context.runFor(500);
      subscriber.setAbsent(false);
      context.waitUntilValid("quote");

      LookupResult result = context.waitFor(waiting);
      OpenBugException.assertBugIsFixed(
          () -> assertThat(result.getStatus()).isEqualTo(FACT_STATUS_VALID));
    }
  }

  @SeededTest
  void emptyDiskAndLaggingReplicaFormNoMajority(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(200);
      context.network.dropMessages(matchNode(2));
      context.putEvidence("rate", 2);
      context.cluster.getNode(0).getProcess().pause(8 * SECOND);
      context.cluster.crashNode(1);
      context.cluster.getConsensus().replaceDisk(1, new Disk());
      context.runFor(100);
      context.cluster.startNode(1);
      context.healNetwork();

      WriteRequest request = context.createWrite(Writer.createPut("other", 1));
      CompletableFuture<WriteResponse> write = context.getApi(2).write(request);
      context.runFor(4_000);
      assertThat(write).isCompletedExceptionally();
      assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);
      assertThat(context.lookupFact(2, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);

      context.waitUntil(() -> context.cluster.hasNodeCaughtUp(1));
      assertThat(context.getEvidence("rate").getValue()).isEqualTo(Values.encodeValue(2));
      context.waitUntilValid("quote");
    }
  }

  @SeededTest
  void retryAfterLeaderChangeDoesNotOverwriteLaterWrite(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      WriteRequest first = context.createWrite(Writer.createPut("rate", 1));
      long revision = context.waitFor(context.getApi(0).write(first)).getRevision();
      context.putEvidence("rate", 2);
      context.electLeader(ROOT_GROUP, 1);

      assertThat(context.waitFor(context.getApi(2).write(first)).getRevision()).isEqualTo(revision);
      assertThat(context.getEvidence("rate").getValue()).isEqualTo(Values.encodeValue(2));
    }
  }

  @SeededTest
  void cycleFailsWithItsKeysAndRecoversAfterRevert(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      context.putEvidence("mode", 0);
      for (List<String> edge : List.of(List.of("alpha", "beta"), List.of("beta", "alpha"))) {
        Program.Step step =
            new Program.Branch(
                Key.ofEvidence("mode"), Key.ofEvidence("rate"), Key.ofFact(edge.get(1)));
        context.defineFact(edge.get(0), new Program(FUNCTION, List.of(step), 1_000, MILLISECOND));
      }
      context.startWorker();
      context.startWorker();
      List<String> keys = List.of("alpha", "beta");

      for (int round = 0; round < 10; round++) {
        keys.forEach(context::waitUntilValid);
        context.putEvidence("mode", 1);
        for (String key : keys) {
          assertThat(context.waitForStatus(key, FACT_STATUS_FAILED).getMessage()).contains(keys);
        }
        context.putEvidence("mode", 0);
        // The facts must not wait for each other as hints, which takes 1 s.
        context.runFor(500);
        for (String key : keys) {
          assertThat(context.lookupFact(0, key).getStatus()).isEqualTo(FACT_STATUS_VALID);
        }
      }
    }
  }
}
