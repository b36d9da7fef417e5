package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;

/** The next run of a slow function does not wait for a run whose input is superseded. */
class PreemptionTest {
  /** Commits {@code risk} once, and makes it stale through the evidence {@code mandate}. */
  private static ManualWorker startRepair(TestCluster context, long computeMillis) {
    context.defineQuote();
    ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
    worker.commitJob(worker.takeJob());
    Key[] inputs = {Key.ofEvidence("mandate"), Key.ofEvidence("limit"), Key.ofFact("quote")};
    context.defineFact("risk", TestCluster.createProgram(Integer.MAX_VALUE, computeMillis, inputs));
    worker.commitJob(worker.takeJob());
    context.putEvidence("mandate", 1);
    return worker;
  }

  @SeededTest
  void changeOfTransitiveEvidenceEndsTheLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = startRepair(context, 2_000);
      Job superseded = worker.takeJob();

      context.putEvidence("rate", 2);
      worker.commitJob(worker.takeJob());

      Job next = worker.takeJob();
      assertThat(next.getKey()).isEqualTo("risk");
      assertThat(worker.commitJob(superseded)).isEqualTo(Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
      assertThat(worker.commitJob(next)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void oneRunInNineMayFinish(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = startRepair(context, 2_000);
      Job running = worker.takeJob();
      for (int value = 1; value <= 8; value++) {
        context.putEvidence("limit", value);
        Job next = worker.takeJob();
        worker.commitJob(running);
        running = next;
      }

      context.putEvidence("limit", 9);
      context.runFor(300);

      assertThat(worker.hasJob()).isFalse();
    }
  }

  @SeededTest
  void factHoldsAtMostTwoSlots(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = startRepair(context, 2_000);
      worker.takeJob();
      context.putEvidence("limit", 1);
      worker.takeJob();

      context.putEvidence("limit", 2);
      context.runFor(300);

      assertThat(worker.hasJob()).isFalse();
    }
  }

  @SeededTest
  void fastFunctionKeepsItsLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = startRepair(context, 1);
      worker.takeJob();

      context.putEvidence("limit", 1);
      context.runFor(300);

      assertThat(worker.hasJob()).isFalse();
    }
  }
}
