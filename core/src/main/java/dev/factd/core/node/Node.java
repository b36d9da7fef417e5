package dev.factd.core.node;

import com.google.protobuf.Message;
import dev.factd.consensus.StateMachine;
import dev.factd.core.api.Environment;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanEvidenceResponse;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Slots;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscribeResponse;
import dev.factd.protocol.Topology;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.UnsubscribeResponse;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One factd node: validates and admits client requests, and hands them to its replicas. */
public final class Node implements NodeApi {
  // Counted for each request beside its encoded size.
  private static final long REQUEST_OVERHEAD_BYTES = 1024;

  private final Member member;
  private final LookupHandler lookups;
  private final Admission admission = new Admission("request bytes", 256 << 20);

  // Identify the writes that come without an id, which this node may have to send again.
  private final long clientId;
  private final AtomicLong lastSequence = new AtomicLong();

  public Node(NodeConfig config, Environment environment) {
    SplittableRandom random = new SplittableRandom(environment.getRandomSeed());
    this.clientId = random.nextLong() | 1;
    this.member = new Member(config, environment, random);
    this.lookups = new LookupHandler(member, member.loop, member.calls);
  }

  /** Opens the replicas in the background. Call it once, before any other method. */
  public void start() {
    member.loop.execute(member::start);
  }

  /** Hands over this node's leaderships, so that its stop needs no election timeout. */
  public CompletableFuture<Void> prepareToStop() {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    member.loop.execute(() -> member.prepareToStop(completion));
    return completion;
  }

  /** Captures the evidence after a barrier. The caller must close the result. */
  public CompletableFuture<StateMachine.Snapshot> captureRootBackup() {
    return readAfterBarrier(member.root::captureBackup);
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
    long amount = request.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    try {
      admission.acquire(amount);
    } catch (RequestException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ =
        CompletableFuture.completedFuture(handler)
            .thenCompose(Supplier::get)
            .whenComplete(
                (response, error) -> {
                  admission.release(amount);
                  if (error == null) {
                    result.complete(response);
                  } else {
                    result.completeExceptionally(
                        error instanceof CompletionException ? error.getCause() : error);
                  }
                });
    return result;
  }

  /** Runs {@code reader} on the node loop after a barrier. */
  private <T> CompletableFuture<T> readAfterBarrier(Supplier<T> reader) {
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
  private <T> CompletableFuture<T> callAfterBarrier(Supplier<CompletableFuture<T>> caller) {
    return readAfterBarrier(() -> caller).thenCompose(Supplier::get);
  }

  private static <T> CompletableFuture<List<T>> awaitAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  private int getShard(String key) {
    return Slots.getShard(key.getBytes(StandardCharsets.UTF_8), member.getShardCount());
  }

  @Override
  public CompletableFuture<WriteResponse> write(WriteRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkWrite(request);
          CompletableFuture<WriteResponse> future = new CompletableFuture<>();
          member.loop.execute(() -> member.root.submitWrite(withId(request), future));
          return future;
        });
  }

  private WriteRequest withId(WriteRequest request) {
    if (request.hasId()) {
      return request;
    }
    WriteId.Builder id =
        WriteId.newBuilder()
            .setClientId(clientId)
            .setSequence(lastSequence.incrementAndGet())
            .setBaseRevision(member.getEvidence().getRevision());
    return request.toBuilder().setId(id).build();
  }

