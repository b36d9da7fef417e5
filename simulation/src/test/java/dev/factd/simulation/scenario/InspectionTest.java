package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.scenario.Inspections.listAll;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.setVersion;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Change;
import dev.factd.protocol.FactGroup;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.StaleCause;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waits for the repairs of one write, listings, and the causes that {@code explain} reports. */
class InspectionTest {
  private static final long INVALID_RATE = 13;

  /** {@code total} has a closure segment, and {@code unrelated} stays STALE. */
  private static TestCluster createGraph(long seed) {
    TestCluster context = new TestCluster(seed, 3);
    context.putEvidence("rate", 1);
    List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), INVALID_RATE));
    context.defineFact("price", new Program(FUNCTION, steps, Integer.MAX_VALUE, 50_000_000));
    context.defineFact(
        "total",
        Stream.concat(
                Stream.of(Key.ofFact("price")),
                IntStream.range(0, 50).mapToObj(index -> Key.ofEvidence("fee" + index)))
            .toArray(Key[]::new));
    context.defineFact("quote", Key.ofFact("total"));
    context.defineFact("tax", Key.ofEvidence("vat"));
    context.defineFact("unrelated", Key.ofFact("undefined"));
    context.startWorker();
    context.waitUntilValid("quote");
    return context;
  }

  private static void assertOutcome(
      TestCluster context, Change change, int failedCount, FactStatus status) {
    assertThat(waitForRepairs(context, context.writeChange(change).getRevision(), 10_000))
        .isEqualTo(RepairProgress.newBuilder().setIsDone(true).setFailedCount(failedCount).build());
    assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(status);
  }

  @SeededTest
  void waitEndsWhenTheDependentsAreValidOrFailed(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertOutcome(context, Writer.createPut("rate", 2), 0, FACT_STATUS_VALID);
      assertOutcome(context, Writer.createPut("rate", INVALID_RATE), 3, FACT_STATUS_FAILED);
      assertOutcome(context, Writer.createPut("vat", 1), 0, FACT_STATUS_FAILED);
      assertOutcome(context, Writer.createPut("rate", 3), 0, FACT_STATUS_VALID);
      assertOutcome(
          context, Change.newBuilder().setInvalidateFact("price").build(), 0, FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void waitCoversFactsThatHaveOnlyEverFailedThroughAnInput(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertOutcome(context, Writer.createPut("rate", INVALID_RATE), 3, FACT_STATUS_FAILED);
      context.defineFact(
          "basket", TestCluster.createProgram(Integer.MAX_VALUE, 400, Key.ofFact("quote")));
      context.waitForStatus("basket", FACT_STATUS_FAILED);
      assertThat(listDependents(context, KeyKind.KEY_KIND_EVIDENCE, "rate")).contains("basket");

      assertOutcome(context, Writer.createPut("rate", 2), 0, FACT_STATUS_VALID);
      assertThat(context.lookupFact(0, "basket").getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void waitIgnoresTheStaleFactsOfALaterWrite(long seed) {
    try (TestCluster context = createGraph(seed)) {
      long earlier = context.putEvidence("vat", 2).getRevision();
      context.waitUntilValid("tax");
      long later = context.writeChange(setVersion(FUNCTION, 2, false)).getRevision();

      assertThat(waitForRepairs(context, earlier, 1_000).getIsDone()).isTrue();
      assertThat(waitForRepairs(context, later, 1_000))
          .isEqualTo(RepairProgress.newBuilder().setStaleCount(5).build());
      assertThatThrownBy(() -> waitForRepairs(context, later + 1_000, 0))
          .hasMessageContaining("revision is");
    }
  }

  @SeededTest
  void listsDependentsAndGroupsCauses(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertThat(listDependents(context, KeyKind.KEY_KIND_EVIDENCE, "rate"))
          .containsExactlyInAnyOrder("price", "total", "quote");
      assertThat(listDependents(context, KeyKind.KEY_KIND_FACT, "total")).containsExactly("quote");
      assertThat(listDependents(context, KeyKind.KEY_KIND_FACT, "quote")).isEmpty();

      assertOutcome(context, Writer.createPut("rate", INVALID_RATE), 3, FACT_STATUS_FAILED);
      ListFactsResponse failed =
          listAll(context, ListFactsRequest.newBuilder().addStatuses(FACT_STATUS_FAILED));
      assertThat(failed.getFactsList())
          .extracting(ListedFact::getKey)
          .containsExactlyInAnyOrder("price", "total", "quote");
      assertThat(failed.getGroupsList())
          .extracting(FactGroup::getCause)
          .containsOnly(context.explainFact("price").getFailureMessage());
      assertThat(
              listAll(context, ListFactsRequest.newBuilder().addStatuses(FACT_STATUS_STALE))
                  .getGroupsList())
          .extracting(FactGroup::getExampleKey, FactGroup::getRepairState, FactGroup::getCause)
          .containsExactly(
              tuple("unrelated", RepairState.REPAIR_STATE_INPUT_UNDEFINED, "undefined"));
    }
  }

  @SeededTest
  void explainReportsFunctionVersionsAndNotRevisions(long seed) {
    try (TestCluster context = createGraph(seed)) {
      context.functionVersions.put(FUNCTION, 4);
      context.writeChange(setVersion(FUNCTION, 4, false));
      context.waitUntilValid("tax");
      context.writeChange(setVersion(FUNCTION, 5, false));
      context.writeChange(setVersion(FUNCTION, 6, false));

      assertThat(context.explainFact("tax").getStaleCausesList())
          .extracting(StaleCause::getUsedVersion, StaleCause::getCurrentVersion)
          .containsExactly(tuple(4L, 6L));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void explainNamesADeletedInputAfterASweep(int otherInputCount) {
    try (TestCluster context = new TestCluster(1, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, 100)) {
      context.defineFact("price");
      context.defineFact("cost");
      context.defineFact(
          "quote",
          Stream.concat(
                  Stream.of(Key.ofFact("cost"), Key.ofFact("price")),
                  IntStream.range(0, otherInputCount)
                      .mapToObj(index -> Key.ofEvidence("fee" + index)))
              .toArray(Key[]::new));
      context.startWorker();
      context.waitUntilValid("quote");
      context.deleteFact("price");
      context.runFor(10_000);

      List<StaleCause> causes = context.explainFact("quote").getStaleCausesList();
      assertThat(causes).extracting(StaleCause::getKey).containsExactly("price");
    }
  }

  @SeededTest
  void guardedVersionNeedsAWorker(long seed) {
    try (TestCluster context = createGraph(seed)) {
      assertThatThrownBy(() -> context.writeChange(setVersion(FUNCTION, 2, true)))
          .hasMessageContaining("workers have the versions [1]");
      assertThatThrownBy(() -> context.writeChange(setVersion("prise", 1, true)))
          .hasMessageContaining("none has a function of that name");
      assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }
}
