package dev.factd.cli.cluster;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.status.FaultTolerance;
import dev.factd.client.FactdClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "can-stop",
    description =
        "Exit with 0 if every group keeps a majority without these nodes, and with 1 otherwise.")
final class CanStopCommand extends ClientCommand {
  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      split = ",",
      description = "The nodes to stop together.")
  private Set<Integer> nodeIds = new TreeSet<>();

  @Override
  protected int execute(FactdClient client) {
    FaultTolerance tolerance = FaultTolerance.fromReports(client.getNodeStatuses());
    for (int nodeId : nodeIds) {
      if (!tolerance.hasNode(nodeId)) {
        throw CommandException.createInvalidInput(
            "node " + nodeId + " is no member of the cluster; 'factd node list' names the members");
      }
    }
    List<String> obstacles = tolerance.listObstacles(nodeIds);
    printResult(
        obstacles.isEmpty()
            ? "Stopping " + nodeIds + " is safe now."
            : "Stopping " + nodeIds + " is not safe now:\n  " + String.join("\n  ", obstacles),
        () -> Map.of("can_stop", obstacles.isEmpty(), "obstacles", obstacles));
    return obstacles.isEmpty() ? ExitStatus.OK : ExitStatus.FAILURE;
  }
}
