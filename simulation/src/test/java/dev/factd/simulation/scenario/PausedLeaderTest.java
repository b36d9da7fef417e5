package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;

/** A leadership check that passed before a pause allows no lease after it. */
class PausedLeaderTest {
  @SeededTest
  void leaderThatIsPausedAfterItsCheckGrantsNoLeaseInAMinority(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineFact("first");
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.setCapacity(1);
      Job job = worker.takeJob();
      context.defineFact("second");

      // The node loop completes the result's check, which then waits in the shard loop's queue.
      context.cluster.getNode(SHARD_LEADER).getShardLoop(0).pause(400 * MILLISECOND);
      var _ = worker.startCommit(job);
      context.runFor(50);
      context.network.dropMessages(TestCluster.matchNode(SHARD_LEADER));
      context.runFor(1_000);

      assertThat(worker.hasJob()).isFalse();
    }
  }

  @SeededTest
  void leasesAreGrantedWhenEveryCheckIsSlow(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.network.setSendDelay(SHARD_LEADER, SECOND / 4);

      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);

      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }
}
