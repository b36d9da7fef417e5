package dev.factd.systemtests.cli;

import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.cli.Main;
import dev.factd.cli.common.ExitStatus;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Commands of several steps, when the cluster or their input changes between two steps. */
@Execution(ExecutionMode.CONCURRENT)
class InterruptedCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A command that runs in the background. */
  private record RunningCommand(CompletableFuture<Integer> exitStatus, StringWriter output) {
    static RunningCommand start(String... arguments) {
      StringWriter output = new StringWriter();
      PrintWriter writer = new PrintWriter(output);
      return new RunningCommand(
          CompletableFuture.supplyAsync(
              () -> Main.runCommand(writer, writer, arguments),
              Thread.ofPlatform().daemon()::start),
          output);
    }

    void waitForOutput(String text, int count) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  exitStatus.isDone()
                      || output.toString().lines().filter(line -> line.contains(text)).count()
                          >= count);
      assertThat(exitStatus).as(output::toString).isNotDone();
    }

    void assertStatus(int expectedStatus) {
      assertThat(exitStatus).succeedsWithin(TIMEOUT).as(output::toString).isEqualTo(expectedStatus);
    }
  }

  private static LocalCluster startCluster(Path directory, int nodeCount, String... arguments)
      throws Exception {
    return LocalCluster.builder(directory)
        .setNodeCount(nodeCount)
        .addServerArguments("--shards", "1")
        .addServerArguments(arguments)
        .startAndWait(TIMEOUT);
  }

  private static String formatEndpoints(LocalCluster cluster) {
    return "--endpoints=" + String.join(",", cluster.getEndpoints());
  }

  @Test
  void importStoresTheContentThatItChecked(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("prices.csv"), "key,value\na,1299\nb,80\n");
    try (LocalCluster cluster = startCluster(directory, 1)) {
      String endpoints = formatEndpoints(cluster);
      cluster.getNode(0).pause();
      RunningCommand command =
          RunningCommand.start("import", file.toString(), endpoints, "--timeout=2m");
      command.waitForOutput("Still connecting", 1);

      Files.writeString(file, "key,value\na,12");
      cluster.getNode(0).resume();

      command.assertStatus(ExitStatus.OK);
      assertThat(runFactd("get", "a", "b", endpoints).assertStatus(ExitStatus.OK).output())
          .contains("1299", "80");
    }
  }

  @Test
  void partialImportDoesNotReportThatNothingChanged(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("definitions.csv"),
            IntStream.range(0, 300_000)
                .mapToObj(i -> "quote/" + i + ",quote")
                .collect(joining("\n", "key,function\n", "")));
    try (LocalCluster cluster = startCluster(directory, 1, "--max-stale-facts", "1000")) {
      CommandResult result =
          runFactd("import", file.toString(), formatEndpoints(cluster), "--timeout=10s");

      assertThat(result.assertStatus(ExitStatus.OUTCOME_UNKNOWN).error()).contains("is incomplete");
    }
  }

  @Test
  void acceptedRemovalOutlastsAnOutageOfTheCluster(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startCluster(directory, 4)) {
      // Only node 3 can take over the vote of node 0.
      cluster.getNode(3).kill();
      RunningCommand command =
          RunningCommand.start("node", "remove", "0", formatEndpoints(cluster), "--timeout=15s");
      command.waitForOutput("Rebalancing", 1);

      cluster.getNodes().forEach(LocalNode::kill);
      command.waitForOutput("Waiting for a node to answer", 1);
      for (LocalNode node : cluster.getNodes()) {
        node.restart();
      }

      command.assertStatus(ExitStatus.OK);
    }
  }

  @Test
  void removalThatARecoveryCancelsFails(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startCluster(directory, 4)) {
      cluster.getNode(3).kill();
      RunningCommand command =
          RunningCommand.start("node", "remove", "0", formatEndpoints(cluster));
      command.waitForOutput("Rebalancing", 1);

      cluster.getNodes().forEach(LocalNode::kill);
      cluster.getNode(0).restart("--force-members=0,1");
      cluster.getNode(1).restart("--force-members=0,1");

      command.assertStatus(ExitStatus.FAILURE);
      assertThat(command.output().toString()).contains("has cancelled it");
    }
  }

  @Test
  void nodeAddWaitsForANodeThatCountsAsDead(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startCluster(directory, 1, "--dead-node-timeout-ms", "1000")) {
      String endpoints = formatEndpoints(cluster);
      LocalNode added = cluster.startNewNode();
      added.kill();
      RunningCommand command =
          RunningCommand.start("node", "add", "1=" + added.getAddress(), endpoints);
      command.waitForOutput("Waiting for nodes [1]", 1);

      added.restart();

      command.assertStatus(ExitStatus.OK);
      assertThat(added.fetchStatus()).isPresent();
    }
  }

  @Test
  void splitWaitsForNodesAfterAForcedMembership(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startCluster(directory, 3)) {
      String endpoints = formatEndpoints(cluster);
      cluster.getNodes().forEach(LocalNode::kill);
      cluster.getNode(0).restart("--force-members=0");
      RunningCommand.start("node", "wait", endpoints).assertStatus(ExitStatus.OK);

      RunningCommand command = RunningCommand.start("split", "--shards=2", endpoints);
      command.waitForOutput("the split needs as many nodes", 1);
      for (int count = 0; count < 2; count++) {
        LocalNode added = cluster.startNewNode();
        runFactd("node", "add", added.getId() + "=" + added.getAddress(), "--no-wait", endpoints)
            .assertStatus(ExitStatus.OK);
      }

      command.assertStatus(ExitStatus.OK);
    }
  }

  @Test
  void nodeWaitOutlastsTheDefaultTimeoutOfACall(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startCluster(directory, 1)) {
      cluster.getNode(0).kill();
      RunningCommand command = RunningCommand.start("node", "wait", formatEndpoints(cluster));
      command.waitForOutput("Still connecting", 2);

      cluster.getNode(0).restart();

      command.assertStatus(ExitStatus.OK);
    }
  }
}
