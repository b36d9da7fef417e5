package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Acknowledgement;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.Notice;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.VersionedKey;
import dev.factd.simulation.client.ClientStream;
import dev.factd.simulation.client.Subscriber;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

class NoticeDeliveryTest {
  /** One stream to the leader of shard 0, which acknowledges only on request. */
  private static final class ManualConsumer {
    final List<Notice> notices = new ArrayList<>();
    final List<Long> subscriptionIds = new ArrayList<>();
    private final ClientStream<ConsumeRequest, ConsumeResponse> stream;

    ManualConsumer(TestCluster context, String subscription, long id) {
      stream =
          new ClientStream<>(
              context.cluster,
              SHARD_LEADER,
              NodeApi::openConsumeSession,
              response -> {
                response.getSubscriptionsList().forEach(item -> subscriptionIds.add(item.getId()));
                response.getBatchesList().forEach(batch -> notices.addAll(batch.getNoticesList()));
              });
      stream.sendRequest(
          ConsumeRequest.newBuilder()
              .setHello(ConsumerHello.newBuilder().setSubscription(subscription).setConsumerId(id))
              .build());
    }

    void acknowledge(int noticeIndex) {
      stream.sendRequest(
          ConsumeRequest.newBuilder()
              .addAcknowledgements(
                  Acknowledgement.newBuilder().setVersion(notices.get(noticeIndex).getVersion()))
              .build());
    }
  }

  private static SubscribeRequest subscribe(
      TestCluster context, String name, boolean includesValues) {
    SubscribeRequest request =
        SubscribeRequest.newBuilder().setName(name).setIncludeValues(includesValues).build();
    context.waitFor(context.getApi(0).subscribe(request));
    return request;
  }

  private static SubscriptionStatus getCacheStatus(TestCluster context) {
    return context.getStatus(SHARD_LEADER).getShards(0).getLeader().getSubscriptions(1);
  }

