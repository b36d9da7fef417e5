package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.launcher.LocalCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortConflictTest {
  @Test
  void newClusterMovesToOtherPortsIfOneIsTakenAfterItsProbe(@TempDir Path directory)
      throws Exception {
    // Each node's JVM creates this file, and starts when it is deleted.
    Path pauseFile = directory.resolve("pause");
    LocalCluster.Builder builder =
        LocalCluster.builder(directory)
            .setNodeCount(1)
            .addServerArguments("--shards=1")
            .addJvmOptions(
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:+PauseAtStartup",
                "-XX:PauseAtStartupFile=" + pauseFile);
    FutureTask<LocalCluster> start = new FutureTask<>(() -> builder.startAndWait(TIMEOUT));
    Thread.ofPlatform().daemon().start(start);
    waitUntil("the first process pauses", () -> Files.exists(pauseFile));

    try (ServerSocket taken =
        new ServerSocket(findClientPort(directory), 1, InetAddress.getLoopbackAddress())) {
      waitUntil("the start has ended", () -> !Files.deleteIfExists(pauseFile) && start.isDone());
      try (LocalCluster cluster = start.get()) {
        assertThat(cluster.getNode(0).getEndpoint()).doesNotEndWith(":" + taken.getLocalPort());
      }
    }
  }

  private static int findClientPort(Path directory) {
    return ProcessHandle.current()
        .descendants()
        .flatMap(process -> process.info().arguments().stream().map(List::of))
        .filter(arguments -> arguments.contains(directory.resolve("node-0").toString()))
        .flatMap(List::stream)
        .filter(argument -> argument.startsWith("--nodes="))
        .mapToInt(argument -> Integer.parseInt(argument.split(":", -1)[1]))
        .findFirst()
        .orElseThrow();
  }
}
