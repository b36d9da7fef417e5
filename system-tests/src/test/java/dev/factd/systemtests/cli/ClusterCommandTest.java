package dev.factd.systemtests.cli;

import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.factd.cli.common.ExitStatus;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  @Test
  void restartsALocalClusterWithoutItsRemovedNode(@TempDir Path directory) throws IOException {
    String directoryOption = "--directory=" + directory;
    try (PortReservation ports = PortReservation.reserveAny(2)) {
      String endpoint = "127.0.0.1:" + ports.getBasePort();
      String[] start = {
        "cluster",
        "start",
        directoryOption,
        "--nodes=2",
        "--base-port=" + ports.getBasePort(),
        "--json",
        "--",
        "--shards=1",
        "--replicas=1"
      };
      try {
        runFactd(start).assertStatus(ExitStatus.OK);
        runFactd("node", "remove", "1", "--timeout=2m", "--endpoints=" + endpoint)
            .assertStatus(ExitStatus.OK);
        long removedPid = Long.parseLong(Files.readString(directory.resolve("node-1.pid")).strip());
        await().atMost(Duration.ofMinutes(2)).until(() -> ProcessHandle.of(removedPid).isEmpty());
        assertThat(directory.resolve("node-1.log")).content().contains("no longer a member");
        runFactd("cluster", "stop", directoryOption).assertStatus(ExitStatus.OK);
        assertThatThrownBy(
                () -> new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort()).close())
            .isInstanceOf(ConnectException.class);

        JsonNode result = runFactd(start).assertStatus(ExitStatus.OK).parseJson();
        assertThat(result.at("/environment/FACTD_ENDPOINTS").asText()).isEqualTo(endpoint);
      } finally {
        runFactd("cluster", "stop", directoryOption);
      }
    }
  }

  @Test
  void nodeWaitEndsAtItsTimeoutAndNamesTheMissingNode(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .addServerArguments("--shards=1")
            .startAndWait(Duration.ofMinutes(2))) {
      cluster.getNode(2).kill();
      String endpoints = "--endpoints=" + cluster.getNode(0).getEndpoint();

      // On a busy machine, so short a timeout can also end the first request.
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThat(
                          runFactd("node", "wait", "--timeout=1s", endpoints)
                              .assertStatus(ExitStatus.UNAVAILABLE)
                              .error())
                      .contains("--timeout has passed. Waiting for nodes [2]"));
    }
  }
}
