package dev.factd.client;

import com.google.common.base.Throwables;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a lookup with a definition as an ordered change. Its wait is a second, plain lookup, so
 * that it delays no later change of the fact. Thread-safe.
 */
final class DefiningLookups {
  private final LookupPipeline lookups;
  private final UnaryCalls unaryCalls;
  private final KeyLocks locks;

  DefiningLookups(LookupPipeline lookups, UnaryCalls unaryCalls, KeyLocks locks) {
    this.lookups = lookups;
    this.unaryCalls = unaryCalls;
    this.locks = locks;
  }

  CompletableFuture<LookupResult> submitLookup(
      Definition definition, LookupOptions options, long timeoutNanos) {
    PermanentException error = Failures.validateDefinition(definition);
    if (error != null) {
      return CompletableFuture.failedFuture(error);
    }
    long startNanos = System.nanoTime();
    // A refusal then fails the whole call, which the pipeline retries.
    LookupRequest request =
        options
            .createRequest()
            .clearWaitMs()
            .addKeys(definition.getKey())
            .addDefinitions(definition)
            .setIsConsistent(true)
            .build();
    return unaryCalls
        .submitOrderedChange(
            FactdGrpc.getGetMethod(),
            GetRequest.getDefaultInstance(),
            FactdGrpc.getLookupMethod(),
            request,
            base -> request.toBuilder().setBaseRevision(base.getRevision()).build(),
            locks.requestDefinitionLock(definition),
            true,
            timeoutNanos)
        .thenCompose(
            response ->
                waitUntilValid(
                    definition.getKey(),
                    response.getResults(0).toBuilder()
                        .clearValidFromRevision()
                        .clearValidThroughRevision()
                        .build(),
                    options.subtractWait(System.nanoTime() - startNanos),
                    timeoutNanos));
  }

  /** Returns {@code result} in place of a RetryableException, which says that nothing changed. */
  private CompletableFuture<LookupResult> waitUntilValid(
      String key, LookupResult result, LookupOptions options, long timeoutNanos) {
    if (options.waitMillis() == 0
        || result.getStatus() == FactStatus.FACT_STATUS_VALID
        || result.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND) {
      return CompletableFuture.completedFuture(result);
    }
    return lookups
        .submitLookup(key, options, true, timeoutNanos)
        .exceptionallyCompose(
            error ->
                Throwables.getRootCause(error) instanceof RetryableException
                    ? CompletableFuture.completedFuture(
                        result.toBuilder().clearStaleValue().clearStaleAgeMs().build())
                    : CompletableFuture.failedFuture(error));
  }
}
