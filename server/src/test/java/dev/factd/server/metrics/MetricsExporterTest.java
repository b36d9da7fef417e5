package dev.factd.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.factd.protocol.NodeStatus;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class MetricsExporterTest {
  private static final String STATUS =
      """
      is_ready: true total_held_ms: 1500 root { applied_index: 9 } topology { shards {} lost_shards: 5 }
      is_disk_stalled: true
      shards { shard: 2 outbox_bytes: 70 outbox_quota_bytes: 100
        leader { stale_count: 12 blocking_subscription: "audit"
          rejection_counts { key: "OUTCOME_LEASE_EXPIRED" value: 3 }
          functions { function: "say \\"hi\\"\\n" stale_count: 5 oldest_stale_ms: 250 }
          subscriptions { name: "audit" lag_count: 40 } } }
      shards { shard: 3 }
      sources { name: "erp" }
      lookups { valid_count: 7 latency { bucket_limits_micros: 500 bucket_counts: [5, 2] } }
      """;

  @Test
  void rendersTheStatusWithEscapedLabels() throws IOException {
    assertThat(renderMetrics().lines())
        .contains(
            "factd_ready 1.0",
            "factd_shard_exists{group=\"shard-0\"} 1.0",
            "factd_shard_exists{group=\"shard-5\"} 1.0",
            "factd_disk_stalled 1.0",
            "factd_source_up{source=\"erp\"} 0.0",
            "factd_lookups_total{status=\"VALID\"} 7.0",
            "factd_lookup_duration_seconds_bucket{le=\"5.0E-4\"} 5",
            "factd_lookup_duration_seconds_bucket{le=\"+Inf\"} 7",
            "factd_write_hold_seconds_total 1.5",
            "factd_replica_applied_index{group=\"root\"} 9.0",
            "factd_outbox_bytes{shard=\"2\"} 70.0",
            "factd_repair_backlog{shard=\"2\"} 12.0",
            "factd_rejections_total{cause=\"LEASE_EXPIRED\",shard=\"2\"} 3.0",
            "factd_oldest_stale_seconds{function=\"say \\\"hi\\\"\\n\"} 0.25",
            "factd_subscription_lag{subscription=\"audit\"} 40.0",
            "factd_subscription_blocking{subscription=\"audit\"} 1.0",
            "factd_certificate_expiry_timestamp_seconds 60.0")
        .noneMatch(line -> line.startsWith("factd_repair_backlog{shard=\"3\""));
  }

  @Test
  void addsTheCountsOfTheShardsAndTakesTheMaximumOfTheirAgesAndConnections() throws IOException {
    String status =
        """
        shards { shard: 0 leader {
          functions { function: "quote" stale_count: 5 failed_count: 1 oldest_stale_ms: 9000 worker_count: 2 }
          subscriptions { name: "audit" lag_count: 40 consumer_count: 3 unacknowledged_ms: 1000 } } }
        shards { shard: 1 leader { blocking_subscription: "audit"
          functions { function: "quote" stale_count: 2 failed_count: 2 oldest_stale_ms: 50 worker_count: 2 }
          subscriptions { name: "audit" lag_count: 2 consumer_count: 3 stalled_consumer_count: 1 unacknowledged_ms: 4000 } } }
        """;

    assertThat(renderMetrics(TextFormat.parse(status, NodeStatus.class)).lines())
        .containsOnlyOnce(
            "# TYPE factd_stale_facts gauge",
            "factd_stale_facts{function=\"quote\"} 7.0",
            "factd_failed_facts{function=\"quote\"} 3.0",
            "factd_oldest_stale_seconds{function=\"quote\"} 9.0",
            "factd_workers{function=\"quote\"} 2.0",
            "factd_subscription_lag{subscription=\"audit\"} 42.0",
            "factd_subscription_consumers{subscription=\"audit\"} 3.0",
            "factd_subscription_stalled_consumers{subscription=\"audit\"} 1.0",
            "factd_subscription_unacknowledged_seconds{subscription=\"audit\"} 4.0",
            "factd_subscription_blocking{subscription=\"audit\"} 1.0");
  }

  @Test
  void alertsAndDashboardUseExportedMetricsAndTheManualListsAll() throws IOException {
    List<String> exportedNames = findMetricNames(renderMetrics());
    for (String file : List.of("alerts.yml", "grafana-dashboard.json")) {
      assertThat(findMetricNames(Files.readString(Path.of("../packaging", file))))
          .isNotEmpty()
          .isSubsetOf(exportedNames);
    }
    assertThat(findMetricNames(Files.readString(Path.of("../docs/monitoring.md"))))
        .hasSameElementsAs(exportedNames);
  }

  private static List<String> findMetricNames(String text) {
    return Pattern.compile("factd_[a-z_]+")
        .matcher(text)
        .results()
        .map(match -> match.group().replaceFirst("_(bucket|count|sum)$", ""))
        .toList();
  }

  private static String renderMetrics() throws IOException {
    return renderMetrics(TextFormat.parse(STATUS, NodeStatus.class));
  }

  static String renderMetrics(NodeStatus status) throws IOException {
    StringWriter body = new StringWriter();
    MetricsExporter.collectMetrics(status, Path.of("."), Instant.ofEpochSecond(60)).writeTo(body);
    return body.toString();
  }
}
