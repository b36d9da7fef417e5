package dev.factd.server.metrics;

import dev.factd.protocol.Degradation;
import dev.factd.protocol.DurationHistogram;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.LookupStatistics;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ReplicaStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscriptionStatus;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.File;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Renders a node's status in the Prometheus text format. Each scrape has its own registry, so the
 * series of a shard disappear with its leadership, and the state machines update no meters.
 */
public final class MetricsExporter {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private MetricsExporter() {}

  /** Returns the body of a scrape. {@code certificateExpiry} is null without TLS. */
  public static String renderMetrics(
      NodeStatus status, Path dataDirectory, @Nullable Instant certificateExpiry) {
    MetricsExporter exporter = new MetricsExporter();
    try {
      exporter.addProcess(dataDirectory.toFile(), certificateExpiry);
      exporter.addNode(status);
      return exporter.registry.scrape();
    } finally {
      exporter.registry.close();
    }
  }

  private void addProcess(File dataDirectory, @Nullable Instant certificateExpiry) {
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    Tags tags = Tags.empty();
    addGauge("disk_free_bytes", tags, dataDirectory.getUsableSpace(), "Free disk space");
    addGauge("disk_size_bytes", tags, dataDirectory.getTotalSpace(), "Total disk space");
    if (certificateExpiry != null) {
      addGauge(
          "certificate_expiry_timestamp_seconds",
          tags,
          certificateExpiry.getEpochSecond(),
          "Expiry of the node's certificate");
    }
  }

  private void addNode(NodeStatus status) {
    Tags tags = Tags.empty();
    addFlag("ready", tags, status.getIsReady(), "The node has caught up and reaches a majority");
    addFlag(
        "degraded",
        tags,
        status.getDegradation() != Degradation.DEGRADATION_NONE,
        "The node is slow or isolated, and leads nothing");
    addGauge("revision", tags, status.getTopology().getRevision(), "Evidence revision");
    addGauge("evidence_records", tags, status.getEvidenceCount(), "Evidence records");
    addGauge("tombstones", tags, status.getTombstoneCount(), "Deleted records not yet swept");
    addGauge("held_writes", tags, status.getHeldWriteCount(), "Writes that coalescing holds now");
    addCounter("write_holds", tags, status.getTotalHeldWriteCount(), "Writes that were held");
    addCounter("write_hold_seconds", tags, status.getTotalHeldMs() / 1e3, "Total hold time");
    addFlag("disk_stalled", tags, status.getIsDiskStalled(), "A write or sync does not return");
    Stream.concat(
            IntStream.range(0, status.getTopology().getShardsCount()).boxed(),
            status.getTopology().getLostShardsList().stream())
        .distinct()
        .forEach(
            shard ->
                addFlag(
                    "shard_exists",
                    Tags.of("group", "shard-" + shard),
                    true,
                    "The cluster has this shard"));
    status
        .getSourcesList()
        .forEach(
            source ->
                addFlag(
                    "source_up",
                    Tags.of("source", source.getName()),
                    source.getHasHeartbeat(),
                    "The source's heartbeat has not expired"));
    addGauge("guards", tags, status.getGuardsCount(), "Evidence prefixes that are being loaded");
    addReplica("root", status.getRoot());
    status.getShardsList().forEach(shard -> addShard(shard, status.getGuardsCount() > 0));
    addLookups(status.getLookups());
    addHistogram(
        "repair_duration_seconds",
        status.getShardsList().stream()
            .filter(ShardStatus::hasLeader)
            .collect(
                Collectors.toMap(
                    shard -> Labels.of("shard", Integer.toString(shard.getShard())),
                    shard -> shard.getLeader().getRepairTime())),
        "Time from a write to the commit that repairs a fact");
  }

  private void addLookups(LookupStatistics lookups) {
    Map.of(
            "VALID",
            lookups.getValidCount(),
            "STALE",
            lookups.getStaleCount(),
            "FAILED",
            lookups.getFailedCount(),
            "NOT_FOUND",
            lookups.getNotFoundCount(),
            "REFUSED",
            lookups.getRefusedCount())
        .forEach(
            (status, count) ->
                addCounter("lookups", Tags.of("status", status), count, "Keys looked up"));
    addHistogram(
        "lookup_duration_seconds",
        Map.of(Labels.EMPTY, lookups.getLatency()),
        "Latency of lookups that did not wait for a repair");
    addHistogram(
        "stale_wait_seconds",
        Map.of(Labels.EMPTY, lookups.getStaleWait()),
        "Latency of lookups that waited for a repair");
  }

  private void addHistogram(
      String name, Map<Labels, DurationHistogram> series, String description) {
    HistogramSnapshot.Builder snapshot =
        HistogramSnapshot.builder().name("factd_" + name).help(description);
    series.forEach(
        (labels, histogram) -> {
          ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
          for (int index = 0; index < histogram.getBucketLimitsMicrosCount(); index++) {
            buckets.bucket(
                histogram.getBucketLimitsMicros(index) / 1e6, histogram.getBucketCounts(index));
          }
          buckets.bucket(
              Double.POSITIVE_INFINITY,
              histogram.getBucketCountsList().stream()
                  .skip(histogram.getBucketLimitsMicrosCount())
                  .reduce(0L, Long::sum));
          snapshot.dataPoint(
              HistogramSnapshot.HistogramDataPointSnapshot.builder()
                  .labels(labels)
                  .classicHistogramBuckets(buckets.build())
                  .sum(histogram.getSumMicros() / 1e6)
                  .build());
        });
    Collector collector = snapshot::build;
    registry.getPrometheusRegistry().register(collector);
  }

