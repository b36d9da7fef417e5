package dev.factd.core.node;

import dev.factd.core.admission.RequestQueue;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.root.FlatChange;
import dev.factd.core.wire.CollisionQuery;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Appends validated client requests to the root log. Thread-safe. */
final class ClientWrites {
  // A write costs the node loops about as much as 16 of its changes do.
  private static final int WRITE_COST = 16;
  private static final int WINDOW_COST = 2048 * WRITE_COST;

  private final Member member;
  private final RequestQueue queue;
  private final ClusterCalls calls;
  private final DefinitionLimits definitionLimits;
  // Identify the writes that come without an id, which this node may have to send again.
  private final long clientId;
  private final AtomicLong lastSequence = new AtomicLong();

  ClientWrites(
      Member member, ClusterCalls calls, DefinitionLimits definitionLimits, long clientId) {
    this.member = member;
    this.calls = calls;
    this.definitionLimits = definitionLimits;
    this.clientId = clientId;
    this.queue = new RequestQueue("writes", WINDOW_COST, member.loop, this::createRequestId);
  }

  /**
   * The root group does not know first definitions, so the shards check the hashes of redefined
   * keys: before the write, to refuse it, and after it, to detect a concurrent define.
   */
  CompletableFuture<WriteResponse> submitWrite(WriteRequest request, Cancellation cancellation) {
    List<Definition> definitions =
        request.getChangesList().stream()
            .filter(Change::hasRedefineFact)
            .map(Change::getRedefineFact)
            .toList();
    if (definitions.isEmpty()) {
      return queueWrite(request, cancellation);
    }
    List<String> redefinedKeys = definitions.stream().map(Definition::getKey).toList();
    return definitionLimits
        .checkFunctions(definitions)
        .thenCompose(_ -> findCollisions(redefinedKeys))
        .thenCompose(
            collisions ->
                collisions.isEmpty()
                    ? queueWrite(request, cancellation)
                        .thenCompose(response -> confirmRedefinitions(redefinedKeys, response))
                    : CompletableFuture.completedFuture(
                        createRefusal(request, collisions.getFirst())));
  }

  private CompletableFuture<List<String>> findCollisions(List<String> factKeys) {
    return calls
        .callOwners(
            factKeys,
            key -> key,
            keys ->
                ShardRequest.newBuilder()
                    .setCollisionQuery(CollisionQuery.newBuilder().addAllKeys(keys)))
        .thenApply(DefineResponse::getConflictingKeysList);
  }

  private static WriteResponse createRefusal(WriteRequest request, String collidingKey) {
    return WriteResponse.newBuilder()
        .setOutcome(WriteOutcome.WRITE_OUTCOME_HASH_COLLISION)
        .setFailedIndex(
            request.getChangesList().stream()
                .map(ChangeKeys::getKey)
                .toList()
                .indexOf(collidingKey))
        .build();
  }

  private CompletableFuture<WriteResponse> confirmRedefinitions(
      List<String> keys, WriteResponse response) {
    if (response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED) {
      return CompletableFuture.completedFuture(response);
    }
    return findCollisions(keys)
        .handle(
            (collisions, error) -> {
              if (error == null && collisions.isEmpty()) {
                return response;
              }
              throw new RequestException(
                  ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN,
                  error != null
                      ? "no shard leader confirmed the redefinition in time"
                      : "key '%s' has the same 64-bit hash as a fact that was defined during the write"
                          .formatted(collisions.getFirst()));
            });
  }

  /** Returns the revision of an empty write, which exceeds that of every acknowledged one. */
  CompletableFuture<Long> createRequestId() {
    return CompletableFuture.completedFuture(WriteRequest.newBuilder().setMaxHoldMs(0).build())
        .thenComposeAsync(
            request -> appendWrite(FlatChange.encodeWrite(request), Cancellation.NONE), member.loop)
        .thenApply(WriteResponse::getRevision);
  }

  /** Returns {@code requestId}, or a new id if it is 0. Completes after a barrier. */
  CompletableFuture<Long> resolveRequestId(long requestId) {
    return calls.callAfterBarrier(
        () -> {
          Requests.checkLimit("request_id", requestId, member.getEvidence().getRevision());
          return requestId == 0 ? createRequestId() : CompletableFuture.completedFuture(requestId);
        });
  }

  private CompletableFuture<WriteResponse> queueWrite(
      WriteRequest request, Cancellation cancellation) {
    LoggedWrite write = FlatChange.encodeWrite(request);
    return queue.submitRequest(
        WRITE_COST + request.getChangesCount(),
        cancellation,
        () -> appendWrite(write, cancellation));
  }

  /** Runs on the node loop. */
  private CompletableFuture<WriteResponse> appendWrite(
      LoggedWrite write, Cancellation cancellation) {
    CompletableFuture<WriteResponse> future = new CompletableFuture<>();
    member.root.submitWrite(withId(write), cancellation, future);
    return future;
  }

  private LoggedWrite withId(LoggedWrite write) {
    if (write.getRequest().hasId()) {
      return write;
    }
    WriteId.Builder id =
        WriteId.newBuilder()
            .setClientId(clientId)
            .setSequence(lastSequence.incrementAndGet())
            .setBaseRevision(member.getEvidence().getRevision());
    return write.toBuilder().setRequest(write.getRequest().toBuilder().setId(id)).build();
  }
}
