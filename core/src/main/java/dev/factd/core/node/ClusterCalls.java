package dev.factd.core.node;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import dev.factd.core.api.RequestException;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.Slots;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs the steps of client requests that need a barrier. Thread-safe. */
final class ClusterCalls {
  private final Member member;

  ClusterCalls(Member member) {
    this.member = member;
  }

  /** Runs {@code reader} on the node loop after a barrier. */
  <T> CompletableFuture<T> readAfterBarrier(Supplier<T> reader) {
    CompletableFuture<T> future = new CompletableFuture<>();
    member
        .getBarrier()
        .await(
            () -> {
              try {
                future.complete(reader.get());
              } catch (RequestException e) {
                future.completeExceptionally(e);
              }
            },
            future::completeExceptionally);
    return future;
  }

  /** Calls shard leaders after a barrier, so the layout is current and a minority refuses. */
  <T> CompletableFuture<T> callAfterBarrier(Supplier<CompletableFuture<T>> caller) {
    return readAfterBarrier(() -> caller).thenCompose(Supplier::get);
  }

  /**
   * Waits for the parts of one change. If a part is refused and another may have applied, the error
   * does not claim that nothing was changed.
   */
  static <T> CompletableFuture<List<T>> awaitChange(List<CompletableFuture<T>> parts) {
    return awaitAll(parts)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    error.getCause() instanceof RequestException refusal
                            && parts.stream().anyMatch(ClusterCalls::mayHaveApplied)
                        ? createPartialChangeError(refusal.getDetail())
                        : error));
  }

  private static boolean mayHaveApplied(CompletableFuture<?> part) {
    return !part.isCompletedExceptionally()
        || (part.exceptionNow() instanceof RequestException error
            && error.getDetail().getCode() == ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);
  }

  private static RequestException createPartialChangeError(ErrorDetail refusal) {
    ErrorCode code =
        switch (refusal.getCode()) {
          case ERROR_CODE_UNAVAILABLE, ERROR_CODE_OVERLOADED ->
              ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN;
          default -> refusal.getCode();
        };
    return new RequestException(
        code, refusal.getMessage() + "; some shards may have applied the change");
  }

  static <T> CompletableFuture<List<T>> awaitAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  CompletableFuture<List<ShardReply>> callAllShards(ShardRequest request) {
    return awaitAll(
        IntStream.range(0, member.getShardCount())
            .mapToObj(shard -> member.calls.call(shard, request.toBuilder()))
            .toList());
  }

  int getShard(String key) {
    return Slots.getShard(key.getBytes(StandardCharsets.UTF_8), member.getShardCount());
  }

  /** Sends each shard's leader the items whose fact keys it owns, and merges the replies. */
  <T> CompletableFuture<DefineResponse> callOwners(
      List<T> items,
      Function<T, String> keyGetter,
      Function<List<T>, ShardRequest.Builder> requestFactory) {
    return callAfterBarrier(
            () -> {
              Map<Integer, List<T>> parts =
                  items.stream()
                      .collect(
                          groupingBy(
                              item -> getShard(keyGetter.apply(item)), TreeMap::new, toList()));
              List<CompletableFuture<ShardReply>> replies = new ArrayList<>();
              // A request that cannot be built must fail the call before any other is sent.
              Map<Integer, ShardRequest.Builder> requests =
                  new TreeMap<>(Maps.transformValues(parts, requestFactory::apply));
              boolean isChange =
                  requests.values().stream().anyMatch(ShardRequest.Builder::hasDefine);
              requests.forEach((shard, request) -> replies.add(member.calls.call(shard, request)));
              return isChange ? awaitChange(replies) : awaitAll(replies);
            })
        .thenApply(ClusterCalls::mergeReplies);
  }

  private static DefineResponse mergeReplies(List<ShardReply> replies) {
    DefineResponse.Builder response = DefineResponse.newBuilder();
    for (ShardReply reply : replies) {
      response
          .setCreatedCount(response.getCreatedCount() + reply.getDefine().getCreatedCount())
          .addAllConflictingKeys(reply.getDefine().getConflictingKeysList());
    }
    return response.build();
  }
}
