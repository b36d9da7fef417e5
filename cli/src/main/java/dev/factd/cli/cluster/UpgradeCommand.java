package dev.factd.cli.cluster;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.protocol.NodeStatus;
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
          "Raise the feature level to that of the newest node. No node can then go back to an older release.")
  static final class FinalizeCommand extends ClientCommand {
    @Override
    protected int execute(FactdClient client) {
      int newestLevel =
          client.getNodeStatuses().stream()
              .flatMap(report -> Stream.ofNullable(report.status()))
              .mapToInt(NodeStatus::getMaxFeatureLevel)
              .max()
              .orElse(0);
      int level = client.raiseFeatureLevel(newestLevel).getFeatureLevel();
      printResult(
          "The cluster has feature level " + level + ".", () -> Map.of("feature_level", level));
      return ExitStatus.OK;
    }
  }
}
