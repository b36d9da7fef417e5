package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Limits;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.simulation.client.Subscriber;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionLimitsTest {
  private static final String TEMPORARY_NAME = Limits.TEMPORARY_SUBSCRIPTION_PREFIX + "watch";

  private static List<String> listNames(TestCluster context) {
    return context.getStatus(SHARD_LEADER).getShards(0).getLeader().getSubscriptionsList().stream()
        .map(SubscriptionStatus::getName)
        .toList();
  }

  private static CompletableFuture<?> subscribe(TestCluster context, String name) {
    return context.getApi(0).subscribe(SubscribeRequest.newBuilder().setName(name).build());
  }

  @Test
  void onlyATemporarySubscriptionWithoutConsumerExpires() {
    try (TestCluster context = new TestCluster(1)) {
      context.startSubscriber("durable").setAbsent(true);
      Subscriber subscriber = context.startSubscriber(TEMPORARY_NAME);
      context.runFor(70_000);
      subscriber.setAbsent(true);
      context.runFor(50_000);
      assertThat(listNames(context)).contains(TEMPORARY_NAME);

      context.runFor(15_000);

      assertThat(listNames(context)).containsExactly("audit", "durable");
    }
  }

  @SeededTest
  void temporarySubscriptionNeverStopsRepairs(long seed) {
    try (TestCluster context =
        new TestCluster(seed, 1, 200, NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS)) {
      context.startSubscriber(TEMPORARY_NAME).setAbsent(true);
      context.defineQuote();
      context.startWorker();

      for (int rate = 2; rate < 30; rate++) {
        context.putEvidence("rate", rate);
        context.waitUntilValid("quote");
      }

      assertThat(listNames(context)).containsExactly("audit");
    }
  }

  @Test
  void subscriptionPastTheLimitIsRefused() {
    try (TestCluster context = new TestCluster(1)) {
      IntStream.range(1, Limits.MAX_SUBSCRIPTION_COUNT)
          .mapToObj(index -> subscribe(context, "name" + index))
          .toList()
          .forEach(context::waitFor);

      assertThatThrownBy(() -> context.waitFor(subscribe(context, "extra")))
          .hasMessageContaining("1024 subscriptions");
      context.waitFor(subscribe(context, "name1"));
      assertThat(listNames(context)).hasSize(Limits.MAX_SUBSCRIPTION_COUNT);
    }
  }
}
