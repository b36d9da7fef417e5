package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.RepairProgress;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys that the facts of a cycle depend on. Each of them inherits its own keys again. */
class CyclicDependenceTest {
  private static final Key OLD_RATE = Key.ofEvidence("oldRate");
  private static final Key NEW_RATE = Key.ofEvidence("newRate");
  private static final RepairProgress DONE = RepairProgress.newBuilder().setIsDone(true).build();

  private static Program createProgram(Program.Step... steps) {
    return new Program(FUNCTION, List.of(steps), 1_000, MILLISECOND);
  }

  private static List<String> listRateDependents(TestCluster context, Key rate) {
    return listDependents(context, KEY_KIND_EVIDENCE, rate.name());
  }

  /** With 250 facts, the keys are just within the limit, and have the longest distances. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 250})
  void cycleDependsOnlyOnTheKeysOfItsLastRuns(int factCount) {
    try (TestCluster context = new TestCluster(1, 3)) {
      List<String> keys = IntStream.range(0, factCount).mapToObj(index -> "fact" + index).toList();
      context.putEvidence("mode", 0);
      context.defineFact(
          keys.getFirst(),
          createProgram(
              new Program.Branch(Key.ofEvidence("mode"), OLD_RATE, NEW_RATE),
              new Program.Read(Key.ofFact(keys.getLast()))));
      for (int index = 1; index < factCount; index++) {
        context.defineFact(keys.get(index), Key.ofFact(keys.get(index - 1)));
      }
      context.startWorker();
      context.runFor(10_000);
      assertThat(listRateDependents(context, OLD_RATE)).hasSameElementsAs(keys);

      context.putEvidence("mode", 1);
      context.runFor(10_000);

      assertThat(listRateDependents(context, NEW_RATE)).hasSameElementsAs(keys);
      assertThat(listRateDependents(context, OLD_RATE)).isEmpty();
      long revision = context.putEvidence(OLD_RATE.name(), 2).getRevision();
      assertThat(waitForRepairs(context, revision, 1_000)).isEqualTo(DONE);
    }
  }

  /** The former and the present keys together exceed the limit. */
  @Test
  void cycleForgetsAsManyFormerKeysAsItHasPresentOnes() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("mode", 0);
      Stream<Program.Step> branches =
          IntStream.range(0, 130)
              .mapToObj(
                  index ->
                      new Program.Branch(
                          Key.ofEvidence("mode"),
                          Key.ofEvidence("old" + index),
                          Key.ofEvidence("new" + index)));
      context.defineFact(
          "basket",
          createProgram(
              Stream.concat(branches, Stream.of(new Program.Read(Key.ofFact("order"))))
                  .toArray(Program.Step[]::new)));
      context.defineFact("order", Key.ofFact("basket"));
      context.startWorker();
      context.waitForStatus("order", FACT_STATUS_FAILED);

      context.putEvidence("mode", 1);
      context.runFor(10_000);

      assertThat(listRateDependents(context, Key.ofEvidence("old0"))).isEmpty();
      assertThat(listRateDependents(context, Key.ofEvidence("new0"))).hasSize(2);
    }
  }

  /**
   * The hashes of the keys select the fact that fails first. With a rate of 13, {@code price}
   * fails, so no probe follows the cycle.
   */
  @ParameterizedTest
  @CsvSource({"basket, order, 0", "order, basket, 0", "basket, order, 13"})
  void dependenceOfACycleWithABatchReadIsKnown(String batchKey, String otherKey, long rateValue) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence(NEW_RATE.name(), rateValue);
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      context.defineFact("price", createProgram(new Program.FailIf(NEW_RATE, 13)));
      worker.commitJob(worker.takeJob());
      worker.readAllFactsAtOnce();
      context.defineFact(otherKey, Key.ofFact(batchKey));
      context.runFor(100);
      context.defineFact(batchKey, Key.ofFact("price"), Key.ofFact(otherKey));
      context.waitForStatus(otherKey, FACT_STATUS_FAILED);
      context.runFor(2_000);

      assertThat(listRateDependents(context, OLD_RATE)).isEmpty();
      assertThat(listRateDependents(context, NEW_RATE))
          .containsExactlyInAnyOrder("price", batchKey, otherKey);
    }
  }
}
