package dev.factd.simulation.bench;

import static dev.factd.bench.report.Summary.formatLine;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;

/** Formats the key figures of a report, with two lines for each storm and churn. */
final class VirtualSummary {
  private static final String COSTS =
      "per commit: runs {per_commit/function_runs}, worker msgs {per_commit/worker_messages}, peer msgs {per_commit/peer_messages} ({per_commit/peer_bytes} B),"
          + " barriers {per_commit/barriers}, log entries {per_commit/log_entries} ({per_commit/log_bytes} B), wake-ups {per_commit/wake_ups}";

  private VirtualSummary() {}

  static String formatSummary(JsonNode report) {
    StringBuilder text = new StringBuilder();
    text.append(
        formatLine(
            report,
            "{name}: {node_count} nodes, {fact_count} facts, {slot_count} slots; converged {converged},"
                + " wrong values {violation_count}, skipped events {skipped_event_count}"));
    for (JsonNode storm : report.path("storms")) {
      text.append(
          formatLine(
              storm,
              "storm @{at_s}: {stale_count} in {recovery_ms} ms = {recovery_ratio}x floor {floor_ms},"
                  + " idle slots {idle_slot_fraction}, hit p99 {waiting_lookups/stale_hit_p99_ms} ms,"
                  + " dependents valid {dependent_lookups/valid_fraction}\n  "
                  + COSTS));
    }
    for (JsonNode churn : report.path("churns")) {
      text.append(
          formatLine(
              churn,
              "churn @{at_s}: ack p99 {ack_p99_ms}, max stale {max_stale_ms}, recovery {recovery_ms},"
                  + " hit p99 {waiting_lookups/stale_hit_p99_ms} ms, wasted {wasted_compute_fraction},"
                  + " idle slots {idle_slot_fraction}, dependents valid {lookups/valid_fraction}\n  "
                  + COSTS));
    }
    text.append(
        formatLine(
            report,
            "run: {commit_count} commits, idle slots {idle_slot_fraction}; p99 of lookups"
                + " {lookups/p99_ms}, stale hits {waiting_lookups/stale_hit_p99_ms}, writes"
                + " {writes/p99_ms} ms; refused {lookups/refused_fraction}\n  "
                + COSTS));
    text.append(
        formatFields(
            report.at("/per_commit/peer_messages_by_type"),
            "  peer msgs per commit: ",
            "NAME {NAME}"));
    text.append(
        formatFields(
            report.path("sent_messages_per_s"),
            "  sent per node and s, mean/max: ",
            "NAME {NAME/mean}/{NAME/max}"));
    return text.toString();
  }

  /** Applies {@code template} to each field of {@code figures}, whose name replaces NAME. */
  private static String formatFields(JsonNode figures, String prefix, String template) {
    return formatLine(
        figures,
        figures
            .propertyStream()
            .map(field -> template.replace("NAME", field.getKey()))
            .collect(joining(", ", prefix, "")));
  }
}
