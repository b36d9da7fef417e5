package dev.factd.server.http;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.ErrorCode;
import dev.factd.server.metrics.HealthProbe;
import dev.factd.server.metrics.HealthProbe.Health;
import dev.factd.server.metrics.MetricsExporter;
import dev.factd.server.metrics.MetricsText;
import dev.factd.server.security.NodeCredentials;
import dev.factd.server.security.Role;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The resources that monitoring systems poll. Thread-safe. */
final class MonitoringRoutes {
  private static final int MAX_SCRAPE_COUNT = 16;
  private static final int STATUS_TIMEOUT_SECONDS = 30;

  private final Semaphore scrapePermits = new Semaphore(MAX_SCRAPE_COUNT);
  private final AtomicReference<@Nullable CompletableFuture<MetricsText>> runningCollection =
      new AtomicReference<>();
  private final HttpConfig config;
  private final NodeApi node;
  private final HealthProbe probe;

  MonitoringRoutes(HttpConfig config, NodeApi node) {
    this.config = config;
    this.node = node;
    this.probe = new HealthProbe(node);
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            "GET",
            "/livez",
            null,
            call -> sendHealth(call, Set.of(Health.READY, Health.NOT_READY))),
        new Route("GET", "/readyz", null, call -> sendHealth(call, Set.of(Health.READY))),
        new Route("GET", "/metrics", Role.READER, this::sendMetrics));
  }

  private void sendHealth(HttpCall call, Set<Health> acceptedValues) throws IOException {
    Health health = probe.getHealth().join();
    call.sendJson(acceptedValues.contains(health) ? 200 : 503, Map.of("status", health));
  }

  private void sendMetrics(HttpCall call) throws IOException {
    if (!scrapePermits.tryAcquire()) {
      throw new HttpException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the node is answering " + MAX_SCRAPE_COUNT + " other scrapes");
    }
    try {
      MetricsText text = collectMetrics().join();
      Writer body = call.getExchange().openBody(200, MetricsExporter.CONTENT_TYPE);
      text.writeTo(body);
      body.close();
    } finally {
      scrapePermits.release();
    }
  }

  /** Concurrent scrapes share one status, whose size is the product of shards and subscriptions. */
  private CompletableFuture<MetricsText> collectMetrics() {
    CompletableFuture<MetricsText> result = new CompletableFuture<>();
    CompletableFuture<MetricsText> running = runningCollection.compareAndExchange(null, result);
    if (running != null) {
      return running;
    }
    try {
      NodeCredentials credentials = config.credentials();
      result.complete(
          MetricsExporter.collectMetrics(
              node.getStatus().copy().orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS).join(),
              config.dataDirectory(),
              credentials == null ? null : credentials.getExpiry()));
    } catch (RuntimeException e) {
      result.completeExceptionally(
          e.getCause() instanceof TimeoutException
              ? new HttpException(
                  ErrorCode.ERROR_CODE_UNAVAILABLE,
                  "the node's status took over " + STATUS_TIMEOUT_SECONDS + " s")
              : e);
    } finally {
      runningCollection.set(null);
    }
    return result;
  }
}
