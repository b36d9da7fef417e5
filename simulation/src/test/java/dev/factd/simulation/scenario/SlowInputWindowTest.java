package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.simulation.scenario.HeapBudgetTest.getLeaderStatus;
import static dev.factd.simulation.scenario.HeapBudgetTest.setHeapBytes;
import static dev.factd.simulation.scenario.Inspections.listKeys;
import static dev.factd.simulation.scenario.Inspections.selectDependents;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.memory.HeapBudgets;
import dev.factd.protocol.ResultKind;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Many runs ask for an input whose repair is slow. Their tasks fit into the limit only until then.
 */
class SlowInputWindowTest {
  private static final int WINDOW_SIZE = 256;
  private static final int READER_COUNT = 200;
  private static final Key MODE = Key.ofEvidence("mode");
  private static final List<Program.Step> READER_STEPS =
      List.of(new Program.Branch(MODE, MODE, Key.ofFact("model")));

  @SeededTest
  void readersStayWithinTheWindowAndAreAllRepaired(long seed) {
    try (TestCluster context = startCluster(seed)) {
      ManualWorker modelWorker = startModelWorker(context);
      List<String> keys = defineReaders(context, FUNCTION);

      long revision = context.putEvidence("mode", 1).getRevision();

      assertThat(waitForRepairs(context, revision, 2_000).getStaleCount()).isEqualTo(keys.size());
      assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(WINDOW_SIZE / 5);
      modelWorker.commitJob(modelWorker.takeJob());
      context.runFor(2_000);
      assertThat(keys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 2);
    }
  }

  @SeededTest
  void newReadersLeaveRoomForLookupsAndOtherFunctions(long seed) {
    try (TestCluster context = startCluster(seed)) {
      startModelWorker(context);
      Key vat = Key.ofEvidence("vat");
      context.defineFact("fee", new Program("fee", List.of(new Program.Read(vat)), 1_000, 0));
      context.defineFact("tax", vat);
      context.putEvidence("mode", 1);
      defineReaders(context, FUNCTION);

      context.putEvidence("vat", 1);

      assertThat(context.collectNotices("fee")).hasSize(2);
      assertThat(context.waitFor(context.startLookup(0, "tax", 1_000)).getStatus())
          .isEqualTo(FACT_STATUS_VALID);
    }
  }

  @Test
  void readersOfManyFunctionsLeaveRoomForAnotherFunction() {
    try (TestCluster context = startCluster(1)) {
      startModelWorker(context);
      context.defineFact(
          "fee", new Program("fee", List.of(new Program.Read(Key.ofEvidence("vat"))), 1_000, 0));
      IntStream.range(0, 25).forEach(index -> context.functionVersions.put("quote" + index, 1));
      context.putEvidence("mode", 1);
      context.runFor(1_000);
      for (int index = 0; index < READER_COUNT; index++) {
        context.defineFact(
            "quote/" + index, new Program("quote" + index % 25, READER_STEPS, 1_000, 0));
      }
      context.runFor(1_000);

      context.putEvidence("vat", 1);

      int noticeCount = context.collectNotices("fee").size();
      assertThat(noticeCount).isEqualTo(2);
    }
  }

  /** The second function has only its reserve, which a run that is parked exceeds. */
  @Test
  void readersWithoutRoomDoNotRunAgainWhileTheInputIsRunning() {
    try (TestCluster context = startCluster(1)) {
      startModelWorker(context);
      context.putEvidence("mode", 1);
      defineReaders(context, FUNCTION);
      defineReaders(context, "fee");

      for (int step = 0; step < 200; step++) {
        context.runFor(1);
        assertThat(getLeaderStatus(context).getLeaseCount()).isEqualTo(1);
      }
    }
  }

  @Test
  void readersWithoutRoomAreListedForTheKeysOfTheInputOnceItHasFailed() {
    try (TestCluster context = startCluster(1)) {
      ManualWorker modelWorker = startModelWorker(context);
      context.putEvidence("mode", 1);
      List<String> keys = defineReaders(context, FUNCTION);
      context.functionVersions.remove(FUNCTION);
      context.runFor(1_000);

      context.waitFor(
          modelWorker.sendResult(
              modelWorker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL)));
      context.runFor(1_000);

      assertThat(
              listKeys(
                  context, selectDependents(KEY_KIND_EVIDENCE, "rate").setIncludeUnknown(true)))
          .containsAll(keys);
    }
  }

  @Test
  void deepChainsBeyondTheWindowTakeAtMostTwiceAsLong() {
    long unlimitedMillis = measureChainMillis(100_000);

    long limitedMillis = measureChainMillis(WINDOW_SIZE);

    assertThat(limitedMillis).isLessThan(2 * unlimitedMillis);
  }

  /** Returns the time until the first commits of 16 chains of 100 facts. */
  private static long measureChainMillis(long windowSize) {
    try (TestCluster context = new TestCluster(1)) {
      setHeapBytes(context, windowSize * HeapBudgets.HEAP_BYTES_PER_TASK);
      List<String> keys = IntStream.range(0, 1_600).mapToObj(index -> "balance/" + index).toList();
      for (int index = 0; index < keys.size(); index++) {
        Key input = index % 100 == 0 ? MODE : Key.ofFact(keys.get(index - 1));
        context.defineFact(
            keys.get(index), TestCluster.createProgram(1_000, 20, input), List.of(input));
      }
      long startNanos = context.scheduler.getTimeNanos();
      context.startWorker();
      keys.forEach(
          key -> context.waitUntil(() -> !context.cluster.getHistory().getNotices(key).isEmpty()));
      return TimeUnit.NANOSECONDS.toMillis(context.scheduler.getTimeNanos() - startNanos);
    }
  }

  private static TestCluster startCluster(long seed) {
    TestCluster context = new TestCluster(seed);
    context.functionVersions.put("fee", 1);
    context.putEvidence("mode", 0);
    context.startWorker();
    setHeapBytes(context, WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);
    return context;
  }

  /** The model's run lasts until the test sends its result. */
  private static ManualWorker startModelWorker(TestCluster context) {
    context.defineFact(
        "model", new Program("model", List.of(new Program.Read(Key.ofEvidence("rate"))), 10, 0));
    return new ManualWorker(
        context,
        TestCluster.SHARD_LEADER,
        hello ->
            hello
                .clearFunctions()
                .addFunctionsBuilder()
                .setFunction("model")
                .setVersion(1)
                .setTimeoutMs(300_000));
  }

  private static List<String> defineReaders(TestCluster context, String function) {
    List<String> keys =
        IntStream.range(0, READER_COUNT).mapToObj(index -> function + "/" + index).toList();
    keys.forEach(key -> context.defineFact(key, new Program(function, READER_STEPS, 1_000, 0)));
    context.runFor(1_000);
    return keys;
  }
}
