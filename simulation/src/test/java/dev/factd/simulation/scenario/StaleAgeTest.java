package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.Change;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stale value has an upper bound on how long it has been outdated. */
class StaleAgeTest {
  private static final long QUIET_MILLIS = 70_000;

  @Test
  void ageCountsFromTheFirstChangeOfAnyInput() {
    try (TestCluster context = startWithOldQuote()) {
      context.putEvidence("fee", 2);
      context.runFor(2_000);
      context.putEvidence("rate", 2);
      context.runFor(1_000);

      assertThat(lookUpQuote(context, 60_000).getStaleAgeMs()).isBetween(3_000L, 3_100L);
      ExplainResponse explanation = context.explainFact("quote");
      assertThat(explanation.getStaleAgeMs()).isBetween(3_000L, 3_100L);
      assertThat(explanation.getFunctionVersion()).isOne();
      assertThat(explanation.getCommitTimeMs() - SimulatedProcess.START_WALL_CLOCK_MILLIS)
          .isBetween(1L, 10_000L);
    }
  }

  @Test
  void ageUnderAFeedCountsFromItsStartAndSurvivesASnapshot() {
    try (TestCluster context = startWithOldQuote()) {
      context.cluster.crashNode(1);
      long startNanos = context.scheduler.getTimeNanos();
      for (int value = 2; value < 200; value++) {
        context.putEvidence("rate", value);
        context.runFor(20);
      }
      context.cluster.startNode(1);
      context.waitUntilReady(1);
      context.electLeader(TestCluster.SHARD_GROUP, 1);

      long ageMillis = lookUpQuote(context, 60_000).getStaleAgeMs();

      long elapsedMillis = (context.scheduler.getTimeNanos() - startNanos) / 1_000_000;
      assertThat(ageMillis).isBetween(elapsedMillis - 100, elapsedMillis + 1);
    }
  }

  @Test
  void ageCountsFromTheCommitIfTheFirstChangeIsForgotten() {
    try (TestCluster context = startWithOldQuote()) {
      context.putEvidence("rate", 2);
      context.runFor(QUIET_MILLIS);
      context.putEvidence("rate", 3);

      assertThat(lookUpQuote(context, 1_000_000).getStaleAgeMs()).isGreaterThan(2 * QUIET_MILLIS);
    }
  }

  @Test
  void olderValueIsNotReturned() {
    try (TestCluster context = startWithOldQuote()) {
      context.writeChange(Change.newBuilder().setInvalidateFact("quote").build());
      context.runFor(500);
      assertThat(lookUpQuote(context, 1_000).hasStaleValue()).isTrue();

      context.runFor(600);

      assertThat(lookUpQuote(context, 1_000).hasStaleValue()).isFalse();
      assertThat(context.lookupFact(0, "quote").hasStaleAgeMs()).isFalse();
    }
  }

  @Test
  void withdrawnValueIsNotReturned() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", 1);
      context.defineFact(
          "quote",
          new Program(
              TestCluster.FUNCTION,
              List.of(new Program.FailIf(Key.ofEvidence("rate"), 2)),
              10,
              1_000_000));
      context.startWorker();
      context.waitUntilValid("quote");

      context.putEvidence("rate", 2);
      context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED);

      assertThat(lookUpQuote(context, 60_000).hasStaleValue()).isFalse();
    }
  }

  /** The quote's commit is old, and no worker can repair it. */
  private static TestCluster startWithOldQuote() {
    TestCluster context = new TestCluster(1);
    context.putEvidence("rate", 1);
    context.putEvidence("fee", 1);
    context.defineFact("quote", Key.ofEvidence("rate"), Key.ofEvidence("fee"));
    context.startWorker();
    context.waitUntilValid("quote");
    context.functionVersions.put(TestCluster.FUNCTION, 2);
    context.runFor(QUIET_MILLIS);
    return context;
  }

  private static LookupResult lookUpQuote(TestCluster context, int maxAgeMillis) {
    LookupRequest request =
        LookupRequest.newBuilder().addKeys("quote").setMaxStaleAgeMs(maxAgeMillis).build();
    LookupResult result = context.waitFor(context.startLookup(0, request, Cancellation.NONE));
    assertThat(result.getStatus()).isNotEqualTo(FactStatus.FACT_STATUS_VALID);
    return result;
  }
}
