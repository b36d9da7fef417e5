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
import java.util.function.Supplier;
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
      NodeCommand.WaitCommand.class
    })
public final class NodeCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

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
    @Option(names = "--no-wait", description = "Return before the replicas have moved.")
    private boolean isWaitSkipped;

    abstract Topology requestChange(FactdClient client);

    /** Nothing moves to a node that has not joined, so the cluster would look balanced. */
    boolean isAddedNode(int nodeId) {
      return false;
    }

    @Override
    protected final int execute(FactdClient client) throws InterruptedException {
      Topology accepted = requestChange(client);
      try {
        Poller poller = new Poller(null, this::printDiagnostic);
        if (!isWaitSkipped) {
          waitUntilReady(client, this::isAddedNode, poller);
        }
        printNodes(client, isWaitSkipped ? accepted : waitUntilBalanced(client, accepted, poller));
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
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }

    @Override
    protected int execute(FactdClient client) throws InterruptedException {
      Duration timeout = getExplicitTimeout();
      Poller poller =
          new Poller(
              timeout == null ? null : startNanos + timeout.toNanos(), this::printDiagnostic);
      waitUntilReady(client, _ -> true, poller);
      Topology balanced =
          waitUntilBalanced(client, poller.callUntilAnswered(client::getTopology), poller);
      printNodes(client, balanced);
      return ExitStatus.OK;
    }
  }

  /** Paces the polls of one wait, prints each change of progress, and enforces the deadline. */
  private static final class Poller {
    private final @Nullable Long deadlineNanos;
    private final Consumer<String> progressSink;
    private String lastProgress = "";

    Poller(@Nullable Long deadlineNanos, Consumer<String> progressSink) {
      this.deadlineNanos = deadlineNanos;
      this.progressSink = progressSink;
    }

    /** A wait outlasts an outage of the whole cluster. */
    <T> T callUntilAnswered(Supplier<T> call) throws InterruptedException {
      while (true) {
        try {
          return call.get();
        } catch (RetryableException e) {
          awaitNextPoll("Waiting for a node to answer");
        }
      }
    }

    void awaitNextPoll(String progress) throws InterruptedException {
      if (deadlineNanos != null && System.nanoTime() - deadlineNanos >= 0) {
        throw new CommandException(ExitStatus.UNAVAILABLE, "--timeout has passed. " + progress);
      }
      if (!progress.equals(lastProgress)) {
        lastProgress = progress;
        progressSink.accept(progress);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static void waitUntilReady(
      FactdClient client, Predicate<Integer> isAwaited, Poller poller) throws InterruptedException {
    while (true) {
      List<Integer> unreadyIds =
          poller.callUntilAnswered(() -> listUnreadyNodes(client)).stream()
              .filter(isAwaited)
              .toList();
      if (unreadyIds.isEmpty()) {
        return;
      }
      poller.awaitNextPoll("Waiting for nodes " + unreadyIds + " to be ready");
    }
  }

  /** Polls until a topology at least as new as {@code accepted} shows no rebalancing. */
  private static Topology waitUntilBalanced(FactdClient client, Topology accepted, Poller poller)
      throws InterruptedException {
    while (true) {
      Topology topology = poller.callUntilAnswered(client::getTopology);
      if (topology.getRevision() >= accepted.getRevision() && !topology.getIsRebalancing()) {
        return topology;
      }
      poller.awaitNextPoll(
          describeProgress(topology, poller.callUntilAnswered(() -> listUnreadyNodes(client))));
    }
  }

  private static String describeProgress(Topology topology, List<Integer> unreadyIds) {
    List<String> moves = new ArrayList<>();
    if (topology.getShardsCount() < topology.getTargetShardCount()) {
      moves.add(topology.getShardsCount() + " of " + topology.getTargetShardCount() + " shards");
    }
    for (int shard = 0; shard < topology.getShardsCount(); shard++) {
      ShardInfo info = topology.getShards(shard);
      if (info.getTargetReplicasCount() > 0) {
        moves.add("shard " + shard + " to " + info.getTargetReplicasList());
      }
    }
    return "Rebalancing"
        + (moves.isEmpty() ? "" : ": " + String.join(", ", moves))
        + (unreadyIds.isEmpty() ? "" : "; nodes " + unreadyIds + " are not ready");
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
