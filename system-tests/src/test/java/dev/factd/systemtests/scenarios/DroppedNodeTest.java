package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.launcher.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that a recovery has dropped, and that were only paused. */
class DroppedNodeTest {
  @TempDir Path directory;

  /** The survivor is down when they resume, so they cannot learn that they were dropped. */
  @ConcurrentTest
  void clientThatHasSeenTheRecoveryRefusesTheirAnswers() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      LocalNode survivor = cluster.getProcesses().getNode(0);
      List<LocalNode> droppedNodes = cluster.getProcesses().getNodes().subList(1, 3);
      FactdClient client = cluster.getClient();
      client.put("rate", encodeNumber(1));
      survivor.kill();
      for (LocalNode node : droppedNodes) {
        node.pause();
      }
      survivor.restart("--force-members=0");
      // An attempt may wait in the socket of a paused node, which applies it when it resumes.
      client.put("fee", encodeNumber(2));
      survivor.kill();
      for (LocalNode node : droppedNodes) {
        node.resume();
      }

      ClientOptions options = ClientOptions.of(droppedNodes.getFirst().getEndpoint());
      try (FactdClient newClient = FactdClient.connect(options.withTimeout(TIMEOUT))) {
        assertThat(newClient.get("rate").getValue()).isEqualTo(encodeNumber(1));
      }

      FactdClient view = client.withTimeout(Duration.ofSeconds(1));
      for (Runnable call :
          List.<Runnable>of(
              () -> view.get("rate"), () -> view.lookup("quote"), view::getTopology)) {
        // A call may also time out before a node answers, but it must never succeed.
        waitUntil(
            "the client names the epoch",
            () ->
                catchRetryable(call)
                    .getMessage()
                    .contains("the node has recovery epoch 0, and the client has seen"));
      }
    }
  }

  private static RetryableException catchRetryable(Runnable call) {
    try {
      call.run();
    } catch (RetryableException e) {
      return e;
    }
    throw new AssertionError("the client has accepted an answer of a dropped node");
  }
}
