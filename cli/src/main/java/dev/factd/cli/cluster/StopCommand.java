package dev.factd.cli.cluster;

import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.OutputCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "stop", description = "Stop the nodes of 'cluster start'. Their data stays.")
final class StopCommand extends OutputCommand {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  @Mixin private final ClusterDirectory directory = new ClusterDirectory();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterSettings settings =
        directory
            .readSettings()
            .orElseThrow(
                () ->
                    new CommandException(
                        ExitStatus.NOT_FOUND,
                        directory.getPath().toAbsolutePath()
                            + " holds no cluster. Give --directory."));
    List<ProcessHandle> nodes = directory.findRunningNodes(settings);
    nodes.forEach(ProcessHandle::destroy);
    if (!waitForExit(settings)) {
      directory.findRunningNodes(settings).forEach(ProcessHandle::destroyForcibly);
      if (!waitForExit(settings)) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "Processes " + directory.findRunningNodes(settings) + " do not exit");
      }
    }
    printResult(
        "Stopped %s nodes. Their data stays in %s.".formatted(nodes.size(), directory.getPath()),
        () -> Map.of("stopped_node_count", nodes.size()));
    return ExitStatus.OK;
  }

  private boolean waitForExit(ClusterSettings settings) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    while (!directory.findRunningNodes(settings).isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(50);
    }
    return true;
  }
}
