package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Invariant.LOOKUP_IS_CONSISTENT;
import static dev.factd.simulation.runtime.Invariant.REQUEST_IS_ANSWERED;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.lookup.ConsistentLookup;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.runtime.Scheduler;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Carries unary calls to nodes. Requests are delayed, and responses are delayed or lost. */
public final class ClientTransport {
  private static final Set<ErrorCode> RETRYABLE_CODES =
      Set.of(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          ErrorCode.ERROR_CODE_OVERLOADED,
          ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private int unfinishedCallCount;

  public ClientTransport(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
  }

  /** Returns whether every retried call has its response, and no request is in flight. */
  public boolean isIdle() {
    return unfinishedCallCount == 0;
  }

  /** Makes one attempt. {@code onResponse} is not called after an error or a lost response. */
  public <R> void sendCall(
      int nodeId, Function<NodeApi, CompletableFuture<R>> call, Consumer<R> onResponse) {
    sendRequest(
        nodeId,
        node -> {
          // The callback handles the error, so the returned future is not needed.
          var _ =
              call.apply(node.getRecordingApi())
                  .whenComplete(
                      (response, error) ->
                          sendReply(
                              error == null
                                  ? () -> onResponse.accept(response)
                                  : () -> checkRetryable(error)));
        });
  }

  /** Repeats a call on random nodes until it has a response. Earlier attempts stay in flight. */
  public <R> void retryCall(Function<NodeApi, CompletableFuture<R>> call, Consumer<R> onResponse) {
    unfinishedCallCount++;
    new RetriedCall<>(call, onResponse).sendAttempt();
  }

  /** Makes one attempt, and passes each key with its result to {@code onResult}. */
  public void sendLookup(
      int nodeId, LookupRequest request, BiConsumer<String, LookupResult> onResult) {
    Consumer<LookupResult> resultConsumer =
        result ->
            onResult.accept(request.getKeys((int) (result.getId() - request.getFirstId())), result);
    sendRequest(
        nodeId,
        node ->
            node.getRecordingApi()
                .lookup(
                    request,
                    node.getConnectionLoop(),
                    Cancellation.NONE,
                    response ->
                        sendReply(() -> response.getResultsList().forEach(resultConsumer))));
  }

  /** Returns the response of a consistent lookup, unless the request is lost. */
  public CompletableFuture<LookupResponse> sendConsistentLookup(int nodeId, LookupRequest request) {
    CompletableFuture<LookupResponse> result = new CompletableFuture<>();
    sendCall(
        nodeId,
        api -> {
          EventLoop loop = cluster.getNode(nodeId).getConnectionLoop();
          return ConsistentLookup.lookup(
              request, loop, attempt -> collectResults(api, loop, attempt));
        },
        response -> {
          LOOKUP_IS_CONSISTENT.check(
              response.getResultsList().stream()
                  .filter(each -> each.getStatus() == FactStatus.FACT_STATUS_VALID)
                  .allMatch(
                      each ->
                          each.hasValidFromRevision()
                              && each.getValidFromRevision() <= response.getRevision()
                              && response.getRevision() <= each.getValidThroughRevision()),
              () -> request + " got " + response);
          result.complete(response);
        });
    return result;
  }

  private static CompletableFuture<LookupResponse> collectResults(
      NodeApi api, EventLoop loop, LookupRequest request) {
    CompletableFuture<LookupResponse> result = new CompletableFuture<>();
    LookupResponse.Builder merged = LookupResponse.newBuilder();
    api.lookup(
        request,
        loop,
        Cancellation.NONE,
        response -> {
          if (merged.mergeFrom(response).getResultsCount() == request.getKeysCount()) {
            result.complete(merged.build());
          }
        });
    return result;
  }

  static void checkRetryable(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (!(cause instanceof RequestException exception)
        || !RETRYABLE_CODES.contains(exception.getDetail().getCode())) {
      AssertionError violation =
          REQUEST_IS_ANSWERED.createViolation("a well-formed request failed with " + cause);
      violation.addSuppressed(error);
      throw violation;
    }
  }

  private void sendRequest(int nodeId, Consumer<SimulatedNode> handler) {
    unfinishedCallCount++;
    scheduler.schedule(
        cluster.getNetwork().drawDelayNanos(),
        () -> {
          unfinishedCallCount--;
          SimulatedNode node = cluster.getNode(nodeId);
          node.getConnectionLoop().execute(() -> handler.accept(node));
        });
  }

  private void sendReply(Runnable delivery) {
    if (!scheduler.drawBoolean(cluster.getNetwork().getQuality().lossProbability())) {
      scheduler.schedule(cluster.getNetwork().drawDelayNanos(), delivery);
    }
  }

  private final class RetriedCall<R> {
    private final Function<NodeApi, CompletableFuture<R>> call;
    private final Consumer<R> onResponse;
    private boolean isDone;

    RetriedCall(Function<NodeApi, CompletableFuture<R>> call, Consumer<R> onResponse) {
      this.call = call;
      this.onResponse = onResponse;
    }

    void sendAttempt() {
      if (!isDone) {
        sendCall(cluster.drawNodeId(), call, this::completeCall);
        scheduler.schedule(scheduler.drawExponential(300 * MILLISECOND), this::sendAttempt);
      }
    }

    private void completeCall(R response) {
      if (!isDone) {
        isDone = true;
        unfinishedCallCount--;
        onResponse.accept(response);
      }
    }
  }
}
