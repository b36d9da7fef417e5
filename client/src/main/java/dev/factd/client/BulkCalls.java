package dev.factd.client;

import com.google.common.collect.Lists;
import dev.factd.client.internal.NodeStream;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Splits the calls that take any number of keys into chunks. Thread-safe. */
final class BulkCalls {
  private static final int MAX_IN_FLIGHT_CHUNK_COUNT = 4;
  private static final int MAX_CHUNK_DEFINITION_COUNT = 8192;
  private static final int MAX_CHUNK_LOOKUP_COUNT = 8192;

  private record DefineChunk(DefineRequest request, KeyLocks.LockSet locks) {}

  private final LookupPipeline lookups;
  private final UnaryCalls unaryCalls;
  private final KeyLocks locks;
  private final int inFlightChunkCount;
  private final int chunkLookupCount;

  BulkCalls(LookupPipeline lookups, UnaryCalls unaryCalls, KeyLocks locks, int maxPendingCount) {
    this.locks = locks;
    this.lookups = lookups;
    this.unaryCalls = unaryCalls;
    inFlightChunkCount = Math.min(MAX_IN_FLIGHT_CHUNK_COUNT, maxPendingCount);
    // Half of the limit remains for the client's other lookups.
    chunkLookupCount =
        Math.max(1, Math.min(MAX_CHUNK_LOOKUP_COUNT, maxPendingCount / inFlightChunkCount / 2));
  }

  static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** The timeout applies to each chunk, and the wait time to the whole call. */
  CompletableFuture<List<LookupResult>> lookupAll(
      List<String> keys, LookupOptions options, long timeoutNanos) {
    if (keys.size() <= chunkLookupCount) {
      return lookupChunk(keys, options, true, timeoutNanos);
    }
    long startNanos = System.nanoTime();
    Function<List<String>, CompletableFuture<List<LookupResult>>> sender =
        chunk ->
            lookupChunk(
                chunk, options.subtractWait(System.nanoTime() - startNanos), false, timeoutNanos);
    return new ChunkSender<>(
            Lists.partition(List.copyOf(keys), chunkLookupCount),
            sender,
            chunks -> chunks.stream().flatMap(List::stream).toList(),
            error -> error)
        .sendAll(inFlightChunkCount);
  }

  CompletableFuture<DefineResponse> defineAll(List<Definition> definitions, long timeoutNanos) {
    for (Definition definition : definitions) {
      FactdException error = Failures.validateDefinition(definition);
      if (error == null) {
        error =
            Failures.validateSize(
                "definition", definition.getSerializedSize(), Limits.MAX_REQUEST_BYTES);
      }
      if (error != null) {
        return CompletableFuture.failedFuture(error);
      }
    }
    // Every chunk takes its turn now, so that no later change passes one that is not sent yet.
    List<DefineChunk> chunks = splitDefinitions(definitions).stream().map(this::lockChunk).toList();
    CompletableFuture<DefineResponse> response =
        new ChunkSender<DefineChunk, DefineResponse>(
                chunks,
                chunk -> defineChunk(chunk, chunks.size() == 1, timeoutNanos),
                BulkCalls::mergeResponses,
                error ->
                    new UnknownOutcomeException(
                        "only some definitions were applied: " + error.getMessage()))
            .sendAll(inFlightChunkCount);
    var unused =
        response.whenComplete((result, error) -> chunks.forEach(chunk -> chunk.locks().release()));
    // The caller may cancel the copy, which must not release the locks of chunks in flight.
    CompletableFuture<DefineResponse> copy = new CompletableFuture<>();
    WriteBuffer.propagateResult(response, copy);
    return copy;
  }

  private DefineChunk lockChunk(DefineRequest request) {
    List<String> keys = Lists.transform(request.getDefinitionsList(), Definition::getKey);
    return new DefineChunk(request, locks.requestExclusiveLocks(KeyKind.KEY_KIND_FACT, keys));
  }

  private CompletableFuture<List<LookupResult>> lookupChunk(
      List<String> keys, LookupOptions options, boolean isSheddable, long timeoutNanos) {
    return collectResults(
        keys.stream()
            .map(key -> lookups.queueLookup(key, options, isSheddable, timeoutNanos))
            .toList());
  }

  private CompletableFuture<DefineResponse> defineChunk(
      DefineChunk chunk, boolean isSheddable, long timeoutNanos) {
    return unaryCalls.submitOrderedChange(
        FactdGrpc.getGetMethod(),
        GetRequest.getDefaultInstance(),
        FactdGrpc.getDefineMethod(),
        chunk.request(),
        base -> chunk.request().toBuilder().setBaseRevision(base.getRevision()).build(),
        chunk.locks(),
        isSheddable,
        timeoutNanos);
  }

  private static List<DefineRequest> splitDefinitions(List<Definition> definitions) {
    List<DefineRequest> chunks = new ArrayList<>();
    DefineRequest.Builder chunk = DefineRequest.newBuilder();
    int byteCount = 0;
    for (Definition definition : definitions) {
      chunk.addDefinitions(definition);
      byteCount += definition.getSerializedSize();
      if (byteCount >= NodeStream.TARGET_MESSAGE_BYTES
          || chunk.getDefinitionsCount() == MAX_CHUNK_DEFINITION_COUNT) {
        chunks.add(chunk.build());
        chunk.clear();
        byteCount = 0;
      }
    }
    if (chunk.getDefinitionsCount() > 0) {
      chunks.add(chunk.build());
    }
    return chunks;
  }

  private static DefineResponse mergeResponses(List<DefineResponse> responses) {
    DefineResponse.Builder total = DefineResponse.newBuilder();
    for (DefineResponse response : responses) {
      total.setCreatedCount(total.getCreatedCount() + response.getCreatedCount());
      total.addAllConflictingKeys(response.getConflictingKeysList());
    }
    return total.build();
  }
}
