package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.simulation.scenario.HeapBudgetTest.setHeapBytes;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.listKeys;
import static dev.factd.simulation.scenario.Inspections.selectDependents;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.memory.HeapBudgets;
import dev.factd.protocol.Change;
import dev.factd.protocol.Notice;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A total reads its inputs at once and is blocked by the first, on a node with a small heap. */
class BatchReadWindowTest {
  private static final int WINDOW_SIZE = 64;
  private static final long SMALL_HEAP_BYTES = WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK;
  private static final long LARGE_HEAP_BYTES = 1L << 30;
  private static final long INVALID_VALUE = 13;
  private static final String TOTAL_FUNCTION = "total";
  private static final Program.Step CHECK_RATE =
      new Program.FailIf(Key.ofEvidence("rate"), INVALID_VALUE);
  private static final Program.Step READ_FEE_OR_VAT =
      new Program.Branch(Key.ofEvidence("mode"), Key.ofEvidence("fee"), Key.ofEvidence("vat"));

  @SeededTest
  void totalIsListedForANewKeyOfAnInputThatItCannotRequest(long seed) {
    try (TestCluster context = startCluster(seed)) {
      failTotal(context, READ_FEE_OR_VAT);
      fillWindow(context, "total");

      context.putEvidence("mode", 1);
      context.runFor(1_000);

      assertThat(listPossibleDependents(context, "vat")).contains("cost", "total");
      setHeapBytes(context, LARGE_HEAP_BYTES);
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "vat")).contains("total");
    }
  }

  @SeededTest
  void totalThatHasRequestedAllInputsFollowsThemWhenTheWindowIsReachedAgain(long seed) {
    try (TestCluster context = startCluster(seed)) {
      failTotal(context, READ_FEE_OR_VAT, new Program.FailIf(Key.ofEvidence("tax"), INVALID_VALUE));
      fillWindow(context, "total");
      context.putEvidence("tax", INVALID_VALUE);
      context.runFor(1_000);
      setHeapBytes(context, LARGE_HEAP_BYTES);
      setHeapBytes(context, SMALL_HEAP_BYTES);

      context.putEvidence("mode", 1);
      context.runFor(1_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "vat")).contains("cost", "total");
    }
  }

  @SeededTest
  void totalFollowsTheKeysOfAFailedInputAfterTheEvictionOfItsHints(long seed) {
    try (TestCluster context = startCluster(seed)) {
      failTotal(context, READ_FEE_OR_VAT, CHECK_RATE);
      setHeapBytes(context, 2 * SMALL_HEAP_BYTES);
      List<Key> inputs = new ArrayList<>(List.of(Key.ofFact("price")));
      IntStream.range(0, 200).forEach(index -> inputs.add(Key.ofEvidence("weight/" + index)));
      defineBatchReader(context, "wide", inputs);
      context.waitForStatus("wide", FACT_STATUS_FAILED);

      context.putEvidence("mode", 1);
      context.runFor(1_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "vat")).contains("cost", "total");
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "fee")).isEmpty();
    }
  }

  /** The cycles share one request for the cost. A duplicate would leave their keys unknown. */
  @Test
  void laterRevisionsDoNotAddADeletedInputToTheWaitAgain() {
    try (TestCluster context = startCluster(1)) {
      context.defineFact("cost");
      fillWindow(context, "cost");
      context.deleteFact("cost");

      for (int value = 0; value < 5; value++) {
        context.runFor(100);
        context.putEvidence("other", value);
      }

      setHeapBytes(context, LARGE_HEAP_BYTES);
      assertThat(listPossibleDependents(context, "other")).isEmpty();
    }
  }

  /** The fee is not required, and the total's wait is partial from its start. */
  @Test
  void deleteOfAnInputThatWasValidDuringTheRunWithdrawsTheTotal() {
    try (TestCluster context = new TestCluster(1)) {
      ManualWorker worker = startBatchWorker(context);
      context.startWorker();
      context.defineFact("fee");
      defineBatchReader(context, "total", List.of());
      worker.commitJob(worker.takeJob());
      List<Program.Step> steps = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        context.defineFact("quote/" + index, new Program("missing", List.of(), 10, 0));
        steps.add(new Program.Read(Key.ofFact("quote/" + index)));
      }
      steps.add(new Program.Read(Key.ofFact("fee")));
      fillWindow(context, "fee");
      Program program = new Program(TOTAL_FUNCTION, steps, 10, 0);
      context.writeChange(
          Change.newBuilder()
              .setRedefineFact(context.catalog.createDefinition("total", program, List.of()))
              .build());
      // A waiting lookup keeps the task from being released.
      var _ = context.startLookup(0, "total", 3_000);
      assertThat(context.collectNotices("total")).noneMatch(Notice::getIsWithdrawn);

      context.deleteFact("fee");

      assertThat(context.collectNotices("total").getLast().getIsWithdrawn()).isTrue();
    }
  }

  @Test
  void totalIsWithdrawnWhenAnInputThatItCannotRequestNeedsADeletedFact() {
    try (TestCluster context = new TestCluster(1)) {
      ManualWorker worker = startBatchWorker(context);
      context.functionVersions.put("quote", 1);
      context.startWorker();
      context.defineFact("quote", new Program("quote", List.of(CHECK_RATE), 1_000, 0));
      context.defineFact("part");
      context.defineFact("cost", Key.ofFact("part"));
      defineBatchReader(context, "total", List.of(Key.ofFact("quote"), Key.ofFact("cost")));
      worker.commitJob(worker.takeJob());
      context.functionVersions.remove("quote");
      context.runFor(1_000);
      context.putEvidence("rate", 2);
      fillWindow(context, "total");

      context.deleteFact("part");
      context.runFor(35_000);

      Notice notice = context.collectNotices("total").getLast();
      setHeapBytes(context, LARGE_HEAP_BYTES);
      assertThat(context.collectNotices("total").getLast().getIsWithdrawn()).isTrue();
      assertThat(notice.getIsWithdrawn()).isTrue();
    }
  }

  private static TestCluster startCluster(long seed) {
    TestCluster context = new TestCluster(seed);
    context.putEvidence("mode", 0);
    startBatchWorker(context);
    context.startWorker();
    return context;
  }

  private static ManualWorker startBatchWorker(TestCluster context) {
    ManualWorker worker =
        new ManualWorker(
            context,
            TestCluster.SHARD_LEADER,
            hello -> hello.getFunctionsBuilder(0).setFunction(TOTAL_FUNCTION));
    worker.readAllFactsAtOnce();
    return worker;
  }

  /** The total fails through the price, and also reads a cost that has {@code costSteps}. */
  private static void failTotal(TestCluster context, Program.Step... costSteps) {
    context.putEvidence("rate", INVALID_VALUE);
    context.defineFact("price", new Program(FUNCTION, List.of(CHECK_RATE), 1_000, 0));
    context.defineFact("cost", new Program(FUNCTION, List.of(costSteps), 1_000, 100_000_000));
    defineBatchReader(context, "total", List.of(Key.ofFact("price"), Key.ofFact("cost")));
    context.runFor(1_000);
    assertThat(listDependents(context, KEY_KIND_EVIDENCE, "fee")).contains("total");
  }

  private static void defineBatchReader(TestCluster context, String key, List<Key> inputs) {
    List<Program.Step> steps = inputs.stream().<Program.Step>map(Program.Read::new).toList();
    context.defineFact(key, new Program(TOTAL_FUNCTION, steps, 1_000, 0));
  }

  /**
   * No task of a cycle is released, and neither is that of {@code inputKey}, for which the cycles
   * wait.
   */
  private static void fillWindow(TestCluster context, String inputKey) {
    for (int index = 0; index < WINDOW_SIZE / 5; index++) {
      String key = "loop/" + index;
      defineBatchReader(context, key, List.of(Key.ofFact(key), Key.ofFact(inputKey)));
    }
    context.runFor(3_000);
    setHeapBytes(context, SMALL_HEAP_BYTES);
  }

  private static List<String> listPossibleDependents(TestCluster context, String key) {
    return listKeys(context, selectDependents(KEY_KIND_EVIDENCE, key).setIncludeUnknown(true));
  }
}
