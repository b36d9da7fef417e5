package dev.factd.systemtests.cli;

import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.factd.cli.common.ExitStatus;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
        "--shards=1"
      };
      try {
        runFactd(start).assertStatus(ExitStatus.OK);
        runFactd("node", "remove", "1", "--timeout=2m", "--endpoints=" + endpoint)
            .assertStatus(ExitStatus.OK);
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () ->
                    Files.readString(directory.resolve("node-1.log"))
                        .contains("no longer a member"));

        runFactd("cluster", "stop", directoryOption).assertStatus(ExitStatus.OK);
        // An exiting process loses its command line, which ends the command, before it closes its
        // ports.
        for (String pidFile : List.of("node-0.pid", "node-1.pid")) {
          long pid = Long.parseLong(Files.readString(directory.resolve(pidFile)).strip());
          await().atMost(Duration.ofMinutes(2)).until(() -> ProcessHandle.of(pid).isEmpty());
        }

        JsonNode result = runFactd(start).assertStatus(ExitStatus.OK).parseJson();
        assertThat(result.at("/environment/FACTD_ENDPOINTS").asText()).isEqualTo(endpoint);
      } finally {
        runFactd("cluster", "stop", directoryOption);
      }
    }
  }
}
