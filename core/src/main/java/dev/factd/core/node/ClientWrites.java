package dev.factd.core.node;

import dev.factd.core.admission.Admission;
import dev.factd.core.admission.RequestQueue;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.root.FlatChange;
import dev.factd.core.root.FlatWrite;
import dev.factd.core.root.PrefixOwnership;
import dev.factd.core.root.WriteCaller;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.CollisionQuery;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Validates and admits the writes of clients, and appends them to the root log. Thread-safe. */
final class ClientWrites {
  // A write costs the node loops about as much as 3 of its changes do.
  private static final int WRITE_COST = 3;
  // The window then holds at most 16 MiB, which is half of the smallest limit of request bytes.
  private static final int BYTES_PER_COST = 128;
  // 16,384 single writes. Under an overload, a light client's write waits for this many.
  private static final int MIN_WINDOW_COST = 65_536;
  // A write takes longer in a larger cluster, about 200 ms on 24 nodes. So the window grows by this
  // for each node, up to 32,768 single writes.
  private static final int WINDOW_COST_PER_NODE = 8192;
  private static final int MAX_WINDOW_COST = 2 * MIN_WINDOW_COST;
  // The records of a batch stay in the cache from their prefetch to their admission.
  private static final int BATCH_COST = 1024;

  private final Member member;
  private final RequestQueue queue;
  private final ClusterCalls calls;
  private final Admission admission;
  private final DefinitionLimits definitionLimits;
  private final MemoryLimits memoryLimits;
  private final StageAdmission stages;
  // Identify the writes that come without an id, which this node may have to send again.
  private final long clientId;
  private final AtomicLong lastSequence = new AtomicLong();

  ClientWrites(Member member, ClusterCalls calls, Admission admission, long clientId) {
    this.member = member;
    this.calls = calls;
    this.admission = admission;
    this.definitionLimits = new DefinitionLimits(member, calls);
    this.memoryLimits = new MemoryLimits(member.getMemoryAdmission(), member.getEvidence());
    this.clientId = clientId;
    this.stages =
        new StageAdmission(member, calls, memoryLimits, this::appendInternalWrite, clientId);
    this.queue =
        new RequestQueue(
            "writes", MIN_WINDOW_COST, this::getWindowCost, member.loop, this::createRequestId);
  }

  private long getWindowCost() {
    return Math.clamp(
        (long) WINDOW_COST_PER_NODE * member.getLayout().getNodesCount(),
        MIN_WINDOW_COST,
        MAX_WINDOW_COST);
  }

  /** {@code precondition} starts once the write is admitted, and must succeed before it is sent. */
  CompletableFuture<WriteResponse> submitWrite(
      WriteRequest request,
      Cancellation cancellation,
      Consumer<List<Change>> stageCheck,
      Supplier<CompletableFuture<?>> precondition) {
    Requests.checkWrite(request);
    PrefixOwnership.checkChanges(member.getEvidence(), request, request.getChangesList());
    LoggedWrite write = FlatChange.encodeWrite(request);
    prefetchRecords(List.of(write));
    StageAdmission.Submitter submitter =
        admitted ->
            precondition
                .get()
                .thenCompose(_ -> checkAndQueueWrite(request, admitted, cancellation));
    if (request.hasStage()) {
      return stages.submitPublication(
          write, memoryLimits.measureWrite(request, write), cancellation, stageCheck, submitter);
    }
    for (Change change : request.getChangesList()) {
      Optional<SystemKeys.StagePart> part = SystemKeys.parseStageKey(change.getPut().getKey());
      if (part.isPresent()) {
        return stages.submitParts(
            part.get().stageId(), write, memoryLimits.measureWrite(request, write), submitter);
      }
    }
    return memoryLimits.runStep(
        memoryLimits.reserveWrite(request, write), () -> submitter.apply(write));
  }

  /** See {@link dev.factd.core.api.NodeApi#writeEvidence}. */
  void submitEvidenceWrites(
      List<WriteRequest> requests,
      Cancellation cancellation,
      Executor executor,
      Consumer<WriteResponses> sink) {
    for (int start = 0, end = 0; start < requests.size(); start = end) {
      long clientId = requests.get(start).getId().getClientId();
      long cost = 0;
      for (;
          end < requests.size()
              && cost < BATCH_COST
              && requests.get(end).getId().getClientId() == clientId;
          end++) {
        cost += computeCost(requests.get(end));
      }
      WriteBatch batch =
          admitBatch(requests.subList(start, end), cost, cancellation, executor, sink);
      try {
        if (!batch.isEmpty()) {
          var _ =
              queue
                  .submitRequest(
                      clientId, cost, cancellation, () -> batch.startWrites(this::appendWrite))
                  .exceptionally(
                      error -> {
                        batch.refuseWrites((RequestException) error);
                        return null;
                      });
        }
      } catch (RequestException e) {
        batch.refuseWrites(e);
      }
    }
  }

  private static long computeCost(WriteRequest request) {
    return (long) WRITE_COST
        + request.getChangesCount()
        + request.getSerializedSize() / BYTES_PER_COST;
  }

  /** Throws OVERLOADED for a client whose backlog would take the room of other clients. */
  private void checkBacklog(long clientId, long cost) {
    queue.checkDelay(clientId, cost);
    if (queue.hasBacklog(clientId)) {
      admission.checkReserve();
    }
  }

