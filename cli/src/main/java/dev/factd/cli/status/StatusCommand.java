package dev.factd.cli.status;

import static dev.factd.cli.common.Text.formatCount;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.DurationConverter;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.client.NodeReport;
import dev.factd.client.RetryableException;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.NodeStatus;
import dev.factd.server.http.ProtoJson;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show nodes, stale facts, and whatever blocks progress.")
public final class StatusCommand extends ClientCommand {
  @Option(names = "--watch", description = "Print one line for each interval, until Ctrl-C.")
  private boolean isWatching;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The interval of --watch. Default: 1s.")
  private Duration interval = Duration.ofSeconds(1);

  @Option(names = "--until-valid", description = "Watch, and exit when every fact is VALID.")
  private boolean isUntilValid;

  @Override
  protected int execute(FactdClient client) throws InterruptedException {
    if (interval.isZero()) {
      throw CommandException.createInvalidInput("--interval must be above 0");
    }
    ClusterSummary summary = new ClusterSummary(client.getNodeStatuses());
    if (isWatching || isUntilValid) {
      watchProgress(client, summary);
      return ExitStatus.OK;
    }
    printResult(formatSummary(summary), () -> toJsonObject(summary));
    boolean isAvailable =
        summary.findRootLeader().isPresent() && summary.getLeaderlessShards().isEmpty();
    return isAvailable ? ExitStatus.OK : ExitStatus.UNAVAILABLE;
  }

  private void watchProgress(FactdClient client, ClusterSummary first) throws InterruptedException {
    ClusterSummary previous = first;
    long previousNanos = System.nanoTime();
    printProgress(first, 0);
    while (!(isUntilValid
        && previous.isEveryFactValid(first.getRevision())
        && confirmEveryFactValid(client))) {
      Thread.sleep(interval);
      try {
        ClusterSummary current = new ClusterSummary(client.getNodeStatuses());
        long nowNanos = System.nanoTime();
        double elapsedSeconds = (nowNanos - previousNanos) / 1e9;
        printProgress(current, Math.round(current.countCommitsSince(previous) / elapsedSeconds));
        previous = current;
        previousNanos = nowNanos;
      } catch (RetryableException e) {
        printDiagnostic("No node answers: " + e.getMessage());
      }
    }
  }

  /**
   * A status may come from a deposed leader. A listing follows a barrier and a leadership check.
   */
  private boolean confirmEveryFactValid(FactdClient client) {
    try {
      return !client
          .listFacts(
              ListFactsRequest.newBuilder()
                  .addStatuses(FactStatus.FACT_STATUS_STALE)
                  .addStatuses(FactStatus.FACT_STATUS_FAILED)
                  .build())
          .hasNext();
    } catch (RetryableException e) {
      printDiagnostic("Cannot confirm that every fact is VALID: " + e.getMessage());
      return false;
    }
  }

  private void printProgress(ClusterSummary summary, long commitsPerSecond) {
    String time =
        LocalTime.now(ZoneId.systemDefault())
            .format(DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT));
    String counters =
        "%s  stale %9s  leased %7s  commits/s %9s  held writes %s  revision %s"
            .formatted(
                time,
                formatStaleCount(summary),
                formatCount(summary.sumOverLeaders(LeaderStatus::getLeaseCount)),
                formatCount(commitsPerSecond),
                formatCount(summary.getHeldWriteCount()),
                summary.getRevision());
    printResult(
        counters + formatEstimate(summary, "  ") + formatProblems(Problems.findProblems(summary)),
        () -> {
          Map<String, Object> object = toJsonObject(summary);
          object.put("commits_per_s", commitsPerSecond);
          return object;
        });
  }

  private static String formatSummary(ClusterSummary summary) {
    List<String> sections = new ArrayList<>();
    sections.add(
        "revision %s, %s evidence records, %s facts in %s shards, %s stale"
                .formatted(
                    summary.getRevision(),
                    formatCount(summary.getEvidenceCount()),
                    formatCount(summary.getFactCount()),
                    summary.getShardCount(),
                    formatStaleCount(summary))
            + formatEstimate(summary, ", "));
    sections.add(StatusTables.formatNodes(summary.getReports()));
    if (!summary.getFunctions().isEmpty()) {
      sections.add(StatusTables.formatFunctions(summary.getFunctions()));
    }
    if (!summary.getSubscriptions().isEmpty()) {
      sections.add(StatusTables.formatSubscriptions(summary.getSubscriptions()));
    }
    sections.add(FaultTolerance.fromReports(summary.getReports()).describeTolerance());
    List<String> problems = Problems.findProblems(summary);
    sections.add(problems.isEmpty() ? "No problems." : "Problems:" + formatProblems(problems));
    return String.join("\n\n", sections);
  }

  private static String formatEstimate(ClusterSummary summary, String separator) {
    return summary
        .estimateRemainingMillis()
        .map(millis -> separator + "about " + Text.formatSeconds(millis) + " left")
        .orElse("");
  }

  private static String formatProblems(List<String> problems) {
    StringBuilder text = new StringBuilder();
    problems.forEach(problem -> text.append("\n  ").append(Text.escapeControls(problem)));
    return text.toString();
  }

  private static String formatStaleCount(ClusterSummary summary) {
    String count = formatCount(summary.sumOverLeaders(LeaderStatus::getStaleCount));
    return summary.isStaleCountExact() ? count : ">=" + count;
  }

  private static Map<String, Object> toJsonObject(ClusterSummary summary) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("revision", summary.getRevision());
    object.put("evidence_count", summary.getEvidenceCount());
    object.put("fact_count", summary.getFactCount());
    object.put("stale_count", summary.sumOverLeaders(LeaderStatus::getStaleCount));
    object.put("is_stale_count_exact", summary.isStaleCountExact());
    summary
        .estimateRemainingMillis()
        .ifPresent(millis -> object.put("estimated_remaining_ms", millis));
    object.put("lease_count", summary.sumOverLeaders(LeaderStatus::getLeaseCount));
    object.put("held_write_count", summary.getHeldWriteCount());
    FaultTolerance tolerance = FaultTolerance.fromReports(summary.getReports());
    object.put("losable_node_count", tolerance.countLosableNodes());
    tolerance.countLosableZones().ifPresent(count -> object.put("losable_zone_count", count));
    object.put("problems", Problems.findProblems(summary));
    object.put("functions", summary.getFunctions().stream().map(ProtoJson::toObject).toList());
    object.put(
        "subscriptions", summary.getSubscriptions().stream().map(ProtoJson::toObject).toList());
    object.put("nodes", summary.getReports().stream().map(StatusCommand::toNodeObject).toList());
    return object;
  }

  private static Map<String, Object> toNodeObject(NodeReport report) {
    Map<String, Object> object = ProtoJson.toObject(report.node());
    object.put("state", StatusTables.getNodeState(report));
    NodeStatus status = report.status();
    if (status != null) {
      object.put("status", ProtoJson.toObject(status));
    }
    return object;
  }
}
