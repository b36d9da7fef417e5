package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.launcher.LocalNode;
import dev.factd.server.runtime.LayoutFile;
import dev.factd.testsupport.OpenBugException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that a recovery has dropped, and that return while the survivor is down. */
class DroppedNodeTest {
  @TempDir Path directory;

  /** The survivor is down when they resume, so they cannot learn that they were dropped. */
  @ConcurrentTest
  void clientThatHasSeenTheRecoveryRefusesTheirAnswers() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      recoverWithoutPausedNodes(cluster);
      assertThat(readRateWithNewClient(cluster)).isEqualTo(encodeNumber(1));

      FactdClient view = cluster.getClient().withTimeout(Duration.ofSeconds(1));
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

  @ConcurrentTest
  @ExpectedToFail(
      value = "Nodes that never restarted cannot tell a recovery from a partition",
      withExceptions = OpenBugException.class)
  void newClientGetsNoAnswerFromThem() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      recoverWithoutPausedNodes(cluster);

      Throwable error = catchThrowable(() -> readRateWithNewClient(cluster));
      assertBugIsFixed(() -> assertThat(error).as("the refusal of the read").isNotNull());
      assertThat(error).isInstanceOf(RetryableException.class);
    }
  }

  @ConcurrentTest
  void restartedVotersGiveNoAnswerAfterARecoveryOnALearner() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 4, "--shards=1")) {
      List<LocalNode> nodes = cluster.getProcesses().getNodes();
      assertThat(cluster.getClient().getTopology().getRootVotersList()).doesNotContain(3);
      FactdClient survivorClient = cluster.getPinnedClients().get(3);
      survivorClient.put("rate", encodeNumber(1));
      nodes.forEach(LocalNode::kill);
      nodes.get(3).restart("--force-members=3");
      survivorClient.put("rate", encodeNumber(2));
      nodes.get(3).kill();
      for (LocalNode node : nodes.subList(0, 3)) {
        node.restart();
      }

      waitUntil(
          "node 1 waits for the learner",
          () ->
              nodes.get(1).fetchStatus().stream()
                  .anyMatch(
                      status ->
                          status.getRoot().getRecoveryDetail().contains("1 of the nodes [3]")));
      assertThat(catchThrowable(() -> readRateWithNewClient(cluster)))
          .isInstanceOf(RetryableException.class);

      nodes.get(3).restart();
      waitUntil(
          "the voters exit", () -> nodes.subList(0, 3).stream().noneMatch(LocalNode::isAlive));
    }
  }

  /** Only the survivor, node 0, has the record "fee". It is down afterwards. */
  private static void recoverWithoutPausedNodes(TestCluster cluster) throws IOException {
    LocalNode survivor = cluster.getProcesses().getNode(0);
    List<LocalNode> droppedNodes = cluster.getProcesses().getNodes().subList(1, 3);
    FactdClient client = cluster.getClient();
    client.put("rate", encodeNumber(1));
    waitUntil(
        "the layout is saved",
        () -> Layouts.isCommitted(new LayoutFile(survivor.getDataDirectory()).getLoadedLayout()));
    survivor.kill();
    for (LocalNode node : droppedNodes) {
      node.pause();
    }
    hideOtherNodes(survivor);
    survivor.restart("--force-members=0");
    // An attempt may wait in the socket of a paused node, which applies it when it resumes.
    client.put("fee", encodeNumber(2));
    survivor.kill();
    for (LocalNode node : droppedNodes) {
      node.resume();
    }
  }

  /** Stands for a partition: the survivor's probe reaches only its own, closed, port. */
  private static void hideOtherNodes(LocalNode survivor) throws IOException {
    LayoutFile file = new LayoutFile(survivor.getDataDirectory());
    ClusterLayout.Builder layout = file.getLoadedLayout().toBuilder();
    layout.getNodesBuilderList().forEach(node -> node.setClientAddress(survivor.getEndpoint()));
    file.writeLayout(layout.build());
  }

  private static ByteString readRateWithNewClient(TestCluster cluster) {
    ClientOptions options = ClientOptions.of(cluster.getProcesses().getNode(1).getEndpoint());
    try (FactdClient client = FactdClient.connect(options.withTimeout(TIMEOUT))) {
      return client.get("rate").getValue();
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
