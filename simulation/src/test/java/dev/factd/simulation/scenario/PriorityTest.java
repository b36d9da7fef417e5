package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.stream.IntStream;

/** Urgent repairs finish before a quarter of a storm has. */
class PriorityTest {
  private static final List<String> STORM_KEYS =
      IntStream.range(0, 480).mapToObj(index -> "quote/" + index).toList();

  @SeededTest
  void factsWithWaitingLookupsAreRepairedFirst(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      startStorm(context);

      IntStream.of(100, 200, 300, 400, 479)
          .mapToObj(index -> context.startLookup(0, STORM_KEYS.get(index), 30_000))
          .toList()
          .forEach(
              result ->
                  assertThat(context.waitFor(result).getStatus()).isEqualTo(FACT_STATUS_VALID));

      assertThat(countFactsWithCommits(context, STORM_KEYS, 2)).isLessThan(STORM_KEYS.size() / 4);
    }
  }

  @SeededTest
  void recentlyReadFactsAreRepairedBeforeOthers(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      startStorm(context);
      List<String> readKeys =
          IntStream.of(100, 200, 300, 400, 479).mapToObj(STORM_KEYS::get).toList();

      readKeys.forEach(key -> context.lookupFact(0, key));
      context.waitUntil(() -> countFactsWithCommits(context, readKeys, 2) == readKeys.size());

      assertThat(countFactsWithCommits(context, STORM_KEYS, 2)).isLessThan(STORM_KEYS.size() / 4);
    }
  }

  @SeededTest
  void oneLeaseInEightIsReservedForFactsWithoutLookups(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      startStorm(context);
      List<String> awaitedKeys = STORM_KEYS.subList(160, 480);
      List<String> otherKeys = STORM_KEYS.subList(0, 160);

      var _ = awaitedKeys.stream().map(key -> context.startLookup(0, key, 30_000)).toList();
      // The leases that were granted before the lookups finish first.
      context.waitUntil(() -> countFactsWithCommits(context, awaitedKeys, 2) >= 70);
      long initialCount = countFactsWithCommits(context, otherKeys, 2);
      context.waitUntil(() -> countFactsWithCommits(context, awaitedKeys, 2) >= 70 + 7 * 30);

      assertThat(countFactsWithCommits(context, otherKeys, 2) - initialCount).isBetween(25L, 35L);
    }
  }

  @SeededTest
  void smallChangeIsNotQueuedBehindAStorm(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineFact("tax", Key.ofEvidence("tax-rate"));
      startStorm(context);

      context.putEvidence("tax-rate", 1);
      // A lookup would raise the priority, so only notices are observed.
      context.waitUntil(() -> countFactsWithCommits(context, List.of("tax"), 2) == 1);

      assertThat(countFactsWithCommits(context, STORM_KEYS, 2)).isLessThan(STORM_KEYS.size() / 4);
    }
  }

  @SeededTest
  void waitingLookupPromotesAGrantedLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineFact("quote", Key.ofEvidence("rate"));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();

      var _ = context.startLookup(0, "quote", 30_000);
      context.waitUntil(() -> !worker.getPromotedIds().isEmpty());

      assertThat(worker.getPromotedIds()).containsExactly(job.getId());
    }
  }

  /** Returns when the first repairs of a storm of 3 s are running. */
  private static void startStorm(TestCluster context) {
    for (String key : STORM_KEYS) {
      context.defineFact(key, createProgram(Integer.MAX_VALUE, 100, Key.ofEvidence("rate")));
    }
    context.startWorker();
    context.waitUntil(() -> countFactsWithCommits(context, STORM_KEYS, 1) == STORM_KEYS.size());
    context.putEvidence("rate", 1);
    context.runFor(50);
  }

  private static long countFactsWithCommits(
      TestCluster context, List<String> keys, int commitCount) {
    return keys.stream()
        .filter(key -> context.cluster.getHistory().getNotices(key).size() >= commitCount)
        .count();
  }
}
