package dev.factd.server.grpc;

import com.google.protobuf.CodedOutputStream;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.lookup.ConsistentLookup;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * Collects the results of one lookup into one response, in request order. Runs on the lookup's
 * loop.
 */
public final class LookupCollector {
  private final CompletableFuture<LookupResponse> future = new CompletableFuture<>();
  private final ResponseBudget.Reservation reservation;
  private final long firstId;
  private final LookupResult[] results;
  private int resultCount;
  private long byteCount;

  private LookupCollector(LookupRequest request, ResponseBudget.Reservation reservation) {
    this.reservation = reservation;
    firstId = request.getFirstId();
    results = new LookupResult[request.getKeysCount()];
  }

  /**
   * Like {@link NodeApi#lookup}, with a single response. Early results count toward {@code budget}.
   */
  public static CompletableFuture<LookupResponse> lookupAll(
      NodeApi node,
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      ResponseBudget budget) {
    return request.getIsConsistent()
        ? ConsistentLookup.lookup(
            request, loop, attempt -> collectResults(node, attempt, loop, cancellation, budget))
        : collectResults(node, request, loop, cancellation, budget);
  }

  private static CompletableFuture<LookupResponse> collectResults(
      NodeApi node,
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      ResponseBudget budget) {
    if (request.getKeysCount() == 0) {
      return CompletableFuture.completedFuture(LookupResponse.getDefaultInstance());
    }
    if (request.getKeysCount() > Limits.MAX_BATCH_COUNT) {
      return CompletableFuture.failedFuture(createKeyCountError(request));
    }
    LookupCollector collector = new LookupCollector(request, budget.createReservation());
    node.lookup(request, loop, cancellation, collector::addResults);
    return collector.future;
  }

  /** One REFUSED result for each key would be far larger than such a request. */
  static RequestException createKeyCountError(LookupRequest request) {
    return new RequestException(
        ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
        String.format(
            Locale.ROOT,
            "the lookup has %d keys, but the limit is %d",
            request.getKeysCount(),
            Limits.MAX_BATCH_COUNT));
  }

  private void addResults(LookupResponse response) {
    if (future.isDone()) {
      return;
    }
    try {
      reservation.addBytes(response.getSerializedSize());
      storeResults(response);
    } catch (RequestException e) {
      reservation.release();
      Arrays.fill(results, null); // The keys that still wait keep this collector reachable.
      future.completeExceptionally(e);
    }
  }

  private void storeResults(LookupResponse response) {
    for (LookupResult result : response.getResultsList()) {
      byteCount +=
          CodedOutputStream.computeMessageSize(LookupResponse.RESULTS_FIELD_NUMBER, result);
      if (byteCount > Limits.MAX_MESSAGE_BYTES) {
        throw new RequestException(
            ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
            "the results exceed " + Limits.MAX_MESSAGE_BYTES + " bytes; request fewer keys");
      }
      results[(int) (result.getId() - firstId)] = result;
      resultCount++;
    }
    if (resultCount == results.length) {
      reservation.release();
      future.complete(LookupResponse.newBuilder().addAllResults(Arrays.asList(results)).build());
    }
  }
}
