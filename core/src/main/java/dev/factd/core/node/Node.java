package dev.factd.core.node;

import com.google.protobuf.Message;
import dev.factd.consensus.StateMachine;
import dev.factd.core.admission.Admission;
import dev.factd.core.admission.Handlers;
import dev.factd.core.admission.RequestQueue;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.api.Session;
import dev.factd.core.placement.FeatureLevel;
import dev.factd.core.root.TermHistory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.table.Pages;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.CreateRequestIdRequest;
import dev.factd.protocol.CreateRequestIdResponse;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListFunctionsRequest;
import dev.factd.protocol.ListFunctionsResponse;
import dev.factd.protocol.ListWorkersRequest;
import dev.factd.protocol.ListWorkersResponse;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ReserveStopRequest;
import dev.factd.protocol.ReserveStopResponse;
import dev.factd.protocol.Rollout;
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
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One factd node: validates and admits client requests, and hands them to its replicas. */
public final class Node implements NodeApi {
  // The definitions that may be on their way to the shards. A request adds the cost of a few more.
  private static final int DEFINITION_WINDOW_COUNT = 32_768;
  private static final int DEFINE_OVERHEAD_COUNT = 32;

  private final Member member;
  private final RequestQueue defineQueue;
  private final ClusterCalls calls;
  private final EvidenceReadQueue evidenceReads;
  private final DefinitionLimits definitionLimits;
  private final MemoryLimits memoryLimits;
  private final ClientWrites writes;
  private final ShardWriteMarker shardWrites;
  private final SubscriptionCalls subscriptions;
  private final InspectionCalls inspections;
  private final FunctionCalls functions;
  private final DefiningReads definingReads;
  private final StatusReader statusReader;
  private final Admission admission;

  public Node(NodeConfig config, Environment environment) {
    SplittableRandom random = new SplittableRandom(environment.getRandomSeed());
    long clientId = random.nextLong() | 1;
    this.member = new Member(config, environment, random);
    this.admission =
        new Admission(
            "request bytes", member.getMemoryAdmission().getBudgets()::getMaxRequestBytes);
    this.calls = new ClusterCalls(member);
    this.evidenceReads = new EvidenceReadQueue(member.loop, calls, admission);
    this.definitionLimits = new DefinitionLimits(member, calls);
    this.memoryLimits = new MemoryLimits(member.getMemoryAdmission(), member.getEvidence());
    this.writes = new ClientWrites(member, calls, admission, clientId);
    this.shardWrites = new ShardWriteMarker(member, writes::logRevision);
    this.subscriptions = new SubscriptionCalls(member, calls, writes);
    this.inspections = new InspectionCalls(member, calls);
    this.functions = new FunctionCalls(member, calls);
    this.definingReads =
        new DefiningReads(
            member,
            (request, baseRevision, sink) ->
                lookUpAndDefine(
                    request,
                    // Only these definitions let the leased fact leave a full backlog.
                    definitions ->
                        defineFacts(
                            definitions.setBaseRevision(baseRevision).build(),
                            false,
                            Cancellation.NONE),
                    member.loop,
                    Cancellation.NONE,
                    sink));
    this.statusReader = new StatusReader(member, environment);
    this.defineQueue = new RequestQueue("defines", DEFINITION_WINDOW_COUNT, member.loop, null);
  }

  /** Opens the replicas in the background. Call it once, before any other method. */
  public void start() {
    member.loop.execute(member::start);
    member.loop.execute(shardWrites::checkCommits);
  }

  /** Returns the first revision after the last recovery or restore, or 0. */
  public long getRecoveryEpoch() {
    return member.getRecoveryEpoch();
  }

  public TermHistory getTermHistory() {
    return member.root.getTermHistory();
  }

  /** Hands over this node's leaderships, so that its stop needs no election timeout. */
  public CompletableFuture<Void> prepareToStop() {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    member.loop.execute(() -> member.prepareToStop(completion));
    return completion;
  }

  /** Captures the evidence after a barrier. The caller must close the result. */
  public CompletableFuture<StateMachine.Snapshot> captureRootBackup() {
    return calls.readAfterBarrier(member.root::captureBackup);
  }

  /** Captures a shard if this node leads it. The caller must close the result. */
  public CompletableFuture<StateMachine.Snapshot> captureShardBackup(int shard) {
    ShardReplica replica = member.shards.getReplica(shard);
    if (replica == null) {
      return CompletableFuture.failedFuture(ShardReplica.createNotLeaderError(shard));
    }
    CompletableFuture<StateMachine.Snapshot> future = new CompletableFuture<>();
    replica.runAsConfirmedLeader(
        leader -> future.complete(leader.captureBackup()), future::completeExceptionally);
    return future;
  }

