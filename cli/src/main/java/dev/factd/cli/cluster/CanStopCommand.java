package dev.factd.cli.cluster;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.status.FaultTolerance;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.NodeReport;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.ReserveStopRequest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "can-stop",
    description = {
      "Exit with 0 if every group keeps a majority without these nodes, and with 1 otherwise.",
      "Other callers count an approved node as stopped, for 60s or until it restarts."
    })
final class CanStopCommand extends ClientCommand {
  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      split = ",",
      description = "The nodes to stop together.")
  private Set<Integer> nodeIds = new TreeSet<>();

  @Option(names = "--dry-run", description = "Do not make other callers count them as stopped.")
  private boolean isDryRun;

  @Override
  protected int execute(FactdClient client) {
    List<NodeReport> reports = client.getNodeStatuses();
    FaultTolerance tolerance = FaultTolerance.fromReports(reports);
    for (int nodeId : nodeIds) {
      if (!tolerance.hasNode(nodeId)) {
        throw CommandException.createInvalidInput(
            "node " + nodeId + " is no member of the cluster; 'factd node list' names the members");
      }
    }
    List<String> firstObstacles = tolerance.listObstacles(nodeIds);
    List<String> obstacles =
        isDryRun || !firstObstacles.isEmpty() ? firstObstacles : reserveNodes(client, reports);
    printResult(
        obstacles.isEmpty()
            ? "Stopping " + nodeIds + " is safe now."
            : "Stopping " + nodeIds + " is not safe now:\n  " + String.join("\n  ", obstacles),
        () -> Map.of("can_stop", obstacles.isEmpty(), "obstacles", obstacles));
    return obstacles.isEmpty() ? ExitStatus.OK : ExitStatus.FAILURE;
  }

  /** Release 0.6.0 has feature level 0, and lacks the method. */
  private static boolean acceptsReservations(NodeReport report) {
    return report.status() != null && report.status().getMaxFeatureLevel() > 0;
  }

  /**
   * Returns the obstacles after the reservation. Of two concurrent callers, at least one thus sees
   * the reservation of the other.
   */
  private List<String> reserveNodes(FactdClient client, List<NodeReport> reports) {
    List<NodeInfo> runningNodes =
        reports.stream()
            .filter(
                report -> nodeIds.contains(report.node().getId()) && acceptsReservations(report))
            .map(NodeReport::node)
            .toList();
    ReserveStopRequest request =
        ReserveStopRequest.newBuilder().setReservationId(new SecureRandom().nextLong()).build();
    try {
      runningNodes.forEach(node -> client.reserveStop(node, request));
    } catch (FactdException e) {
      if (e.getCode() != ErrorCode.ERROR_CODE_ACCESS_DENIED) {
        throw e;
      }
      printDiagnostic("This is a dry run, because only an admin token can reserve a stop.");
      return List.of();
    }
    List<String> obstacles =
        FaultTolerance.fromReports(client.getNodeStatuses()).listObstacles(nodeIds);
    if (!obstacles.isEmpty()) {
      ReserveStopRequest release = request.toBuilder().setIsRelease(true).build();
      runningNodes.forEach(node -> client.reserveStop(node, release));
    }
    return obstacles;
  }
}
