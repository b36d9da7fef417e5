package dev.factd.server.metrics;

import static dev.factd.server.metrics.MetricsText.formatLabel;

import dev.factd.protocol.Degradation;
import dev.factd.protocol.DurationHistogram;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.LookupStatistics;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ReplicaStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscriptionStatus;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a node's status to Prometheus metrics. Each scrape starts empty, so the series of a
 * shard disappear with its leadership, and the state machines update no meters.
 */
public final class MetricsExporter {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final MetricsText text = new MetricsText(renderJvmMetrics());

  private MetricsExporter() {}

  /** Returns the body of a scrape. {@code certificateExpiry} is null without TLS. */
  public static MetricsText collectMetrics(
      NodeStatus status, Path dataDirectory, @Nullable Instant certificateExpiry) {
    MetricsExporter exporter = new MetricsExporter();
    exporter.addProcess(dataDirectory.toFile(), certificateExpiry);
    exporter.addNode(status);
    return exporter.text;
  }

  private static String renderJvmMetrics() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      new JvmMemoryMetrics().bindTo(registry);
      new FileDescriptorMetrics().bindTo(registry);
      new UptimeMetrics().bindTo(registry);
      return registry.scrape();
    } finally {
      registry.close();
    }
  }

  private void addProcess(File dataDirectory, @Nullable Instant certificateExpiry) {
    addGauge("disk_free_bytes", "", dataDirectory.getUsableSpace(), "Free disk space");
    addGauge("disk_size_bytes", "", dataDirectory.getTotalSpace(), "Total disk space");
    if (certificateExpiry != null) {
      addGauge(
          "certificate_expiry_timestamp_seconds",
          "",
          certificateExpiry.getEpochSecond(),
          "Expiry of the node's certificate");
    }
  }

  private void addNode(NodeStatus status) {
    String labels = "";
    addFlag("ready", labels, status.getIsReady(), "The node has caught up and reaches a majority");
    addFlag(
        "degraded",
        labels,
        status.getDegradation() != Degradation.DEGRADATION_NONE,
        "The node is slow or isolated, and leads nothing");
    addGauge("revision", labels, status.getTopology().getRevision(), "Evidence revision");
    addGauge("evidence_records", labels, status.getEvidenceCount(), "Evidence records");
    addGauge("tombstones", labels, status.getTombstoneCount(), "Deleted records not yet swept");
    addGauge("held_writes", labels, status.getHeldWriteCount(), "Writes that coalescing holds now");
    addCounter("write_holds", labels, status.getTotalHeldWriteCount(), "Writes that were held");
    addCounter("write_hold_seconds", labels, status.getTotalHeldMs() / 1e3, "Total hold time");
    addFlag("disk_stalled", labels, status.getIsDiskStalled(), "A write or sync does not return");
    Stream.concat(
            IntStream.range(0, status.getTopology().getShardsCount()).boxed(),
            status.getTopology().getLostShardsList().stream())
        .distinct()
        .forEach(
            shard ->
                addFlag(
                    "shard_exists",
                    formatLabel("group", "shard-" + shard),
                    true,
                    "The cluster has this shard"));
    status
        .getSourcesList()
        .forEach(
            source ->
                addFlag(
                    "source_up",
                    formatLabel("source", source.getName()),
                    source.getHasHeartbeat(),
                    "The source's heartbeat has not expired"));
    addGauge("guards", labels, status.getGuardsCount(), "Evidence prefixes that are being loaded");
    addReplica("root", status.getRoot());
    status.getShardsList().forEach(shard -> addShard(shard, status.getGuardsCount() > 0));
    addLookups(status.getLookups());
    addFunctionsAndSubscriptions(status);
  }

  /** A series for each shard would multiply their number by that of the shards. */
  private void addFunctionsAndSubscriptions(NodeStatus status) {
    Map<String, FunctionStatus> functions = new TreeMap<>();
    Map<String, SubscriptionStatus> subscriptions = new TreeMap<>();
    Set<String> blockingNames = new HashSet<>();
    for (ShardStatus shard : status.getShardsList()) {
      LeaderStatus leader = shard.getLeader();
      for (FunctionStatus function : leader.getFunctionsList()) {
        functions.merge(function.getFunction(), function, MetricsExporter::mergeFunctions);
      }
      for (SubscriptionStatus subscription : leader.getSubscriptionsList()) {
        subscriptions.merge(
            subscription.getName(), subscription, MetricsExporter::mergeSubscriptions);
      }
      blockingNames.add(leader.getBlockingSubscription());
    }
    functions.values().forEach(this::addFunction);
    subscriptions.forEach(
        (name, subscription) -> addSubscription(subscription, blockingNames.contains(name)));
  }

  private static FunctionStatus mergeFunctions(FunctionStatus first, FunctionStatus second) {
    return first.toBuilder()
        .setStaleCount(first.getStaleCount() + second.getStaleCount())
        .setFailedCount(first.getFailedCount() + second.getFailedCount())
        .setOldestStaleMs(Math.max(first.getOldestStaleMs(), second.getOldestStaleMs()))
        .setWorkerCount(Math.max(first.getWorkerCount(), second.getWorkerCount()))
        .build();
  }

  private static SubscriptionStatus mergeSubscriptions(
      SubscriptionStatus first, SubscriptionStatus second) {
    return first.toBuilder()
        .setLagCount(first.getLagCount() + second.getLagCount())
        .setConsumerCount(Math.max(first.getConsumerCount(), second.getConsumerCount()))
        .setStalledConsumerCount(
            Math.max(first.getStalledConsumerCount(), second.getStalledConsumerCount()))
        .setUnacknowledgedMs(Math.max(first.getUnacknowledgedMs(), second.getUnacknowledgedMs()))
        .build();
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
                addCounter("lookups", formatLabel("status", status), count, "Keys looked up"));
    addHistogram(
        "lookup_duration_seconds",
        "",
        lookups.getLatency(),
        "Latency of lookups that did not wait for a repair");
    addHistogram(
        "stale_wait_seconds",
        "",
        lookups.getStaleWait(),
        "Latency of lookups that waited for a repair");
  }

  private void addHistogram(
      String name, String labels, DurationHistogram histogram, String description) {
    MetricsText.Family family = text.getFamily("factd_" + name, "histogram", description);
    String labelPrefix = labels.isEmpty() ? "" : labels + ',';
    long count = 0;
    for (int index = 0; index < histogram.getBucketLimitsMicrosCount(); index++) {
      count += histogram.getBucketCounts(index);
      double limitSeconds = histogram.getBucketLimitsMicros(index) / 1e6;
      family.addSeries("_bucket", labelPrefix + formatLabel("le", limitSeconds), count);
    }
    long totalCount = histogram.getBucketCountsList().stream().reduce(0L, Long::sum);
    family.addSeries("_bucket", labelPrefix + formatLabel("le", "+Inf"), totalCount);
    family.addSeries("_count", labels, totalCount);
    family.addSeries("_sum", labels, histogram.getSumMicros() / 1e6);
  }

  private void addReplica(String group, ReplicaStatus replica) {
    String labels = formatLabel("group", group);
    addFlag("replica_leader", labels, replica.getIsLeader(), "The replica leads its group");
    addFlag("replica_recovering", labels, replica.getIsRecovering(), "The replica is catching up");
    addGauge("replica_term", labels, replica.getTerm(), "Raft term");
    addGauge("replica_applied_index", labels, replica.getAppliedIndex(), "Last applied log index");
  }

  private void addShard(ShardStatus shard, boolean hasGuard) {
    addReplica("shard-" + shard.getShard(), shard.getReplica());
    String labels = formatLabel("shard", shard.getShard());
    addGauge("facts", labels, shard.getFactCount(), "Defined facts");
    addGauge(
        "shard_memory_bytes", labels, shard.getMemoryBytes(), "Memory of the replica's tables");
    addGauge("outbox_bytes", labels, shard.getOutboxBytes(), "Size of unacknowledged notices");
    addGauge(
        "outbox_quota_bytes", labels, shard.getOutboxQuotaBytes(), "Size at which repairs stop");
    if (shard.hasLeader()) {
      addLeader(labels, shard.getLeader(), hasGuard);
    }
  }

  private void addLeader(String labels, LeaderStatus leader, boolean hasGuard) {
    addGauge("repair_backlog", labels, leader.getStaleCount(), "Facts that are not VALID");
    addGauge(
        "last_commit_age_seconds",
        labels,
        leader.getLastCommitAgeMs() / 1e3,
        "Time since the last commit");
    StallCause stallCause = StallCause.findCause(leader, hasGuard).orElse(null);
    for (StallCause cause : StallCause.values()) {
      addFlag(
          "repairs_stalled",
          formatLabel("cause", cause) + ',' + labels,
          cause == stallCause,
          "The shard has stale facts and commits none");
    }
    addGauge("leases", labels, leader.getLeaseCount(), "Leases");
    addGauge(
        "undefined_input_facts",
        labels,
        leader.getUndefinedInputCount(),
        "Facts that wait for an undefined fact");
    addCounter("commits", labels, leader.getCommitCount(), "Accepted commits");
    addCounter("cutoffs", labels, leader.getCutoffCount(), "Commits that needed no worker");
    for (var rejection : leader.getRejectionCountsMap().entrySet()) {
      String cause = rejection.getKey().replace("OUTCOME_", "");
      addCounter(
          "rejections",
          formatLabel("cause", cause) + ',' + labels,
          rejection.getValue(),
          "Rejected results");
    }
    addHistogram(
        "repair_duration_seconds",
        labels,
        leader.getRepairTime(),
        "Time from a write to the commit that repairs a fact");
  }

  private void addFunction(FunctionStatus function) {
    String labels = formatLabel("function", function.getFunction());
    addGauge("stale_facts", labels, function.getStaleCount(), "Facts that are STALE or FAILED");
    addGauge("failed_facts", labels, function.getFailedCount(), "Facts that are FAILED");
    addGauge(
        "oldest_stale_seconds", labels, function.getOldestStaleMs() / 1e3, "Longest staleness");
    addGauge("workers", labels, function.getWorkerCount(), "Workers with the current version");
  }

  private void addSubscription(SubscriptionStatus status, boolean isBlocking) {
    String labels = formatLabel("subscription", status.getName());
    addGauge("subscription_lag", labels, status.getLagCount(), "Commits after the cursor");
    addGauge("subscription_consumers", labels, status.getConsumerCount(), "Connected consumers");
    addGauge(
        "subscription_stalled_consumers",
        labels,
        status.getStalledConsumerCount(),
        "Consumers that have stopped acknowledging");
    addGauge(
        "subscription_unacknowledged_seconds",
        labels,
        status.getUnacknowledgedMs() / 1e3,
        "Time without an acknowledgement while a notice waits");
    addFlag("subscription_blocking", labels, isBlocking, "Stops repairs");
  }

  private void addFlag(String name, String labels, boolean value, String description) {
    addGauge(name, labels, value ? 1 : 0, description);
  }

  private void addGauge(String name, String labels, Number value, String description) {
    text.getFamily("factd_" + name, "gauge", description)
        .addSeries("", labels, value.doubleValue());
  }

  private void addCounter(String name, String labels, Number value, String description) {
    text.getFamily("factd_" + name + "_total", "counter", description)
        .addSeries("", labels, value.doubleValue());
  }
}
