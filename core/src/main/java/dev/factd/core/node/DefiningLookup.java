package dev.factd.core.node;

import com.google.common.base.Throwables;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A lookup with definitions. It defines the keys that are NOT_FOUND, and looks them up once more.
 * Runs on the lookup's loop.
 */
final class DefiningLookup {
  private final Member member;
  private final Function<DefineRequest.Builder, CompletableFuture<?>> definer;
  private final LookupRequest request;
  private final EventLoop loop;
  private final Cancellation cancellation;
  private final Consumer<LookupResponse> sink;
  private final long startNanos;
  private final Map<String, Definition> definitionsByKey = new HashMap<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private int answeredCount;

  DefiningLookup(
      Member member,
      Function<DefineRequest.Builder, CompletableFuture<?>> definer,
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      Consumer<LookupResponse> sink) {
    this.member = member;
    this.definer = definer;
    this.request = request;
    this.loop = loop;
    this.cancellation = cancellation;
    this.sink = sink;
    startNanos = loop.getNanoTime();
  }

  /** The result completes when every key has been answered. Throws if the request is invalid. */
  CompletableFuture<Void> start() {
    Requests.require(request.getKeysCount() > 0, "the lookup has definitions, but no keys");
    Requests.checkBatch("definitions", request.getDefinitionsCount(), request);
    for (Definition definition : request.getDefinitionsList()) {
      Requests.checkDefinition(definition);
      definitionsByKey.putIfAbsent(definition.getKey(), definition);
    }
    member.lookups.lookup(request, loop, cancellation, this::receiveResults);
    return completion;
  }

  /** Answers all keys, if {@link #start} has thrown or was not admitted. */
  void refuseKeys(Throwable error) {
    refuseResults(
        IntStream.range(0, request.getKeysCount())
            .mapToObj(
                index -> LookupResult.newBuilder().setId(request.getFirstId() + index).build())
            .toList(),
        error);
  }

  private void receiveResults(LookupResponse response) {
    List<LookupResult> undefined = new ArrayList<>();
    List<LookupResult> finished = new ArrayList<>();
    for (LookupResult result : response.getResultsList()) {
      boolean needsDefinition =
          result.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND
              && definitionsByKey.containsKey(getKey(result));
      (needsDefinition ? undefined : finished).add(result);
    }
    sendResults(finished);
    if (!undefined.isEmpty()) {
      // The shard's leader may have answered without a barrier on this node.
      member
          .getBarrier()
          .await(
              () -> loop.execute(() -> defineFacts(undefined)),
              error -> loop.execute(() -> refuseResults(undefined, error)));
    }
  }

  private void defineFacts(List<LookupResult> undefined) {
    DefineRequest.Builder definitions =
        DefineRequest.newBuilder().setBaseRevision(request.getBaseRevision());
    List<LookupResult> permitted = new ArrayList<>();
    List<LookupResult> denied = new ArrayList<>();
    for (LookupResult result : undefined) {
      String key = getKey(result);
      if (member.getEvidence().getSystemRecords().isDefinableOnRead(key)) {
        definitions.addDefinitions(Objects.requireNonNull(definitionsByKey.get(key)));
        permitted.add(result);
      } else {
        denied.add(
            result.toBuilder()
                .setMessage("define on read is not enabled for a prefix of fact '" + key + "'")
                .build());
      }
    }
    sendResults(denied);
    if (!permitted.isEmpty()) {
      var _ =
          definer
              .apply(definitions)
              .whenComplete(
                  (_, error) ->
                      loop.execute(
                          error == null
                              ? () -> permitted.forEach(this::repeatLookup)
                              : () -> refuseResults(permitted, error)));
    }
  }

  private void repeatLookup(LookupResult result) {
    int elapsedMillis = (int) TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNanos);
    LookupRequest.Builder repetition =
        LookupRequest.newBuilder()
            .addKeys(getKey(result))
            .setFirstId(result.getId())
            .setIsConsistent(request.getIsConsistent())
            .setWaitMs(Math.max(0, request.getWaitMs() - elapsedMillis))
            .setTimeoutMs(
                request.getTimeoutMs() <= 0
                    ? 0
                    : Math.max(1, request.getTimeoutMs() - elapsedMillis));
    member.lookups.lookup(
        repetition.build(), loop, cancellation, response -> sendResults(response.getResultsList()));
  }

  private void refuseResults(List<LookupResult> results, Throwable error) {
    ErrorDetail detail =
        Throwables.getRootCause(error) instanceof RequestException refusal
            ? refusal.getDetail()
            : ErrorDetail.newBuilder()
                .setCode(ErrorCode.ERROR_CODE_UNAVAILABLE)
                .setMessage(error.toString())
                .build();
    // The caller may repeat the lookup, whether or not the definition has applied.
    boolean isRepeatable =
        detail.getCode() == ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN
            || (detail.getCode() == ErrorCode.ERROR_CODE_REQUEST_EXPIRED
                && request.getBaseRevision() == 0);
    ErrorCode code = isRepeatable ? ErrorCode.ERROR_CODE_UNAVAILABLE : detail.getCode();
    LookupResult.Builder refusal =
        LookupResult.newBuilder().setErrorCode(code).setMessage(detail.getMessage());
    sendResults(results.stream().map(result -> refusal.setId(result.getId()).build()).toList());
  }

  private String getKey(LookupResult result) {
    return request.getKeys((int) (result.getId() - request.getFirstId()));
  }

  private void sendResults(List<LookupResult> results) {
    if (!results.isEmpty()) {
      sink.accept(LookupResponse.newBuilder().addAllResults(results).build());
      answeredCount += results.size();
      if (answeredCount == request.getKeysCount()) {
        completion.complete(null);
      }
    }
  }
}