  @Override
  public CompletableFuture<GetResponse> getEvidence(GetRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkBatch("keys", request.getKeysCount(), request);
          request.getKeysList().forEach(key -> Requests.checkKey("key", key));
          return readAfterBarrier(() -> EvidenceReader.getRecords(member.getEvidence(), request));
        });
  }

  @Override
  public CompletableFuture<ScanEvidenceResponse> scanEvidence(ScanEvidenceRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkCursor(request.getCursor());
          return readAfterBarrier(() -> EvidenceReader.scanRecords(member.getEvidence(), request));
        });
  }

  @Override
  public CompletableFuture<DefineResponse> define(DefineRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkBatch("definitions", request.getDefinitionsCount(), request);
          request.getDefinitionsList().forEach(Requests::checkDefinition);
          return callAfterBarrier(() -> defineInShards(request)).thenApply(Node::mergeDefines);
        });
  }

  private CompletableFuture<List<ShardReply>> defineInShards(DefineRequest request) {
    Map<Integer, DefineRequest.Builder> parts = new TreeMap<>();
    for (Definition definition : request.getDefinitionsList()) {
      parts
          .computeIfAbsent(getShard(definition.getKey()), _ -> DefineRequest.newBuilder())
          .addDefinitions(definition);
    }
    return awaitAll(
        parts.entrySet().stream()
            .map(
                part ->
                    member.calls.call(
                        part.getKey(), ShardRequest.newBuilder().setDefine(part.getValue())))
            .toList());
  }

  private static DefineResponse mergeDefines(List<ShardReply> replies) {
    DefineResponse.Builder response = DefineResponse.newBuilder();
    for (ShardReply reply : replies) {
      response
          .setCreatedCount(response.getCreatedCount() + reply.getDefine().getCreatedCount())
          .addAllConflictingKeys(reply.getDefine().getConflictingKeysList());
    }
    return response.build();
  }

  @Override
  public void lookup(LookupRequest request, Executor executor, Consumer<LookupResponse> sink) {
    lookups.lookup(request, executor, sink);
  }

  @Override
  public CompletableFuture<ExplainResponse> explain(ExplainRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkKey("key", request.getKey());
          ShardRequest.Builder call = ShardRequest.newBuilder().setExplain(request);
          return callAfterBarrier(() -> member.calls.call(getShard(request.getKey()), call))
              .thenApply(ShardReply::getExplain);
        });
  }

  @Override
  public CompletableFuture<ScanFactsResponse> scanFacts(ScanFactsRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkCursor(request.getCursor());
          return callAfterBarrier(
                  () -> {
                    Requests.checkLimit("shard", request.getShard(), member.getShardCount() - 1);
                    return member.calls.call(
                        request.getShard(), ShardRequest.newBuilder().setScan(request));
                  })
              .thenApply(ShardReply::getScan);
        });
  }

  @Override
  public CompletableFuture<SubscribeResponse> subscribe(SubscribeRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkKey("name", request.getName());
          Requests.checkPrefix("prefix", request.getPrefix());
          // Shard 0 goes first, so that concurrent requests with different prefixes have one
          // winner.
          ShardRequest call = ShardRequest.newBuilder().setSubscribe(request).build();
          return callAfterBarrier(() -> member.calls.call(0, call.toBuilder()))
              .thenCompose(_ -> callShards(1, call))
              .thenApply(_ -> SubscribeResponse.getDefaultInstance());
        });
  }

  @Override
  public CompletableFuture<UnsubscribeResponse> unsubscribe(UnsubscribeRequest request) {
    return admit(
        request,
        () -> {
          Requests.checkKey("name", request.getName());
          ShardRequest call = ShardRequest.newBuilder().setUnsubscribe(request).build();
          return callAfterBarrier(() -> callShards(0, call))
              .thenApply(_ -> UnsubscribeResponse.getDefaultInstance());
        });
  }

  private CompletableFuture<List<ShardReply>> callShards(int firstShard, ShardRequest request) {
    return awaitAll(
        IntStream.range(firstShard, member.getShardCount())
            .mapToObj(shard -> member.calls.call(shard, request.toBuilder()))
            .toList());
  }

  @Override
  public Session<WorkRequest> openWorkSession(Session.Sink<WorkResponse> sink) {
    return new WorkStream(member.shards, member.loop, sink);
  }

  @Override
  public Session<ConsumeRequest> openConsumeSession(Session.Sink<ConsumeResponse> sink) {
    return new ConsumeStream(member.shards, sink);
  }

  @Override
  public CompletableFuture<Topology> getTopology() {
    CompletableFuture<Topology> future = new CompletableFuture<>();
    member.loop.execute(
        () -> {
          if (member.hasJoined()) {
            future.complete(buildTopology());
          } else {
            future.completeExceptionally(
                new RequestException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE, "the node has not joined its cluster yet"));
          }
        });
    return future;
  }

  @Override
  public CompletableFuture<Topology> changeMembership(ChangeMembershipRequest request) {
    return admit(
        request,
        () ->
            callAfterBarrier(() -> member.membershipCalls.startCall(request))
                .thenApplyAsync(_ -> buildTopology(), member.loop));
  }

  private Topology buildTopology() {
    ClusterLayout layout = member.getLayout();
    Topology.Builder topology =
        Topology.newBuilder()
            .setNodeId(member.getConfig().nodeId())
            .addAllNodes(layout.getNodesList())
            .addAllRootVoters(layout.getVotersList())
            .addAllLeavingNodes(layout.getLeavingNodesList())
            .setIsRebalancing(member.controller.isRebalancing(layout))
            .setRevision(member.getEvidence().getRevision());
    findLeader(LeaderDirectory.ROOT_GROUP, topology::setRootLeader);
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      ShardInfo.Builder info =
          topology
              .addShardsBuilder()
              .addAllReplicas(layout.getShards(shard).getReplicasList())
              .addAllTargetReplicas(layout.getShards(shard).getTargetList());
      findLeader(LeaderDirectory.getGroupId(shard), info::setLeader);
    }
    return topology.build();
  }

  private void findLeader(int groupId, Consumer<Integer> consumer) {
    int leaderId = member.directory.getLeaderId(groupId);
    if (leaderId != LeaderDirectory.NO_LEADER) {
      consumer.accept(leaderId);
    }
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus() {
    return awaitAll(member.shards.getReplicas().stream().map(ShardReplica::getStatus).toList())
        .thenApplyAsync(
            shards -> {
              NodeStatus.Builder status =
                  NodeStatus.newBuilder()
                      .setTopology(buildTopology())
                      .setIsReady(member.isReady())
                      .addAllShards(shards)
                      .setEvidenceCount(member.getEvidence().getRowCount(KeyHash.EVIDENCE));
              member.root.fillStatus(status);
              return status.build();
            },
            member.loop);
  }

  @Override
  public void receiveMessage(int senderId, PeerMessage message) {
    member.receiveMessage(senderId, message);
  }
}
