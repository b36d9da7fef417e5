package dev.factd.core.api;

import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.CreateRequestIdResponse;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListFunctionsResponse;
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
import dev.factd.protocol.SystemKeys;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The handlers behind every client interface, as {@code factd.proto} documents them. Any thread may
 * call them, and none blocks. They validate their requests and bound their queues. Every future
 * completes within a bounded time, on an event loop, with a response or a {@link RequestException}.
 */
public interface NodeApi {
  int getNodeId();

  /** See {@code Topology.restore_revision}. */
  long getRestoreRevision();

  default CompletableFuture<WriteResponse> write(WriteRequest request) {
    return write(request, Cancellation.NONE);
  }

  default CompletableFuture<WriteResponse> write(WriteRequest request, Cancellation cancellation) {
    return write(request, cancellation, _ -> {});
  }

  /**
   * Applies a write, which may have a stage.
   *
   * @param stageCheck gets the changes of a valid stage before it is logged, on any thread, and may
   *     throw a {@link RequestException}. No other staged changes can apply.
   */
  CompletableFuture<WriteResponse> write(
      WriteRequest request, Cancellation cancellation, Consumer<List<Change>> stageCheck);

  /**
   * Like {@link #write} for each of {@code requests}, at a fraction of the cost. Each must satisfy
   * {@link #isEvidenceWrite}. {@code sink} gets one response for each, as on StreamWrites, in
   * groups and on any thread. {@code executor} builds the responses of admitted writes.
   */
  void writeEvidence(
      List<WriteRequest> requests,
      Cancellation cancellation,
      Executor executor,
      Consumer<WriteResponses> sink);

  /**
   * Whether {@code request} has changes, all are puts and deletes of evidence, and it is no step of
   * a staged write.
   */
  static boolean isEvidenceWrite(WriteRequest request) {
    for (int index = 0; index < request.getChangesCount(); index++) {
      Change change = request.getChanges(index);
      if (change.hasPut()
          ? change.getPut().getKey().startsWith(SystemKeys.STAGE_PREFIX)
          : !change.hasDeleteEvidence()) {
        return false;
      }
    }
    return request.getChangesCount() > 0 && !request.hasStage();
  }

  default CompletableFuture<GetResponse> getEvidence(GetRequest request) {
    return getEvidence(request, Cancellation.NONE);
  }

  CompletableFuture<GetResponse> getEvidence(GetRequest request, Cancellation cancellation);

  default CompletableFuture<DefineResponse> define(DefineRequest request) {
    return define(request, Cancellation.NONE);
  }

  CompletableFuture<DefineResponse> define(DefineRequest request, Cancellation cancellation);

  /**
   * Gives {@code sink} exactly one result for each key, in one or more responses. An invalid key,
   * an overload or a cancellation gives a REFUSED result. With {@code is_consistent}, this is one
   * attempt of {@code ConsistentLookup}.
   *
   * @param loop the calling thread, which also reads the replicas and calls {@code sink}. The node
   *     keeps state for each distinct loop.
   */
  void lookup(
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      Consumer<LookupResponse> sink);

  default CompletableFuture<ExplainResponse> explain(ExplainRequest request) {
    return explain(request, Cancellation.NONE);
  }

  CompletableFuture<ExplainResponse> explain(ExplainRequest request, Cancellation cancellation);

  CompletableFuture<ScanFactsResponse> scanFacts(ScanFactsRequest request);

  default CompletableFuture<ScanEvidenceResponse> scanEvidence(ScanEvidenceRequest request) {
    return scanEvidence(request, Cancellation.NONE);
  }

  CompletableFuture<ScanEvidenceResponse> scanEvidence(
      ScanEvidenceRequest request, Cancellation cancellation);

  CompletableFuture<ListFactsResponse> listFacts(ListFactsRequest request);

  CompletableFuture<RepairProgress> waitForRepairs(
      WaitForRepairsRequest request, Cancellation cancellation);

  CompletableFuture<Rollout> getRollout(GetRolloutRequest request);

  CompletableFuture<ListFunctionsResponse> listFunctions();

  CompletableFuture<ListWorkersResponse> listWorkers();

  Session<WorkRequest> openWorkSession(Session.Sink<WorkResponse> sink);

  CompletableFuture<SubscribeResponse> subscribe(SubscribeRequest request);

  CompletableFuture<UnsubscribeResponse> unsubscribe(UnsubscribeRequest request);

  CompletableFuture<CreateRequestIdResponse> createRequestId();

  default Session<ConsumeRequest> openConsumeSession(Session.Sink<ConsumeResponse> sink) {
    return openConsumeSession(sink, _ -> {});
  }

  /**
   * Opens the stream of a consumer.
   *
   * @param prefixCheck gets the subscription's prefix before any of its notices is sent, on a shard
   *     loop. It ends the session by throwing a {@link RequestException}.
   */
  Session<ConsumeRequest> openConsumeSession(
      Session.Sink<ConsumeResponse> sink, Consumer<String> prefixCheck);

  /** Fails with UNAVAILABLE until the node has learned the cluster's layout. */
  CompletableFuture<Topology> getTopology();

  CompletableFuture<NodeStatus> getStatus();

  CompletableFuture<InitClusterResponse> initCluster(InitClusterRequest request);

  CompletableFuture<TrustDisksResponse> trustDisks(TrustDisksRequest request);

  CompletableFuture<ReserveStopResponse> reserveStop(ReserveStopRequest request);

  CompletableFuture<Topology> changeMembership(ChangeMembershipRequest request);

  /** Handles a message from another node. A barrier message is fastest from the node loop. */
  void receiveMessage(int senderId, PeerMessage message);
}
