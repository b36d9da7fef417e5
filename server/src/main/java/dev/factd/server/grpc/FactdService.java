package dev.factd.server.grpc;

import com.google.protobuf.Message;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.CreateRequestIdRequest;
import dev.factd.protocol.CreateRequestIdResponse;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.GetTopologyRequest;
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
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import dev.factd.server.runtime.ConnectionLoop;
import dev.factd.server.security.AuthorizedNode;
import dev.factd.server.security.Authorizer;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The gRPC API over a node's handlers. Each call runs on its connection's I/O loop. */
final class FactdService extends FactdGrpc.FactdImplBase {
  private final NodeApi node;
  private final ResponseBudget budget = new ResponseBudget();
  private final ResponseBudget unaryBudget = new ResponseBudget();

  FactdService(NodeApi node) {
    this.node = node;
  }

  @Override
  public void write(WriteRequest request, StreamObserver<WriteResponse> observer) {
    pinConnection();
    sendResult(getAuthorizedNode().write(request, getCancellation()), observer);
  }

  @Override
  public void get(GetRequest request, StreamObserver<GetResponse> observer) {
    pinConnection();
    sendReadResult(getAuthorizedNode().getEvidence(request, getCancellation()), observer);
  }

  @Override
  public void define(DefineRequest request, StreamObserver<DefineResponse> observer) {
    sendResult(getAuthorizedNode().define(request, getCancellation()), observer);
  }

  @Override
  public void lookup(LookupRequest request, StreamObserver<LookupResponse> observer) {
    sendReadResult(
        getAuthorizedNode()
            .lookupAll(
                request,
                () ->
                    LookupCollector.lookupAll(
                        node,
                        request,
                        pinConnection().getThreadLoop(),
                        getCancellation(),
                        unaryBudget)),
        observer);
  }

  @Override
  public void explain(ExplainRequest request, StreamObserver<ExplainResponse> observer) {
    sendReadResult(getAuthorizedNode().explain(request, getCancellation()), observer);
  }

  @Override
  public void listFacts(ListFactsRequest request, StreamObserver<ListFactsResponse> observer) {
    sendReadResult(getAuthorizedNode().listFacts(request), observer);
  }

  @Override
  public void waitForRepairs(
      WaitForRepairsRequest request, StreamObserver<RepairProgress> observer) {
    sendReadResult(node.waitForRepairs(request, Context.current()::isCancelled), observer);
  }

  @Override
  public void getRollout(GetRolloutRequest request, StreamObserver<Rollout> observer) {
    sendReadResult(getAuthorizedNode().getRollout(request), observer);
  }

  @Override
  public void listFunctions(
      ListFunctionsRequest request, StreamObserver<ListFunctionsResponse> observer) {
    sendReadResult(node.listFunctions(), observer);
  }

  @Override
  public void listWorkers(
      ListWorkersRequest request, StreamObserver<ListWorkersResponse> observer) {
    sendReadResult(node.listWorkers(), observer);
  }

  @Override
  public void scanFacts(ScanFactsRequest request, StreamObserver<ScanFactsResponse> observer) {
    sendReadResult(getAuthorizedNode().scanFacts(request), observer);
  }

  @Override
  public void scanEvidence(
      ScanEvidenceRequest request, StreamObserver<ScanEvidenceResponse> observer) {
    sendReadResult(getAuthorizedNode().scanEvidence(request, getCancellation()), observer);
  }

  @Override
  public void subscribe(SubscribeRequest request, StreamObserver<SubscribeResponse> observer) {
    sendResult(getAuthorizedNode().subscribe(request), observer);
  }

  @Override
  public void unsubscribe(
      UnsubscribeRequest request, StreamObserver<UnsubscribeResponse> observer) {
    sendResult(getAuthorizedNode().unsubscribe(request), observer);
  }

  @Override
  public void createRequestId(
      CreateRequestIdRequest request, StreamObserver<CreateRequestIdResponse> observer) {
    sendResult(node.createRequestId(), observer);
  }

  @Override
  public void initCluster(
      InitClusterRequest request, StreamObserver<InitClusterResponse> observer) {
    sendResult(getAuthorizedNode().initCluster(request), observer);
  }

  @Override
  public void trustDisks(TrustDisksRequest request, StreamObserver<TrustDisksResponse> observer) {
    sendResult(getAuthorizedNode().trustDisks(request), observer);
  }

