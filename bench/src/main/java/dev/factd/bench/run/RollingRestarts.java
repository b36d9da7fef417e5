package dev.factd.bench.run;

import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** Restarts or upgrades the nodes one at a time, as docs/operations.md describes. Thread-safe. */
final class RollingRestarts {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Run run;

  RollingRestarts(Run run) {
    this.run = run;
  }

  /** An event that overlaps another one waits for its end. */
  synchronized void restartNodes(Event.RestartNodes event)
      throws IOException, InterruptedException, TimeoutException {
    for (LocalNode node : run.getCluster().getMemberNodes()) {
      waitUntilAllAreReady();
      run.printProgress("restart_node %d, build %s", node.getId(), event.build());
      node.setBuild(event.build() == null ? run.getOptions().serverBuild : event.build());
      restartNode(node);
    }
    if (event.shouldFinalize()) {
      int newestLevel =
          waitUntilAllAreReady().stream().mapToInt(NodeStatus::getMaxFeatureLevel).max().orElse(0);
      try (FactdClient client = FactdClient.connect(run.createClientOptions())) {
        run.printProgress(
            "feature level %d", client.raiseFeatureLevel(newestLevel).getFeatureLevel());
      }
    }
  }

  private void restartNode(LocalNode node) throws IOException, InterruptedException {
    Faults faults = run.getFaults();
    long signalNanos = System.nanoTime();
    faults.allowExit(node.getId());
    node.getProcess().stop(STOP_TIMEOUT);
    faults.recordOutage(FaultKind.NODE_DOWN, node.getId(), System.nanoTime());
    node.restart();
    faults.forbidExit(node.getId());
    faults.recordRejoin(
        "restart_node", List.of(node.getId()), new Interval(signalNanos, System.nanoTime()));
  }

  private List<NodeStatus> waitUntilAllAreReady() throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + Sleeps.toNanos(run.getOptions().rejoinTimeoutSeconds);
    while (true) {
      List<LocalNode> nodes = run.getCluster().getMemberNodes();
      List<NodeStatus> statuses =
          nodes.stream()
              .flatMap(node -> node.fetchStatus().stream())
              .filter(NodeStatus::getIsReady)
              .toList();
      if (statuses.size() == nodes.size()) {
        return statuses;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException("restart_nodes cannot continue, because a node is not ready");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
