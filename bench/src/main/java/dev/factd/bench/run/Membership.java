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
 * Adds and removes local nodes. Each method blocks until the replicas have moved, and records the
 * change as a fault whose rejoin time is the time of the rebalancing. Thread-safe.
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
    changeMembership("add_node", node, client -> client.addNode(node.getNodeInfo()));
  }

  public void removeNode(LocalNode node)
      throws IOException, InterruptedException, TimeoutException {
    run.getFaults().allowExit(node.getId());
    node.markRemoved();
    changeMembership("remove_node", node, client -> client.removeNode(node.getId()));
  }

  private void changeMembership(
      String type, LocalNode node, Function<FactdClient, Topology> request)
      throws IOException, InterruptedException, TimeoutException {
    run.printProgress("%s %d", type, node.getId());
    long startNanos = System.nanoTime();
    partitions.beginVoterChange();
    try (FactdClient client = FactdClient.connect(run.createClientOptions().withTimeout(TIMEOUT))) {
      Topology topology = request.apply(client);
      long acceptedRevision = topology.getRevision();
      Interval interval = new Interval(startNanos, System.nanoTime());
      while (topology.getIsRebalancing() || topology.getRevision() < acceptedRevision) {
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw new TimeoutException(
              String.format(
                  Locale.ROOT, "%s %d has not finished: %s", type, node.getId(), topology));
        }
        Thread.sleep(POLL_INTERVAL);
        topology = client.getTopology();
      }
      run.setTopology(topology);
      run.printProgress("%s %d has finished", type, node.getId());
      run.getMeasurements()
          .nodeFaults
          .add(
              new Measurements.NodeFault(
                  type, List.of(node.getId()), interval, true, System.nanoTime()));
    }
    partitions.endVoterChange();
  }
}
