package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.simulation.scenario.HeapBudgetTest.getLeaderStatus;
import static dev.factd.simulation.scenario.HeapBudgetTest.setHeapBytes;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Notice;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.testsupport.OpenBugException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** More facts are FAILED or blocked than a node may have tasks. */
class TaskWindowTest {
  private static final int WINDOW_SIZE = 64;
  private static final long INVALID_VALUE = 13;
  private static final String COST_FUNCTION = "cost";
  private static final Key RATE = Key.ofEvidence("rate");
  private static final Program QUOTE =
      new Program(FUNCTION, List.of(new Program.FailIf(RATE, INVALID_VALUE)), 1_000, 0);
  private static final RepairProgress DONE = RepairProgress.newBuilder().setIsDone(true).build();

  @SeededTest
  void allFailingFactsAreWithdrawnAndLaterRepaired(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = commitQuotes(context, 4 * WINDOW_SIZE);

      context.putEvidence("rate", INVALID_VALUE);
      context.runFor(3_000);

      assertThat(keys).allMatch(key -> getLastNotice(context, key).getIsWithdrawn());
      assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(2 * WINDOW_SIZE);
      assertThat(waitForPut(context, "other", 1)).isEqualTo(DONE);
      keys.stream().limit(10).forEach(key -> context.waitForStatus(key, FACT_STATUS_FAILED));
      assertThat(waitForPut(context, "rate", 2)).isEqualTo(DONE);
      assertThat(keys).allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_VALID);
    }
  }

  /** These facts have no commit, so only their failed runs show what they depend on. */
  @SeededTest
  void releasedFactsStayDependentsOfWhatTheirRunsRead(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.putEvidence("rate", INVALID_VALUE);
      List<String> keys = defineFacts(context, 4 * WINDOW_SIZE, QUOTE);
      context.startWorker();
      shrinkWindow(context);
      context.electLeader(SHARD_GROUP, 0);
      context.runFor(5_000);

      assertThat(waitForPut(context, "other", 1)).isEqualTo(DONE);
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "other")).isEmpty();
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate")).hasSameElementsAs(keys);
      context.functionVersions.put(FUNCTION, 2);
      context.runFor(1_000);
      long revision = context.putEvidence("rate", 2).getRevision();
      assertThat(waitForRepairs(context, revision, 1_000).getStaleCount()).isEqualTo(keys.size());
      context.functionVersions.put(FUNCTION, 1);
      assertThat(waitForRepairs(context, revision, 5_000)).isEqualTo(DONE);
      assertThat(keys).allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_VALID);
    }
  }

  /** A first definition is no revision. */
  @Test
  void releasedFactsAreRepairedAfterTheirInputIsDefined() {
    try (TestCluster context = new TestCluster(1)) {
      defineFacts(context, 2 * WINDOW_SIZE, new Program("missing", List.of(), 10, 0));
      List<String> keys =
          IntStream.range(0, 2 * WINDOW_SIZE).mapToObj(index -> "total/" + index).toList();
      keys.forEach(key -> context.defineFact(key, Key.ofFact("cost")));
      context.startWorker();
      shrinkWindow(context);
      context.electLeader(SHARD_GROUP, 0);
      context.runFor(3_000);

      context.defineFact("cost");
      context.runFor(1_000);

      assertThat(keys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 1);
    }
  }

  /** Shard 1 can release none of its tasks while the blocked tasks of shard 0 wait for them. */
  @Test
  void shardRepairsAFactWhileBlockedReadersNeedAllItsTasks() {
    try (TestCluster context = new TestCluster(1, 2)) {
      context.electLeader(SHARD_GROUP + 1, TestCluster.SHARD_LEADER);
      String quote = context.findKey("quote", 1);
      context.defineFact(quote, Key.ofEvidence("vat"));
      context.startWorker();
      context.waitUntilValid(quote);
      context.putEvidence("rate", INVALID_VALUE);
      for (int index = 0; index < WINDOW_SIZE; index++) {
        String cost = context.findKey("cost/" + index + "/", 1);
        context.defineFact(cost, QUOTE);
        context.defineFact(context.findKey("total/" + index + "/", 0), Key.ofFact(cost));
      }
      context.runFor(1_000);
      shrinkWindow(context);

      context.putEvidence("vat", 1);

      assertThat(context.collectNotices(quote)).hasSize(2);
    }
  }

  @Test
  @ExpectedToFail(
      value = "each probe that returns gives the cycle's origin a task again",
      withExceptions = OpenBugException.class)
  void failedCycleKeepsNoTask() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("quote", Key.ofFact("price"));
      context.defineFact("price", Key.ofFact("quote"));
      context.startWorker();
      context.runFor(20_000);
      assertThat(getLeaderStatus(context).getFunctions(0).getFailedCount()).isEqualTo(2);

      for (int sampleIndex = 0; sampleIndex < 20; sampleIndex++) {
        assertBugIsFixed(() -> assertThat(getLeaderStatus(context).getTaskCount()).isZero());
        context.runFor(500);
      }
    }
  }

  @Test
  void cyclesTakeNoMoreTasksThanTheWindow() {
    try (TestCluster context = new TestCluster(1)) {
      for (int index = 0; index < 4 * WINDOW_SIZE; index++) {
        context.defineFact("quote/" + index, Key.ofFact("quote/" + index));
      }
      shrinkWindow(context);
      context.electLeader(SHARD_GROUP, 0);
      context.electLeader(SHARD_GROUP, TestCluster.SHARD_LEADER);
      context.startWorker();

      context.runFor(20_000);

      assertThat(getLeaderStatus(context).getTaskCount()).isLessThanOrEqualTo(2L * WINDOW_SIZE);
      assertThat(getLeaderStatus(context).getFunctions(0).getFailedCount())
          .isEqualTo(4 * WINDOW_SIZE);
    }
  }

  @Test
  void waitCountsManyDependentsWithoutATask() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = commitQuotes(context, 3_000);
      context.functionVersions.put(FUNCTION, 2);
      context.runFor(1_000);
      long revision = context.putEvidence("rate", 2).getRevision();

      RepairProgress progress = waitForRepairs(context, revision, 1_000);

      assertThat(progress.getStaleCount()).isEqualTo(keys.size());
      assertThat(waitForPut(context, "other", 1)).isEqualTo(DONE);
      context.functionVersions.put(FUNCTION, 1);
      assertThat(waitForRepairs(context, revision, 20_000)).isEqualTo(DONE);
      assertThat(keys).allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void waitEndsAfterMoreDependentsHaveFailedThanTheWindow(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      commitQuotes(context, 2 * WINDOW_SIZE);

      assertThat(waitForPut(context, "rate", INVALID_VALUE))
          .isEqualTo(DONE.toBuilder().setFailedCount(2 * WINDOW_SIZE).build());
    }
  }

  @SeededTest
  void releasedFactsDoNotCountAsFailedAfterTheirInputIsCorrected(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = commitQuotes(context, 4 * WINDOW_SIZE);
      long revision = context.putEvidence("rate", INVALID_VALUE).getRevision();
      assertThat(waitForRepairs(context, revision, 5_000).getFailedCount()).isEqualTo(keys.size());
      context.functionVersions.put(FUNCTION, 2);
      context.runFor(1_000);

      context.putEvidence("rate", 2);

      RepairProgress progress = waitForRepairs(context, revision, 1_000);
      assertThat(progress.getFailedCount()).isZero();
      assertThat(progress.getStaleCount()).isEqualTo(keys.size());
    }
  }

  /** The records of these facts do not have the keys of their runs. */
  @SeededTest
  void releasedFactsBehindAWideInputDoNotCountAsFailedInAWaitAfterItsCorrection(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = commitReadersOfWideInput(context);
      long revision = context.putEvidence("rate", INVALID_VALUE).getRevision();
      assertThat(waitForRepairs(context, revision, 5_000).getIsDone()).isTrue();
      context.functionVersions.put(FUNCTION, 2);
      context.runFor(2_000);

      context.putEvidence("rate", 2);

      RepairProgress progress = waitForRepairs(context, revision, 1_000);
      assertThat(progress.getFailedCount()).isZero();
      assertThat(progress.getStaleCount()).isEqualTo(keys.size() + 1);
    }
  }

  @SeededTest
  void releasedFactsBehindAWideFailedInputDelayAnUnrelatedWaitUntilTheirRetry(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = commitReadersOfWideInput(context);
      assertThat(waitForPut(context, "rate", INVALID_VALUE))
          .isEqualTo(DONE.toBuilder().setFailedCount(keys.size() + 1).build());

      assertThat(waitForRepairs(context, context.putEvidence("other", 1).getRevision(), 35_000))
          .isEqualTo(DONE);

      assertThat(waitForRepairs(context, context.putEvidence("rate", 2).getRevision(), 35_000))
          .isEqualTo(DONE);
      assertThat(keys).allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void failedTasksAreReleasedAlthoughAsManyQueuedOnesFit(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys = commitQuotes(context, WINDOW_SIZE * 3 / 4);

      context.putEvidence("rate", INVALID_VALUE);
      context.runFor(3_000);

      assertThat(keys).allMatch(key -> getLastNotice(context, key).getIsWithdrawn());
      assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(WINDOW_SIZE / 3);
    }
  }

  @Test
  void heapShortageDoesNotMakeReleasedFactsDelayAnUnrelatedWait() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", 1);
      context.putEvidence("other", 1);
      commitQuotes(context, 4 * WINDOW_SIZE);
      long heapBytes = WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK;
      MemoryLimit heap =
          MemoryLimit.newBuilder()
              .setLimitBytes(heapBytes)
              .setUsedBytes(heapBytes * 78 / 100)
              .build();
      context.cluster.getNode(1).setMemoryModel(_ -> List.of(heap));
      context.runFor(500);
      assertThat(waitForPut(context, "rate", INVALID_VALUE).getIsDone()).isTrue();

      assertThat(waitForPut(context, "other", 2)).isEqualTo(DONE);
    }
  }

  /** The worker needs 12 s to run each fact once. */
  @Test
  void retriesDoNotDelayTheFirstFailureOfFactsWithoutATask() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys =
          defineFacts(context, 2_000, new Program(FUNCTION, QUOTE.steps(), 1_000, 100_000_000));
      context.startWorker();
      context.runFor(20_000);
      setHeapBytes(context, 16 * WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);

      long revision = context.putEvidence("rate", INVALID_VALUE).getRevision();

      assertThat(waitForRepairs(context, revision, 25_000))
          .isEqualTo(DONE.toBuilder().setFailedCount(keys.size()).build());
    }
  }

  /** The worker needs 12 s to retry the failed facts. */
  @Test
  void retriesOfReleasedFactsDoNotDelayOtherFactsOfTheFunction() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> healthyKeys = IntStream.range(0, 4).mapToObj(index -> "fee/" + index).toList();
      healthyKeys.forEach(key -> context.defineFact(key, Key.ofEvidence("vat")));
      defineFacts(context, 2_000, new Program(FUNCTION, QUOTE.steps(), 1_000, 100_000_000));
      context.startWorker();
      context.runFor(20_000);
      setHeapBytes(context, 8 * WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);
      context.putEvidence("rate", INVALID_VALUE);
      context.runFor(60_000);

      for (int vat = 0; vat < 20; vat++) {
        context.putEvidence("vat", vat);
        context.runFor(2_000);

        assertThat(healthyKeys)
            .as("after write %s", vat)
            .allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_VALID);
      }
    }
  }

  @SeededTest
  void redefinitionsStayWithinTheWindow(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> keys =
          IntStream.range(0, 8 * WINDOW_SIZE).mapToObj(index -> "fee/" + index).toList();
      DefineRequest firstHalf = context.createDefineRequest(keys.subList(0, keys.size() / 2));
      context.callWithRetries(api -> api.define(firstHalf));
      ManualWorker idleWorker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      shrinkWindow(context);
      List<Change> changes =
          context.createDefineRequest(keys).getDefinitionsList().stream()
              .map(definition -> Change.newBuilder().setRedefineFact(definition).build())
              .toList();
      WriteRequest request =
          context.createWrite(changes.getFirst()).toBuilder()
              .clearChanges()
              .addAllChanges(changes)
              .build();

      long revision = context.waitFor(context.getApi(0).write(request)).getRevision();

      assertThat(waitForRepairs(context, revision, 1_000).getStaleCount()).isEqualTo(keys.size());
      assertThat(getLeaderStatus(context).getTaskCount()).isPositive().isLessThan(2 * WINDOW_SIZE);
      idleWorker.close();
      context.startWorker();
      assertThat(waitForRepairs(context, revision, 10_000)).isEqualTo(DONE);
      assertThat(keys).allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_VALID);
    }
  }

  /** The worker needs 6 s for the quotes. */
  @SeededTest
  void requestedInputsStayWithinTheWindow(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> quotes =
          defineFacts(context, 1_000, new Program(FUNCTION, QUOTE.steps(), 1_000, 100_000_000));
      List<Key> totals = new ArrayList<>();
      for (List<String> group : Lists.partition(quotes, 50)) {
        String total = "total/" + totals.size();
        context.defineFact(total, group.stream().map(Key::ofFact).toArray(Key[]::new));
        totals.add(Key.ofFact(total));
      }
      context.defineFact("sum", totals.toArray(Key[]::new));
      context.startWorker();
      context.waitUntilValid("sum");
      setHeapBytes(context, 4 * WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);

      long revision = context.putEvidence("rate", 2).getRevision();

      for (int step = 0; step < 100; step++) {
        context.lookupFact(0, "sum");
        context.runFor(50);
        assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(6 * WINDOW_SIZE);
      }
      assertThat(waitForRepairs(context, revision, 15_000)).isEqualTo(DONE);
    }
  }

  /** The offers have no commit, and the rate is a key of their input only. */
  @SeededTest
  void releasedFactIsQueuedWhenAKeyOfItsFailedInputChanges(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.putEvidence("rate", INVALID_VALUE);
      context.defineFact("cost", QUOTE);
      List<String> offers = List.of("offer/0", "offer/1", "offer/2");
      offers.forEach(key -> context.defineFact(key, Key.ofFact("cost")));
      context.startWorker();
      context.runFor(1_000);
      defineFacts(context, 4 * WINDOW_SIZE, new Program("missing", List.of(), 10, 0));
      shrinkWindow(context);
      context.runFor(1_000);

      context.putEvidence("rate", 2);
      context.runFor(1_000);

      assertThat(offers).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 1);
    }
  }

  /** The cost has no worker when its readers are released, so they do not inherit the rate. */
  @SeededTest
  void waitCoversReleasedReadersOfAnInputThatHasRunSince(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.putEvidence("rate", INVALID_VALUE);
      context.defineFact("cost", new Program(COST_FUNCTION, QUOTE.steps(), 1_000, 0));
      context.startWorker();
      List<String> keys = defineReadersOfCost(context);
      ManualWorker worker =
          new ManualWorker(
              context,
              TestCluster.SHARD_LEADER,
              hello ->
                  hello
                      .clearFunctions()
                      .addFunctionsBuilder()
                      .setFunction(COST_FUNCTION)
                      .setVersion(1));
      context.waitFor(
          worker.sendResult(worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL)));
      context.waitForStatus("cost", FACT_STATUS_FAILED);
      context.runFor(1_000);
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate")).containsAll(keys);

      long revision = context.putEvidence("rate", 2).getRevision();
      worker.close();
      context.functionVersions.put(COST_FUNCTION, 1);

      assertThat(waitForRepairs(context, revision, 35_000)).isEqualTo(DONE);
      assertThat(keys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 1);
    }
  }

  @SeededTest
  void releasedReadersOfABlockedInputDelayAnUnrelatedWaitOnlyUntilTheirRetry(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<Program.Step> steps = new ArrayList<>();
      IntStream.range(0, 300)
          .forEach(index -> steps.add(new Program.Read(Key.ofEvidence("fee" + index))));
      context.defineFact("cost", new Program(COST_FUNCTION, steps, 1_000, 0));
      context.functionVersions.put(COST_FUNCTION, 1);
      context.startWorker();
      context.waitUntilValid("cost");
      context.functionVersions.remove(COST_FUNCTION);
      context.runFor(1_000);
      context.putEvidence("fee0", 1);
      defineReadersOfCost(context);

      assertThat(waitForRepairs(context, context.putEvidence("other", 1).getRevision(), 35_000))
          .isEqualTo(DONE);
    }
  }

  /** By their weight, the cycles exceed every level. */
  @Test
  void cyclesWithinTheWindowDoNotStopOtherRepairs() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = commitQuotes(context, 10);
      for (int index = 0; index < WINDOW_SIZE / 3; index++) {
        context.defineFact("loop/" + index, Key.ofFact("loop/" + index));
      }
      context.runFor(3_000);

      assertThat(waitForPut(context, "rate", 2)).isEqualTo(DONE);
      assertThat(keys).allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_VALID);
    }
  }

  @Test
  void batchReaderOfADeletedFactIsWithdrawnWhileCyclesFillTheWindow() {
    try (TestCluster context = new TestCluster(1)) {
      context.functionVersions.put(COST_FUNCTION, 1);
      context.functionVersions.put("loop", 1);
      List<String> keys =
          defineFacts(context, 40, new Program(COST_FUNCTION, QUOTE.steps(), 1_000, 0));
      context.defineFact("total", keys.stream().map(Key::ofFact).toArray(Key[]::new));
      context.startWorker();
      context.waitUntilValid("total");
      context.functionVersions.remove(COST_FUNCTION);
      context.runFor(1_000);
      new ManualWorker(context, TestCluster.SHARD_LEADER).readAllFactsAtOnce();
      context.functionVersions.put(FUNCTION, 2);
      for (int index = 0; index < WINDOW_SIZE / 5; index++) {
        defineLoop(context, "loop/" + index);
      }
      context.runFor(3_000);
      shrinkWindow(context);
      context.putEvidence("rate", 2);
      context.runFor(3_000);

      context.deleteFact(keys.getLast());
      context.runFor(3_000);

      assertThat(getLastNotice(context, "total").getIsWithdrawn()).isTrue();
    }
  }

  /** The total's node has no replica of the inputs, which exceed its cache of copies. */
  @Test
  void totalWithMoreRemoteInputsThanItsCacheRunsWhileCyclesFillTheWindow() {
    try (TestCluster context = TestCluster.startWithShardOnEachNode(1, 2)) {
      context.functionVersions.put(COST_FUNCTION, 1);
      context.functionVersions.put("loop", 1);
      List<String> keys =
          IntStream.range(0, 2_000)
              .mapToObj(index -> context.findKey("cost/" + index + "/", 1))
              .toList();
      keys.forEach(
          key -> context.defineFact(key, new Program(COST_FUNCTION, QUOTE.steps(), 1_000, 0)));
      String total = context.findKey("total", 0);
      context.defineFact(total, keys.stream().map(Key::ofFact).toArray(Key[]::new));
      context.startWorker();
      context.waitUntilValid(total);
      for (int index = 0; index < WINDOW_SIZE / 5; index++) {
        defineLoop(context, context.findKey("loop/" + index + "/", 0));
      }
      context.runFor(3_000);
      shrinkWindow(context);
      long version = getLastNotice(context, total).getVersion();

      context.putEvidence("rate", 2);
      context.runFor(20_000);

      assertThat(getLastNotice(context, total).getVersion()).isGreaterThan(version);
    }
  }

  /** The fees keep exceeding their reserve, while the quotes fail. */
  @Test
  void factsAmongFailingOnesAreRepairedWhileAnotherFunctionKeepsGoingStale() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", INVALID_VALUE);
      List<String> healthyKeys = IntStream.range(0, 60).mapToObj(index -> "flat/" + index).toList();
      long computeNanos = 100_000_000;
      healthyKeys.forEach(
          key -> context.defineFact(key, new Program(FUNCTION, List.of(), 1_000, computeNanos)));
      defineFacts(context, 400, new Program(FUNCTION, QUOTE.steps(), 1_000, computeNanos));
      context.functionVersions.put("fee", 1);
      Program fee = new Program("fee", List.of(new Program.Read(Key.ofEvidence("vat"))), 1_000, 0);
      IntStream.range(0, 16).forEach(index -> context.defineFact("fee/" + index, fee));
      shrinkWindow(context);
      context.electLeader(SHARD_GROUP, 0);
      context.startWorker();

      for (int vat = 0; vat < 600; vat++) {
        context.putEvidence("vat", vat);
        context.runFor(100);
      }

      assertThat(healthyKeys)
          .allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 1);
    }
  }

  @Test
  void failedInputKeepsItsBackoffWhileItsReadersExceedTheWindow() {
    try (TestCluster context = new TestCluster(1)) {
      for (int index = 0; index < 600; index++) {
        context.defineFact("total/" + index, Key.ofFact("quote/" + index % 30));
      }
      commitQuotes(context, 30);
      context.putEvidence("rate", INVALID_VALUE);
      context.runFor(60_000);
      int earlierRunCount = countLeases(context, "quote/0");

      context.runFor(60_000);

      int runCount = countLeases(context, "quote/0") - earlierRunCount;
      assertThat(runCount).isLessThanOrEqualTo(4);
    }
  }

  private static int countLeases(TestCluster context, String key) {
    return Collections.frequency(context.cluster.getHistory().getLeasedKeys(), key);
  }

  private static void defineLoop(TestCluster context, String key) {
    context.defineFact(key, new Program("loop", List.of(new Program.Read(Key.ofFact(key))), 10, 0));
  }

  private static List<String> defineReadersOfCost(TestCluster context) {
    List<String> keys =
        defineFacts(context, 2 * WINDOW_SIZE, TestCluster.createProgram(10, 1, Key.ofFact("cost")));
    context.runFor(2_000);
    shrinkWindow(context);
    return keys;
  }

  private static List<String> commitReadersOfWideInput(TestCluster context) {
    List<Program.Step> steps = new ArrayList<>();
    IntStream.range(0, 300)
        .forEach(index -> steps.add(new Program.Read(Key.ofEvidence("fee" + index))));
    steps.addAll(QUOTE.steps());
    context.defineFact("cost", new Program(FUNCTION, steps, 1_000, 0));
    List<String> keys =
        defineFacts(context, 4 * WINDOW_SIZE, TestCluster.createProgram(10, 1, Key.ofFact("cost")));
    context.startWorker();
    keys.forEach(context::waitUntilValid);
    shrinkWindow(context);
    return keys;
  }

  private static List<String> commitQuotes(TestCluster context, int count) {
    List<String> keys = defineFacts(context, count, QUOTE);
    context.startWorker();
    keys.forEach(context::waitUntilValid);
    shrinkWindow(context);
    return keys;
  }

  private static List<String> defineFacts(TestCluster context, int count, Program program) {
    List<String> keys = IntStream.range(0, count).mapToObj(index -> "quote/" + index).toList();
    keys.forEach(key -> context.defineFact(key, program));
    return keys;
  }

  private static void shrinkWindow(TestCluster context) {
    setHeapBytes(context, WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);
  }

  private static RepairProgress waitForPut(TestCluster context, String key, long value) {
    return waitForRepairs(context, context.putEvidence(key, value).getRevision(), 5_000);
  }

  private static Notice getLastNotice(TestCluster context, String key) {
    return List.copyOf(context.cluster.getHistory().getNotices(key).values()).getLast();
  }
}
