package dev.factd.cli.cluster;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.client.NodeReport;
import dev.factd.core.placement.FeatureLevel;
import dev.factd.protocol.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
    name = "upgrade",
    description = "Finish a rolling upgrade.",
    subcommands = UpgradeCommand.FinalizeCommand.class)
public final class UpgradeCommand {
  @Command(
      name = "finalize",
      description =
          "Raise the feature level to that of this command or of a newer node. No node can then go back to an older release.")
  static final class FinalizeCommand extends ClientCommand {
    @Override
    protected int execute(FactdClient client) {
      List<NodeReport> reports = client.getNodeStatuses();
      List<Integer> silentIds =
          reports.stream()
              .filter(report -> report.status() == null)
              .map(report -> report.node().getId())
              .toList();
      if (!silentIds.isEmpty()) {
        throw new CommandException(
            ExitStatus.CONFLICT,
            "the nodes %s do not answer, so their release is unknown. Start or remove them."
                .formatted(silentIds));
      }
      int newestLevel =
          reports.stream()
              .flatMap(report -> Stream.ofNullable(report.status()))
              .mapToInt(NodeStatus::getMaxFeatureLevel)
              .max()
              .orElse(0);
      // If no node is upgraded, newestLevel is the present level, and the raise would be a no-op.
      int targetLevel = Math.max(newestLevel, FeatureLevel.MAX_SUPPORTED);
      int level = client.raiseFeatureLevel(targetLevel).getFeatureLevel();
      printResult(
          "The cluster has feature level " + level + ".", () -> Map.of("feature_level", level));
      return ExitStatus.OK;
    }
  }
}
