package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.cli.Main;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.JvmProfile;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** Nodes and workers resolve a host name again after its IP address has changed. */
class AddressChangeTest {
  private static final String HOST_NAME = "moving.test";

  @TempDir private Path directory;

  @ConcurrentTest
  void nodeRejoinsAtANewAddressAndAWorkerLogsWhyItWaits() throws Exception {
    setAddress("127.0.0.2");
    try (PortReservation ports = PortReservation.reserveAny(3);
        JavaProcess _ = startNode(0, ports);
        JavaProcess _ = startNode(1, ports);
        JavaProcess original = startNode(2, ports);
        FactdClient oldClient = connectToMovingNode("127.0.0.2", ports)) {
      oldClient.put("rate", encodeNumber(1));
      oldClient.define(createDefinition("quote", "copy"));
      original.stop(TIMEOUT);

      String endpoint = HOST_NAME + ":" + (ports.getBasePort() + 2);
      try (JavaProcess worker =
          buildProcess(BlockingWorkerMain.class, "worker")
              .addArguments(endpoint, "copy", "rate")
              .start()) {
        waitUntilAsserted(
            () ->
                assertThat(worker.readLogTail()).contains("Still connecting", endpoint, "refused"));
        setAddress("127.0.0.3");

        try (JavaProcess _ = startNode(2, ports);
            FactdClient newClient = connectToMovingNode("127.0.0.3", ports)) {
          assertThat(newClient.get("rate").getValue()).isEqualTo(encodeNumber(1));
          waitUntilAsserted(() -> assertThat(worker.readLogTail()).contains("computing"));
        }
      }
    }
  }

  private void setAddress(String ipAddress) throws IOException {
    Path file = Files.writeString(directory.resolve("hosts.new"), ipAddress + " " + HOST_NAME);
    Files.move(file, directory.resolve("hosts"), ATOMIC_MOVE);
  }

  private JavaProcess.Builder buildProcess(Class<?> mainClass, String name) {
    return JavaProcess.builder(mainClass.getName(), directory.resolve(name + ".log"))
        .addJvmOptions(List.of("-Djdk.net.hosts.file=" + directory.resolve("hosts")));
  }

  private JavaProcess startNode(int nodeId, PortReservation ports) throws IOException {
    String nodes =
        LocalCluster.formatNodeAddresses(ports.getBasePort(), 3)
            .replace("2=127.0.0.1", "2=" + HOST_NAME);
    return buildProcess(Main.class, "node-" + nodeId)
        .setProfile(JvmProfile.NODE)
        .addArguments("server", "--node-id=" + nodeId, "--nodes=" + nodes, "--shards=1")
        .addArguments("--auto-init", "--data-directory=" + directory.resolve("node-" + nodeId))
        .start();
  }

  private static FactdClient connectToMovingNode(String ipAddress, PortReservation ports) {
    String endpoint = ipAddress + ":" + (ports.getBasePort() + 2);
    return FactdClient.connect(ClientOptions.of(endpoint).withPinned(true).withTimeout(TIMEOUT));
  }
}
