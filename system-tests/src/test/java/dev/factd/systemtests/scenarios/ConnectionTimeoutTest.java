package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.factd.cli.Main;
import dev.factd.client.FactdClient;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.worker.Worker;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;

/** One end of a connection stops without closing it. */
class ConnectionTimeoutTest {
  @ConcurrentTest
  void pausedConsumerIsDisconnectedAndMissesNoNotice(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      cluster.getClient().subscribe("audit", "");
      String endpoint = cluster.getProcesses().getEndpoints().getFirst();
      try (Worker _ = cluster.buildWorker().register("quote", _ -> encodeNumber(1)).start();
          JavaProcess consumer =
              JavaProcess.builder(Main.class.getName(), directory.resolve("watch.log"))
                  .addArguments("watch", "--subscription=audit", "--endpoints=" + endpoint)
                  .start()) {
        waitUntil("the consumer is connected", () -> getConsumerCount(cluster) == 1);
        consumer.pause();
        waitUntil("the consumer's stream has ended", () -> getConsumerCount(cluster) == 0);
        cluster.getClient().define(createDefinition("quote", "quote"));
        cluster.waitForValue("quote", 1);

        consumer.resume();
        waitUntilAsserted(() -> assertThat(consumer.readLogTail()).contains("quote  changed"));
      }
    }
  }

  @ConcurrentTest
  void incompleteHttpBodyEndsTheConnectionAndWritesNothing(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .setNodeCount(1)
            .setHttpEnabled(true)
            .startAndWait(TIMEOUT)) {
      LocalNode node = cluster.getNode(0);
      HostAndPort address = HostAndPort.fromString(node.getHttpEndpoint());
      try (Socket socket = new Socket(address.getHost(), address.getPort());
          FactdClient client = FactdClient.connect(node.getEndpoint())) {
        String request =
            "PUT /v1/evidence/rate HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4\r\n\r\n1.";
        socket.getOutputStream().write(request.getBytes(UTF_8));
        socket.setSoTimeout((int) TIMEOUT.toMillis());

        assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        assertThat(client.get("rate").getVersion()).isZero();
      }
    }
  }

  @ConcurrentTest
  void commandReportsASilentNodeAndKeepsConnecting(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(0);
      StringWriter output = new StringWriter();
      PrintWriter writer = new PrintWriter(output, true);
      String[] arguments = {"put", "rate", "1", "--endpoints=" + node.getEndpoint()};
      node.pause();
      CompletableFuture<Integer> exitStatus =
          CompletableFuture.supplyAsync(
              () -> Main.runCommand(writer, writer, arguments), Thread.ofPlatform()::start);
      waitUntil("the command prints a line", () -> output.toString().contains("\n"));
      node.resume();

      assertThat(exitStatus.join()).as(output::toString).isZero();
      assertThat(output.toString()).startsWith("Still connecting").contains(node.getEndpoint());
    }
  }

  private static int getConsumerCount(TestCluster cluster) {
    return cluster.getSubscriptionStatuses("audit").stream()
        .mapToInt(SubscriptionStatus::getConsumerCount)
        .sum();
  }
}