  private void addReplica(String group, ReplicaStatus replica) {
    Tags tags = Tags.of("group", group);
    addFlag("replica_leader", tags, replica.getIsLeader(), "The replica leads its group");
    addFlag("replica_recovering", tags, replica.getIsRecovering(), "The replica is catching up");
    addGauge("replica_term", tags, replica.getTerm(), "Raft term");
    addGauge("replica_applied_index", tags, replica.getAppliedIndex(), "Last applied log index");
  }

  private void addShard(ShardStatus shard, boolean hasGuard) {
    addReplica("shard-" + shard.getShard(), shard.getReplica());
    Tags tags = Tags.of("shard", Integer.toString(shard.getShard()));
    addGauge("facts", tags, shard.getFactCount(), "Defined facts");
    addGauge("shard_memory_bytes", tags, shard.getMemoryBytes(), "Memory of the replica's tables");
    addGauge("outbox_bytes", tags, shard.getOutboxBytes(), "Size of unacknowledged notices");
    addGauge("outbox_quota_bytes", tags, shard.getOutboxQuotaBytes(), "Size at which repairs stop");
    if (shard.hasLeader()) {
      addLeader(tags, shard.getLeader(), hasGuard);
    }
  }

  private void addLeader(Tags tags, LeaderStatus leader, boolean hasGuard) {
    addGauge("repair_backlog", tags, leader.getStaleCount(), "Facts that are not VALID");
    addGauge(
        "last_commit_age_seconds",
        tags,
        leader.getLastCommitAgeMs() / 1e3,
        "Time since the last commit");
    StallCause stallCause = StallCause.findCause(leader, hasGuard).orElse(null);
    for (StallCause cause : StallCause.values()) {
      addFlag(
          "repairs_stalled",
          tags.and("cause", cause.name()),
          cause == stallCause,
          "The shard has stale facts and commits none");
    }
    addGauge("leases", tags, leader.getLeaseCount(), "Leases");
    addGauge(
        "undefined_input_facts",
        tags,
        leader.getUndefinedInputCount(),
        "Facts that wait for an undefined fact");
    addCounter("commits", tags, leader.getCommitCount(), "Accepted commits");
    addCounter("cutoffs", tags, leader.getCutoffCount(), "Commits that needed no worker");
    for (var rejection : leader.getRejectionCountsMap().entrySet()) {
      String cause = rejection.getKey().replace("OUTCOME_", "");
      addCounter("rejections", tags.and("cause", cause), rejection.getValue(), "Rejected results");
    }
    leader.getFunctionsList().forEach(function -> addFunction(tags, function));
    for (SubscriptionStatus subscription : leader.getSubscriptionsList()) {
      addSubscription(tags, subscription, leader.getBlockingSubscription());
    }
  }

  private void addFunction(Tags shardTags, FunctionStatus function) {
    Tags tags = shardTags.and("function", function.getFunction());
    addGauge("stale_facts", tags, function.getStaleCount(), "Facts that are STALE or FAILED");
    addGauge("failed_facts", tags, function.getFailedCount(), "Facts that are FAILED");
    addGauge("oldest_stale_seconds", tags, function.getOldestStaleMs() / 1e3, "Longest staleness");
    addGauge("workers", tags, function.getWorkerCount(), "Workers with the current version");
  }

  private void addSubscription(Tags shardTags, SubscriptionStatus status, String blockingName) {
    Tags tags = shardTags.and("subscription", status.getName());
    addGauge("subscription_lag", tags, status.getLagCount(), "Commits after the cursor");
    addGauge("subscription_consumers", tags, status.getConsumerCount(), "Connected consumers");
    addGauge(
        "subscription_stalled_consumers",
        tags,
        status.getStalledConsumerCount(),
        "Consumers that have stopped acknowledging");
    addGauge(
        "subscription_unacknowledged_seconds",
        tags,
        status.getUnacknowledgedMs() / 1e3,
        "Time without an acknowledgement while a notice waits");
    addFlag("subscription_blocking", tags, status.getName().equals(blockingName), "Stops repairs");
  }

  private void addFlag(String name, Tags tags, boolean value, String description) {
    addGauge(name, tags, value ? 1 : 0, description);
  }

  private void addGauge(String name, Tags tags, Number value, String description) {
    Gauge.builder("factd_" + name, () -> value)
        .tags(tags)
        .description(description)
        .register(registry);
  }

  private void addCounter(String name, Tags tags, Number value, String description) {
    Counter.builder("factd_" + name)
        .tags(tags)
        .description(description)
        .register(registry)
        .increment(value.doubleValue());
  }
}
