package dev.factd.bench.agent;

import com.google.common.net.HostAndPort;
import dev.factd.bench.control.AddressConverter;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.ProcessAction;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code factd bench node}. */
@Command(
    name = "node",
    mixinStandardHelpOptions = true,
    description = "Run a node that factd bench --listen may kill, pause and restart.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The --listen address of factd bench. Retried for 5 minutes.")
  private HostAndPort coordinator;

  @Option(names = "--node-id", required = true, paramLabel = "ID", description = "The node's id.")
  private int nodeId;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "The node's data directory. It remains after the run.")
  private Path dataDirectory;

  @Option(
      names = "--log-file",
      required = true,
      paramLabel = "FILE",
      description = "Where the node's output is appended.")
  private Path logFile;

  @Parameters(paramLabel = "FLAG", description = "After --: the other flags of factd server.")
  private List<String> serverArguments = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JavaProcess.Builder server =
        LocalNode.describeServer(nodeId, dataDirectory, logFile).addArguments(serverArguments);
    ChildProcess node = new ChildProcess(server);
    try (Agent agent = new Agent(_ -> node)) {
      agent.getChild(nodeId).applyAction(ProcessAction.START);
      try (Connection connection = Connection.connectWithRetries(coordinator)) {
        connection.sendMessage(new Message.OfferNode(nodeId));
        agent.scheduleReport(() -> connection.offerHint(measureUsage(node)));
        agent.serveCoordinator(connection);
      }
    }
    return 0;
  }

  private Message.NodeUsage measureUsage(ChildProcess node) {
    return new Message.NodeUsage(
        node.getCpuSeconds(),
        node.getRssBytes(),
        node.getPeakRssBytes(),
        LocalNode.sumFileBytes(dataDirectory.toFile()));
  }
}
