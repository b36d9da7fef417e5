package dev.factd.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.launcher.JavaProcess;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerCommandTest {
  @Test
  void heapBelowTheMinimumIsRefused(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      JavaProcess process = cluster.startNode(0, "node-0", 1, "-Xms128m", "-Xmx192m");

      assertThat(process.waitForExit(Duration.ofSeconds(60))).isTrue();
      assertThat(process.getExitCode()).isEqualTo(2);
      assertThat(cluster.readLog(0)).contains("must be at least 256 MiB, but is 192 MiB");
      assertThat(directory.resolve("node-0")).doesNotExist();
    }
  }
}
