package dev.factd.bench.verify;

import dev.factd.checker.Violation;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs one recovery procedure on a new cluster of three nodes. Two nodes are lost. The survivor
 * lacks acknowledged writes, but may have facts that were computed from them.
 */
final class RecoveryCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration LOST_REPAIR_TIMEOUT = Duration.ofSeconds(2);

  private final LocalCluster cluster;
  private final Duration timeout;
  private final SplittableRandom random;
  private final RecoveryModel model;

  private RecoveryCheck(
      LocalCluster cluster, Duration timeout, long seed, Consumer<Violation> violations) {
    this.cluster = cluster;
    this.timeout = timeout;
    random = new SplittableRandom(seed);
    model = new RecoveryModel(random, violations);
  }

  /**
   * Passes each broken promise to {@code violations}, and returns the number of records whose last
   * change was lost.
   *
   * @param procedure FORCE_MEMBERS or TRUST_DISK
   * @throws TimeoutException if a step takes longer than {@code timeout}
   */
  static int runProcedure(
      FaultType procedure,
      long seed,
      Path directory,
      Duration timeout,
      Consumer<Violation> violations)
      throws IOException, InterruptedException, TimeoutException {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .addServerArguments("--shards=3", "--sweep-interval-ms=500")
                .startAndWait(timeout);
        Worker _ = RecoveryModel.startWorker(ClientOptions.of(cluster.getEndpoints()))) {
      RecoveryCheck check = new RecoveryCheck(cluster, timeout, seed, violations);
      check.runSteps(procedure);
      return check.model.getLostCount();
    }
  }

  private void runSteps(FaultType procedure)
      throws IOException, InterruptedException, TimeoutException {
    writeDurableState();
    LocalNode leader = cluster.waitForRootLeader(timeout);
    List<LocalNode> followers = new ArrayList<>(cluster.getNodes());
    followers.remove(leader);
    Collections.shuffle(followers, random);
    LocalNode survivor = followers.getFirst();
    LocalNode other = followers.getLast();

    other.setRelayDisabled(true);
    leader.setUnreachablePeers(List.of(survivor.getId()));
    try (FactdClient client = connectTo(other)) {
      model.changeRecords(client);
      var _ = pollUntil(() -> model.checkFacts(client), LOST_REPAIR_TIMEOUT);
      // The survivor may have those changes in memory. It never learns of the next ones.
      other.setUnreachablePeers(List.of(survivor.getId()));
      model.changeRecords(client);
      var _ = pollUntil(() -> model.checkFacts(client), LOST_REPAIR_TIMEOUT);
    }
    Stream.of(leader, other).parallel().forEach(LocalNode::kill);
    cluster.healPartitions();

    if (procedure == FaultType.FORCE_MEMBERS) {
      survivor.restart("--force-members=" + survivor.getId());
      checkRecoveredNodes(List.of(survivor));
    } else {
      other.restoreDataDirectory();
      other.restart("--trust-disk");
      checkRecoveredNodes(followers);
    }
  }

  private void writeDurableState() throws IOException, InterruptedException, TimeoutException {
    cluster.waitUntilBalanced(timeout);
    try (FactdClient client = connectTo(cluster.getNode(0))) {
      model.defineFacts(client);
      model.changeRecords(client);
      waitUntilRepaired(cluster.getNodes());
      model.markDurable();
      // This round gives the slowest disk the time to store the previous one.
      model.changeRecords(client);
      waitUntilRepaired(cluster.getNodes());
    }
    for (LocalNode node : cluster.getNodes()) {
      node.saveDataDirectory();
    }
    cluster.waitUntilReady(timeout);
  }

  private void checkRecoveredNodes(List<LocalNode> nodes)
      throws IOException, InterruptedException, TimeoutException {
    cluster.waitUntilReady(nodes, timeout);
    try (FactdClient client = connectTo(nodes.getLast())) {
      model.adoptRecords(client);
      waitUntilRepaired(nodes);
      // Two rounds pass every revision that was lost.
      for (int round = 0; round < 2; round++) {
        model.changeRecords(client);
        waitUntilRepaired(nodes);
      }
    }
  }

  private void waitUntilRepaired(List<LocalNode> nodes)
      throws InterruptedException, TimeoutException {
    for (LocalNode node : nodes) {
      try (FactdClient client = connectTo(node)) {
        if (!pollUntil(() -> model.checkFacts(client), timeout)) {
          throw new TimeoutException(
              "Some facts are not VALID on node "
                  + node.getId()
                  + " after "
                  + timeout.toSeconds()
                  + " s");
        }
      }
    }
  }

  /** Returns false after {@code limit}. */
  private static boolean pollUntil(BooleanSupplier condition, Duration limit)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private FactdClient connectTo(LocalNode node) {
    return FactdClient.connect(
        ClientOptions.of(node.getEndpoint()).withPinned(true).withTimeout(timeout));
  }
}