  @Override
  public void reserveStop(
      ReserveStopRequest request, StreamObserver<ReserveStopResponse> observer) {
    sendResult(getAuthorizedNode().reserveStop(request), observer);
  }

  @Override
  public void changeMembership(ChangeMembershipRequest request, StreamObserver<Topology> observer) {
    sendResult(getAuthorizedNode().changeMembership(request), observer);
  }

  @Override
  public void getTopology(GetTopologyRequest request, StreamObserver<Topology> observer) {
    sendResult(node.getTopology(), observer);
  }

  @Override
  public void getNodeStatus(GetNodeStatusRequest request, StreamObserver<NodeStatus> observer) {
    sendReadResult(node.getStatus(), observer);
  }

  @Override
  public StreamObserver<WriteRequests> streamWrites(StreamObserver<WriteResponses> observer) {
    Authorizer.Grant grant = AuthorizationInterceptor.GRANT.get();
    Cancellation cancellation = getCancellation();
    ConnectionLoop loop = pinConnection();
    return new ResponseStream<>(
            observer,
            loop,
            budget,
            (WriteRequests requests) -> requests.getIsProbe() ? 0 : requests.getRequestsCount(),
            WriteResponses::getResponsesCount)
        .markRequestsAsChanges()
        .open(
            answerProbes(
                WriteRequests::getIsProbe,
                WriteResponses.getDefaultInstance(),
                sink ->
                    new StatelessSession<>(
                        requests ->
                            submitWrites(
                                new AuthorizedNode(node, grant.getCaller()),
                                requests,
                                cancellation,
                                loop,
                                sink))));
  }

  @Override
  public StreamObserver<LookupRequest> streamLookups(StreamObserver<LookupResponse> observer) {
    AuthorizedNode authorizedNode = getAuthorizedNode();
    Cancellation cancellation = getCancellation();
    var stream =
        new ResponseStream<>(
            observer,
            pinConnection(),
            budget,
            (LookupRequest request) -> request.getIsProbe() ? 0 : request.getKeysCount(),
            LookupResponse::getResultsCount);
    return stream.open(
        answerProbes(
            LookupRequest::getIsProbe,
            LookupResponse.getDefaultInstance(),
            _ ->
                new StatelessSession<>(
                    request -> submitLookup(authorizedNode, request, cancellation, stream))));
  }

  @Override
  public StreamObserver<WorkRequest> work(StreamObserver<WorkResponse> observer) {
    return new ResponseStream<WorkRequest, WorkResponse>(observer, moveConnectionToShards(), budget)
        .markAsPaced()
        .open(
            answerProbes(
                WorkRequest::getIsProbe,
                WorkResponse.getDefaultInstance(),
                getAuthorizedNode()::openWorkSession));
  }

  @Override
  public StreamObserver<ConsumeRequest> consume(StreamObserver<ConsumeResponse> observer) {
    return new ResponseStream<ConsumeRequest, ConsumeResponse>(
            observer, moveConnectionToShards(), budget)
        .markAsPaced()
        .open(
            answerProbes(
                ConsumeRequest::getIsProbe,
                ConsumeResponse.getDefaultInstance(),
                getAuthorizedNode()::openConsumeSession));
  }

  /** Returns a factory whose sessions get only the requests that are no probes. */
  private static <Q, R> Function<Session.Sink<R>, Session<Q>> answerProbes(
      Predicate<Q> isProbe, R emptyResponse, Function<Session.Sink<R>, Session<Q>> sessionFactory) {
    return sink -> {
      Session<Q> session = sessionFactory.apply(sink);
      return new Session<>() {
        @Override
        public void receiveRequest(Q request) {
          if (isProbe.test(request)) {
            sink.sendResponse(emptyResponse);
          } else {
            session.receiveRequest(request);
          }
        }

        @Override
        public void close() {
          session.close();
        }
      };
    };
  }

