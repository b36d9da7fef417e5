package dev.factd.simulation.scenario;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.testsupport.OpenBugException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An age that counts from a commit compares the wall clocks of two shard leaders. */
class SkewedStaleAgeTest {
  private static final long STALE_MILLIS = 70_000;

  @Test
  void ageIsAnUpperBoundWithEqualClocks() {
    assertThat(measureAgeMillis(0)).isGreaterThanOrEqualTo(STALE_MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "the time of a commit is that of its leader's wall clock",
      withExceptions = OpenBugException.class)
  void ageIsAnUpperBoundAfterACommitOnANodeWhoseClockIsAhead() {
    long ageMillis = measureAgeMillis(30_000);

    assertBugIsFixed(() -> assertThat(ageMillis).isGreaterThanOrEqualTo(STALE_MILLIS));
  }

  /** The second change makes the cluster forget the time of the first. */
  private static long measureAgeMillis(long skewMillis) {
    TestCluster context = new TestCluster(1);
    context
        .cluster
        .getNode(TestCluster.SHARD_LEADER)
        .getProcess()
        .setWallClockSkewMillis(skewMillis);
    context.defineQuote();
    ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
    worker.commitJob(worker.takeJob());
    worker.close();
    context.electLeader(TestCluster.SHARD_GROUP, 1);
    context.putEvidence("rate", 2);
    context.runFor(STALE_MILLIS);
    context.putEvidence("rate", 3);

    ExplainResponse explanation = context.explainFact("quote");
    assertThat(explanation.getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    // A value without an age is withheld.
    return explanation.hasStaleAgeMs() ? explanation.getStaleAgeMs() : Long.MAX_VALUE;
  }
}
