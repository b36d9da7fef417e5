package dev.factd.core.node;

import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscribeResponse;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.UnsubscribeResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies validated subscription changes in every shard. Thread-safe. */
final class SubscriptionCalls {
  private final Member member;
  private final ClusterCalls calls;
  private final ClientWrites writes;

  SubscriptionCalls(Member member, ClusterCalls calls, ClientWrites writes) {
    this.member = member;
    this.calls = calls;
    this.writes = writes;
  }

  CompletableFuture<SubscribeResponse> subscribe(SubscribeRequest request) {
    return writes
        .resolveRequestId(request.getRequestId())
        .thenApply(id -> request.toBuilder().setRequestId(id).build())
        .thenComposeAsync(call -> calls.retryAfterSplit(() -> subscribeInShards(call)), member.loop)
        .thenApply(_ -> SubscribeResponse.getDefaultInstance());
  }

  CompletableFuture<UnsubscribeResponse> unsubscribe(UnsubscribeRequest request) {
    return writes
        .resolveRequestId(request.getRequestId())
        .thenApply(
            id ->
                ShardRequest.newBuilder()
                    .setUnsubscribe(request.toBuilder().setRequestId(id))
                    .build())
        .thenComposeAsync(
            call -> calls.retryAfterSplit(() -> callShards(List.of(), call)), member.loop)
        .thenApply(_ -> UnsubscribeResponse.getDefaultInstance());
  }

  /** Shard 0 goes first, so that concurrent requests with different prefixes have one winner. */
  private CompletableFuture<List<ShardReply>> subscribeInShards(SubscribeRequest request) {
    ShardRequest call = ShardRequest.newBuilder().setSubscribe(request).build();
    CompletableFuture<ShardReply> firstPart = member.calls.call(0, call.toBuilder());
    return firstPart.thenCompose(_ -> callShards(List.of(firstPart), call));
  }

  /** Calls the shards after those that {@code earlierParts} went to. */
  private CompletableFuture<List<ShardReply>> callShards(
      List<CompletableFuture<ShardReply>> earlierParts, ShardRequest request) {
    List<CompletableFuture<ShardReply>> parts = new ArrayList<>(earlierParts);
    for (int shard = parts.size(); shard < member.getShardCount(); shard++) {
      parts.add(member.calls.call(shard, request.toBuilder()));
    }
    return ClusterCalls.awaitChange(parts);
  }
}
