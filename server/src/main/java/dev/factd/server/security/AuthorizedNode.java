package dev.factd.server.security;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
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
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The calls of a node that a token's limits or the audit log apply to, for gRPC and HTTP alike. A
 * denial fails the result. A scan leaves out what the token may not read.
 */
public record AuthorizedNode(NodeApi node, Caller caller) {
  public CompletableFuture<WriteResponse> write(WriteRequest request, Cancellation cancellation) {
    AuditLog audit = new AuditLog(caller);
    CompletableFuture<WriteResponse> result = submitWrite(request, cancellation, audit);
    // Any other write avoids the cost of a further stage of the future.
    return request.hasStage() || hasAdministrativeChange(request)
        ? audit.logOutcome(result)
        : result;
  }

  private static boolean hasAdministrativeChange(WriteRequest request) {
    for (int index = 0; index < request.getChangesCount(); index++) {
      if (AuditLog.isAdministrative(request.getChanges(index))) {
        return true;
      }
    }
    return false;
  }

  /** Whether {@link NodeApi#writeEvidence} may get {@code request} as it is, without an audit. */
  public boolean isPermittedEvidenceWrite(WriteRequest request) {
    try {
      return NodeApi.isEvidenceWrite(request)
          && !hasAdministrativeChange(request)
          && caller.restrictWrite(request).equals(request);
    } catch (RequestException _) {
      return false;
    }
  }

  public CompletableFuture<DefineResponse> define(
      DefineRequest request, Cancellation cancellation) {
    return callIfPermitted(
        () -> request.getDefinitionsList().forEach(caller::checkDefinition),
        () -> node.define(request, cancellation));
  }

  public CompletableFuture<GetResponse> getEvidence(GetRequest request, Cancellation cancellation) {
    return callIfPermitted(
        () -> request.getKeysList().forEach(caller::checkEvidenceKey),
        () -> node.getEvidence(request, cancellation));
  }

  /** Runs {@code lookup} if all keys and definitions of {@code request} are permitted. */
  public CompletableFuture<LookupResponse> lookupAll(
      LookupRequest request, Supplier<CompletableFuture<LookupResponse>> lookup) {
    return caller.hasAllKeys() && request.getDefinitionsCount() == 0
        ? lookup.get()
        : callIfPermitted(
            () -> {
              request.getKeysList().forEach(caller::checkKey);
              request.getDefinitionsList().forEach(caller::checkDefinition);
            },
            lookup);
  }

  /** Refuses each key by itself, because an SDK puts the keys of several callers into a request. */
  public void lookup(
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      Consumer<LookupResponse> sink) {
    if (caller.hasAllKeys() || request.getKeysList().stream().allMatch(caller::hasKey)) {
      node.lookup(request, loop, cancellation, sink);
      return;
    }
    LookupRequest options = request.toBuilder().clearKeys().build();
    for (int index = 0; index < request.getKeysCount(); index++) {
      String key = request.getKeys(index);
      long id = request.getFirstId() + index;
      if (caller.hasKey(key)) {
        node.lookup(
            options.toBuilder().addKeys(key).setFirstId(id).build(), loop, cancellation, sink);
      } else {
        ErrorDetail denial = caller.createKeyDenial(key).getDetail();
        sink.accept(
            LookupResponse.newBuilder()
                .addResults(
                    LookupResult.newBuilder()
                        .setId(id)
                        .setErrorCode(denial.getCode())
                        .setMessage(denial.getMessage()))
                .build());
      }
    }
  }

  public Session<WorkRequest> openWorkSession(Session.Sink<WorkResponse> sink) {
    return checkRequests(node.openWorkSession(sink), sink, caller::checkWork);
  }

  public Session<ConsumeRequest> openConsumeSession(Session.Sink<ConsumeResponse> sink) {
    return checkRequests(
        node.openConsumeSession(sink, caller::checkSubscriptionPrefix), sink, caller::checkConsume);
  }

  public CompletableFuture<ExplainResponse> explain(
      ExplainRequest request, Cancellation cancellation) {
    return callIfPermitted(
        () -> caller.checkKey(request.getKey()), () -> node.explain(request, cancellation));
  }

