package dev.factd.core.node;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.factd.core.api.RequestException;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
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
  private static final String PARTIAL_CHANGE_SUFFIX = "; some shards may have applied the change";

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

  /**
   * Runs {@code caller} on the node loop after a barrier, so the layout is current and a minority
   * refuses. See {@link #retryAfterSplit}.
   */
  <T> CompletableFuture<T> callAfterBarrier(Supplier<CompletableFuture<T>> caller) {
    return startAfterBarrier(() -> retryAfterSplit(caller));
  }

  /** Runs {@code caller} once, on the node loop after a barrier. */
  <T> CompletableFuture<T> startAfterBarrier(Supplier<CompletableFuture<T>> caller) {
    return readAfterBarrier(() -> caller).thenComposeAsync(Supplier::get, member.loop);
  }

  /** Repeats the idempotent {@code caller} if it fails after a split. Call it on the node loop. */
  <T> CompletableFuture<T> retryAfterSplit(Supplier<CompletableFuture<T>> caller) {
    return retryAfterSplit(caller.get(), () -> retryAfterSplit(caller));
  }

  private <T> CompletableFuture<T> retryAfterSplit(
      CompletableFuture<T> attempt, Supplier<CompletableFuture<T>> retry) {
    int shardCount = member.getShardCount();
    return attempt.exceptionallyComposeAsync(
        _ ->
            member.getShardCount() == shardCount
                ? attempt
                : reportPartialChange(retry.get(), List.of(attempt)),
        member.loop);
  }

  /**
   * Waits for the parts of one change. If a part is refused and another may have applied, the error
   * does not claim that nothing was changed.
   */
  static <T> CompletableFuture<List<T>> awaitChange(List<CompletableFuture<T>> parts) {
    return reportPartialChange(awaitAll(parts), parts);
  }

  private static <T> CompletableFuture<T> reportPartialChange(
      CompletableFuture<T> result, List<? extends CompletableFuture<?>> parts) {
    return result.exceptionallyCompose(
        _ ->
            result.exceptionNow() instanceof RequestException refusal
                    // A retry would fail again, and the remedy deletes the applied parts.
                    && refusal.getDetail().getCode()
                        != ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED
                    && parts.stream().anyMatch(ClusterCalls::mayHaveApplied)
                ? CompletableFuture.failedFuture(createPartialChangeError(refusal.getDetail()))
                : result);
  }

  private static boolean mayHaveApplied(CompletableFuture<?> part) {
    return !part.isCompletedExceptionally()
        || (part.exceptionNow() instanceof RequestException error
            && error.getDetail().getCode() == ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);
  }

  private static RequestException createPartialChangeError(ErrorDetail refusal) {
    return new RequestException(
        ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN,
        refusal.getMessage().replace(PARTIAL_CHANGE_SUFFIX, "") + PARTIAL_CHANGE_SUFFIX);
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
    return member.getShardMap().getShard(key);
  }

  /** Sends each shard's leader the items whose fact keys it owns, and merges the replies. */
  <T> CompletableFuture<DefineResponse> callOwners(
      List<T> items,
      Function<T, String> keyGetter,
      Function<List<T>, ShardRequest.Builder> requestFactory) {
    return startAfterBarrier(() -> sendToOwners(items, keyGetter, requestFactory));
  }

  /** After a split, only the parts that have failed are sent again. */
  private <T> CompletableFuture<DefineResponse> sendToOwners(
      List<T> items,
      Function<T, String> keyGetter,
      Function<List<T>, ShardRequest.Builder> requestFactory) {
    Map<Integer, List<T>> parts =
        items.stream()
            .collect(groupingBy(item -> getShard(keyGetter.apply(item)), TreeMap::new, toList()));
    List<CompletableFuture<DefineResponse>> responses = new ArrayList<>();
    boolean isChange = false;
    for (Map.Entry<Integer, List<T>> part : parts.entrySet()) {
      ShardRequest.Builder request = requestFactory.apply(part.getValue());
      isChange = request.hasDefine();
      responses.add(
          retryAfterSplit(
              member.calls.call(part.getKey(), request).thenApply(ShardReply::getDefine),
              () -> sendToOwners(part.getValue(), keyGetter, requestFactory)));
    }
    return (isChange ? awaitChange(responses) : awaitAll(responses))
        .thenApply(ClusterCalls::mergeResponses);
  }

  private static DefineResponse mergeResponses(List<DefineResponse> parts) {
    DefineResponse.Builder response = DefineResponse.newBuilder();
    for (DefineResponse part : parts) {
      response
          .setCreatedCount(response.getCreatedCount() + part.getCreatedCount())
          .addAllConflictingKeys(part.getConflictingKeysList());
    }
    return response.build();
  }
}
