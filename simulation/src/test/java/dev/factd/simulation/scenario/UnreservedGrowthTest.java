package dev.factd.simulation.scenario;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.model.Key;
import dev.factd.testsupport.OpenBugException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Growth for which memory admission must have reserved capacity before it happens. */
class UnreservedGrowthTest {
  private static final int FACT_COUNT = 500;
  private static final int TOTAL_KEY_COUNT = 40_000;

  @Test
  void admittedFactsWithSmallValuesCommit() {
    assertThat(commitAdmittedFacts(500)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
  }

  @Test
  @ExpectedToFail(
      value = "a fact reserves 1 KiB until its function has run",
      withExceptions = OpenBugException.class)
  void admittedFactsWithLargeValuesCommit() {
    Outcome outcome = commitAdmittedFacts(4_000);

    assertThat(outcome).isIn(Outcome.OUTCOME_ACCEPTED, Outcome.OUTCOME_LIMIT_EXCEEDED);
    assertBugIsFixed(() -> assertThat(outcome).isEqualTo(Outcome.OUTCOME_ACCEPTED));
  }

  @Test
  void narrowFactsReserveTheirGrowthAfterARecovery() {
    assertThat(writeNearTheLimit(20).exceptionNow()).hasMessageContaining("75%");
  }

  @Test
  void wideFactsReserveTheirGrowthAfterARecovery() {
    CompletableFuture<WriteResponse> write = writeNearTheLimit(100);

    assertThat(write.exceptionNow()).hasMessageContaining("75%");
  }

  /** Defines all facts before the first runs. Returns the outcome of the last result. */
  private static Outcome commitAdmittedFacts(int valueBytes) {
    TestCluster context = new TestCluster(1);
    for (SimulatedNode node : context.cluster.getNodes()) {
      node.setMemoryModel(
          tableSize -> MemoryLimitsTest.createLimit(tableSize.getTotalBytes(), 1_500_000));
    }
    context.runFor(500);
    DefineRequest request =
        context.createDefineRequest(
            IntStream.range(0, FACT_COUNT).mapToObj(index -> "quote/" + index).toList());
    context.waitFor(context.getApi(0).define(request, Cancellation.NONE));
    ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
    Outcome outcome = Outcome.OUTCOME_ACCEPTED;
    for (int commitCount = 0;
        commitCount < FACT_COUNT && outcome != Outcome.OUTCOME_LIMIT_EXCEEDED; ) {
      outcome = MemoryAdmissionTest.commitLargeValue(context, worker, valueBytes);
      commitCount += outcome == Outcome.OUTCOME_ACCEPTED ? 1 : 0;
    }
    return outcome;
  }

  /** A recovery would add 7 bytes for each key, which would take the leader from 50% to 90%. */
  private static CompletableFuture<WriteResponse> writeNearTheLimit(int keysPerFact) {
    TestCluster context = new TestCluster(1);
    for (int firstIndex = 0; firstIndex < TOTAL_KEY_COUNT; firstIndex += keysPerFact) {
      context.defineFact(
          "quote/" + firstIndex,
          IntStream.range(firstIndex, firstIndex + keysPerFact)
              .mapToObj(index -> Key.ofEvidence("rate/" + index))
              .toArray(Key[]::new));
    }
    context.startWorker();
    context.runFor(20_000);
    assertThat(context.getStatus(TestCluster.SHARD_LEADER).getShards(0).getLeader().getStaleCount())
        .isZero();
    context
        .cluster
        .getNode(TestCluster.SHARD_LEADER)
        .setMemoryModel(_ -> MemoryLimitsTest.createLimit(350_000, 700_000));
    context.runFor(500);

    CompletableFuture<WriteResponse> write =
        context.getApi(0).write(context.createWrite(Writer.createPut("fee", 1)));
    context.waitUntil(write::isDone);
    return write;
  }
}