  /** Runs {@code handler}, which may throw a {@link RequestException}, within the memory bound. */
  private <T> CompletableFuture<T> admit(Message request, Supplier<CompletableFuture<T>> handler) {
    long amount;
    try {
      amount = admission.acquireRequest(request);
    } catch (RequestException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Handlers.runHandler(handler, () -> admission.release(amount), result);
    return result;
  }

  @Override
  public long getRestoreRevision() {
    return member.getLayout().getRestoreRevision();
  }

  @Override
  public int getNodeId() {
    return member.getConfig().nodeId();
  }

  @Override
  public CompletableFuture<WriteResponse> write(
      WriteRequest request, Cancellation cancellation, Consumer<List<Change>> stageCheck) {
    return admit(
        request,
        () ->
            writes.submitWrite(
                request, cancellation, stageCheck, () -> functions.checkRequiredWorkers(request)));
  }

  @Override
  public void writeEvidence(
      List<WriteRequest> requests,
      Cancellation cancellation,
      Executor executor,
      Consumer<WriteResponses> sink) {
    writes.submitEvidenceWrites(requests, cancellation, executor, sink);
  }

  @Override
  public CompletableFuture<GetResponse> getEvidence(GetRequest request, Cancellation cancellation) {
    return admit(
        request,
        () -> {
          Requests.checkBatch("keys", request.getKeysCount(), request);
          request.getKeysList().forEach(key -> Requests.checkKey("key", key));
          return evidenceReads.submitRead(
              request.getKeysCount(),
              request.getSerializedSize(),
              cancellation,
              () -> EvidenceReader.getRecords(member.getEvidence(), request));
        });
  }

  @Override
  public CompletableFuture<ScanEvidenceResponse> scanEvidence(
      ScanEvidenceRequest request, Cancellation cancellation) {
    return admit(
        request,
        () -> {
          Requests.checkCursor(request.getCursor());
          Requests.checkPrefix("prefix", request.getPrefix());
          return evidenceReads.submitRead(
              Pages.PAGE_SIZE,
              request.getSerializedSize(),
              cancellation,
              () -> EvidenceReader.scanRecords(member.getEvidence(), request));
        });
  }

  @Override
  public CompletableFuture<DefineResponse> define(
      DefineRequest request, Cancellation cancellation) {
    CompletableFuture<DefineResponse> result = new CompletableFuture<>();
    Handlers.runHandler(
        () -> defineFacts(request, true, cancellation).thenCompose(shardWrites::markWrite),
        () -> {},
        result);
    return result;
  }

  private CompletableFuture<DefineResponse> defineFacts(
      DefineRequest request, boolean checksBacklog, Cancellation cancellation) {
    return admit(
        request,
        () -> {
          Requests.checkBatch("definitions", request.getDefinitionsCount(), request);
          request.getDefinitionsList().forEach(Requests::checkDefinition);
          if (checksBacklog) {
            definitionLimits.checkBacklog(request.getDefinitionsList());
          }
          return memoryLimits.admitDefine(
              request,
              () ->
                  definitionLimits
                      .checkFunctions(request.getDefinitionsList())
                      .thenCompose(
                          _ ->
                              defineQueue.submitRequest(
                                  request.getDefinitionsCount() + DEFINE_OVERHEAD_COUNT,
                                  cancellation,
                                  () -> defineInShards(request))));
        });
  }

  private CompletableFuture<DefineResponse> defineInShards(DefineRequest request) {
    return calls.callOwners(
        request.getDefinitionsList(),
        Definition::getKey,
        part -> {
          // Runs after the barrier, so the table has every revision that a client may know.
          Requests.checkLimit(
              "base_revision", request.getBaseRevision(), member.getEvidence().getRevision());
          return ShardRequest.newBuilder()
              .setDefine(request.toBuilder().clearDefinitions().addAllDefinitions(part));
        });
  }

  @Override
  public void lookup(
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      Consumer<LookupResponse> sink) {
    if (request.getDefinitionsCount() == 0) {
      member.lookups.lookup(request, loop, cancellation, sink);
    } else {
      var _ =
          lookUpAndDefine(
              request,
              definitions -> define(definitions.build(), cancellation),
              loop,
              cancellation,
              sink);
    }
  }

  private CompletableFuture<?> lookUpAndDefine(
      LookupRequest request,
      Function<DefineRequest.Builder, CompletableFuture<?>> definer,
      EventLoop loop,
      Cancellation cancellation,
      Consumer<LookupResponse> sink) {
    DefiningLookup lookup = new DefiningLookup(member, definer, request, loop, cancellation, sink);
    return admit(request, lookup::start)
        .exceptionally(
            error -> {
              lookup.refuseKeys(error);
              return null;
            });
  }

  @Override
  public CompletableFuture<ExplainResponse> explain(
      ExplainRequest request, Cancellation cancellation) {
    return admit(
        request,
        () -> {
          Requests.checkKey("key", request.getKey());
          ShardRequest.Builder call = ShardRequest.newBuilder().setExplain(request);
          return calls
              .callAfterBarrier(
                  () -> member.calls.call(calls.getShard(request.getKey()), call, cancellation))
              .thenApply(ShardReply::getExplain);
        });
  }

  @Override
  public CompletableFuture<ScanFactsResponse> scanFacts(ScanFactsRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkCursor(request.getCursor());
          Requests.checkPrefix("prefix", request.getPrefix());
          return calls.callAfterBarrier(
              () -> FactScans.scanPage(member.calls, member.getShardMap(), request));
        });
  }

  @Override
  public CompletableFuture<ListFactsResponse> listFacts(ListFactsRequest request) {
    return admit(request, () -> inspections.listFacts(request));
  }

  @Override
  public CompletableFuture<RepairProgress> waitForRepairs(
      WaitForRepairsRequest request, Cancellation cancellation) {
    return admit(request, () -> inspections.waitForRepairs(request, cancellation));
  }

  @Override
  public CompletableFuture<Rollout> getRollout(GetRolloutRequest request) {
    return admit(request, () -> functions.getRollout(request));
  }

  @Override
  public CompletableFuture<ListFunctionsResponse> listFunctions() {
    return admit(ListFunctionsRequest.getDefaultInstance(), functions::listFunctions);
  }

  @Override
  public CompletableFuture<ListWorkersResponse> listWorkers() {
    return admit(ListWorkersRequest.getDefaultInstance(), functions::listWorkers);
  }

  @Override
  public CompletableFuture<SubscribeResponse> subscribe(SubscribeRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkKey("name", request.getName());
          Requests.checkPrefix("prefix", request.getPrefix());
          return subscriptions.subscribe(request);
        });
  }

  @Override
  public CompletableFuture<UnsubscribeResponse> unsubscribe(UnsubscribeRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkKey("name", request.getName());
          return subscriptions.unsubscribe(request);
        });
  }

  @Override
  public CompletableFuture<CreateRequestIdResponse> createRequestId() {
    return admit(CreateRequestIdRequest.getDefaultInstance(), writes::createRequestId)
        .thenApply(id -> CreateRequestIdResponse.newBuilder().setRequestId(id).build());
  }

  @Override
  public Session<WorkRequest> openWorkSession(Session.Sink<WorkResponse> sink) {
    return member.health.workers.monitorStream(
        sink,
        monitored ->
            new WorkStream(
                member.shards,
                member.loop,
                member.getMemoryAdmission().getBudgets(),
                definingReads,
                member.getBarrier().getPacing(),
                member::getFeatureLevel,
                monitored));
  }

  @Override
  public Session<ConsumeRequest> openConsumeSession(
      Session.Sink<ConsumeResponse> sink, Consumer<String> prefixCheck) {
    return new ConsumeStream(member.shards, sink, prefixCheck);
  }

  @Override
  public CompletableFuture<Topology> getTopology() {
    return statusReader.getTopology();
  }

  @Override
  public CompletableFuture<InitClusterResponse> initCluster(InitClusterRequest request) {
    return admit(
        request,
        () ->
            CompletableFuture.supplyAsync(
                () -> member.layoutExchange.founding.acceptRequest(request, member.getLayout()),
                member.loop));
  }

  @Override
  public CompletableFuture<TrustDisksResponse> trustDisks(TrustDisksRequest request) {
    return admit(
        request,
        () -> CompletableFuture.supplyAsync(member.diskTrusts::acceptRequest, member.loop));
  }

  @Override
  public CompletableFuture<ReserveStopResponse> reserveStop(ReserveStopRequest request) {
    return admit(request, () -> statusReader.reserveStop(request));
  }

  @Override
  public CompletableFuture<Topology> changeMembership(ChangeMembershipRequest request) {
    return admit(
        request,
        () ->
            calls
                .callAfterBarrier(() -> startMembershipCall(request))
                .thenApplyAsync(_ -> statusReader.buildTopology(), member.loop));
  }

  private CompletableFuture<Void> startMembershipCall(ChangeMembershipRequest request) {
    return CompletableFuture.runAsync(
            () ->
                FeatureLevel.checkCanRaise(
                    member.getLayout(),
                    request.getFeatureLevel(),
                    id -> member.directory.getHeartbeat(id).getMaxFeatureLevel()),
            member.loop)
        .thenCompose(_ -> member.membershipCalls.startCall(request));
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus() {
    return statusReader.getStatus();
  }

  @Override
  public void receiveMessage(int senderId, PeerMessage message) {
    member.router.receiveMessage(senderId, message);
  }
}
