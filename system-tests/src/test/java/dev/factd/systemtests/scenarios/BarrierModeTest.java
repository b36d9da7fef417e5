package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilNotReady;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P2 and P5 with the barrier modes that are off by default. */
class BarrierModeTest {
  private static final int NODE_COUNT = 3;

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @ValueSource(strings = {"read-index", "read-lease"})
  void noNodeMissesAnAcknowledgedWrite(String mode, @TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        TestCluster.start(directory, NODE_COUNT, "--shards=1", "--barrier=" + mode)) {
      LocalCluster processes = cluster.getProcesses();
      cluster.getClient().define(createDefinition("quote", "quote"));
      long rate = 0;
      while (rate < 10) {
        cluster.getClient().put("rate", encodeNumber(++rate));
        cluster.assertStatusOnEveryNode("quote", FACT_STATUS_STALE);
        repairQuote(cluster, rate);
      }
      // The offset 0 selects the root leader, and 1 a follower.
      for (int offset = 0; offset <= 1; offset++) {
        checkIsolatedNode(cluster, selectNode(processes, offset), ++rate);
        repairQuote(cluster, rate);
        checkPausedNode(cluster, selectNode(processes, offset), ++rate);
        repairQuote(cluster, rate);
      }
    }
  }

  private static LocalNode selectNode(LocalCluster processes, int offset) throws Exception {
    return processes.getNode((processes.waitForRootLeader(TIMEOUT).getId() + offset) % NODE_COUNT);
  }

  private static void checkIsolatedNode(TestCluster cluster, LocalNode node, long rate)
      throws Exception {
    FactdClient isolated =
        cluster.getPinnedClients().get(node.getId()).withTimeout(Duration.ofSeconds(1));
    cluster.getProcesses().partition(List.of(node.getId()));
    // The partition starts asynchronously, so the reads continue until the node refuses one.
    assertThatThrownBy(
            () -> {
              for (long count = 0; count < 100_000; count++) {
                getOtherClient(cluster, node).put("counter", encodeNumber(count));
                assertThat(isolated.get("counter").getValue()).isEqualTo(encodeNumber(count));
              }
            })
        .isInstanceOf(RetryableException.class);
    waitUntilNotReady(node);
    getOtherClient(cluster, node).put("rate", encodeNumber(rate));
    assertThatThrownBy(() -> isolated.lookup("quote")).isInstanceOf(RetryableException.class);
    cluster.getProcesses().healPartitions();
  }

  private static void checkPausedNode(TestCluster cluster, LocalNode node, long rate)
      throws Exception {
    node.pause();
    getOtherClient(cluster, node).put("rate", encodeNumber(rate));
    // The lookup waits in the socket, so it races with the peer messages that carry the write.
    var lookup = cluster.getPinnedClients().get(node.getId()).async().lookup("quote");
    node.resume();
    assertThat(lookup.join().getStatus()).isEqualTo(FACT_STATUS_STALE);
  }

  private static FactdClient getOtherClient(TestCluster cluster, LocalNode node) {
    return cluster.getPinnedClients().get((node.getId() + 1) % NODE_COUNT);
  }

  /** Ends with a lookup on every node, so that each holds a read lease in that mode. */
  private static void repairQuote(TestCluster cluster, long expectedValue) {
    try (Worker _ = cluster.buildWorker().register("quote", copyEvidence("rate")).start()) {
      cluster.waitForValue("quote", expectedValue);
    }
    cluster.assertStatusOnEveryNode("quote", FACT_STATUS_VALID);
  }
}
