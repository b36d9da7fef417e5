package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.simulation.client.Subscriber;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An attempt that its client has abandoned reaches a node after later changes, and undoes none. */
class AbandonedAttemptTest {
  private static final Change DELETE_QUOTE = Change.newBuilder().setDeleteFact("quote").build();

  private static DefineRequest createDefine(TestCluster context) {
    return DefineRequest.newBuilder()
        .addDefinitions(context.catalog.getInitialDefinition("quote"))
        .setBaseRevision(
            context
                .callWithRetries(api -> api.getEvidence(GetRequest.getDefaultInstance()))
                .getRevision())
        .build();
  }

  private static long createRequestId(TestCluster context) {
    return context.callWithRetries(NodeApi::createRequestId).getRequestId();
  }

  private static SubscribeRequest createSubscribe(TestCluster context) {
    return SubscribeRequest.newBuilder()
        .setName("billing")
        .setRequestId(createRequestId(context))
        .build();
  }

  @SeededTest
  void defineDoesNotRecreateDeletedFact(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      DefineRequest abandoned = createDefine(context);
      context.writeChange(DELETE_QUOTE);

      assertThat(context.waitFor(context.getApi(1).define(abandoned)).getCreatedCount()).isZero();
      assertThat(context.lookupFact(0, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
      assertThat(context.waitFor(context.getApi(1).define(createDefine(context))).getCreatedCount())
          .isEqualTo(1);
    }
  }

  @SeededTest
  void defineExpiresWithTheTombstone(long seed) {
    try (TestCluster context =
        new TestCluster(seed, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, 200)) {
      context.defineQuote();
      DefineRequest abandoned = createDefine(context);
      context.writeChange(DELETE_QUOTE);
      context.runFor(3_000);

      assertThatThrownBy(() -> context.waitFor(context.getApi(1).define(abandoned)))
          .hasMessageContaining("base_revision");
      assertThat(context.lookupFact(0, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
    }
  }

  @SeededTest
  void subscribeDoesNotRecreateDeletedSubscription(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      SubscribeRequest abandoned = createSubscribe(context);
      context.callWithRetries(
          api -> api.unsubscribe(UnsubscribeRequest.newBuilder().setName("billing").build()));
      context.electLeader(SHARD_GROUP, 1);

      context.waitFor(context.getApi(0).subscribe(abandoned));

      assertThat(context.getStatus(1).getShards(0).getLeader().getSubscriptionsList())
          .extracting(SubscriptionStatus::getName)
          .containsExactly("audit");
    }
  }

  @SeededTest
  void unsubscribeDoesNotDropTheBacklogOfALaterSubscribe(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      UnsubscribeRequest abandoned =
          UnsubscribeRequest.newBuilder()
              .setName("billing")
              .setRequestId(createRequestId(context))
              .build();
      Subscriber subscriber = context.startSubscriber("billing");
      subscriber.setAbsent(true);
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");

      context.waitFor(context.getApi(1).unsubscribe(abandoned));
      subscriber.setAbsent(false);

      assertThat(context.collectNotices("quote")).hasSize(1);
      assertThat(subscriber.getMissingNotices()).isEmpty();
    }
  }

  @Test
  void requestIdThatLeftTheHistoryOrWasNeverIssuedIsRefused() {
    try (TestCluster context = new TestCluster(1)) {
      SubscribeRequest abandoned = createSubscribe(context);
      NodeApi api = context.getApi(SHARD_LEADER);
      for (int batch = 0; batch < 5; batch++) {
        IntStream.range(1000 * batch, 1000 * batch + 1000)
            .mapToObj(
                index ->
                    api.unsubscribe(
                        UnsubscribeRequest.newBuilder().setName("name" + index).build()))
            .toList()
            .forEach(context::waitFor);
      }

      assertThatThrownBy(() -> context.waitFor(api.subscribe(abandoned)))
          .hasMessageContaining("older than the history");
      assertThatThrownBy(
              () ->
                  context.waitFor(
                      api.subscribe(abandoned.toBuilder().setRequestId(1L << 40).build())))
          .hasMessageContaining("request_id is 1099511627776");
    }
  }

  @SeededTest
  void defineWithAFutureBaseRevisionIsRefused(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      DefineRequest request =
          DefineRequest.newBuilder()
              .addDefinitions(Definition.newBuilder().setKey("quote").setFunction("price"))
              .setBaseRevision(999_999)
              .build();

      assertThatThrownBy(() -> context.waitFor(context.cluster.getNode(1).getApi().define(request)))
          .hasMessageContaining("base_revision is 999999");
    }
  }
}
