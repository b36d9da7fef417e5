package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Subscriber;
import dev.factd.simulation.model.Key;
import java.util.List;

/** No shard sends leases, inputs or notices on a stream whose client has not read its responses. */
class StreamPacingTest {
  @SeededTest
  void leaseWaitsForRoom(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.setHasRoom(false);
      context.defineQuote();
      context.runFor(1_000);
      assertThat(context.cluster.getHistory().getLeasedKeys()).isEmpty();

      worker.setHasRoom(true);

      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void readWaitsForRoomAndKeepsItsLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      worker.setHasRoom(false);
      worker.startRead(job, Key.ofEvidence("rate"));
      context.runFor(2_000);
      assertThat(worker.hasJob()).isFalse();

      worker.setHasRoom(true);

      assertThat(worker.takeJob()).isSameAs(job);
    }
  }

  @SeededTest
  void noticeWaitsForRoom(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      Subscriber subscriber = context.startSubscriber("slow");
      subscriber.setHasRoom(false);
      context.defineQuote();
      context.startWorker();
      assertThat(context.collectNotices("quote")).hasSize(1);
      assertThat(subscriber.getMissingNotices()).hasSize(1);

      subscriber.setHasRoom(true);

      context.waitUntil(() -> subscriber.getMissingNotices().isEmpty());
    }
  }

  @SeededTest
  void shardLeavesAConsumerThatNeverHasRoom(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<Subscriber> consumers =
          List.of(context.startSubscriber("shared"), context.startSubscriber("shared"));
      context.defineQuote();
      context.startWorker();
      context.collectNotices("quote");
      boolean isFirstAssigned = consumers.getFirst().getMissingNotices().isEmpty();
      (isFirstAssigned ? consumers.getFirst() : consumers.getLast()).setHasRoom(false);
      Subscriber other = isFirstAssigned ? consumers.getLast() : consumers.getFirst();

      context.putEvidence("rate", 2);

      assertThat(context.collectNotices("quote")).hasSize(2);
      assertThat(other.getMissingNotices()).hasSize(2);
      context.waitUntil(() -> other.getMissingNotices().size() == 1);
    }
  }
}
