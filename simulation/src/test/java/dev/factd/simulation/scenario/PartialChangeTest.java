package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.UnsubscribeRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

class PartialChangeTest {
  @SeededTest
  void changeThatReachesOnlySomeShardsHasAnUnknownOutcome(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.startSubscriber("billing").setAbsent(true);
      int groupId = LeaderDirectory.getGroupId(1);
      context.electLeader(groupId, 1);
      context.network.dropMessages((_, _, channel) -> channel == groupId);
      context.cluster.crashNode(1);
      context.runFor(3_000);
      NodeApi api = context.getApi(0);

      List<CompletableFuture<?>> partialChanges =
          List.of(
              api.define(createRequest(context, 0, 1)),
              api.subscribe(SubscribeRequest.newBuilder().setName("cache").build()),
              api.unsubscribe(UnsubscribeRequest.newBuilder().setName("billing").build()));

      assertThat(partialChanges)
          .extracting(call -> waitForErrorCode(context, call))
          .containsOnly(ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);
      assertThat(waitForErrorCode(context, api.define(createRequest(context, 1))))
          .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
      context.cluster.startNode(1);
    }
  }

  @SeededTest
  void subscribeThatOnlyALaterShardRefusesHasAnUnknownOutcome(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      NodeApi api = context.getApi(0);
      SubscribeRequest request = SubscribeRequest.newBuilder().setName("cache").build();
      context.waitFor(api.subscribe(request));
      int groupId = LeaderDirectory.getGroupId(1);
      context.electLeader(groupId, 1);
      context.network.dropMessages((_, _, channel) -> channel == groupId);
      context.cluster.crashNode(1);
      context.runFor(3_000);
      waitForErrorCode(
          context, api.unsubscribe(UnsubscribeRequest.newBuilder().setName("cache").build()));
      context.healNetwork();
      context.cluster.startNode(1);
      context.waitUntil(() -> context.cluster.hasNodeCaughtUp(1));

      var subscription = api.subscribe(request.toBuilder().setPrefix("other/").build());

      assertThat(waitForErrorCode(context, subscription))
          .isEqualTo(ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);
      assertThat(subscription.exceptionNow())
          .hasMessageContaining("shard 1 has subscription cache");
    }
  }

  private static DefineRequest createRequest(TestCluster context, int... shards) {
    return context.createDefineRequest(
        IntStream.of(shards)
            .mapToObj(shard -> context.findKey("quote" + shards.length + "/", shard))
            .toList());
  }

  private static ErrorCode waitForErrorCode(TestCluster context, CompletableFuture<?> call) {
    context.waitUntil(call::isDone);
    return ((RequestException) call.exceptionNow()).getDetail().getCode();
  }
}