  private void submitWrites(
      AuthorizedNode authorizedNode,
      WriteRequests requests,
      Cancellation streamCancellation,
      ConnectionLoop loop,
      Session.Sink<WriteResponses> sink) {
    WriteResponses refusals = RefusedWrites.findRefusals(requests, node.getNodeId());
    if (refusals != null) {
      sink.sendResponse(refusals);
      return;
    }
    long deadlineNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(requests.getTimeoutMs()));
    Cancellation cancellation =
        requests.getTimeoutMs() == 0
            ? streamCancellation
            : () -> streamCancellation.isCancelled() || System.nanoTime() - deadlineNanos >= 0;
    if (requests.getRequestsList().stream().allMatch(authorizedNode::isPermittedEvidenceWrite)) {
      node.writeEvidence(requests.getRequestsList(), cancellation, loop, sink::sendResponse);
      return;
    }
    for (WriteRequest request : requests.getRequestsList()) {
      long sequence = request.getId().getSequence();
      var _ =
          authorizedNode
              .write(request, cancellation)
              .whenComplete(
                  (response, failure) -> {
                    WriteResponse.Builder result =
                        failure == null
                            ? response.toBuilder()
                            : WriteResponse.newBuilder().setError(Errors.toDetail(failure));
                    sink.sendResponse(
                        WriteResponses.newBuilder()
                            .addResponses(result.setSequence(sequence).setNodeId(node.getNodeId()))
                            .build());
                  });
    }
  }

  private void submitLookup(
      AuthorizedNode authorizedNode,
      LookupRequest request,
      Cancellation cancellation,
      ResponseStream<?, LookupResponse> stream) {
    if (request.getKeysCount() > Limits.MAX_BATCH_COUNT) {
      stream.fail(LookupCollector.createKeyCountError(request));
    } else if (request.getIsConsistent()) {
      stream.fail(
          new RequestException(
              ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
              "is_consistent needs a single response; call Lookup, not StreamLookups"));
    } else if (request.getDefinitionsCount() > 0) {
      stream.fail(
          new RequestException(
              ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
              "only Lookup accepts definitions, not StreamLookups"));
    } else {
      authorizedNode.lookup(
          request,
          ConnectionLoop.getCurrent().getThreadLoop(),
          cancellation,
          response ->
              stream.sendResponse(stream.isCongested() ? refuseResults(response) : response));
    }
  }

  /** A burst of large values then costs the client retries of some keys, and not its stream. */
  private static LookupResponse refuseResults(LookupResponse response) {
    LookupResponse.Builder refusals = LookupResponse.newBuilder();
    for (LookupResult result : response.getResultsList()) {
      refusals.addResults(
          LookupResult.newBuilder()
              .setId(result.getId())
              .setErrorCode(ErrorCode.ERROR_CODE_OVERLOADED)
              .setMessage("too many unread results"));
    }
    return refusals.build();
  }

  /** Counts the response until the client has read it, and refuses it past the node's budget. */
  private <R extends Message> void sendReadResult(
      CompletableFuture<R> result, StreamObserver<R> observer) {
    ResponseBudget.Reservation reservation = unaryBudget.createReservation();
    var call = (ServerCallStreamObserver<R>) observer;
    call.setOnCloseHandler(reservation::release);
    call.setOnCancelHandler(reservation::release);
    sendResult(
        result.thenApply(
            response -> {
              reservation.addBytes(response.getSerializedSize());
              return response;
            }),
        observer);
  }

  /** Serializes the response on the connection's loop, not on the loop that completed it. */
  private <R> void sendResult(CompletableFuture<R> result, StreamObserver<R> observer) {
    var _ =
        result.whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                observer.onNext(response);
                observer.onCompleted();
              } else {
                observer.onError(Errors.toStatus(failure).asRuntimeException());
              }
            },
            ConnectionLoop.getCurrent());
  }

  private AuthorizedNode getAuthorizedNode() {
    return new AuthorizedNode(node, AuthorizationInterceptor.GRANT.get().getCaller());
  }

  /** gRPC cancels a call's context at its deadline, and when the call or its connection ends. */
  private static Cancellation getCancellation() {
    return Context.current()::isCancelled;
  }

  private static ConnectionLoop pinConnection() {
    ConnectionLoop loop = ConnectionLoop.getCurrent();
    loop.pinToClientThreads();
    return loop;
  }

  private static ConnectionLoop moveConnectionToShards() {
    ConnectionLoop loop = ConnectionLoop.getCurrent();
    loop.moveToShards();
    return loop;
  }

  private record StatelessSession<Q>(Consumer<Q> handler) implements Session<Q> {
    @Override
    public void receiveRequest(Q request) {
      handler.accept(request);
    }

    @Override
    public void close() {}
  }
}