  public CompletableFuture<ListFactsResponse> listFacts(ListFactsRequest request) {
    return callIfPermitted(
        () -> caller.checkKey(request.getPrefix()), () -> node.listFacts(request));
  }

  public CompletableFuture<ScanEvidenceResponse> scanEvidence(
      ScanEvidenceRequest request, Cancellation cancellation) {
    return node.scanEvidence(request, cancellation)
        .thenApply(
            page ->
                caller.hasAllKeys()
                    ? page
                    : page.toBuilder()
                        .clearRecords()
                        .addAllRecords(
                            page.getRecordsList().stream()
                                .filter(record -> caller.hasEvidenceKey(record.getKey()))
                                .toList())
                        .build());
  }

  public CompletableFuture<ScanFactsResponse> scanFacts(ScanFactsRequest request) {
    return node.scanFacts(request)
        .thenApply(
            page ->
                caller.hasAllKeys()
                    ? page
                    : page.toBuilder()
                        .clearFacts()
                        .addAllFacts(
                            page.getFactsList().stream()
                                .filter(fact -> caller.hasKey(fact.getDefinition().getKey()))
                                .toList())
                        .build());
  }

  public CompletableFuture<Rollout> getRollout(GetRolloutRequest request) {
    return node.getRollout(request)
        .thenApply(
            rollout ->
                rollout.toBuilder()
                    .clearSamples()
                    .addAllSamples(
                        rollout.getSamplesList().stream()
                            .filter(sample -> caller.hasKey(sample.getKey()))
                            .toList())
                    .build());
  }

  public CompletableFuture<SubscribeResponse> subscribe(SubscribeRequest request) {
    Runnable check =
        () -> {
          caller.checkSubscription(request.getName());
          caller.checkKey(request.getPrefix());
        };
    return AuditLog.logCall(
        caller, request, () -> callIfPermitted(check, () -> node.subscribe(request)));
  }

  public CompletableFuture<UnsubscribeResponse> unsubscribe(UnsubscribeRequest request) {
    Runnable check = () -> caller.checkSubscription(request.getName());
    return AuditLog.logCall(
        caller, request, () -> callIfPermitted(check, () -> node.unsubscribe(request)));
  }

  public CompletableFuture<InitClusterResponse> initCluster(InitClusterRequest request) {
    return AuditLog.logCall(caller, request, () -> node.initCluster(request));
  }

  public CompletableFuture<Topology> changeMembership(ChangeMembershipRequest request) {
    return AuditLog.logCall(caller, request, () -> node.changeMembership(request));
  }

  public CompletableFuture<TrustDisksResponse> trustDisks(TrustDisksRequest request) {
    return AuditLog.logCall(caller, request, () -> node.trustDisks(request));
  }

  public CompletableFuture<ReserveStopResponse> reserveStop(ReserveStopRequest request) {
    return AuditLog.logCall(caller, request, () -> node.reserveStop(request));
  }

  private CompletableFuture<WriteResponse> submitWrite(
      WriteRequest request, Cancellation cancellation, AuditLog audit) {
    WriteRequest restricted;
    try {
      audit.logChanges(request.getChangesList());
      restricted = caller.restrictWrite(request);
    } catch (RequestException denial) {
      return CompletableFuture.failedFuture(denial);
    }
    return node.write(
        restricted,
        cancellation,
        changes -> {
          audit.logChanges(changes);
          caller.checkStagedChanges(changes);
        });
  }

  /** A denied request ends the stream. */
  private static <Q> Session<Q> checkRequests(
      Session<Q> session, Session.Sink<?> sink, Consumer<Q> check) {
    return new Session<>() {
      @Override
      public void receiveRequest(Q request) {
        try {
          check.accept(request);
        } catch (RequestException denial) {
          sink.fail(denial);
          return;
        }
        session.receiveRequest(request);
      }

      @Override
      public void close() {
        session.close();
      }
    };
  }

  private static <R> CompletableFuture<R> callIfPermitted(
      Runnable check, Supplier<CompletableFuture<R>> call) {
    try {
      check.run();
    } catch (RequestException denial) {
      return CompletableFuture.failedFuture(denial);
    }
    return call.get();
  }
}
