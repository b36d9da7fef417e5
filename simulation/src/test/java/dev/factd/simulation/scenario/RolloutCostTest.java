package dev.factd.simulation.scenario;

import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_COMPLETE;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.testsupport.OpenBugException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the tasks and messages of two repairs of the same facts. */
class RolloutCostTest {
  @Test
  @ExpectedToFail(
      value = "A rollout repairs its facts in small steps, and polls the shards between them",
      withExceptions = OpenBugException.class)
  void rolloutTakesAboutAsManyEventsAsAStorm() {
    try (TestCluster context = Rollouts.startWithValidQuotes()) {
      Rollouts.startWorker(context, 2);
      context.runFor(1_000);
      long firstEventCount = context.scheduler.getEventCount();
      context.putEvidence("rate", 2);
      Rollouts.waitUntilAllValid(context);
      long stormEventCount = context.scheduler.getEventCount() - firstEventCount;

      Rollouts.startRollout(context, 2, 100);

      assertThat(Rollouts.waitForState(context, ROLLOUT_STATE_COMPLETE).getChangedCount())
          .isEqualTo(Rollouts.FACT_COUNT);
      long rolloutEventCount =
          context.scheduler.getEventCount() - firstEventCount - stormEventCount;
      assertBugIsFixed(() -> assertThat(rolloutEventCount).isLessThan(stormEventCount * 3 / 2));
    }
  }
}
