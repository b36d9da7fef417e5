package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.MemoryLimit;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.RepairState;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** During a shortage, a run with many inputs leaves nothing in memory, and succeeds afterwards. */
class WideRunMemoryTest {
  private static final long LIMIT_BYTES = 1L << 30;
  private static final int TOTAL_COUNT = 10;
  private static final List<Key> ROWS =
      IntStream.range(0, 500).mapToObj(index -> Key.ofEvidence("row/" + index)).toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedRunKeepsNoInputs(boolean throwsAtTheEnd) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", throwsAtTheEnd ? 7 : 1);
      List<Program.Step> steps = new ArrayList<>();
      ROWS.forEach(row -> steps.add(new Program.Read(row)));
      steps.add(new Program.FailIf(Key.ofEvidence("rate"), 7));
      for (int index = 0; index < 10; index++) {
        context.defineFact("total/" + index, new Program(TestCluster.FUNCTION, steps, 10, 0), ROWS);
      }
      setUsedPercent(context, 95);
      long indexBytes = getIndexBytes(context);

      context.startWorker();
      for (int index = 0; index < 10; index++) {
        assertThat(context.waitForStatus("total/" + index, FACT_STATUS_FAILED).getMessage())
            .contains("lacks the memory");
      }

      assertThat(getIndexBytes(context) - indexBytes).isLessThan(8L * ROWS.size());
      setUsedPercent(context, 50);
      context.putEvidence("rate", 2);
      context.waitUntilValid("total/0");
    }
  }

  @Test
  void parkedRunKeepsNoInputs() {
    try (TestCluster context = new TestCluster(1)) {
      defineTotals(context, Key.ofFact("undefined"));
      setUsedPercent(context, 95);
      long indexBytes = getIndexBytes(context);

      context.startWorker();
      context.runFor(2_000);

      assertThat(getIndexBytes(context) - indexBytes).isLessThan(8L * ROWS.size());
      assertThat(context.waitForStatus("total/0", FACT_STATUS_FAILED).getMessage())
          .contains("lacks the memory for the inputs of a run that waits");
      setUsedPercent(context, 50);
      context.defineFact("undefined");
      context.waitUntilValid("total/0");
    }
  }

  @Test
  void lostLeaseKeepsNoInputs() {
    try (TestCluster context = new TestCluster(1)) {
      defineTotals(context, Key.ofEvidence("rate"));
      setUsedPercent(context, 95);
      long indexBytes = getIndexBytes(context);

      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      IntStream.range(0, TOTAL_COUNT).forEach(_ -> worker.takeJob());
      worker.close();

      assertThat(getIndexBytes(context) - indexBytes).isLessThan(8L * ROWS.size());
    }
  }

  @Test
  void repairThatAddsNothingWaitsForAStaleInputAndCommits() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("switch", 2);
      context.putEvidence("rate", 1);
      context.defineFact("input/a");
      context.defineFact("input/b", TestCluster.createProgram(10, 2_000, Key.ofEvidence("rate")));
      List<Program.Step> steps = new ArrayList<>();
      ROWS.forEach(row -> steps.add(new Program.Read(row)));
      steps.add(
          new Program.Branch(
              Key.ofEvidence("switch"), Key.ofFact("input/a"), Key.ofFact("input/b")));
      context.defineFact("total", new Program(TestCluster.FUNCTION, steps, 10, 0), ROWS);
      context.startWorker();
      context.waitUntilValid("input/b");
      context.waitUntilValid("total");
      setUsedPercent(context, 91);

      context.putEvidence("rate", 2);
      context.putEvidence("switch", 3);

      context.waitUntilValid("total");
      assertThat(context.collectNotices("total")).noneMatch(Notice::getIsWithdrawn);
    }
  }

  /** A sixteenth of the heap holds the hints of two of the facts. */
  @Test
  void factsWhoseHintsExceedTheHeapKeepWaiting() {
    try (TestCluster context = new TestCluster(1)) {
      MemoryLimit heap =
          MemoryLimit.newBuilder()
              .setKind(MemoryLimit.Kind.KIND_HEAP)
              .setLimitBytes(16 * 70_000)
              .build();
      context.cluster.getNode(1).setMemoryModel(_ -> List.of(heap));
      List<Key> inputs = new ArrayList<>(ROWS);
      inputs.add(Key.ofFact("input"));
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      for (int index = 0; index < TOTAL_COUNT; index++) {
        context.defineFact("total/" + index, inputs.toArray(Key[]::new));
        context.runFor(1_500);
      }
      for (int index = 0; index < TOTAL_COUNT; index++) {
        assertThat(context.explainFact("total/" + index).getRepairState())
            .isEqualTo(RepairState.REPAIR_STATE_INPUT_UNDEFINED);
      }

      context.defineFact("input");
      worker.commitJob(worker.takeJob());

      for (int index = 0; index < TOTAL_COUNT; index++) {
        assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
      }
    }
  }

  private static void defineTotals(TestCluster context, Key lastInput) {
    List<Key> inputs = new ArrayList<>(ROWS);
    inputs.add(lastInput);
    Program program = TestCluster.createProgram(10, 0, inputs.toArray(Key[]::new));
    for (int index = 0; index < TOTAL_COUNT; index++) {
      context.defineFact("total/" + index, program, ROWS);
    }
  }

  @Test
  void shardImportsNoClosureOfAnInput() {
    try (TestCluster context = new TestCluster(2, 2)) {
      String base = context.findKey("base/", 0);
      String total = context.findKey("total/", 1);
      context.defineFact(base, TestCluster.createProgram(10, 0, ROWS.toArray(Key[]::new)), ROWS);
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      worker.close();
      context.defineFact(total, Key.ofFact(base));
      setUsedPercent(context, 95);

      context.startWorker();

      assertThat(context.waitForStatus(total, FACT_STATUS_FAILED).getMessage())
          .contains("the closures of the inputs");
      setUsedPercent(context, 50);
      context.waitUntilValid(total);
    }
  }

  @Test
  void shardImportsNoFirstPartOfALargeClosure() {
    try (TestCluster context = TestCluster.startWithShardOnEachNode(2, 2)) {
      IntStream.range(0, 2).forEach(context::waitUntilReady);
      int totalNodeId = context.getStatus(0).getShards(0).getShard() == 1 ? 0 : 1;
      List<Key> parts = new ArrayList<>();
      for (int partIndex = 0; partIndex < 500; partIndex++) {
        String prefix = "r" + partIndex + "/";
        String part = context.findKey("part" + partIndex + "/", 0);
        List<Key> rows =
            IntStream.range(0, 1_000).mapToObj(row -> Key.ofEvidence(prefix + row)).toList();
        context.defineFact(part, TestCluster.createProgram(10, 0, rows.toArray(Key[]::new)), rows);
        parts.add(Key.ofFact(part));
      }
      String base = context.findKey("base/", 0);
      String total = context.findKey("total/", 1);
      context.defineFact(base, TestCluster.createProgram(10, 0, parts.toArray(Key[]::new)), parts);
      ManualWorker worker = new ManualWorker(context, 1 - totalNodeId);
      IntStream.rangeClosed(0, parts.size()).forEach(_ -> worker.commitJob(worker.takeJob()));
      worker.close();
      context.waitUntilValid(base);
      context.defineFact(total, Key.ofFact(base));
      setUsedPercent(context, 95);

      context.startWorker();
      context.runFor(5_000);

      assertThat(context.getStatus(totalNodeId).getShards(0).getMemoryBytes()).isLessThan(1 << 20);
      setUsedPercent(context, 50);
      context.waitUntilValid(total);
    }
  }

  private static long getIndexBytes(TestCluster context) {
    context.runFor(200);
    return context.getStatus(TestCluster.SHARD_LEADER).getShards(0).getIndexBytes();
  }

  static void setUsedPercent(TestCluster context, int percent) {
    context
        .cluster
        .getNode(1)
        .setMemoryModel(
            _ -> MemoryLimitsTest.createLimit(LIMIT_BYTES * percent / 100, LIMIT_BYTES));
    context.runFor(500);
  }
}
