package dev.factd.client;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Timers;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.Condition;
import dev.factd.protocol.CreateRequestIdRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.FunctionInfo;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.Limits;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListFunctionsRequest;
import dev.factd.protocol.ListFunctionsResponse;
import dev.factd.protocol.ListWorkersRequest;
import dev.factd.protocol.ListWorkersResponse;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Put;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ReserveStopRequest;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.RolloutState;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanEvidenceResponse;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscribeResponse;
import dev.factd.protocol.Topology;
import dev.factd.protocol.TrustDisksRequest;
import dev.factd.protocol.TrustDisksResponse;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.UnsubscribeResponse;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WorkerInfo;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import io.grpc.MethodDescriptor;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * The asynchronous calls of a {@link FactdClient}. Thread-safe. A future fails with a {@link
 * FactdException}. It completes on the client's I/O thread, so its callbacks must not block.
 */
public final class AsyncFactdClient {
  // Below the delay after which a read is hedged.
  private static final int REPAIR_POLL_WAIT_MILLIS = 20;
  private static final Duration ROLLOUT_POLL_INTERVAL = Duration.ofMillis(50);

  private final Cluster cluster;
  private final KeyLocks locks;
  private final LookupPipeline lookups;
  private final WriteBuffer writes;
  private final UnaryCalls unaryCalls;
  private final BulkCalls bulkCalls;
  private final DefiningLookups definingLookups;
  private final boolean isPinned;
  private final long timeoutNanos;

  AsyncFactdClient(Cluster cluster, ClientOptions options) {
    this.cluster = cluster;
    locks = new KeyLocks();
    Pipeline.Context context =
        new Pipeline.Context(
            cluster, new RetryBudget(System.nanoTime()), locks, options.maxPendingCount());
    AbandonedWrites abandonedWrites = new AbandonedWrites();
    WritePipeline writePipeline = new WritePipeline(context, abandonedWrites);
    lookups = new LookupPipeline(context);
    writes = new WriteBuffer(writePipeline, options.maxPendingCount());
    unaryCalls = new UnaryCalls(context, abandonedWrites);
    bulkCalls = new BulkCalls(lookups, unaryCalls, locks, options.maxPendingCount());
    definingLookups = new DefiningLookups(lookups, unaryCalls, locks);
    isPinned = options.isPinned();
    timeoutNanos = options.timeout().toNanos();
    cluster.execute(lookups::start);
    cluster.execute(writePipeline::start);
    cluster.execute(unaryCalls::start);
  }

  AsyncFactdClient(AsyncFactdClient client, Duration timeout) {
    cluster = client.cluster;
    locks = client.locks;
    lookups = client.lookups;
    writes = client.writes;
    unaryCalls = client.unaryCalls;
    bulkCalls = client.bulkCalls;
    definingLookups = client.definingLookups;
    isPinned = client.isPinned;
    timeoutNanos = timeout.toNanos();
  }

  /**
   * Applies the changes atomically if the conditions hold. The outcome is APPLIED or
   * CONDITION_FAILED. The client sets the id.
   */
  public CompletableFuture<WriteResponse> write(WriteRequest request) {
    return writes.submitWrite(request, false, timeoutNanos);
  }

  /** Like {@link #write}, for a thread that waits for the result. */
  CompletableFuture<WriteResponse> startBlockingWrite(WriteRequest request) {
    return writes.submitWrite(request, true, timeoutNanos);
  }

