package dev.factd.systemtests.membership;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import dev.factd.cli.Main;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.launcher.PortReservation;
import dev.factd.systemtests.cli.CommandResult;
import dev.factd.testsupport.OpenBugException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which nodes and clients belong to a cluster. */
@Timeout(600)
class ClusterIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(2);
  private static final ByteString VALUE = ByteString.copyFromUtf8("1.25");

  @TempDir Path directory;
  @AutoClose private final PortReservation ports = PortReservation.reserveAny(2);

  ClusterIdentityTest() throws IOException {}

  @Test
  void clusterThatIsFoundedAgainRefusesOldNodesAndClients() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory).setNodeCount(1).startAndWait(TIMEOUT);
        FactdClient oldClient = connectPinned(cluster.getNode(0))) {
      LocalNode founder = cluster.getNode(0);
      LocalNode survivor = cluster.startNewNode();
      oldClient.addNode(survivor.getNodeInfo());
      oldClient.put("rate", VALUE);
      cluster.waitUntilReady(TIMEOUT);

      founder.wipe();
      founder.restart();
      CommandResult init =
          CommandResult.runFactd("init", "--timeout=2m", "--endpoints=" + founder.getEndpoint());
      assertThat(init.assertStatus(ExitStatus.CONFLICT).error())
          .contains("nodes [1] have its data");
      founder.restart("--auto-init");

      try (FactdClient newClient = connectPinned(founder);
          FactdClient survivorClient = connectPinned(survivor)) {
        assertThat(newClient.get("rate").getVersion()).isZero();
        await()
            .atMost(TIMEOUT)
            .until(() -> Files.readString(survivor.getLogFile()).contains("founded again"));
        assertThatThrownBy(() -> survivorClient.withTimeout(REFUSAL_TIMEOUT).get("rate"))
            .isInstanceOf(RetryableException.class);
      }
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> oldClient.withTimeout(REFUSAL_TIMEOUT).get("rate"))
                      .hasMessageContaining("connected to another cluster"));
    }
  }

  @Test
  void copyFromBeforeARaiseOfTheReplicaCountStopsWhenAMemberReachesIt() throws Exception {
    try (LocalCluster cluster = startSingleNode()) {
      LocalNode founder = cluster.getNode(0);
      isolateCopyFromBeforeTheRaise(cluster);
      cluster.waitUntilReady(List.of(founder), TIMEOUT);
      cluster.healPartitions();

      assertThat(founder.getProcess().waitForExit(TIMEOUT)).isTrue();
      assertThat(founder.getProcess().getExitCode()).isNotZero();
      assertThat(founder.getLogFile()).content().contains("is an old copy");
    }
  }

  @Test
  @ExpectedToFail(
      value = "Without contact to a member, the copy has the same input as a single node",
      withExceptions = OpenBugException.class)
  void isolatedCopyFromBeforeARaiseOfTheReplicaCountAnswersNoRead() throws Exception {
    try (LocalCluster cluster = startSingleNode()) {
      isolateCopyFromBeforeTheRaise(cluster);

      try (FactdClient newClient = connectPinned(cluster.getNode(0))) {
        Throwable error = catchThrowable(() -> newClient.get("rate"));
        assertBugIsFixed(() -> assertThat(error).as("the refusal of the read").isNotNull());
        assertThat(error).isInstanceOf(RetryableException.class);
      }
    }
  }

  private LocalCluster startSingleNode() throws Exception {
    return LocalCluster.builder(directory)
        .setNodeCount(1)
        .addServerArguments("--shards=1")
        .startAndWait(TIMEOUT);
  }

  /** Grows to three replicas, and restarts node 0 in a partition, on its first directory. */
  private static void isolateCopyFromBeforeTheRaise(LocalCluster cluster) throws Exception {
    LocalNode founder = cluster.getNode(0);
    try (FactdClient client = connectPinned(founder)) {
      String endpoints = "--endpoints=" + founder.getEndpoint();
      founder.saveDataDirectory();
      client.addNode(cluster.startNewNode().getNodeInfo());
      assertThat(CommandResult.runFactd("status", endpoints).output()).contains("only one replica");
      client.addNode(cluster.startNewNode().getNodeInfo());
      CommandResult.runFactd("replicas", "3", endpoints).assertStatus(ExitStatus.OK);
      cluster.waitUntilBalanced(TIMEOUT);
      assertThat(CommandResult.runFactd("status", endpoints).output())
          .doesNotContain("one replica");

      cluster.partition(List.of(0));
      founder.restoreDataDirectory();
      founder.restart();
    }
  }

  @Test
  void nodeJoinsASecuredClusterAndStaysSecured() throws Exception {
    int basePort = ports.getBasePort();
    Path credentials = directory.resolve("credentials");
    generateCredentials(credentials, LocalCluster.formatNodeAddresses(basePort, 1));
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .setNodeCount(1)
            .setBasePort(basePort)
            .setCredentialsDirectory(credentials)
            .start()) {
      LocalNode founder = cluster.getNode(0);
      runCommand(founder, "writer", "put", "rate", "1.25").assertStatus(ExitStatus.OK);
      String newNode = LocalCluster.formatNodeAddresses(basePort, 2).split(",", -1)[1];
      generateCredentials(credentials, newNode);
      LocalNode joined = cluster.startNewNode();

      runCommand(founder, "writer", "node", "add", newNode).assertStatus(ExitStatus.ACCESS_DENIED);
      runCommand(founder, "admin", "node", "replace", "0", newNode).assertStatus(ExitStatus.OK);

      await().atMost(TIMEOUT).until(() -> !founder.isAlive());
      assertThat(runCommand(joined, "reader", "get", "rate").assertStatus(ExitStatus.OK).output())
          .contains("1.25");
      CommandResult plaintext =
          CommandResult.runFactd(
              "get",
              "rate",
              "--endpoints=" + joined.getEndpoint(),
              "--token-file=" + credentials.resolve("reader.token"));
      assertThat(plaintext.assertStatus(ExitStatus.INVALID_INPUT).error()).contains("--ca-file");

      joined.kill();
      try (JavaProcess unsecured =
          JavaProcess.builder(Main.class.getName(), directory.resolve("unsecured.log"))
              .addArguments("server", "--node-id=1", "--address=" + joined.getAddress())
              .addArguments("--data-directory=" + joined.getDataDirectory())
              .start()) {
        assertThat(unsecured.waitForExit(TIMEOUT)).isTrue();
        assertThat(unsecured.readLogTail()).contains("pass --security-directory");
      }
    }
  }

  private static void generateCredentials(Path credentials, String nodes) {
    CommandResult.runFactd(
            "credentials", "generate", "--directory=" + credentials, "--nodes=" + nodes)
        .assertStatus(ExitStatus.OK);
  }

  private CommandResult runCommand(LocalNode node, String role, String... arguments) {
    Path credentials = directory.resolve("credentials");
    String[] options = {
      "--endpoints=" + node.getEndpoint(),
      "--timeout=2m",
      "--ca-file=" + credentials.resolve("ca.pem"),
      "--token-file=" + credentials.resolve(role + ".token")
    };
    return CommandResult.runFactd(ObjectArrays.concat(arguments, options, String.class));
  }

  private static FactdClient connectPinned(LocalNode node) {
    return FactdClient.connect(
        ClientOptions.of(node.getEndpoint()).withPinned(true).withTimeout(TIMEOUT));
  }
}
