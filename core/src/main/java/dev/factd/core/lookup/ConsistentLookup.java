package dev.factd.core.lookup;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.Pacing;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A lookup whose VALID results all hold at one revision. Each VALID result holds from the revision
 * of its commit through the revision at which it was checked. The lookup is repeated until these
 * ranges intersect, which they do unless a write and a dependent commit both fall within an
 * attempt.
 */
public final class ConsistentLookup {
  private ConsistentLookup() {}

  /** Call on {@code loop}. {@code attempt} returns all results of its request in one response. */
  public static CompletableFuture<LookupResponse> lookup(
      LookupRequest request,
      EventLoop loop,
      Function<LookupRequest, CompletableFuture<LookupResponse>> attempt) {
    long startNanos = loop.getNanoTime();
    return attempt
        .apply(request)
        .thenComposeAsync(
            response -> {
              response.getResultsList().forEach(ConsistentLookup::checkNotRefused);
              List<LookupResult> valid =
                  response.getResultsList().stream()
                      .filter(result -> result.getStatus() == FactStatus.FACT_STATUS_VALID)
                      .toList();
              long revision =
                  valid.stream().mapToLong(LookupResult::getValidThroughRevision).min().orElse(0);
              return valid.stream().allMatch(result -> result.getValidFromRevision() <= revision)
                  ? CompletableFuture.completedFuture(
                      response.toBuilder().setRevision(revision).build())
                  : lookup(createRetry(request, loop.getNanoTime() - startNanos), loop, attempt);
            },
            loop);
  }

  private static void checkNotRefused(LookupResult result) {
    if (result.getStatus() == FactStatus.FACT_STATUS_REFUSED) {
      throw new RequestException(result.getErrorCode(), result.getMessage());
    }
  }

  private static LookupRequest createRetry(LookupRequest request, long elapsedNanos) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(elapsedNanos) + 1;
    long timeoutMillis =
        LookupCall.getTimeoutMillis(request, Pacing.MIN_READ_TIMEOUT_NANOS) - elapsedMillis;
    if (timeoutMillis <= 0) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "the facts changed during every attempt to read them at one revision");
    }
    return request.toBuilder()
        .setWaitMs((int) Math.max(0, request.getWaitMs() - elapsedMillis))
        .setTimeoutMs((int) timeoutMillis)
        .build();
  }
}
