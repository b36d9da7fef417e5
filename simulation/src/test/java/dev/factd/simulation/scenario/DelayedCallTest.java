package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.simulation.client.Subscriber;
import dev.factd.simulation.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A delayed copy of a forwarded call, which has been answered, must not undo a later change. */
class DelayedCallTest {
  private static Network.Filter matchPeerMessages(int sourceId, int targetId) {
    return (senderId, receiverId, channel) ->
        senderId == sourceId && receiverId == targetId && channel == PEER_CHANNEL;
  }

  /** Completes a call through node 1 while its first message to the shard leader is held. */
  private static void callWithHeldCopy(
      TestCluster context, Function<NodeApi, CompletableFuture<?>> call) {
    context.network.holdMessages(matchPeerMessages(1, SHARD_LEADER));
    CompletableFuture<?> response = call.apply(context.getApi(1));
    context.runFor(100);
    context.network.holdMessages(Network.Filter.NONE);
    context.waitFor(response);
  }

  /** Defines the fact "quote", and returns a request that repeats the definition. */
  private static DefineRequest defineQuote(TestCluster context) {
    context.defineQuote();
    return DefineRequest.newBuilder()
        .addDefinitions(context.catalog.getInitialDefinition("quote"))
        .build();
  }

  @SeededTest
  void delayedDefineDoesNotRecreateDeletedFact(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      DefineRequest request = defineQuote(context);
      callWithHeldCopy(context, api -> api.define(request));
      context.writeChange(Change.newBuilder().setDeleteFact("quote").build());

      context.healNetwork();
      context.runFor(500);

      assertThat(context.lookupFact(0, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
    }
  }

  @SeededTest
  void replyOfAnEarlierTermDoesNotCompleteARepeatedDefine(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      DefineRequest request = defineQuote(context);
      Network.Filter fromOldLeader = matchPeerMessages(SHARD_LEADER, 1);
      Network.Filter toNewLeader = matchPeerMessages(1, 0);
      context.network.holdMessages(fromOldLeader);
      CompletableFuture<?> response = context.getApi(1).define(request);
      context.runFor(100);
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              fromOldLeader.matches(senderId, receiverId, channel)
                  || toNewLeader.matches(senderId, receiverId, channel));
      context.electLeader(SHARD_GROUP, 0);
      context.network.releaseMessagesExcept(toNewLeader);
      context.runFor(100);
      context.network.holdMessages(Network.Filter.NONE);
      context.waitFor(response);
      context.deleteFact("quote");

      context.healNetwork();
      context.runFor(500);

      assertThat(context.lookupFact(0, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
    }
  }

  @SeededTest
  void delayedUnsubscribeDoesNotDeleteNewSubscription(long seed) {
    for (List<Integer> laterLeaders : List.of(List.<Integer>of(), List.of(0, SHARD_LEADER))) {
      try (TestCluster context = new TestCluster(seed)) {
        UnsubscribeRequest request = UnsubscribeRequest.newBuilder().setName("billing").build();
        callWithHeldCopy(context, api -> api.unsubscribe(request));
        Subscriber subscriber = context.startSubscriber("billing");
        // The subscription can commit without node 0, which then cannot win an election.
        context.waitUntil(
            () ->
                context
                    .getReplica(0, SHARD_GROUP)
                    .getLastPosition()
                    .isAtLeast(context.getReplica(SHARD_LEADER, SHARD_GROUP).getLastPosition()));
        laterLeaders.forEach(nodeId -> context.electLeader(SHARD_GROUP, nodeId));

        context.healNetwork();
        context.defineQuote();
        context.startWorker();

        assertThat(context.collectNotices("quote")).hasSize(1);
        assertThat(subscriber.getMissingNotices()).isEmpty();
      }
    }
  }
}
