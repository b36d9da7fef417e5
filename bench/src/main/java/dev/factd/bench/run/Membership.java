package dev.factd.bench.run;

import dev.factd.bench.report.Measurements;
import dev.factd.bench.timing.Interval;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Adds and removes local nodes, and splits shards. Each method blocks until the replicas have
 * moved, and records the change as a fault whose rejoin time is the time of the rebalancing.
 * Thread-safe.
 */
public final class Membership {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Run run;
  private final Partitions partitions;

  Membership(Run run, Partitions partitions) {
    this.run = run;
    this.partitions = partitions;
  }

  /** {@code node} comes from {@link dev.factd.launcher.LocalCluster#startNewNode}. */
  public void addNode(LocalNode node) throws IOException, InterruptedException, TimeoutException {
    node.setDelayMillis(run.getOptions().peerDelayMillis);
    run.getParticipants().announceEndpoints();
    changeLayout(
        "add_node", List.of(node.getId()), 0, client -> client.addNode(node.getNodeInfo()));
  }

  public void removeNode(LocalNode node)
      throws IOException, InterruptedException, TimeoutException {
    run.getFaults().allowExit(node.getId());
    node.markRemoved();
    changeLayout(
        "remove_node", List.of(node.getId()), 0, client -> client.removeNode(node.getId()));
  }

  public void splitShards(int shardCount)
      throws IOException, InterruptedException, TimeoutException {
    changeLayout("split_shards", List.of(), shardCount, client -> client.splitShards(shardCount));
  }

  private void changeLayout(
      String type,
      List<Integer> nodeIds,
      int minShardCount,
      Function<FactdClient, Topology> request)
      throws IOException, InterruptedException, TimeoutException {
    run.printProgress("%s %s", type, nodeIds);
    long startNanos = System.nanoTime();
    partitions.beginVoterChange();
    try (FactdClient client = FactdClient.connect(run.createClientOptions().withTimeout(TIMEOUT))) {
      Topology topology = request.apply(client);
      long acceptedRevision = topology.getRevision();
      Interval interval = new Interval(startNanos, System.nanoTime());
      while (topology.getIsRebalancing()
          || topology.getShardsCount() < minShardCount
          || topology.getRevision() < acceptedRevision) {
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw new TimeoutException(
              String.format(Locale.ROOT, "%s %s has not finished: %s", type, nodeIds, topology));
        }
        Thread.sleep(POLL_INTERVAL);
        topology = client.getTopology();
      }
      run.setTopology(topology);
      run.printProgress("%s %s has finished", type, nodeIds);
      run.getMeasurements()
          .nodeFaults
          .add(new Measurements.NodeFault(type, nodeIds, interval, true, System.nanoTime()));
    }
    partitions.endVoterChange();
  }
}
