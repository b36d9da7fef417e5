package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.LocalNode;
import dev.factd.testsupport.OpenBugException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every data directory is replaced by an older copy, as by a revert of disk snapshots. */
class RolledBackClusterTest {
  @TempDir Path directory;

  @ConcurrentTest
  void runningClientIsRefusedUntilAnOperatorAcceptsTheLoss() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(0);
      FactdClient client = cluster.getClient();
      client.put("stock", encodeNumber(1));
      node.saveDataDirectory();
      for (int index = 0; index < 20; index++) {
        client.put("filler", encodeNumber(index));
      }
      long lostVersion = client.put("stock", encodeNumber(2)).getVersion();
      node.restoreDataDirectory();
      node.restart();

      FactdClient view = client.withTimeout(Duration.ofSeconds(1));
      assertRefused(() -> view.get("stock"), "history lacks revision");
      long value = 100;
      try (FactdClient newClient = FactdClient.connect(cluster.getOptions())) {
        while (newClient.put("stock", encodeNumber(value)).getVersion() < lostVersion) {
          value++;
        }
      }
      assertRefused(() -> view.lookup("quote"), "history lacks revision");
      assertRefused(
          () -> view.compareAndSet("stock", lostVersion, encodeNumber(3)),
          "history lacks revision");

      node.restart("--trust-disk");
      assertThat(client.get("stock").getValue()).isEqualTo(encodeNumber(value));
    }
  }

  @ConcurrentTest
  void runningClientIsRefusedAfterARollbackOfAFirstDefinition() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(0);
      FactdClient client = cluster.getClient();
      client.put("rate", encodeNumber(1));
      waitUntil("the log is idle", () -> hasStableRevision(client));
      node.saveDataDirectory();
      client.defineAll(List.of(Fixtures.createDefinition("quote", "price")));
      node.restoreDataDirectory();
      node.restart();
      cluster.getProcesses().waitUntilReady(Fixtures.TIMEOUT);

      FactdClient view = client.withTimeout(Duration.ofSeconds(1));
      assertRefused(() -> view.lookup("quote"), "history lacks revision");
    }
  }

  @ConcurrentTest
  @ExpectedToFail(
      value = "a restarted consumer looks like a new one",
      withExceptions = OpenBugException.class)
  void consumerThatMissesTheResynchronizationOfItsSubscriptionGetsAnError() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getClient();
      client.subscribe("cache", "");
      try (NoticeConsumer consumer = client.consume("cache", _ -> {})) {
        waitUntil("the consumer is served", () -> !consumer.getSubscriptionIds().isEmpty());
      }
      cluster.getProcesses().getNode(0).restart("--force-members=0");
      cluster.getProcesses().waitUntilReady(Fixtures.TIMEOUT);
      // Another consumer of the subscription resynchronizes first.
      client.unsubscribe("cache");
      client.subscribe("cache", "");

      try (NoticeConsumer consumer = client.consume("cache", _ -> {})) {
        waitUntil(
            "the consumer is served or refused",
            () -> !consumer.getSubscriptionIds().isEmpty() || consumer.getTermination().isDone());
        assertBugIsFixed(() -> assertThat(consumer.getTermination()).isCompletedExceptionally());
      }
    }
  }

  private static boolean hasStableRevision(FactdClient client) throws InterruptedException {
    long revision = client.getAll(List.of()).getRevision();
    Thread.sleep(1_000);
    return client.getAll(List.of()).getRevision() == revision;
  }

  /** The learner has the client's position, and forwards the lookups of one shard to the voter. */
  @ConcurrentTest
  void runningLearnerPassesNoBarrierWithARolledBackVoter() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 2, "--shards=2", "--replicas=1")) {
      FactdClient client = cluster.getClient();
      int voterId = client.getTopology().getRootVoters(0);
      LocalNode voter = cluster.getProcesses().getNode(voterId);
      FactdClient learner = cluster.getPinnedClients().get(1 - voterId);
      voter.saveDataDirectory();
      for (int index = 0; index < 20; index++) {
        learner.put("rate", encodeNumber(index));
      }
      voter.restoreDataDirectory();
      voter.restart();

      waitUntil(
          "the learner names the rollback",
          () -> learner.getNodeStatus().getRoot().getRecoveryDetail().contains("rolled back"));
      assertRefused(() -> learner.withTimeout(Duration.ofSeconds(1)).get("rate"), "not caught up");

      voter.restart("--trust-disk");
      assertThat(learner.get("rate").getVersion()).isZero();
    }
  }

  @ConcurrentTest
  void clusterBelowTheMinimumEpochAppliesNoWrite() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1");
        FactdClient client = FactdClient.connect(cluster.getOptions().withMinEpoch(7))) {
      FactdClient view = client.withTimeout(Duration.ofSeconds(1));

      assertRefused(() -> view.put("rate", encodeNumber(1)), "the node has recovery epoch 0");

      cluster.getProcesses().getNode(0).restart("--trust-disk");
      assertThat(client.get("rate").getVersion()).isZero();
    }
  }

  /** A call may also time out before a node answers, but it must never succeed. */
  private static void assertRefused(Runnable call, String expectedMessage) {
    waitUntil(
        "the error contains: " + expectedMessage,
        () -> {
          Throwable error = catchThrowable(call::run);
          assertThat(error).isInstanceOf(FactdException.class);
          return String.valueOf(error.getMessage()).contains(expectedMessage);
        });
  }
}
