package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ShardStatus;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.testsupport.OpenBugException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** During a shortage, a run with many inputs leaves nothing in memory, and succeeds afterwards. */
class WideRunMemoryTest {
  private static final long LIMIT_BYTES = 1L << 30;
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
  @ExpectedToFail(
      value = "A parked task keeps the inputs of its run without admission",
      withExceptions = OpenBugException.class)
  void parkedRunKeepsNoInputs() {
    try (TestCluster context = new TestCluster(1)) {
      List<Key> inputs = new ArrayList<>(ROWS);
      inputs.add(Key.ofFact("undefined"));
      Program program = TestCluster.createProgram(10, 0, inputs.toArray(Key[]::new));
      for (int index = 0; index < 10; index++) {
        context.defineFact("total/" + index, program, ROWS);
      }
      setUsedPercent(context, 95);
      long indexBytes = getIndexBytes(context);

      context.startWorker();
      context.runFor(2_000);

      long addedBytes = getIndexBytes(context) - indexBytes;
      assertBugIsFixed(() -> assertThat(addedBytes).isLessThan(8L * ROWS.size()));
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

  /** Only a leader has an index, and its tables equal those of a follower. */
  private static long getIndexBytes(TestCluster context) {
    context.runFor(200);
    ShardStatus leader = context.getStatus(TestCluster.SHARD_LEADER).getShards(0);
    return leader.getMemoryBytes() - context.getStatus(0).getShards(0).getMemoryBytes();
  }

  private static void setUsedPercent(TestCluster context, int percent) {
    context
        .cluster
        .getNode(1)
        .setMemoryModel(
            _ -> MemoryLimitsTest.createLimit(LIMIT_BYTES * percent / 100, LIMIT_BYTES));
    context.runFor(500);
  }
}
