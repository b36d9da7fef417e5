package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import org.junit.jupiter.api.Test;

class ParkedTaskTest {
  @Test
  void runWithSupersededEvidenceDoesNotParkItsFactOnAnUndefinedInput() {
    try (TestCluster context = new TestCluster(1)) {
      context.electLeader(1, 0);
      Key mode = Key.ofEvidence("mode");
      Key undefined = Key.ofFact("undefined");
      context.putEvidence("mode", 1);
      context.defineFact("route", mode);
      ManualWorker worker = new ManualWorker(context, 0);
      Job job = worker.takeJob();
      worker.stopGrants();

      // The leader processes the change before the run asks for an input that no later run reads.
      context.putEvidence("mode", 0);
      context.runFor(50);
      worker.startRead(job, undefined);
      context.startWorker();
      context.runFor(2_000);

      // A lookup would make the leader check the attempt again, so the test reads only notices.
      assertThat(context.collectNotices("route")).hasSize(1);
    }
  }
}
