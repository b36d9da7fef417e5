package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.simulation.client.Subscriber;
import java.util.concurrent.CompletableFuture;

class SubscriptionTest {
  @SeededTest
  void subscriptionThatOneEntryDeletesAndCreatesStartsAtItsNewCursor(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      Subscriber subscriber = context.startSubscriber("billing");
      Subscriber otherSubscriber = context.startSubscriber("reports");
      subscriber.setAbsent(true);
      context.defineQuote();
      context.startWorker();
      assertThat(context.collectNotices("quote")).hasSize(1);

      // Two entries stay in flight, so that the next two requests share an entry.
      context.getReplica(SHARD_LEADER, SHARD_GROUP).delayApply(800 * MILLISECOND);
      NodeApi api = context.getApi(SHARD_LEADER);
      for (String name : new String[] {"first", "second", "billing"}) {
        var _ = api.unsubscribe(UnsubscribeRequest.newBuilder().setName(name).build());
        context.runFor(50);
      }
      CompletableFuture<?> creation =
          api.subscribe(SubscribeRequest.newBuilder().setName("billing").build());
      // Any change of consumers makes the leader read the applied subscriptions again.
      otherSubscriber.setAbsent(true);
      context.waitFor(creation);
      subscriber.setAbsent(false);
      context.runFor(500);
      context.putEvidence("rate", 2);

      assertThat(context.collectNotices("quote")).hasSize(2);
      assertThat(subscriber.getMissingNotices())
          .doesNotContain(context.collectNotices("quote").getLast());
    }
  }
}
