package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Notice;
import dev.factd.protocol.VersionedKey;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;

/** Asserts exactly which functions run after each kind of change. */
class EarlyCutoffTest {
  /** {@code rounded} has one value whatever the rate, and shields {@code tax} and {@code quote}. */
  private static TestCluster createGraph(long seed) {
    TestCluster context = new TestCluster(seed, 3);
    context.putEvidence("rate", 1);
    context.putEvidence("discount", 1);
    context.defineFact("rounded", createProgram(1, 1, Key.ofEvidence("rate")));
    context.defineFact("tax", Key.ofFact("rounded"));
    context.defineFact("quote", Key.ofFact("tax"), Key.ofEvidence("discount"));
    context.defineFact("exact", Key.ofEvidence("rate"));
    context.startWorker();
    context.waitUntilValid("quote");
    context.waitUntilValid("exact");
    return context;
  }

  private static List<String> collectRuns(TestCluster context, Change change) {
    int earlierCount = context.cluster.getHistory().getLeasedKeys().size();
    context.writeChange(change);
    context.runFor(1_000);
    context.catalog.getFactKeys().forEach(context::waitUntilValid);
    List<String> keys = context.cluster.getHistory().getLeasedKeys();
    return keys.subList(earlierCount, keys.size());
  }

  /** The worker reports no order of reads, so the commit lists the inputs as the hints do. */
  @SeededTest
  void failureWithoutARunDependsOnTheOtherInputsInAnyOrder(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      Program.Step check = new Program.FailIf(Key.ofEvidence("rate"), 13);
      context.defineFact("cost", new Program(TestCluster.FUNCTION, List.of(check), 1_000, 0));
      List<Key> hints = List.of(Key.ofFact("cost"), Key.ofEvidence("fee"));
      context.startWorker();
      context.waitUntilValid("cost");
      context.defineFact(
          "quote", TestCluster.createProgram(1_000, 1, hints.getLast(), hints.getFirst()), hints);
      context.waitUntilValid("quote");
      context.putEvidence("rate", 13);
      context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED);

      context.defineFact("report", Key.ofFact("quote"));
      context.waitForStatus("report", FactStatus.FACT_STATUS_FAILED);

      assertThat(Inspections.listDependents(context, KeyKind.KEY_KIND_EVIDENCE, "fee"))
          .containsExactlyInAnyOrder("quote", "report");
    }
  }

  @SeededTest
  void readerOfTwoInputsWithOneFailureFailsWithoutARunUntilEitherChanges(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      Program.Step check = new Program.FailIf(Key.ofEvidence("rate"), 13);
      context.defineFact("cost", new Program(TestCluster.FUNCTION, List.of(check), 1_000, 0));
      Program.Step branch =
          new Program.Branch(Key.ofEvidence("rule"), Key.ofFact("cost"), Key.ofEvidence("fee"));
      context.putEvidence("rule", 0);
      context.defineFact("tax", new Program(TestCluster.FUNCTION, List.of(branch), 1_000, 0));
      context.defineFact("quote", Key.ofFact("tax"), Key.ofFact("cost"));
      context.startWorker();
      context.waitUntilValid("quote");
      int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

      context.putEvidence("rate", 13);

      assertThat(context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED).getMessage())
          .startsWith("input cost failed");
      assertThat(context.cluster.getHistory().getLeasedKeys().stream().skip(leaseCount))
          .containsOnly("cost");

      context.putEvidence("rule", 1);
      context.waitUntilValid("tax");
      context.runFor(500);
      assertThat(context.explainFact("quote").getWaitsForList()).containsExactly("cost");
      context.putEvidence("rate", 1);
      context.waitUntilValid("quote");
    }
  }

  @SeededTest
  void readerOfAFailedInputFailsWithoutARun(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      Program.Step check = new Program.FailIf(Key.ofEvidence("rate"), 13);
      context.defineFact("cost", new Program(TestCluster.FUNCTION, List.of(check), 1_000, 0));
      context.defineFact("tax", Key.ofFact("cost"));
      context.defineFact("quote", Key.ofEvidence("fee"), Key.ofFact("tax"));
      context.startWorker();
      context.waitUntilValid("quote");
      int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

      context.putEvidence("rate", 13);

      assertThat(context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED).getMessage())
          .startsWith("input cost failed");
      assertThat(context.cluster.getHistory().getLeasedKeys().stream().skip(leaseCount))
          .containsOnly("cost");
      context.putEvidence("rate", 2);
      context.waitUntilValid("quote");
    }
  }

  @SeededTest
  void unchangedResultStopsPropagation(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertThat(collectRuns(context, Writer.createPut("rate", 2)))
          .containsExactlyInAnyOrder("rounded", "exact");
      assertThat(context.collectNotices("quote"))
          .extracting(Notice::getIsUnchanged)
          .containsExactly(false, true);
      assertThat(context.collectNotices("exact"))
          .extracting(Notice::getIsUnchanged)
          .containsExactly(false, false);
    }
  }

  @SeededTest
  void republishedValueRunsNoFunction(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertThat(collectRuns(context, Writer.createPut("rate", 1))).isEmpty();
      assertThat(context.explainFact("quote").getTransitiveEvidenceList())
          .filteredOn(input -> input.getKey().equals("rate"))
          .extracting(VersionedKey::getVersion)
          .containsExactly(context.getEvidence("rate").getVersion());
    }
  }

  @SeededTest
  void changedDirectInputRunsOnlyItsReader(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertThat(collectRuns(context, Writer.createPut("discount", 2))).containsExactly("quote");
    }
  }

  @SeededTest
  void invalidationAlwaysRunsThatFunction(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertThat(collectRuns(context, Change.newBuilder().setInvalidateFact("tax").build()))
          .containsExactly("tax");
    }
  }

  @SeededTest
  void functionVersionChangeRunsEveryFactOnce(long seed) {
    try (TestCluster context = createGraph(seed)) {
      context.functionVersions.put(FUNCTION, 2);
      FunctionVersion.Builder version =
          FunctionVersion.newBuilder().setFunction(FUNCTION).setVersion(2);

      assertThat(collectRuns(context, Change.newBuilder().setSetFunctionVersion(version).build()))
          .containsExactlyInAnyOrder("rounded", "tax", "quote", "exact");
    }
  }
}
