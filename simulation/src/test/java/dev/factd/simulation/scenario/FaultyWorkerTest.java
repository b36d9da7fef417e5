package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import dev.factd.protocol.ResultKind;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Worker;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A function or a worker that throws, blocks, is slow or crashes costs a bounded share of the
 * slots.
 */
class FaultyWorkerTest {
  private static final String OTHER_FUNCTION = "other";

  @SeededTest
  void workerThatAlwaysThrowsIsEjectedAndLaterReadmitted(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = defineFacts(context, FUNCTION, 1_500, 20);
      ManualWorker broken = new ManualWorker(context, SHARD_LEADER);
      broken.setCapacity(2);
      context.startWorker();
      int failureCount = 0;
      while (countCommittedFacts(context, keys) < keys.size()) {
        for (context.runFor(2); broken.hasJob(); failureCount++) {
          var _ =
              broken.sendResult(broken.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL));
        }
      }
      assertThat(failureCount).isBetween(3, 100);

      context.putEvidence("rate", 1);
      for (int count = 0; count < 20; count++) {
        assertThat(broken.commitJob(broken.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
      }
    }
  }

  @SeededTest
  void chainIsRepairedByOneHealthyWorkerAmongManyBrokenOnes(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      IntStream.range(0, 30).forEach(_ -> context.startWorker().setBroken(true));
      context.startWorker();
      context.defineFact("level/0", Key.ofEvidence("rate"));
      for (int level = 1; level < 10; level++) {
        context.defineFact("level/" + level, Key.ofFact("level/" + (level - 1)));
      }

      context.runFor(5_000);

      assertThat(context.collectNotices("level/9")).hasSize(1);
    }
  }

  @SeededTest
  void ejectedWorkerGetsRetriesWhenAllOthersFail(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<Worker> others = Stream.generate(context::startWorker).limit(2).toList();
      ManualWorker ejected = new ManualWorker(context, SHARD_LEADER);
      List<String> keys = defineFacts(context, FUNCTION, 30, 1);
      while (countCommittedFacts(context, keys) < keys.size()) {
        for (context.runFor(2); ejected.hasJob(); ) {
          var _ =
              ejected.sendResult(
                  ejected.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL));
        }
      }
      others.forEach(worker -> worker.setBroken(true));

      context.putEvidence("rate", 1);
      context.runFor(900);

      // Its probes alone would give it at most one lease in this time.
      assertThat(context.getStatus(SHARD_LEADER).getShards(0).getLeader().getLeaseCount())
          .isGreaterThan(10);
    }
  }

  /** The working worker counts as unhealthy, and the broken ones do not. */
  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void factWithALongBackoffReachesTheOnlyWorkingWorkerWithin90Seconds(int brokenCount) {
    try (TestCluster context = new TestCluster(1)) {
      Worker working = context.startWorker();
      working.setBroken(true);
      context.defineQuote();
      context.runFor(60_000);

      IntStream.range(0, brokenCount).forEach(_ -> context.startWorker().setBroken(true));
      working.setBroken(false);
      context.runFor(90_000);

      assertThat(context.collectNotices("quote")).hasSize(1);
    }
  }

  @Test
  void failedFactsProbeEachWorkerAtMostOnceIn30Seconds() {
    try (TestCluster context = new TestCluster(1)) {
      IntStream.range(0, 12).forEach(_ -> context.startWorker().setBroken(true));
      defineFacts(context, FUNCTION, 4, 1);
      context.runFor(120_000);
      int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

      context.runFor(300_000);

      // The retries of a fact are at least 15 s apart.
      assertThat(context.cluster.getHistory().getLeasedKeys().size() - leaseCount)
          .isLessThanOrEqualTo(12 * 10 + 4 * 20);
    }
  }

  @SeededTest
  void factThatFailsOnEveryWorkerBacksOff(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      IntStream.range(0, 12).forEach(_ -> context.startWorker().setBroken(true));
      context.defineQuote();

      context.runFor(10_000);

      assertThat(context.explainFact("quote").getAttemptCount()).isBetween(12, 24);
    }
  }

  @SeededTest
  void functionThatBlocksHeartbeatsCommitsUnderItsFirstLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker blocked =
          new ManualWorker(context, SHARD_LEADER, hello -> hello.clearHasIndependentHeartbeats());
      Job job = blocked.takeJob();
      blocked.stopHeartbeats();
      ManualWorker other = new ManualWorker(context, SHARD_LEADER);
      context.runFor(TestCluster.LEASE_MILLIS - 1_000);
      List<String> laterKeys = defineFacts(context, FUNCTION, 4, 1);

      assertThat(Stream.generate(other::takeJob).limit(4).map(Job::getKey))
          .containsExactlyInAnyOrderElementsOf(laterKeys);
      assertThat(blocked.commitJob(job)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void functionThatPausesItsWholeProcessCommitsAfterATakeover(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      List<Outcome> outcomes = new ArrayList<>();
      ManualWorker next = new ManualWorker(context, SHARD_LEADER);
      for (int count = 0; count < 2; count++) {
        ManualWorker blocked = next;
        Job job = blocked.takeJob();
        next = new ManualWorker(context, SHARD_LEADER);
        blocked.stopGrants();
        blocked.stopHeartbeats();
        context.runFor(1_200);
        outcomes.add(blocked.commitJob(job));
      }
      assertThat(outcomes)
          .containsExactly(Outcome.OUTCOME_TOKEN_SUPERSEDED, Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void slowFunctionDoesNotStarveTheRestOfItsChange(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> slowKeys = defineFacts(context, OTHER_FUNCTION, 200, 2_000);
      List<String> fastKeys = defineFacts(context, FUNCTION, 1_000, 1);
      context.startWorker();
      context.waitUntil(() -> countCommittedFacts(context, fastKeys.subList(990, 1_000)) == 10);
      assertThat(countCommittedFacts(context, slowKeys)).isLessThanOrEqualTo(16);
    }
  }

  @SeededTest
  void crashesOfOneFunctionShareOneBackoff(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      defineFacts(context, OTHER_FUNCTION, 12, 1);
      int crashCount = 0;
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      for (int step = 0; step < 3_000; step++) {
        context.runFor(20);
        if (worker.hasJob()) {
          crashCount++;
          worker.close();
          worker = new ManualWorker(context, SHARD_LEADER);
        }
      }
      assertThat(crashCount).as("crashes in 60 s").isBetween(3, 6);
    }
  }

  @SeededTest
  void declaredSlotsGetPrefetchOnlyForAShortFunction(long seed) {
    assertThat(countLeasesOfFourSlots(seed, 5_000)).isBetween(4L, 5L);
    assertThat(countLeasesOfFourSlots(seed, 2)).isBetween(20L, 40L);
  }

  private static long countLeasesOfFourSlots(long seed, long computeMillis) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.setCapacity(1_000);
      worker.setSlotCount(4);
      defineFacts(context, FUNCTION, 100, computeMillis);
      IntStream.range(0, 10).forEach(_ -> worker.commitJob(worker.takeJob()));
      return context.getStatus(SHARD_LEADER).getShards(0).getLeader().getLeaseCount();
    }
  }

  private static List<String> defineFacts(
      TestCluster context, String function, int factCount, long computeMillis) {
    context.functionVersions.put(function, 1);
    List<Program.Step> steps = List.of(new Program.Read(Key.ofEvidence("rate")));
    List<String> keys =
        IntStream.range(0, factCount).mapToObj(index -> function + "/" + index).toList();
    keys.forEach(
        key ->
            context.defineFact(
                key, new Program(function, steps, Integer.MAX_VALUE, computeMillis * MILLISECOND)));
    return keys;
  }

  private static long countCommittedFacts(TestCluster context, List<String> keys) {
    return keys.stream()
        .filter(key -> !context.cluster.getHistory().getNotices(key).isEmpty())
        .count();
  }
}