  /** {@code requests} have one client, and the total {@code cost}. */
  private WriteBatch admitBatch(
      List<WriteRequest> requests,
      long cost,
      Cancellation cancellation,
      Executor executor,
      Consumer<WriteResponses> sink) {
    int nodeId = member.getConfig().nodeId();
    WriteBatch batch =
        new WriteBatch(nodeId, member.loop, cancellation, this::releaseWrites, executor, sink);
    WriteResponses.Builder refusals = WriteResponses.newBuilder();
    try {
      checkBacklog(requests.getFirst().getId().getClientId(), cost);
    } catch (RequestException e) {
      for (WriteRequest request : requests) {
        refusals.addResponses(WriteBatch.createRefusal(nodeId, request.getId().getSequence(), e));
      }
      sink.accept(refusals.build());
      return batch;
    }
    List<LoggedWrite> writes = requests.stream().map(FlatChange::encodeWrite).toList();
    // In a loop of their own, so that they are adjacent in memory.
    List<FlatWrite> flatWrites = writes.stream().map(FlatWrite::of).toList();
    prefetchRecords(writes);
    for (int index = 0; index < requests.size(); index++) {
      WriteRequest request = requests.get(index);
      long requestBytes = 0;
      try {
        requestBytes = admission.acquireRequest(request);
        Requests.checkWrite(request);
        Requests.require(
            NodeApi.isEvidenceWrite(request), "a change is no put or delete of evidence");
        PrefixOwnership.checkChanges(member.getEvidence(), request, request.getChangesList());
        batch.addWrite(
            flatWrites.get(index),
            requestBytes,
            memoryLimits.reserveWrite(request, writes.get(index)));
      } catch (RequestException e) {
        admission.release(requestBytes);
        refusals.addResponses(WriteBatch.createRefusal(nodeId, request.getId().getSequence(), e));
      }
    }
    if (refusals.getResponsesCount() > 0) {
      sink.accept(refusals.build());
    }
    return batch;
  }

  private void prefetchRecords(List<LoggedWrite> writes) {
    LongList hashes = new LongArrayList(writes.size());
    for (LoggedWrite write : writes) {
      for (int index = 0; index < write.getKeyHashesCount(); index++) {
        hashes.add(write.getKeyHashes(index));
      }
    }
    member.getEvidence().prefetchRecords(hashes);
  }

  private void releaseWrites(long requestBytes, MemorySize growth) {
    admission.release(requestBytes);
    member.getMemoryAdmission().endStep(growth);
  }

  /**
   * The root group does not know first definitions, so the shards check the hashes of redefined
   * keys: before the write, to refuse it, and after it, to detect a concurrent define.
   */
  private CompletableFuture<WriteResponse> checkAndQueueWrite(
      WriteRequest request, LoggedWrite write, Cancellation cancellation) {
    List<Definition> definitions =
        request.getChangesList().stream()
            .filter(Change::hasRedefineFact)
            .map(Change::getRedefineFact)
            .toList();
    if (definitions.isEmpty()) {
      return queueWrite(request, write, cancellation);
    }
    List<String> redefinedKeys = definitions.stream().map(Definition::getKey).toList();
    return definitionLimits
        .checkFunctions(definitions)
        .thenCompose(_ -> findCollisions(redefinedKeys))
        .thenCompose(
            collisions ->
                collisions.isEmpty()
                    ? queueWrite(request, write, cancellation)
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
                      : "key '%s' has the same 62-bit hash as a fact that was defined during the write"
                          .formatted(collisions.getFirst()));
            });
  }

  /** Returns the revision of an empty write, which exceeds that of every acknowledged one. */
  CompletableFuture<Long> createRequestId() {
    return appendInternalWrite(WriteRequest.getDefaultInstance())
        .thenApply(WriteResponse::getRevision);
  }

  /** Logs a write without changes. Unlike an empty one, it does not wait for the backlog. */
  CompletableFuture<WriteResponse> logRevision() {
    return appendInternalWrite(
        WriteRequest.newBuilder()
            .addConditions(Condition.newBuilder().setKey(SystemKeys.PREFIX))
            .build());
  }

  /** Logs a write of this node without a hold. It bypasses the queue and the memory limits. */
  private CompletableFuture<WriteResponse> appendInternalWrite(WriteRequest request) {
    return CompletableFuture.completedFuture(request.toBuilder().setMaxHoldMs(0).build())
        .thenComposeAsync(
            unheld -> appendWrite(FlatChange.encodeWrite(unheld), Cancellation.NONE), member.loop);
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
      WriteRequest request, LoggedWrite write, Cancellation cancellation) {
    long clientId = request.getId().getClientId();
    long cost = computeCost(request);
    checkBacklog(clientId, cost);
    return queue.submitRequest(
        clientId, cost, cancellation, () -> appendWrite(write, cancellation));
  }

  /** Runs on the node loop. */
  private CompletableFuture<WriteResponse> appendWrite(
      LoggedWrite write, Cancellation cancellation) {
    CompletableFuture<WriteResponse> future = new CompletableFuture<>();
    appendWrite(FlatWrite.of(write), WriteCaller.of(future, cancellation));
    return future;
  }

  private void appendWrite(FlatWrite write, WriteCaller caller) {
    member.root.submitWrite(
        write.hasId() ? write : FlatWrite.of(withId(write.toMessage())), caller);
  }

  private LoggedWrite withId(LoggedWrite write) {
    WriteId.Builder id =
        WriteId.newBuilder()
            .setClientId(clientId)
            .setSequence(lastSequence.incrementAndGet())
            .setBaseRevision(member.getEvidence().getRevision());
    return write.toBuilder().setRequest(write.getRequest().toBuilder().setId(id)).build();
  }
}
