package dev.factd.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Sends the chunks of a call of any size, a few at a time, until one fails. Thread-safe. */
final class ChunkSender<Q, R> {
  private final List<Q> chunks;
  private final Function<Q, CompletableFuture<R>> sender;
  private final Function<List<R>, R> merger;
  private final UnaryOperator<Throwable> partialFailureMapper;
  private final CompletableFuture<R> future = new CompletableFuture<>();
  private final List<CompletableFuture<R>> responses = new ArrayList<>();
  private int inFlightCount;
  private boolean hasSucceededChunk;
  private @Nullable Throwable failure;

  /** {@code partialFailureMapper} converts the failure of a chunk if another one has succeeded. */
  ChunkSender(
      List<Q> chunks,
      Function<Q, CompletableFuture<R>> sender,
      Function<List<R>, R> merger,
      UnaryOperator<Throwable> partialFailureMapper) {
    this.merger = merger;
    this.chunks = chunks;
    this.sender = sender;
    this.partialFailureMapper = partialFailureMapper;
  }

  /** Returns the responses, merged in chunk order. Call it once. */
  CompletableFuture<R> sendAll(int maxInFlightCount) {
    sendChunks(maxInFlightCount);
    return future;
  }

  private synchronized void sendChunks(int count) {
    for (int index = 0;
        index < count && failure == null && responses.size() < chunks.size();
        index++) {
      inFlightCount++;
      CompletableFuture<R> response = sender.apply(chunks.get(responses.size()));
      responses.add(response);
      var unused = response.whenComplete((result, error) -> finishChunk(error));
    }
    if (inFlightCount > 0) {
      return;
    }
    if (failure == null) {
      future.complete(merger.apply(responses.stream().map(CompletableFuture::join).toList()));
    } else {
      future.completeExceptionally(
          hasSucceededChunk ? partialFailureMapper.apply(failure) : failure);
    }
  }

  private synchronized void finishChunk(@Nullable Throwable error) {
    inFlightCount--;
    if (error == null) {
      hasSucceededChunk = true;
    } else if (failure == null || error instanceof UnknownOutcomeException) {
      failure = error instanceof CompletionException ? error.getCause() : error;
    }
    sendChunks(1);
  }
}
