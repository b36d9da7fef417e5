package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.cli.Main;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.RetryableException;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.LookupResult;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the certificate authority of a running cluster, as docs/security.md describes. */
class AuthorityReplacementTest {
  private static final int NODE_COUNT = 3;

  @TempDir private Path directory;

  @Test
  void nodesReconnectAtEveryStepAndEndWithOnlyTheNewAuthority() throws Exception {
    Path active = generateCredentials("active");
    Path next = generateCredentials("next");
    Path oldCaFile = Files.copy(active.resolve("ca.pem"), directory.resolve("old.pem"));
    Path newCaFile = next.resolve("ca.pem");
    Path combinedCaFile =
        Files.writeString(
            directory.resolve("combined.pem"),
            Files.readString(oldCaFile) + Files.readString(newCaFile));
    try (LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .setCredentialsDirectory(active)
            .addServerArguments("--shards=1")
            .startAndWait(TIMEOUT)) {
      installCaFile(combinedCaFile);
      installNewCertificate(0);
      // Only new connections verify certificates.
      cluster.getNode(0).restart();
      assertWriteReachesEveryNode(cluster, combinedCaFile, 1);

      installNewCertificate(1);
      installNewCertificate(2);
      installCaFile(newCaFile);
      cluster.getNode(0).restart();
      assertWriteReachesEveryNode(cluster, newCaFile, 2);

      try (FactdClient outdated = connectToNode(cluster.getNode(1), oldCaFile)) {
        assertThatThrownBy(() -> outdated.withTimeout(Duration.ofSeconds(1)).get("rate"))
            .isInstanceOf(RetryableException.class);
      }
    }
  }

  /** The pinned worker reaches the other nodes through the relay, with TLS and its token. */
  @Test
  void runningClientAndWorkerPickUpTheNewAuthority() throws Exception {
    Path active = generateCredentials("active");
    Path newCaFile = generateCredentials("next").resolve("ca.pem");
    Path clientCaFile = Files.copy(active.resolve("ca.pem"), directory.resolve("client.pem"));
    List<String> keys = Fixtures.createKeys("quote/", 30);
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .setCredentialsDirectory(active)
                .addServerArguments("--shards=3")
                .startAndWait(TIMEOUT);
        FactdClient client = connectToNode(cluster.getNode(0), clientCaFile);
        Worker _ =
            Worker.builder(createOptions(cluster.getNode(0), clientCaFile))
                .register("quote", Fixtures.copyEvidence("rate"))
                .start()) {
      client.put("rate", encodeNumber(1));

      Files.writeString(clientCaFile, Files.readString(newCaFile), StandardOpenOption.APPEND);
      installCaFile(clientCaFile);
      installNewCertificate(0);
      cluster.getNode(0).restart();

      client.defineAll(Fixtures.createDefinitions(keys, "quote"));
      assertThat(client.lookupAll(keys, LookupOptions.waitFor(TIMEOUT)))
          .extracting(LookupResult::getValue)
          .containsOnly(encodeNumber(1));
    }
  }

  private Path generateCredentials(String name) {
    Path outputDirectory = directory.resolve(name);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    // A certificate does not depend on the node's ports.
    String nodes = LocalCluster.formatNodeAddresses(1, NODE_COUNT);
    String[] arguments = {
      "credentials", "generate", "--directory=" + outputDirectory, "--nodes=" + nodes
    };
    assertThat(Main.runCommand(writer, writer, arguments)).as(output::toString).isZero();
    return outputDirectory;
  }

  private void installCaFile(Path caFile) throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Files.copy(caFile, directory.resolve("active/node-" + nodeId + "/ca.pem"), REPLACE_EXISTING);
    }
  }

  private void installNewCertificate(int nodeId) throws IOException {
    String name = "/node-" + nodeId + "/node.pem";
    Files.copy(
        directory.resolve("next" + name), directory.resolve("active" + name), REPLACE_EXISTING);
  }

  private void assertWriteReachesEveryNode(LocalCluster cluster, Path caFile, long rate)
      throws IOException {
    try (FactdClient client = connectToNode(cluster.getNode(0), caFile)) {
      client.put("rate", encodeNumber(rate));
    }
    for (LocalNode node : cluster.getNodes()) {
      try (FactdClient client = connectToNode(node, caFile)) {
        assertThat(client.get("rate").getValue()).isEqualTo(encodeNumber(rate));
      }
    }
  }

  private FactdClient connectToNode(LocalNode node, Path caFile) throws IOException {
    return FactdClient.connect(createOptions(node, caFile));
  }

  private ClientOptions createOptions(LocalNode node, Path caFile) throws IOException {
    return ClientOptions.of(node.getEndpoint())
        .withPinned(true)
        .withTimeout(TIMEOUT)
        .withCaFile(caFile)
        .withToken(Files.readString(directory.resolve("active/admin.token")));
  }
}