  @SeededTest
  void consumerLosesItsShardUntilItMakesProgressAgain(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      subscribe(context, "cache", false);
      ManualConsumer first = new ManualConsumer(context, "cache", 1);
      ManualConsumer second = new ManualConsumer(context, "cache", 2);
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.putEvidence("rate", 2);
      context.waitUntil(() -> first.notices.size() == 2);

      // A repeated acknowledgement is no progress.
      for (int count = 0; count < 5; count++) {
        first.acknowledge(0);
        context.runFor(5_000);
      }
      assertThat(second.notices).isEmpty();
      assertThat(getCacheStatus(context).getUnacknowledgedMs()).isGreaterThan(24_000);
      context.runFor(6_000);
      assertThat(second.notices).containsExactly(first.notices.get(1));

      second.acknowledge(0);
      first.acknowledge(0);
      context.runFor(500);
      assertThat(getCacheStatus(context).getUnacknowledgedMs()).isZero();
      assertThat(getCacheStatus(context).getStalledConsumerCount()).isOne();

      first.acknowledge(1);
      context.runFor(500);
      context.putEvidence("rate", 3);
      context.waitUntil(() -> first.notices.size() == 3);
      assertThat(second.notices).hasSize(1);
    }
  }

  /** The times are virtual. */
  @Test
  void subscriptionsOfOtherPrefixesDelayNoNotice() {
    try (TestCluster context = new TestCluster(1)) {
      subscribe(context, "first", false);
      ManualConsumer first = new ManualConsumer(context, "first", 1);
      for (int index = 0; index < 1000; index++) {
        SubscribeRequest.Builder request = SubscribeRequest.newBuilder().setName("other" + index);
        context.waitFor(context.getApi(0).subscribe(request.setPrefix(index + "/").build()));
      }
      SubscribeRequest.Builder request = SubscribeRequest.newBuilder().setName("last");
      context.waitFor(context.getApi(0).subscribe(request.setPrefix("quo").build()));
      ManualConsumer last = new ManualConsumer(context, "last", 2);
      context.defineQuote();
      context.startWorker();

      context.waitUntil(() -> !first.notices.isEmpty());
      context.runFor(30);

      assertThat(last.notices).isEqualTo(first.notices);
    }
  }

  @Test
  void onlyARecreatedSubscriptionHasANewId() {
    try (TestCluster context = new TestCluster(1)) {
      List<Long> ids = new ArrayList<>();
      for (boolean isDeleted : List.of(false, false, true)) {
        if (isDeleted) {
          context.waitFor(
              context
                  .getApi(0)
                  .unsubscribe(UnsubscribeRequest.newBuilder().setName("cache").build()));
        }
        subscribe(context, "cache", false);
        ManualConsumer consumer = new ManualConsumer(context, "cache", ids.size() + 1L);
        context.waitUntil(() -> !consumer.subscriptionIds.isEmpty());
        ids.add(consumer.subscriptionIds.getFirst());
        consumer.stream.close();
      }

      assertThat(ids.get(1)).isEqualTo(ids.get(0));
      assertThat(ids.get(2)).isGreaterThan(ids.get(0));
    }
  }

  @Test
  void deposedLeaderDoesNotServeADeletedSubscriptionToANewConsumer() {
    try (TestCluster context = new TestCluster(1)) {
      SubscribeRequest request = subscribe(context, "cache", false);
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(100);
      context.network.dropMessages(TestCluster.matchNode(SHARD_LEADER));
      context.electLeader(TestCluster.SHARD_GROUP, 0);
      context.waitFor(
          context.getApi(0).unsubscribe(UnsubscribeRequest.newBuilder().setName("cache").build()));
      context.waitFor(context.getApi(0).subscribe(request));

      assertThat(context.getReplica(SHARD_LEADER, TestCluster.SHARD_GROUP).isLeader()).isTrue();
      ManualConsumer consumer = new ManualConsumer(context, "cache", 1);
      context.runFor(1_000);

      assertThat(consumer.subscriptionIds).isEmpty();
      assertThat(consumer.notices).isEmpty();
      context.healNetwork();
    }
  }

  /** The node cannot know that the connection of the old stream is dead. */
  @Test
  void newStreamOfAConsumerReplacesItsOldOne() {
    try (TestCluster context = new TestCluster(1)) {
      subscribe(context, "cache", false);
      ManualConsumer oldStream = new ManualConsumer(context, "cache", 1);
      context.defineQuote();
      context.startWorker();
      context.waitUntil(() -> oldStream.notices.size() == 1);

      ManualConsumer newStream = new ManualConsumer(context, "cache", 1);
      context.runFor(500);

      assertThat(newStream.notices).isEqualTo(oldStream.notices);
      assertThat(getCacheStatus(context).getConsumerCount()).isOne();
    }
  }

  @Test
  void manySubscriptionsShareOneWindowAndLoseNoNotice() {
    try (TestCluster context = new TestCluster(1)) {
      List<ManualConsumer> consumers = new ArrayList<>();
      for (int index = 0; index < 1000; index++) {
        subscribe(context, "name" + index, false);
        consumers.add(new ManualConsumer(context, "name" + index, index));
      }
      context.runFor(200);
      context.startWorker();
      for (int index = 0; index < 100; index++) {
        context.defineFact("k".repeat(1000) + index);
      }
      context.catalog.getFactKeys().forEach(context::waitUntilValid);
      context.runFor(1_000);
      // A share of 32 MiB holds 33 of these notices, and one more send may exceed it.
      assertThat(consumers)
          .allSatisfy(consumer -> assertThat(consumer.notices).hasSizeBetween(32, 99));

      for (int round = 0; round < 4; round++) {
        consumers.forEach(consumer -> consumer.acknowledge(consumer.notices.size() - 1));
        context.runFor(1_000);
      }
      assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.notices).hasSize(100));
    }
  }

  @Test
  void backlogFillsTheWindowWithoutWaitingForAcknowledgements() {
    try (TestCluster context = new TestCluster(1)) {
      subscribe(context, "cache", false);
      context.startWorker();
      for (int index = 0; index < 500; index++) {
        context.defineFact("k".repeat(1000) + index);
      }
      context.catalog.getFactKeys().forEach(context::waitUntilValid);
      context.runFor(1_000);

      ManualConsumer consumer = new ManualConsumer(context, "cache", 1);
      context.runFor(100);

      assertThat(consumer.notices.size()).isEqualTo(500);
    }
  }

  @Test
  void subscriptionsOfDisjointPrefixesGetTheirNoticesAndAdvanceOverTheOthers() {
    try (TestCluster context = new TestCluster(1)) {
      List<ManualConsumer> consumers = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        SubscribeRequest request =
            SubscribeRequest.newBuilder().setName("name" + index).setPrefix(index + "/").build();
        context.callWithRetries(api -> api.subscribe(request));
        consumers.add(new ManualConsumer(context, request.getName(), index));
      }
      context.startWorker();
      for (String key : List.of("7/a", "70/a", "7/b", "other")) {
        context.defineFact(key);
        context.waitUntilValid(key);
      }
      context.runFor(100);

      assertThat(consumers.get(7).notices).extracting(Notice::getKey).containsExactly("7/a", "7/b");
      assertThat(consumers.stream().flatMap(consumer -> consumer.notices.stream())).hasSize(3);
      consumers.get(70).acknowledge(0);
      context.runFor(1_000);
      assertThat(context.getStatus(SHARD_LEADER).getShards(0).getLeader().getSubscriptionsList())
          .filteredOn(subscription -> subscription.getLagCount() > 0)
          .extracting(SubscriptionStatus::getName)
          .containsExactly("name7");
    }
  }

  @SeededTest
  void subscriptionWithValuesGetsEveryValueThroughAnElection(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      SubscribeRequest request = subscribe(context, "values", true);
      assertThatThrownBy(() -> subscribe(context, "values", false))
          .hasMessageContaining("include_values true");
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      List<Tuple> expected = new ArrayList<>();
      for (int rate = 2; rate < 5; rate++) {
        context.electLeader(SHARD_GROUP, rate % 3);
        long rateVersion = context.putEvidence("rate", rate).getVersion();
        expected.add(
            Tuple.tuple(
                context.waitUntilValid("quote").getValue(),
                List.of(VersionedKey.newBuilder().setKey("rate").setVersion(rateVersion).build())));
      }

      List<Notice> notices = new ArrayList<>();
      new Subscriber(context.cluster, request, 0, 1, notices::add);
      context.waitUntil(() -> notices.size() == 4);
      assertThat(notices.subList(1, 4))
          .extracting(Notice::getValue, Notice::getInputsList)
          .isEqualTo(expected);
    }
  }
}
