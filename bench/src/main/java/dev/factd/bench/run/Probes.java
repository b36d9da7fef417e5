package dev.factd.bench.run;

import com.google.common.util.concurrent.RateLimiter;
import dev.factd.bench.client.PinnedClient;
import dev.factd.bench.graph.DependentSample;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.workload.Event;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Sends checked but untimed requests to every node, including the nodes that the SDK would avoid.
 * Without them, no request would test P5, P6, or P2 directly after a write. Thread-safe.
 */
public final class Probes implements AutoCloseable {
  private static final Duration READ_INTERVAL = Duration.ofMillis(100);
  private static final int READS_PER_WRITE = 4;
  // For each evidence family, so that background writes do not use up the probes of a storm.
  private static final double PROBED_WRITES_PER_SECOND = 10;

  private final Run run;
  private final Map<Integer, PinnedClient> clientsByNode = new ConcurrentHashMap<>();
  private final Map<Family, RateLimiter> limitersByFamily = new ConcurrentHashMap<>();
  private volatile @Nullable DependentSample dependents;

  Probes(Run run) {
    this.run = run;
  }

  /** A live view. A node that is added later gets a client before it has joined. */
  public Collection<PinnedClient> getClients() {
    return clientsByNode.values();
  }

  /** Requires that every fact is defined. Cancelling the future ends the periodic requests. */
  Future<?> start() {
    connectToNewNodes();
    dependents = new DependentSample(run.getGraph());
    return run.startThread("bench-probes", _ -> sendPeriodicRequests());
  }

  /** Looks up a direct and a transitive dependent of a record whose write has just ended. */
  void probeDependents(int evidence) {
    DependentSample sample = dependents;
    List<Integer> chain = sample == null ? List.of() : sample.listChain(evidence);
    if (!chain.isEmpty()
        && limitersByFamily
            .computeIfAbsent(
                run.getGraph().getEvidenceFamily(evidence),
                _ -> RateLimiter.create(PROBED_WRITES_PER_SECOND))
            .tryAcquire()) {
      for (PinnedClient client : getClients()) {
        client.startLookup(chain.getFirst());
        client.startLookup(chain.getLast());
      }
    }
  }

  @Override
  public void close() {
    getClients().forEach(PinnedClient::close);
  }

  private void sendPeriodicRequests() throws InterruptedException {
    Graph graph = run.getGraph();
    SplittableRandom random = new SplittableRandom(graph.deriveSeed("probes"));
    boolean mayLoseQuorum =
        run.getWorkload().events().stream()
            .anyMatch(
                event -> event instanceof Event.Partition || event instanceof Event.NodeFault);
    for (long round = 0; ; round++) {
      connectToNewNodes();
      for (PinnedClient client : getClients()) {
        client.startLookup(random.nextInt(graph.getFactCount()));
        if (mayLoseQuorum && round % READS_PER_WRITE == 0) {
          var _ = client.startWrite(graph.getProbeId());
        }
      }
      Thread.sleep(READ_INTERVAL);
    }
  }

  private void connectToNewNodes() {
    List<NodeInfo> nodes =
        run.hasLocalCluster()
            ? run.getCluster().getNodes().stream().map(LocalNode::getNodeInfo).toList()
            : run.getTopology().getNodesList();
    for (NodeInfo node : nodes) {
      clientsByNode.computeIfAbsent(
          node.getId(),
          nodeId ->
              new PinnedClient(
                  nodeId,
                  run.getOptions()
                      .credentials
                      .createClientOptions(List.of(node.getClientAddress())),
                  run.getGraph(),
                  run.getHistory()));
    }
  }
}
