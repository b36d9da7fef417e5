package dev.factd.server.http;

import dev.factd.core.api.NodeApi;
import dev.factd.server.metrics.HealthProbe;
import dev.factd.server.metrics.HealthProbe.Health;
import dev.factd.server.metrics.MetricsExporter;
import dev.factd.server.security.NodeCredentials;
import dev.factd.server.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The resources that monitoring systems poll. Thread-safe. */
final class MonitoringRoutes {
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
    NodeCredentials credentials = config.credentials();
    String text =
        MetricsExporter.renderMetrics(
            node.getStatus().join(),
            config.dataDirectory(),
            credentials == null ? null : credentials.getExpiry());
    call.getExchange().openBody(200, MetricsExporter.CONTENT_TYPE).append(text).close();
  }
}
