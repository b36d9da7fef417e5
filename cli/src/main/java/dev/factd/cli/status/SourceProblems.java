package dev.factd.cli.status;

import dev.factd.cli.common.Text;
import dev.factd.protocol.GuardStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.SourceStatus;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Names the sources that have stopped, and the prefixes that are being loaded. */
final class SourceProblems {
  private SourceProblems() {}

  static void addProblems(List<String> problems, ClusterSummary summary) {
    NodeStatus newest =
        summary.getReports().stream()
            .flatMap(report -> Stream.ofNullable(report.status()))
            .max(Comparator.comparingLong(status -> status.getTopology().getRevision()))
            .orElse(NodeStatus.getDefaultInstance());
    for (SourceStatus source : newest.getSourcesList()) {
      if (!source.getHasHeartbeat()) {
        problems.add(
            Text.escapeControls(
                "Source %s has stopped, lags or is loading, so its evidence may be outdated.%s"
                    .formatted(
                        source.getName(),
                        source.getError().isEmpty()
                            ? ""
                            : " Its last error: " + source.getError())));
      }
    }
    for (GuardStatus guard : newest.getGuardsList()) {
      problems.add(
          Text.escapeControls(
              "Prefix '%s' is guarded for %s, so the repairs that read it wait."
                  .formatted(guard.getPrefix(), guard.getReason())));
    }
  }
}
