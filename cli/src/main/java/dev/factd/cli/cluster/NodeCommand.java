package dev.factd.cli.cluster;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.NodeReport;
import dev.factd.client.RetryableException;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import dev.factd.server.config.NodeInfoConverter;
import dev.factd.server.http.ProtoJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Add, remove and replace the nodes of a running cluster.",
    subcommands = {
      NodeCommand.AddCommand.class,
      NodeCommand.RemoveCommand.class,
      NodeCommand.ReplaceCommand.class,
      NodeCommand.ListCommand.class,
      CanStopCommand.class,
      NodeCommand.WaitCommand.class,
      TrustDisksCommand.class
    })
public final class NodeCommand {
  /** The arguments that describe a new node. A picocli mixin. */
  static final class NewNode {
    @Parameters(
        index = "0+",
        paramLabel = "NODE",
        converter = NodeInfoConverter.class,
        description = "The new node, as " + NodeInfoConverter.SYNTAX + ".")
    private NodeInfo node = NodeInfo.getDefaultInstance();

    @Option(names = "--zone", paramLabel = "NAME", description = "Replicas avoid sharing a zone.")
    private @Nullable String zone;

    @Option(
        names = "--machine",
        paramLabel = "NAME",
        description = "Replicas avoid sharing a machine.")
    private @Nullable String machine;

    NodeInfo toNodeInfo() {
      return node.toBuilder()
          .setZone(zone == null ? node.getZone() : zone)
          .setMachine(machine == null ? node.getMachine() : machine)
          .build();
    }
  }

  /** A command that ends by printing the nodes. */
  abstract static class TableCommand extends ClientCommand {
    final void printNodes(FactdClient client, Topology topology) {
      Map<Integer, String> releasesById = new TreeMap<>();
      for (NodeReport report : client.getNodeStatuses()) {
        if (report.status() != null) {
          releasesById.put(report.node().getId(), report.status().getRelease());
        }
      }
      Map<String, Object> json = ProtoJson.toObject(topology);
      json.put("releases", releasesById);
      printResult(formatNodes(topology, releasesById), () -> json);
    }
  }

  abstract static class ChangeCommand extends TableCommand {
    @Option(names = "--no-wait", description = "Return once the change is accepted.")
    private boolean isWaitSkipped;

    abstract Topology requestChange(FactdClient client);

    /** Nothing moves to a node that has not joined, so the cluster would look balanced. */
    boolean isAddedNode(int nodeId) {
      return false;
    }

    /** Whether {@code topology} has the change, finished or not. A recovery can cancel it. */
    abstract boolean hasChange(Topology topology);

    /** A change that needs more nodes does not count as rebalancing. */
    boolean isApplied(Topology topology) {
      return true;
    }

