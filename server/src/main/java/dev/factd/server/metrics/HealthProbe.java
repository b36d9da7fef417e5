package dev.factd.server.metrics;

import com.google.common.base.Suppliers;
import dev.factd.core.api.NodeApi;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Derives a node's health from its status, at a bounded rate. Thread-safe. */
public final class HealthProbe {
  private static final Duration CACHE_DURATION = Duration.ofMillis(100);
  private static final long TIMEOUT_SECONDS = 5;

  /** The result of a probe. */
  public enum Health {
    /** An event loop did not answer in time. */
    UNRESPONSIVE,
    /** The node is catching up, or cannot reach a majority. */
    NOT_READY,
    READY
  }

  private final Supplier<CompletableFuture<Health>> health;

  public HealthProbe(NodeApi node) {
    health =
        Suppliers.memoizeWithExpiration(
            () ->
                node.getStatus()
                    .thenApply(status -> status.getIsReady() ? Health.READY : Health.NOT_READY)
                    .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(_ -> Health.UNRESPONSIVE),
            CACHE_DURATION);
  }

  /** The future never fails. */
  public CompletableFuture<Health> getHealth() {
    return health.get();
  }
}
