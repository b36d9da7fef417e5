package dev.factd.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Topology;
import dev.factd.protocol.TrustDisksResponse;
import dev.factd.server.http.ProtoJson;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "trust-disks",
    description = {
      "End the wait of restarted nodes for a node that is down, without a restart. --timeout limits the whole command, and defaults to 70s.",
      "Like --trust-disk, it loses acknowledged writes if a running node has an old copy of its disk."
          + " Every fact is computed again, and subscribers must resynchronize."
    })
final class TrustDisksCommand extends ClientCommand {
  /** The nodes trust their disks for 60 s. */
  private static final Duration DEFAULT_WAIT = Duration.ofSeconds(70);

  @Override
  protected int execute(FactdClient client) throws InterruptedException {
    long deadlineNanos =
        System.nanoTime() + requireNonNullElse(getExplicitTimeout(), DEFAULT_WAIT).toNanos();
    TrustDisksResponse response = client.trustDisks();
    List<Integer> trustedIds = response.getTrustedNodesList();
    printDiagnostic("Nodes " + trustedIds + " trust their disks");
    for (String wait; (wait = describeWait(client, trustedIds)) != null; ) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new CommandException(
            ExitStatus.OUTCOME_UNKNOWN,
            "The request was accepted, but " + wait + ". 'factd status' names the cause.");
      }
      Thread.sleep(RebalanceWaiter.POLL_INTERVAL);
    }
    printResult(
        "Nodes " + trustedIds + " continue without nodes " + response.getMissingNodesList() + ".",
        () -> ProtoJson.toObject(response));
    return ExitStatus.OK;
  }

  /** Returns null once the trusted nodes are ready, and every shard has a leader. */
  private static @Nullable String describeWait(FactdClient client, List<Integer> trustedIds) {
    List<Topology> topologies;
    try {
      topologies =
          client.getNodeStatuses().stream()
              .flatMap(report -> Stream.ofNullable(report.status()))
              .filter(NodeStatus::getIsReady)
              .map(NodeStatus::getTopology)
              .toList();
    } catch (RetryableException e) {
      return "no node answers: " + e.getMessage();
    }
    Set<Integer> unreadyIds = new TreeSet<>(trustedIds);
    Set<Integer> leaderlessShards = new TreeSet<>();
    for (Topology topology : topologies) {
      unreadyIds.remove(topology.getNodeId());
      IntStream.range(0, topology.getShardsCount())
          .filter(shard -> !topology.getShards(shard).hasLeader())
          .forEach(leaderlessShards::add);
    }
    if (!unreadyIds.isEmpty()) {
      return "nodes " + unreadyIds + " are not ready";
    }
    return leaderlessShards.isEmpty() ? null : "shards " + leaderlessShards + " have no leader";
  }
}
