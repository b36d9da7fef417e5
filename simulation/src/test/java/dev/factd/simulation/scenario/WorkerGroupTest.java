package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import org.junit.jupiter.api.Test;

class WorkerGroupTest {
  /** The task has two queue entries. If each move doubled them, they would exhaust the heap. */
  @Test
  void popularChurningFactStaysQueuedWhileItsWorkersChange() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());

      for (int count = 0; count < 100; count++) {
        context.lookupFact(SHARD_LEADER, "quote");
      }
      context.runFor(600);
      context.putEvidence("rate", 2);
      worker.commitJob(worker.takeJob());
      worker.stopGrants();
      context.runFor(20);
      context.putEvidence("rate", 3);

      for (int index = 0; index < 40; index++) {
        context.functionVersions.put("other" + index, 1);
        new ManualWorker(context, SHARD_LEADER).setHasRoom(false);
        context.runFor(50);
      }
      worker.setCapacity(1);

      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }
}