    private boolean checkProgress(Topology topology) {
      if (!hasChange(topology)) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "The change was accepted, but a recovery or another command has cancelled it.");
      }
      return isApplied(topology);
    }

    @Override
    protected final int execute(FactdClient client) throws InterruptedException {
      Topology accepted = requestChange(client);
      try {
        RebalanceWaiter waiter = createWaiter(client, null, this::printDiagnostic);
        Predicate<Topology> isComplete =
            topology -> topology.getRevision() >= accepted.getRevision() && checkProgress(topology);
        printNodes(
            client,
            isWaitSkipped ? accepted : waiter.waitUntilBalanced(isComplete, this::isAddedNode));
      } catch (FactdException e) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "The change was accepted, but its progress is unknown: "
                + e.getMessage()
                + "\n'factd node wait' follows it.");
      }
      return ExitStatus.OK;
    }
  }

  @Command(
      name = "add",
      description = "Add a node that runs 'factd server --address', or change a node's labels.")
  static final class AddCommand extends ChangeCommand {
    @Mixin private final NewNode newNode = new NewNode();

    @Override
    Topology requestChange(FactdClient client) {
      return client.addNode(newNode.toNodeInfo());
    }

    @Override
    boolean hasChange(Topology topology) {
      return isStaying(topology, newNode.node.getId());
    }

    @Override
    boolean isAddedNode(int nodeId) {
      return nodeId == newNode.node.getId();
    }
  }

  @Command(
      name = "remove",
      description = "Move a node's replicas away. It then deletes its data and exits.")
  static final class RemoveCommand extends ChangeCommand {
    @Parameters(paramLabel = "ID", description = "The node to remove, running or dead.")
    private int nodeId;

    @Override
    Topology requestChange(FactdClient client) {
      return client.removeNode(nodeId);
    }

    @Override
    boolean hasChange(Topology topology) {
      return !isStaying(topology, nodeId);
    }
  }

  @Command(name = "replace", description = "Add one node and remove another.")
  static final class ReplaceCommand extends ChangeCommand {
    @Parameters(
        index = "0",
        paramLabel = "ID",
        description = "The node to remove, running or dead.")
    private int nodeId;

    @Mixin private final NewNode newNode = new NewNode();

    @Override
    Topology requestChange(FactdClient client) {
      return client.replaceNode(nodeId, newNode.toNodeInfo());
    }

    @Override
    boolean hasChange(Topology topology) {
      return !isStaying(topology, nodeId) && isStaying(topology, newNode.node.getId());
    }

    @Override
    boolean isAddedNode(int memberId) {
      return memberId == newNode.node.getId();
    }
  }

  @Command(
      name = "list",
      description = "List the nodes with their labels, replica counts and releases.")
  static final class ListCommand extends TableCommand {
    @Override
    protected int execute(FactdClient client) {
      Topology topology = client.getTopology();
      printNodes(client, topology);
      return ExitStatus.OK;
    }
  }

  @Command(
      name = "wait",
      description =
          "Wait until every node is ready and no replica moves. --timeout limits the whole wait.")
  static final class WaitCommand extends TableCommand {
    private final long startNanos = System.nanoTime();

    @Override
    protected FactdClient connectClient() throws IOException, InterruptedException {
      while (true) {
        try {
          return super.connectClient();
        } catch (RetryableException e) {
          if (getExplicitTimeout() != null) {
            throw e;
          }
          Thread.sleep(RebalanceWaiter.POLL_INTERVAL);
        }
      }
    }

    @Override
    protected int execute(FactdClient client) throws InterruptedException {
      Duration timeout = getExplicitTimeout();
      RebalanceWaiter waiter =
          createWaiter(
              client,
              timeout == null ? null : startNanos + timeout.toNanos(),
              this::printDiagnostic);
      printNodes(client, waiter.waitUntilBalanced(_ -> true, _ -> true));
      return ExitStatus.OK;
    }
  }

  private static boolean isStaying(Topology topology, int nodeId) {
    return topology.getNodesList().stream().anyMatch(node -> node.getId() == nodeId)
        && !topology.getLeavingNodesList().contains(nodeId);
  }

  private static RebalanceWaiter createWaiter(
      FactdClient client, @Nullable Long deadlineNanos, Consumer<String> progressSink) {
    return new RebalanceWaiter(
        client::getTopology, () -> listUnreadyNodes(client), deadlineNanos, progressSink);
  }

  private static List<Integer> listUnreadyNodes(FactdClient client) {
    return client.getNodeStatuses().stream()
        .filter(report -> report.status() == null || !report.status().getIsReady())
        .map(report -> report.node().getId())
        .toList();
  }

  private static String formatNodes(Topology topology, Map<Integer, String> releasesById) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "NODE", "ADDRESS", "ZONE", "MACHINE", "ROOT", "REPLICAS", "LEADS", "STATE", "RELEASE"));
    for (NodeInfo node : topology.getNodesList()) {
      int id = node.getId();
      rows.add(
          List.of(
              Integer.toString(id),
              node.getClientAddress(),
              node.getZone(),
              node.getMachine(),
              topology.getRootVotersList().contains(id) ? "voter" : "learner",
              countShards(topology, shard -> shard.getReplicasList().contains(id)),
              countShards(topology, shard -> shard.hasLeader() && shard.getLeader() == id),
              topology.getLeavingNodesList().contains(id) ? "leaving" : "member",
              releasesById.getOrDefault(id, "unreachable")));
    }
    return Text.formatTable(rows);
  }

  private static String countShards(Topology topology, Predicate<ShardInfo> filter) {
    return Text.formatCount(topology.getShardsList().stream().filter(filter).count());
  }
}
