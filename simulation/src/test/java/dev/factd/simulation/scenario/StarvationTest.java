package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Worker;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.testsupport.OpenBugException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Under 50 writes a second, every fact commits within a bound if its repair fits into one hold. */
class StarvationTest {
  private static final int WRITE_INTERVAL_MILLIS = 20;
  private static final int SAMPLE_INTERVAL_MILLIS = 100;

  /** The longest time for which any fact had no commit, and the holds of the writes. */
  private record ChurnResult(int longestGapMillis, IntSummaryStatistics holdMillis) {}

  /** The 200 quotes need 2.5 s on the worker's 16 slots. */
  @SeededTest
  void totalOfManyQuotesCommitsUnderOneRate(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = createKeys("quote/", 200);
      keys.forEach(key -> defineFact(context, key, 200, Key.ofEvidence("rate")));
      defineFact(context, "total", 1, keys.stream().map(Key::ofFact).toArray(Key[]::new));
      keys.add("total");
      startRepairs(context, keys);

      assertThat(runChurn(context, 25, keys, _ -> List.of("rate")).longestGapMillis)
          .isLessThan(12_000);
    }
  }

  /** Each write makes 12.5 s of work, and the total can commit only if a hold lasts as long. */
  @Test
  @ExpectedToFail(
      value = "A starved fact's hold includes the backlog of its inputs",
      withExceptions = OpenBugException.class)
  void overloadBehindATotalHoldsNoWriteForMoreThanEightSeconds() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = createKeys("quote/", 1_000);
      keys.forEach(key -> defineFact(context, key, 200, Key.ofEvidence("rate")));
      defineFact(context, "total", 1, keys.stream().map(Key::ofFact).toArray(Key[]::new));
      keys.add("total");
      startRepairs(context, keys);

      int holdMillis = runChurn(context, 60, keys, _ -> List.of("rate")).holdMillis.getMax();

      assertThat(holdMillis).isLessThan(16_100);
      assertBugIsFixed(() -> assertThat(holdMillis).isLessThan(8_100));
    }
  }

  /** The storm takes 30 s, and one of each total's 20 costs changes every 4 s. */
  @Test
  void occasionalChangesBehindALongStormHoldFewWrites() {
    try (TestCluster context = new TestCluster(1, 3)) {
      List<String> totals = createKeys("total/", 200);
      for (String total : totals) {
        List<String> quotes = createKeys(total + "/quote/", 20);
        for (String quote : quotes) {
          defineFact(context, quote, 360, Key.ofEvidence("rate"), Key.ofEvidence(quote + "/cost"));
        }
        defineFact(context, total, 1, quotes.stream().map(Key::ofFact).toArray(Key[]::new));
      }
      startRepairs(context, totals);
      context.putEvidence("rate", 1);
      context.runFor(2_000);
      context.putEvidence("rate", 2);

      ChurnResult result =
          runChurn(
              context,
              60,
              totals,
              index -> List.of("total/%s/quote/%s/cost".formatted(index % 200, index / 200)));

      assertThat(result.longestGapMillis).isLessThan(55_000);
      assertThat(result.holdMillis.getAverage()).isLessThan(100);
    }
  }

  @SeededTest
  void newFactBehindAWideInputCommits(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      defineFact(context, "basket", 1, createEvidenceKeys(createKeys("rate/", 50)));
      startRepairs(context, List.of("basket"));
      runChurn(context, 1, List.of(), _ -> List.of("rate/7"));
      defineFact(context, "report", 300, Key.ofFact("basket"));

      assertThat(runChurn(context, 12, List.of("report"), _ -> List.of("rate/7")).longestGapMillis)
          .isLessThan(4_000);
    }
  }

  /** Two windows of 0.9 s precede the hold, in which all five levels run once. */
  @SeededTest
  void chainCommitsWhileItsManyRatesChangeInTurn(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      List<String> rates = createKeys("rate/", 600);
      defineFact(context, "level/0", 500, createEvidenceKeys(rates));
      List<String> keys = defineChain(context, 5, 500);
      startRepairs(context, keys);

      assertThat(
              runChurn(context, 20, keys, index -> List.of(rates.get(index % rates.size())))
                  .longestGapMillis)
          .isLessThan(5_000);
    }
  }

  @Test
  void factCommitsWhileEachWriteHasMoreThan1024Changes() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> rates = createKeys("rate/", 1_100);
      defineFact(context, "level/0", 150, Key.ofEvidence("rate/5"));
      List<String> keys = defineChain(context, 10, 150);
      startRepairs(context, keys);

      assertThat(
              runChurn(context, 8, keys, index -> index % 10 == 0 ? rates : List.of("unread"))
                  .longestGapMillis)
          .isLessThan(5_000);
    }
  }

  /**
   * The worker cannot even repair all the costs in one hold of 1 s, and needs 8 s for all facts.
   */
  @Test
  void everyQuoteCommitsUnderManyRatesThatOverloadTheWorker() {
    try (TestCluster context = new TestCluster(1, 3)) {
      ChurnResult result = runBacklog(context, 60, 50, 300, 1_500, 200);

      assertThat(result.longestGapMillis).isLessThan(45_000);
    }
  }

  /** The worker needs 22 s for all facts, and no fact needs more than 0.4 s. */
  @Test
  void lastingBacklogHoldsNoWriteForMoreThanEightSeconds() {
    try (TestCluster context = new TestCluster(1, 3)) {
      ChurnResult result = runBacklog(context, 80, 10, 500, 4_700, 200);

      assertThat(result.holdMillis.getMax()).isLessThan(8_100);
      assertThat(result.longestGapMillis).isLessThan(2 * 22_000 + 25_000);
    }
  }

  /** The worker needs 30 s for all facts, and 19 s for those that the shards protect at once. */
  @Test
  void backlogOnSlowWorkersHoldsNoWriteForMoreThanEightSeconds() {
    try (TestCluster context = new TestCluster(1, 3)) {
      ChurnResult result = runBacklog(context, 100, 10, 600, 1_800, 600);

      assertThat(result.holdMillis.getMax()).isLessThan(8_100);
      assertThat(result.longestGapMillis).isLessThan(2 * 30_000 + 25_000);
    }
  }

  @Test
  void everyQuoteCommitsUnderChurnOnASaturatedLeader() {
    assertThat(runChurnWithPauses(450).longestGapMillis).isLessThan(30_000);

    ChurnResult result = runChurnWithPauses(1_200);

    assertThat(result.longestGapMillis).isLessThan(45_000);
  }

  /** After the first commits, the shard's leader runs for 100 ms between its pauses. */
  private static ChurnResult runChurnWithPauses(int pauseMillis) {
    try (TestCluster context = new TestCluster(1)) {
      var shardLoop = context.cluster.getNode(TestCluster.SHARD_LEADER).getShardLoop(0);
      for (int millis = 3_000; millis < 65_000; millis += pauseMillis + 100) {
        context.scheduler.schedule(
            millis * Scheduler.MILLISECOND,
            () -> shardLoop.pause(pauseMillis * Scheduler.MILLISECOND));
      }
      return runBacklog(context, 60, 10, 10, 20, 200);
    }
  }

  /** Each fact reads up to 60 of 200 rates and up to 6 earlier facts. All need under 16 s. */
  @SeededTest
  void everyFactOfARandomGraphCommitsWhileItsRatesChangeInTurn(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      Random random = new Random(seed);
      List<String> rates = createKeys("rate/", 200);
      List<String> keys = createKeys("fact/", 40);
      for (int index = 0; index < keys.size(); index++) {
        List<Key> inputs = new ArrayList<>();
        random
            .ints(random.nextInt(4) == 0 ? 60 : 1, 0, rates.size())
            .forEach(rate -> inputs.add(Key.ofEvidence(rates.get(rate))));
        random
            .ints(index == 0 ? 0 : random.nextInt(7), 0, Math.max(1, index))
            .forEach(input -> inputs.add(Key.ofFact(keys.get(input))));
        defineFact(context, keys.get(index), random.nextInt(300), inputs.toArray(Key[]::new));
      }
      startRepairs(context, keys);

      ChurnResult result =
          runChurn(context, 30, keys, index -> List.of(rates.get(index % rates.size())));

      assertThat(result.longestGapMillis).isLessThan(10_000);
    }
  }

  @SeededTest
  void functionOfTwelveSecondsCommits(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      defineFact(context, "risk", 12_000, Key.ofEvidence("rate"));
      startRepairs(context, List.of("risk"));

      assertThat(runChurn(context, 40, List.of("risk"), _ -> List.of("rate")).longestGapMillis)
          .isLessThan(32_000);
    }
  }

  /** A superseded run keeps the slot, so the next one cannot start with a hold. */
  @ParameterizedTest
  @ValueSource(ints = {9_000, 12_000, 14_000, 15_500})
  void slowFunctionWithOneSlotCommitsInTheSecondLongHold(int computeMillis) {
    try (TestCluster context = new TestCluster(1)) {
      defineFact(context, "risk", computeMillis, Key.ofEvidence("rate"));
      startWorkerWithOneSlot(context);
      context.waitUntilValid("risk");

      assertThat(runChurn(context, 120, List.of("risk"), _ -> List.of("rate")).longestGapMillis)
          .isLessThan(3_000 + 2 * 16_000);
    }
  }

  @Test
  void slowFunctionWithOneSlotCommitsIfAnotherKeyMadeItStale() {
    try (TestCluster context = new TestCluster(1)) {
      defineFact(context, "risk", 14_000, Key.ofEvidence("price"), Key.ofEvidence("rate"));
      startWorkerWithOneSlot(context);
      context.waitUntilValid("risk");
      context.putEvidence("price", 2);
      context.runFor(100);

      assertThat(runChurn(context, 120, List.of("risk"), _ -> List.of("rate")).longestGapMillis)
          .isLessThan(3_000 + 2 * 16_000);
    }
  }

  @Test
  void slowChainWithOneSlotCommits() {
    try (TestCluster context = new TestCluster(1)) {
      defineFact(context, "level/0", 7_500, Key.ofEvidence("rate"));
      List<String> keys = defineChain(context, 2, 7_500);
      startWorkerWithOneSlot(context);
      context.waitUntilValid(keys.getLast());

      assertThat(runChurn(context, 180, keys, _ -> List.of("rate")).longestGapMillis)
          .isLessThan(60_000);
    }
  }

  private static void startWorkerWithOneSlot(TestCluster context) {
    new Worker(
        context.cluster,
        context.catalog,
        new Worker.Settings(
            "worker",
            context.functionVersions,
            TestCluster.LEASE_MILLIS,
            300_000,
            1,
            true,
            true,
            false));
  }

  /** Only facts of different chains are slow, one at each depth. */
  @SeededTest
  void slowFactsAtEachDepthDoNotAddUpToALongHold(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.functionVersions.put("risk", 1);
      defineFact(context, "level/0", 1, Key.ofEvidence("rate"));
      List<String> keys = defineChain(context, 8, 1);
      for (int index = 0; index < 150; index++) {
        Program.Step read = new Program.Read(Key.ofFact("level/" + (index < 8 ? index : 0)));
        context.defineFact(
            "risk/" + index,
            new Program("risk", List.of(read), Integer.MAX_VALUE, 400 * MILLISECOND));
        keys.add("risk/" + index);
      }
      startRepairs(context, keys);

      ChurnResult result = runChurn(context, 20, keys, _ -> List.of("rate"));

      assertThat(result.holdMillis.getMax()).isLessThan(2_500);
      assertThat(result.longestGapMillis).isLessThan(12_000);
    }
  }

  @SeededTest
  void starvedFactDelaysNoOtherKeyAndObeysTheLimitOfAWrite(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      defineFact(context, "risk", 12_000, Key.ofEvidence("rate"), Key.ofEvidence("fee"));
      startRepairs(context, List.of("risk"));
      runChurn(context, 5, List.of(), _ -> List.of("rate"));

      assertThat(measureHold(context, "unread", 5_000)).isZero();
      assertThat(measureHold(context, "fee", 3_000)).isBetween(3_000, 3_020);
      assertThat(measureHold(context, "rate", 0)).isZero();
    }
  }

  /** The rows are absent, and 17 inputs of 16,000 exceed the 262,144 keys of a report. */
  @Test
  void starvedFactWithAVeryLargeClosureHoldsAllWritesAndCommits() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> parts = createKeys("part/", 17);
      for (String part : parts) {
        Key[] rows = createEvidenceKeys(createKeys(part + "/", 16_000));
        context.defineFact(part, createProgram(10, 1, rows), List.of(rows));
      }
      List<Key> inputs = new ArrayList<>(parts.stream().map(Key::ofFact).toList());
      inputs.add(Key.ofEvidence("rate"));
      defineFact(context, "risk", 5_000, inputs.toArray(Key[]::new));
      startRepairs(context, List.of("risk"));
      runChurn(context, 4, List.of(), _ -> List.of("rate"));

      assertThat(measureHold(context, "unread", 500)).isBetween(500, 520);

      assertThat(runChurn(context, 12, List.of("risk"), _ -> List.of("rate")).longestGapMillis)
          .isLessThan(11_000);
    }
  }

  @Test
  void chainThatExceedsTheLongestHoldIsReportedAndCommitsWhenTheWritesStop() {
    try (TestCluster context = new TestCluster(1)) {
      defineFact(context, "level/0", 9_000, Key.ofEvidence("rate"));
      startRepairs(context, defineChain(context, 2, 9_000));

      ChurnResult result = runChurn(context, 80, List.of(), _ -> List.of("rate"));

      assertThat(result.holdMillis.getMax()).isBetween(15_000, 16_020);
      assertThat(context.explainFact("level/1").getRepairState())
          .isEqualTo(RepairState.REPAIR_STATE_TOO_SLOW);
      assertThat(getLeaderStatus(context))
          .extracting(LeaderStatus::getTooSlowCount, LeaderStatus::getTooSlowKey)
          .containsExactly(1L, "level/1");
      context.waitUntil(context.transport::isIdle);
      context.waitUntilValid("level/1");
      assertThat(getLeaderStatus(context).getTooSlowCount()).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A commit needs its closure unchanged, and no write is held for more than 16 s",
      withExceptions = OpenBugException.class)
  void chainThatExceedsTheLongestHoldCommitsWhileTheWritesGoOn() {
    try (TestCluster context = new TestCluster(1)) {
      defineFact(context, "level/0", 9_000, Key.ofEvidence("rate"));
      startRepairs(context, defineChain(context, 2, 9_000));

      ChurnResult result = runChurn(context, 60, List.of("level/1"), _ -> List.of("rate"));

      assertBugIsFixed(() -> assertThat(result.longestGapMillis).isLessThan(59_000));
    }
  }

  @SeededTest
  void dependentsOfAShardWithAFullOutboxHoldNoWriteForLong(long seed) {
    try (TestCluster context = new TestCluster(seed, 2, 10_000, 60_000)) {
      String cost = context.findKey("cost", 0);
      String quote = context.findKey("quote", 1);
      defineFact(context, cost, 1, Key.ofEvidence("rate"));
      defineFact(context, quote, 1, Key.ofFact(cost));
      startRepairs(context, List.of(quote));
      context.auditSubscriber.setAbsent(true);
      for (int index = 0; index < 100; index++) {
        context.defineFact(context.findKey("report".repeat(30) + index + "/", 0));
      }

      ChurnResult result = runChurn(context, 20, List.of(), _ -> List.of("rate"));

      assertThat(context.explainFact(cost).getRepairState())
          .isEqualTo(RepairState.REPAIR_STATE_OUTBOX_FULL);
      assertThat(result.holdMillis.getMax()).isLessThan(1_100);
      context.auditSubscriber.setAbsent(false);
      context.waitUntilValid(quote);
    }
  }

  @SeededTest
  void pausedWorkerHoldsNoWriteForLong(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      defineFact(context, "level/0", 1, Key.ofEvidence("rate"));
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      defineChain(context, 2, 1).forEach(_ -> worker.commitJob(worker.takeJob()));
      worker.stopHeartbeats();

      assertThat(runChurn(context, 25, List.of(), _ -> List.of("rate")).holdMillis.getMax())
          .isLessThan(1_100);
    }
  }

  /** The many short runs keep the function's mean time low. */
  @SeededTest
  void factWhoseFunctionBlocksHeartbeatsCommits(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> quotes = createKeys("quote/", 30);
      quotes.forEach(key -> defineFact(context, key, 1, Key.ofEvidence("rate")));
      defineFact(context, "risk", 2_000, Key.ofEvidence("rate"));
      ManualWorker worker =
          new ManualWorker(
              context, TestCluster.SHARD_LEADER, hello -> hello.clearHasIndependentHeartbeats());

      for (int round = 0; round < 25; round++) {
        while (worker.hasJob()) {
          Job job = worker.takeJob();
          if (job.getKey().equals("risk")) {
            worker.stopHeartbeats();
            runChurn(context, 2, List.of(), _ -> List.of("rate"));
          }
          var _ = worker.startCommit(job);
        }
        context.runFor(100);
      }

      assertThat(context.collectNotices("risk")).isNotEmpty();
    }
  }

  /** Each quote reads a cost, which reads one of the rates. The rates change in turn. */
  private static ChurnResult runBacklog(
      TestCluster context,
      int seconds,
      int rateCount,
      int costCount,
      int quoteCount,
      int computeMillis) {
    for (int index = 0; index < costCount; index++) {
      defineFact(
          context, "cost/" + index, computeMillis, Key.ofEvidence("rate/" + index % rateCount));
    }
    List<String> quotes = createKeys("quote/", quoteCount);
    for (int index = 0; index < quoteCount; index++) {
      defineFact(
          context, quotes.get(index), computeMillis, Key.ofFact("cost/" + index % costCount));
    }
    startRepairs(context, quotes);
    return runChurn(context, seconds, quotes, index -> List.of("rate/" + index % rateCount));
  }

  private static LeaderStatus getLeaderStatus(TestCluster context) {
    return context.getStatus(TestCluster.SHARD_LEADER).getShards(0).getLeader();
  }

  private static int measureHold(TestCluster context, String key, int maxHoldMillis) {
    WriteRequest.Builder write =
        WriteRequest.newBuilder().addChanges(Writer.createPut(key, 0)).setMaxHoldMs(maxHoldMillis);
    return context
        .waitFor(context.getApi(0).write(context.writer.assignWriteId(write)))
        .getHeldMs();
  }

  private static List<String> createKeys(String prefix, int count) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(index -> prefix + index).toList());
  }

  private static Key[] createEvidenceKeys(List<String> names) {
    return names.stream().map(Key::ofEvidence).toArray(Key[]::new);
  }

  private static void defineFact(
      TestCluster context, String key, long computeMillis, Key... inputs) {
    context.defineFact(key, createProgram(Integer.MAX_VALUE, computeMillis, inputs));
  }

  /** Defines the levels after {@code level/0}, and returns the keys of all levels. */
  private static List<String> defineChain(TestCluster context, int length, long computeMillis) {
    List<String> keys = createKeys("level/", length);
    for (int level = 1; level < length; level++) {
      defineFact(context, keys.get(level), computeMillis, Key.ofFact(keys.get(level - 1)));
    }
    return keys;
  }

  private static void startRepairs(TestCluster context, List<String> keys) {
    context.startWorker();
    context.waitUntil(
        () ->
            keys.stream().noneMatch(key -> context.cluster.getHistory().getNotices(key).isEmpty()));
  }

  /** Puts a new value for the keys that {@code selectKeys} returns for each write's index. */
  private static ChurnResult runChurn(
      TestCluster context,
      int seconds,
      List<String> factKeys,
      IntFunction<List<String>> selectKeys) {
    IntSummaryStatistics holdMillis = new IntSummaryStatistics();
    Map<String, Integer> noticeCounts = new HashMap<>();
    Map<String, Integer> commitMillis = new HashMap<>();
    int longestGapMillis = 0;
    for (int millis = 0; millis < 1_000 * seconds; millis += WRITE_INTERVAL_MILLIS) {
      WriteRequest.Builder write = WriteRequest.newBuilder();
      long value = context.scheduler.getTimeNanos();
      selectKeys
          .apply(millis / WRITE_INTERVAL_MILLIS)
          .forEach(key -> write.addChanges(Writer.createPut(key, value)));
      context.writer.sendWrite(write, response -> holdMillis.accept(response.getHeldMs()));
      context.runFor(WRITE_INTERVAL_MILLIS);
      if (millis % SAMPLE_INTERVAL_MILLIS != 0) {
        continue;
      }
      for (String key : factKeys) {
        Integer count = context.cluster.getHistory().getNotices(key).size();
        if (!count.equals(noticeCounts.put(key, count))) {
          commitMillis.put(key, millis);
        }
        longestGapMillis = Math.max(longestGapMillis, millis - commitMillis.getOrDefault(key, 0));
      }
    }
    return new ChurnResult(longestGapMillis, holdMillis);
  }
}
