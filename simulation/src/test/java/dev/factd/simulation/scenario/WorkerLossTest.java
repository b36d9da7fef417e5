package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Repairs go on after workers close their streams, fall silent or crash. */
class WorkerLossTest {
  @SeededTest
  void closedStreamGetsNoFurtherLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker first = new ManualWorker(context, SHARD_LEADER);
      first.takeJob();
      ManualWorker second = new ManualWorker(context, SHARD_LEADER);
      context.runFor(100);

      first.close();
      context.runFor(100);
      context.defineFact("tax", Key.ofEvidence("rate"));

      assertThat(List.of(second.takeJob(), second.takeJob()))
          .extracting(Job::getKey)
          .containsExactly("quote", "tax");
    }
  }

  @SeededTest
  void workerThatIsSilentWithoutLeasesGetsLeasesAgain(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER, 600);
      Job job = worker.takeJob();
      worker.stopHeartbeats();
      // The lease expires while its result waits for a barrier. The worker has nothing to renew.
      context.network.holdMessages(matchNode(SHARD_LEADER, PEER_CHANNEL));
      CompletableFuture<Outcome> outcome = worker.startCommit(job);
      context.runFor(800);
      context.healNetwork();
      assertThat(context.waitFor(outcome)).isEqualTo(Outcome.OUTCOME_LEASE_EXPIRED);

      context.waitUntil(() -> context.cluster.getHistory().getLeasedKeys().size() == 2);
    }
  }

  @SeededTest
  void retryAfterALongBackoffGoesToTheHealthyWorkerAndNotToASilentStream(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      for (int count = 0; count < 4; count++) {
        new ManualWorker(context, SHARD_LEADER, 600).stopHeartbeats();
      }
      // The fact's backoff grows beyond the suspension of a silent stream.
      context.runFor(240_000);
      int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

      ManualWorker healthy = new ManualWorker(context, SHARD_LEADER);

      assertThat(healthy.commitJob(healthy.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
      assertThat(context.cluster.getHistory().getLeasedKeys()).hasSize(leaseCount + 1);
    }
  }

  @SeededTest
  void newStreamOfAWorkerTakesOverTheLeaseOfItsSilentStream(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker silent = openStreamOfOneWorker(context);
      Job oldJob = silent.takeJob();
      silent.stopHeartbeats();
      ManualWorker reconnected = openStreamOfOneWorker(context);
      context.runFor(1_000);

      assertThat(silent.commitJob(oldJob)).isEqualTo(Outcome.OUTCOME_TOKEN_SUPERSEDED);
      assertThat(reconnected.commitJob(reconnected.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void replacedStreamGetsNoLeaseUntilTheNewerOneEnds(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker older = openStreamOfOneWorker(context);
      context.runFor(100);
      ManualWorker newer = openStreamOfOneWorker(context);
      context.runFor(100);
      IntStream.range(0, 20).forEach(index -> context.defineFact("quote" + index));
      assertThat(older.hasJob()).isFalse();

      newer.close();

      assertThat(older.commitJob(older.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  private static ManualWorker openStreamOfOneWorker(TestCluster context) {
    return new ManualWorker(
        context, SHARD_LEADER, hello -> hello.clearHasIndependentHeartbeats().setWorkerId(1));
  }

  @SeededTest
  void threeTakeoversFromSilentWorkersLeaveTheFactStale(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER, 60_000);
      Job job = worker.takeJob();
      for (int count = 0; count < 3; count++) {
        ManualWorker next = new ManualWorker(context, SHARD_LEADER, 60_000);
        worker.stopGrants();
        worker.stopHeartbeats();
        job = next.takeJob();
        worker = next;
      }

      assertThat(context.lookupFact(SHARD_LEADER, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
      assertThat(worker.commitJob(job)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void factThatCrashesWorkersBlocksNoOtherFact(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = IntStream.range(0, 100).mapToObj(index -> "quote" + index).toList();
      context.defineFact("poison", Key.ofEvidence("input"));
      keys.forEach(key -> context.defineFact(key, Key.ofEvidence("rate")));

      int crashCount = 0;
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      for (long endNanos = context.scheduler.getTimeNanos() + 20 * SECOND;
          context.scheduler.getTimeNanos() < endNanos;
          context.runFor(2)) {
        if (worker.hasJob()) {
          Job job = worker.takeJob();
          if (job.getKey().equals("poison")) {
            crashCount++;
            worker.close();
            worker = new ManualWorker(context, SHARD_LEADER);
          } else {
            worker.commitJob(job);
          }
        }
      }

      for (String key : keys) {
        assertThat(context.lookupFact(0, key).getStatus()).isEqualTo(FactStatus.FACT_STATUS_VALID);
      }
      assertThat(crashCount).as("attempts with backoff").isBetween(3, 15);
      assertThat(context.explainFact("poison").getAttemptCount()).isEqualTo(crashCount);
      context.putEvidence("input", 1);
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
      context.waitUntilValid("poison");
    }
  }
}
