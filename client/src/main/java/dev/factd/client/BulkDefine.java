package dev.factd.client;

import dev.factd.client.internal.Failures;
import dev.factd.client.internal.NodeStream;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends any number of definitions in chunks, a few at a time. Thread-safe. */
final class BulkDefine {
  private static final int MAX_CHUNK_COUNT_IN_FLIGHT = 4;
  private static final int MAX_CHUNK_DEFINITION_COUNT = 8192;

  private final Iterator<Definition> definitions;
  private final Function<DefineRequest, CompletableFuture<DefineResponse>> sender;
  private final CompletableFuture<DefineResponse> future = new CompletableFuture<>();
  private final DefineResponse.Builder total = DefineResponse.newBuilder();
  private int inFlightCount;
  private boolean hasAppliedChunk;
  private @Nullable Throwable failure;

  private BulkDefine(
      List<Definition> definitions,
      Function<DefineRequest, CompletableFuture<DefineResponse>> sender) {
    this.definitions = List.copyOf(definitions).iterator();
    this.sender = sender;
  }

  static CompletableFuture<DefineResponse> defineAll(
      List<Definition> definitions,
      Function<DefineRequest, CompletableFuture<DefineResponse>> sender) {
    for (Definition definition : definitions) {
      PermanentException error = Failures.validateKey(definition.getKey());
      if (error != null) {
        return CompletableFuture.failedFuture(error);
      }
    }
    BulkDefine bulkDefine = new BulkDefine(definitions, sender);
    bulkDefine.sendChunks();
    return bulkDefine.future;
  }

  private synchronized void sendChunks() {
    while (failure == null && definitions.hasNext() && inFlightCount < MAX_CHUNK_COUNT_IN_FLIGHT) {
      inFlightCount++;
      var unused = sender.apply(takeChunk()).whenComplete(this::finishChunk);
    }
    if (inFlightCount > 0) {
      return;
    }
    if (failure == null) {
      future.complete(total.build());
    } else {
      future.completeExceptionally(
          hasAppliedChunk
              ? new UnknownOutcomeException(
                  "only some definitions were applied: " + failure.getMessage())
              : failure);
    }
  }

  private DefineRequest takeChunk() {
    DefineRequest.Builder chunk = DefineRequest.newBuilder();
    int byteCount = 0;
    while (definitions.hasNext()
        && byteCount < NodeStream.TARGET_MESSAGE_BYTES
        && chunk.getDefinitionsCount() < MAX_CHUNK_DEFINITION_COUNT) {
      Definition definition = definitions.next();
      chunk.addDefinitions(definition);
      byteCount += definition.getSerializedSize();
    }
    return chunk.build();
  }

  private synchronized void finishChunk(
      @Nullable DefineResponse response, @Nullable Throwable error) {
    inFlightCount--;
    if (response != null) {
      hasAppliedChunk = true;
      total.setCreatedCount(total.getCreatedCount() + response.getCreatedCount());
      total.addAllConflictingKeys(response.getConflictingKeysList());
    } else if (failure == null || error instanceof UnknownOutcomeException) {
      failure = error;
    }
    sendChunks();
  }
}