  /** Completes when the earlier writes that change or test a key of {@code request} have ended. */
  CompletableFuture<Void> finishEarlierWrites(WriteRequest request) {
    Set<String> keys = new HashSet<>(Lists.transform(request.getChangesList(), ChangeKeys::getKey));
    request.getConditionsList().forEach(condition -> keys.add(condition.getKey()));
    CompletableFuture<Void> completion = writes.finishWrites(keys);
    return Timers.completeAtTimeout(completion, Duration.ofNanos(timeoutNanos))
        .thenRun(
            () -> {
              if (!completion.isDone()) {
                throw new RetryableException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "timed out; the call waited for an earlier write of this client to the same key");
              }
            });
  }

  /** Stores an evidence record. */
  public CompletableFuture<WriteResponse> put(String key, ByteString value) {
    return writeChange(createPut(key, value));
  }

  /**
   * Stores an evidence record that is deleted after {@code ttl}, unless it is written again.
   * Repeating the value renews it, and makes no fact stale.
   *
   * @throws IllegalArgumentException unless {@code ttl} is between 1 ms and about 24 days
   */
  public CompletableFuture<WriteResponse> put(String key, ByteString value, Duration ttl) {
    return writeChange(createPut(key, value, ttl));
  }

  /** Stores evidence records atomically. */
  public CompletableFuture<WriteResponse> putAll(Map<String, ByteString> values) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    values.forEach((key, value) -> request.addChanges(createPut(key, value)));
    return write(request.build());
  }

  /**
   * Stores a record if its version is {@code expectedVersion}, where 0 means absent. Otherwise the
   * outcome is CONDITION_FAILED.
   */
  public CompletableFuture<WriteResponse> compareAndSet(
      String key, long expectedVersion, ByteString value) {
    return write(createCompareAndSet(key, expectedVersion, value));
  }

  /** Deletes an evidence record. */
  public CompletableFuture<WriteResponse> delete(String key) {
    return writeChange(Change.newBuilder().setDeleteEvidence(key));
  }

  /** Replaces or creates a definition. The fact and its dependents become stale. */
  public CompletableFuture<WriteResponse> redefine(Definition definition) {
    return writeChange(Change.newBuilder().setRedefineFact(definition));
  }

  /** Runs the fact's function again although its inputs are unchanged. */
  public CompletableFuture<WriteResponse> invalidate(String key) {
    return writeChange(Change.newBuilder().setInvalidateFact(key));
  }

  /** Deletes a fact and its definition. */
  public CompletableFuture<WriteResponse> deleteFact(String key) {
    return writeChange(Change.newBuilder().setDeleteFact(key));
  }

  /** Makes the function's facts stale. Only workers with this version repair them. */
  public CompletableFuture<WriteResponse> setFunctionVersion(String function, int version) {
    return writeChange(
        Change.newBuilder()
            .setSetFunctionVersion(
                FunctionVersion.newBuilder().setFunction(function).setVersion(version)));
  }

  /** Like {@link #setFunctionVersion}, but refused unless a connected worker has that version. */
  public CompletableFuture<WriteResponse> deployFunctionVersion(String function, int version) {
    return writeChange(
        Change.newBuilder()
            .setSetFunctionVersion(
                FunctionVersion.newBuilder()
                    .setFunction(function)
                    .setVersion(version)
                    .setRequireWorker(true)));
  }

  /**
   * Starts to move {@code percent} of the function's facts to {@code version}, a few at a time, or
   * changes the percentage of that rollout. It is refused unless a connected worker has the
   * version.
   */
  public CompletableFuture<WriteResponse> startRollout(
      String function, int version, double percent) {
    return changeRollout(
        RolloutChange.newBuilder()
            .setFunction(function)
            .setVersion(version)
            .setPercent(percent)
            .setRequireWorker(true)
            .build());
  }

  /** Moves no further fact of the function's rollout. */
  public CompletableFuture<WriteResponse> pauseRollout(String function) {
    return changeRollout(function, RolloutAction.ROLLOUT_ACTION_PAUSE);
  }

  /** Continues a paused rollout, and accepts its failures so far. */
  public CompletableFuture<WriteResponse> resumeRollout(String function) {
    return changeRollout(function, RolloutAction.ROLLOUT_ACTION_RESUME);
  }

  /**
   * Returns the moved facts to the previous version. A wait for the revision covers their repairs.
   */
  public CompletableFuture<WriteResponse> abortRollout(String function) {
    return changeRollout(function, RolloutAction.ROLLOUT_ACTION_ABORT);
  }

  private CompletableFuture<WriteResponse> changeRollout(String function, RolloutAction action) {
    return changeRollout(
        RolloutChange.newBuilder().setFunction(function).setAction(action).build());
  }

  /** Starts or changes a rollout with any options. */
  public CompletableFuture<WriteResponse> changeRollout(RolloutChange change) {
    return writeChange(Change.newBuilder().setChangeRollout(change));
  }

  /** Reads the function's last rollout. Its state is NONE if there is none. */
  public CompletableFuture<Rollout> getRollout(String function) {
    return getRollout(GetRolloutRequest.newBuilder().setFunction(function).build());
  }

  /** Reads a function's last rollout with any options. */
  public CompletableFuture<Rollout> getRollout(GetRolloutRequest request) {
    return submitRead(FactdGrpc.getGetRolloutMethod(), List.of(request.getFunction()), request);
  }

  /**
   * Completes when the function's rollout is not RUNNING, or else with its state at {@code
   * timeout}.
   */
  public CompletableFuture<Rollout> waitForRollout(String function, Duration timeout) {
    return new Poller<>(
            () -> getRollout(function),
            rollout -> rollout.getState() != RolloutState.ROLLOUT_STATE_RUNNING,
            ROLLOUT_POLL_INTERVAL,
            timeout)
        .start();
  }

  /** Lists the functions that have a worker or a stale fact, or whose version was ever set. */
  public CompletableFuture<List<FunctionInfo>> listFunctions() {
    return submitRead(
            FactdGrpc.getListFunctionsMethod(),
            List.of(),
            ListFunctionsRequest.getDefaultInstance())
        .thenApply(ListFunctionsResponse::getFunctionsList);
  }

  /** Lists the connected workers. */
  public CompletableFuture<List<WorkerInfo>> listWorkers() {
    return submitRead(
            FactdGrpc.getListWorkersMethod(), List.of(), ListWorkersRequest.getDefaultInstance())
        .thenApply(ListWorkersResponse::getWorkersList);
  }

  /** Limits how long churn coalescing holds writes to keys with a prefix. */
  public CompletableFuture<WriteResponse> setHoldPolicy(String prefix, Duration maxHold) {
    return writeChange(
        Change.newBuilder()
            .setSetHoldPolicy(
                HoldPolicy.newBuilder()
                    .setPrefix(prefix)
                    .setMaxHoldMs(Math.toIntExact(maxHold.toMillis()))));
  }

  /** Removes the hold policy of exactly this prefix. */
  public CompletableFuture<WriteResponse> removeHoldPolicy(String prefix) {
    return writeChange(
        Change.newBuilder().setSetHoldPolicy(HoldPolicy.newBuilder().setPrefix(prefix)));
  }

  /** Reads an evidence record. Its version is 0 if it does not exist. */
  public CompletableFuture<EvidenceRecord> get(String key) {
    return getAll(List.of(key)).thenApply(response -> response.getRecords(0));
  }

  /** Reads evidence records at one revision. */
  public CompletableFuture<GetResponse> getAll(List<String> keys) {
    return submitRead(
        FactdGrpc.getGetMethod(), keys, GetRequest.newBuilder().addAllKeys(keys).build());
  }

  /** Defines a fact that has no definition. The response lists a key that has a different one. */
  public CompletableFuture<DefineResponse> define(Definition definition) {
    return defineAll(List.of(definition));
  }

  /**
   * Defines any number of facts, not atomically. The timeout applies to each chunk, and repeating
   * the call is safe. {@code created_count} omits facts that a retried attempt created.
   */
  public CompletableFuture<DefineResponse> defineAll(List<Definition> definitions) {
    return bulkCalls.defineAll(definitions, timeoutNanos);
  }

  /** Looks up a fact. The status is VALID, STALE, FAILED or NOT_FOUND. */
  public CompletableFuture<LookupResult> lookup(String key) {
    return lookup(key, LookupOptions.DEFAULT);
  }

  /** Looks up a fact, with a wait time or its stale value. */
  public CompletableFuture<LookupResult> lookup(String key, LookupOptions options) {
    return lookups.submitLookup(key, options, true, timeoutNanos);
  }

  /**
   * Looks up any number of facts independently, and returns the results in the order of the keys.
   * The timeout applies to each chunk of keys.
   */
  public CompletableFuture<List<LookupResult>> lookupAll(List<String> keys) {
    return lookupAll(keys, LookupOptions.DEFAULT);
  }

  /** Looks up facts independently, with a wait time or their stale values. */
  public CompletableFuture<List<LookupResult>> lookupAll(List<String> keys, LookupOptions options) {
    return bulkCalls.lookupAll(keys, options, timeoutNanos);
  }

  /** Looks up at most 16,384 facts. All VALID results hold at the response's revision. */
  public CompletableFuture<LookupResponse> lookupConsistent(
      List<String> keys, LookupOptions options) {
    PermanentException error = Failures.validateKeys(keys);
    if (error != null) {
      return CompletableFuture.failedFuture(error);
    }
    LookupRequest request = options.createRequest().addAllKeys(keys).setIsConsistent(true).build();
    long startNanos = System.nanoTime();
    return unaryCalls.submitRead(
        FactdGrpc.getLookupMethod(),
        request,
        first ->
            first.toBuilder()
                .setWaitMs(options.subtractWait(System.nanoTime() - startNanos).waitMillis())
                .build(),
        LongMath.saturatedAdd(timeoutNanos, TimeUnit.MILLISECONDS.toNanos(options.waitMillis())));
  }

  /**
   * Looks up a fact. If it is undefined and define on read is enabled for its key, it gets {@code
   * definition}. It is ordered like {@link #define}, and its outcome can be unknown.
   */
  public CompletableFuture<LookupResult> lookupOrDefine(
      Definition definition, LookupOptions options) {
    return definingLookups.submitLookup(definition, options, timeoutNanos);
  }

  /** Returns what a fact was computed from, why it is stale, and what its repair waits for. */
  public CompletableFuture<ExplainResponse> explain(String key) {
    return submitRead(
        FactdGrpc.getExplainMethod(),
        List.of(key),
        ExplainRequest.newBuilder().setKey(key).build());
  }

  /** Creates a durable subscription to facts with a key prefix, unless it exists. */
  public CompletableFuture<SubscribeResponse> subscribe(String name, String prefix) {
    return subscribe(SubscribeRequest.newBuilder().setName(name).setPrefix(prefix).build());
  }

  /**
   * Creates a durable subscription with any options, unless it exists. The client sets the request
   * id.
   */
  public CompletableFuture<SubscribeResponse> subscribe(SubscribeRequest request) {
    return changeSubscription(
        FactdGrpc.getSubscribeMethod(),
        request.getName(),
        request,
        id -> request.toBuilder().setRequestId(id).build());
  }

  /** Returns one page of the facts that match the request, with their groups. */
  public CompletableFuture<ListFactsResponse> listFactsPage(ListFactsRequest request) {
    return submitRead(FactdGrpc.getListFactsMethod(), List.of(), request);
  }

  /**
   * Completes when the dependents of a write are repaired or FAILED, or else with the progress at
   * {@code timeout}. The client sets {@code wait_ms}.
   */
  public CompletableFuture<RepairProgress> waitForRepairs(
      WaitForRepairsRequest request, Duration timeout) {
    WaitForRepairsRequest.Builder poll = request.toBuilder().setWaitMs(REPAIR_POLL_WAIT_MILLIS);
    return new Poller<>(
            () -> {
              WaitForRepairsRequest next = poll.build();
              poll.setIsContinuation(true);
              return submitRead(FactdGrpc.getWaitForRepairsMethod(), List.of(), next);
            },
            RepairProgress::getIsDone,
            Duration.ZERO,
            timeout)
        .start();
  }

  /** Deletes a subscription and its backlog. */
  public CompletableFuture<UnsubscribeResponse> unsubscribe(String name) {
    UnsubscribeRequest request = UnsubscribeRequest.newBuilder().setName(name).build();
    return changeSubscription(
        FactdGrpc.getUnsubscribeMethod(),
        request.getName(),
        request,
        id -> request.toBuilder().setRequestId(id).build());
  }

  private <Q extends Message, R> CompletableFuture<R> changeSubscription(
      MethodDescriptor<Q, R> method, String name, Q request, LongFunction<Q> requestFactory) {
    return unaryCalls.submitOrderedChange(
        FactdGrpc.getCreateRequestIdMethod(),
        CreateRequestIdRequest.getDefaultInstance(),
        method,
        request,
        response -> requestFactory.apply(response.getRequestId()),
        locks.requestExclusiveLocks(null, List.of(name)),
        true,
        timeoutNanos);
  }

  /**
   * Founds a cluster on its founding nodes, which must all run and be empty. Returns those nodes,
   * before they are ready.
   */
  public CompletableFuture<InitClusterResponse> initCluster() {
    InitClusterRequest request =
        InitClusterRequest.newBuilder().setRequestId(new SecureRandom().nextLong() | 1).build();
    // A change would wait for a topology, which does not exist yet. The id makes retries safe.
    return unaryCalls.submitRead(FactdGrpc.getInitClusterMethod(), request, timeoutNanos);
  }

  /**
   * Lets the running nodes continue without those that are down. Like {@code --trust-disk}, it
   * loses acknowledged writes if a disk is an old copy. Returns before the groups serve.
   */
  public CompletableFuture<TrustDisksResponse> trustDisks() {
    // A change would wait for a topology, which a waiting cluster may not have.
    return unaryCalls.submitRead(
        FactdGrpc.getTrustDisksMethod(), TrustDisksRequest.getDefaultInstance(), timeoutNanos);
  }

  /** Adds a node, or changes its labels. Replicas move to it in the background. */
  public CompletableFuture<Topology> addNode(NodeInfo node) {
    return changeMembership(ChangeMembershipRequest.newBuilder().setAdd(node));
  }

  /** Starts to move a node's replicas away. It then leaves the topology, for ever. */
  public CompletableFuture<Topology> removeNode(int nodeId) {
    return changeMembership(ChangeMembershipRequest.newBuilder().setRemove(nodeId));
  }

  /** Starts to split shards until there are at least {@code shardCount}. Shards never merge. */
  public CompletableFuture<Topology> splitShards(int shardCount) {
    return changeMembership(ChangeMembershipRequest.newBuilder().setShardCount(shardCount));
  }

  /** Starts to raise the replica count, or keeps it. It then no longer rises by itself. */
  public CompletableFuture<Topology> setReplicaCount(int replicaCount) {
    return changeMembership(ChangeMembershipRequest.newBuilder().setReplicaCount(replicaCount));
  }

  /**
   * Raises the feature level for ever, if every node runs a release that supports {@code level}.
   */
  public CompletableFuture<Topology> raiseFeatureLevel(int level) {
    return changeMembership(ChangeMembershipRequest.newBuilder().setFeatureLevel(level));
  }

  /** Adds {@code newNode} and starts to remove {@code oldNodeId}, atomically. */
  public CompletableFuture<Topology> replaceNode(int oldNodeId, NodeInfo newNode) {
    return changeMembership(
        ChangeMembershipRequest.newBuilder().setRemove(oldNodeId).setAdd(newNode));
  }

  private CompletableFuture<Topology> changeMembership(ChangeMembershipRequest.Builder request) {
    return unaryCalls.submitChange(
        FactdGrpc.getChangeMembershipMethod(), request.build(), timeoutNanos);
  }

  /** Reads the topology from one node. */
  public CompletableFuture<Topology> getTopology() {
    return unaryCalls.submitRead(
        FactdGrpc.getGetTopologyMethod(), GetTopologyRequest.getDefaultInstance(), timeoutNanos);
  }

  /** Reads the status of one node: the pinned one, or else any. */
  public CompletableFuture<NodeStatus> getNodeStatus() {
    return unaryCalls.submitRead(
        FactdGrpc.getGetNodeStatusMethod(),
        GetNodeStatusRequest.getDefaultInstance(),
        timeoutNanos);
  }

  /**
   * Reads the status of every node, with one attempt of at most 2 s each. A pinned client reports
   * only its node.
   */
  public CompletableFuture<List<NodeReport>> getNodeStatuses() {
    return NodeReports.readReports(cluster, isPinned, getNodeStatus(), timeoutNanos);
  }

  /**
   * Sets or releases {@code is_stop_reserved} in the status of a node from {@link
   * #getNodeStatuses}, with one attempt.
   */
  public CompletableFuture<Void> reserveStop(NodeInfo node, ReserveStopRequest request) {
    return NodeReports.reserveStop(cluster, node, request, timeoutNanos);
  }

  /** Reads one page of a shard's facts. */
  public CompletableFuture<ScanFactsResponse> scanFacts(ScanFactsRequest request) {
    return unaryCalls.submitRead(FactdGrpc.getScanFactsMethod(), request, timeoutNanos);
  }

  /** Reads one page of evidence records. */
  public CompletableFuture<ScanEvidenceResponse> scanEvidence(ScanEvidenceRequest request) {
    return unaryCalls.submitRead(FactdGrpc.getScanEvidenceMethod(), request, timeoutNanos);
  }

  /** See {@link Publisher#publish}. */
  CompletableFuture<WriteResponse> publish(Change.Builder put) {
    WriteRequest request = WriteRequest.newBuilder().addChanges(put).build();
    return writes.publishValue(put.getPut().getKey(), request, timeoutNanos);
  }

  private <Q extends Message, R> CompletableFuture<R> submitRead(
      MethodDescriptor<Q, R> method, List<String> keys, Q request) {
    PermanentException error = Failures.validateKeys(keys);
    return error != null
        ? CompletableFuture.failedFuture(error)
        : unaryCalls.submitRead(method, request, timeoutNanos);
  }

  private CompletableFuture<WriteResponse> writeChange(Change.Builder change) {
    return write(WriteRequest.newBuilder().addChanges(change).build());
  }

  static WriteRequest createCompareAndSet(String key, long expectedVersion, ByteString value) {
    return WriteRequest.newBuilder()
        .addChanges(createPut(key, value))
        .addConditions(Condition.newBuilder().setKey(key).setVersion(expectedVersion))
        .build();
  }

  static Change.Builder createPut(String key, ByteString value) {
    return Change.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(value));
  }

  static Change.Builder createPut(String key, ByteString value, Duration ttl) {
    Preconditions.checkArgument(
        ttl.compareTo(Duration.ofMillis(1)) >= 0
            && ttl.compareTo(Duration.ofMillis(Limits.MAX_TTL_MILLIS)) <= 0,
        "ttl must be between 1 and %s ms, got %s",
        Limits.MAX_TTL_MILLIS,
        ttl);
    Change.Builder change = createPut(key, value);
    change.getPutBuilder().setTtlMs((int) ttl.toMillis());
    return change;
  }
}
