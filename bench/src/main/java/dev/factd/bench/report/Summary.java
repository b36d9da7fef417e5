package dev.factd.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats the key figures of a report, with one line for each storm, churn and fault. */
public final class Summary {
  private static final int MAX_VIOLATION_COUNT = 10;

  /** In a template, {a/b} stands for that field of the report. */
  private static final Pattern FIELD = Pattern.compile("\\{([a-z0-9_/]+)}");

  private final StringBuilder text = new StringBuilder();

  private Summary() {}

  static String formatSummary(JsonNode report) {
    Summary summary = new Summary();
    report
        .path("violations")
        .valueStream()
        .limit(MAX_VIOLATION_COUNT)
        .forEach(violation -> summary.text.append(violation.asText()).append('\n'));
    summary.appendLine(
        report, "load: {load/fact_count} facts in {load/duration_s} s, {load/commits_per_s}/s");
    if (report.has("peak")) {
      summary.appendLine(
          report.path("peak"),
          "peak: lookups {lookups_per_s}/s, {lookups_per_server_cpu_s}/cpu s;"
              + " commits {commits_per_s}/s, {commits_per_server_cpu_s}/cpu s;"
              + " writes {evidence_writes_per_s}/s");
      summary.appendLine(
          report.path("peak"),
          "each commit: {allocated_bytes_per_commit} bytes allocated by servers,"
              + " {client_cpu_us_per_commit} cpu us in workers and subscribers");
    } else {
      summary.appendTraffic(report);
    }
    summary.appendLine(
        report,
        "cpu s: servers {servers/cpu_s}, workers {clients/worker_cpu_s}, load"
            + " {clients/load_cpu_s}; rss {servers/peak_rss_bytes}, disk {servers/disk_bytes}");
    summary.appendLine(
        report,
        "violations {violation_count}, converged {converged}, checked {checked_operation_count}"
            + " of {operation_count} operations, elections {election_count}");
    return summary.text.toString();
  }

  private void appendTraffic(JsonNode report) {
    appendLine(
        report.path("lookups"),
        "lookups: {achieved_per_s}/s, p50 {p50_ms} p99 {p99_ms} p99.9 {p999_ms} max {max_ms} ms,"
            + " valid {valid_fraction}, refused {refused_fraction}");
    appendLine(
        report.path("waiting_lookups"),
        "waiting: {achieved_per_s}/s, p99 {p99_ms} ms, {stale_hit_count} stale hits, p99"
            + " {stale_hit_p99_ms} ms");
    appendLine(
        report.path("writes"),
        "writes: {achieved_per_s}/s, p50 {p50_ms} p99 {p99_ms} max {max_ms} ms,"
            + " last notice p50 {notice_p50_ms} p99 {notice_p99_ms} ms");
    for (JsonNode storm : report.path("storms")) {
      appendLine(
          storm,
          "storm @{at_s}: {stale_count} in {recovery_ms} ms = {recovery_ratio}x floor {floor_ms}"
              + " ({measured_floor_ms}), ack {ack_ms}, p99 {lookups/p99_ms}, p99.9"
              + " {lookups/p999_ms}, hit p99 {waiting_lookups/stale_hit_p99_ms}");
    }
    for (JsonNode churn : report.path("churns")) {
      appendLine(
          churn,
          "churn @{at_s}: ack p99 {ack_p99_ms}, max stale {max_stale_ms}, recovery {recovery_ms},"
              + " hit p99 {waiting_lookups/stale_hit_p99_ms} ms, wasted {wasted_compute_fraction}");
    }
    for (JsonNode rollout : report.path("rollouts")) {
      appendLine(
          rollout,
          "rollout of {facts} @{at_s}: {duration_ms} ms = {duration_ratio}x floor {floor_ms}, valid"
              + " {lookups/valid_fraction}, waiting valid {waiting_lookups/valid_fraction}, max"
              + " {waiting_lookups/max_ms} ms");
    }
    for (JsonNode fault : report.path("faults")) {
      appendLine(
          fault,
          "{type} {nodes} @{at_s}: gaps lookup {lookup_gap_ms}, write {write_gap_ms}, commit"
              + " {commit_gap_ms}, rejoin {rejoin_ms} ms, refused {lookups/refused_fraction}");
    }
    if (report.path("skipped_event_count").asInt() > 0) {
      appendLine(report, "skipped: {skipped_event_count} faults on processes that are not local");
    }
    appendLine(
        report,
        "commits: {commits/accepted_count}, fenced {commits/rejected_fenced_count}, outdated"
            + " {commits/rejected_outdated_count}; notices: missing {notices/missing_count},"
            + " duplicate {notices/duplicate_count}, lag p99 {notices/lag_p99_ms} ms");
  }

  private void appendLine(JsonNode figures, String template) {
    text.append(formatLine(figures, template));
  }

  /** Returns a line in which each {a/b} of {@code template} is that field of {@code figures}. */
  public static String formatLine(JsonNode figures, String template) {
    return FIELD
            .matcher(template)
            .replaceAll(
                field -> Matcher.quoteReplacement(formatValue(figures.at("/" + field.group(1)))))
        + "\n";
  }

  private static String formatValue(JsonNode value) {
    if (value.isMissingNode() || value.isNull()) {
      return "-";
    }
    if (!value.isNumber()) {
      return value.isTextual() ? value.asText() : value.toString();
    }
    return value.doubleValue() >= 100
        ? String.format(Locale.ROOT, "%,.0f", value.doubleValue())
        : BigDecimal.valueOf(value.doubleValue())
            .round(new MathContext(3))
            .stripTrailingZeros()
            .toPlainString();
  }
}
