package dev.factd.cli.cluster;

import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.OutputCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
    List<ProcessHandle> remaining = waitForExit(nodes);
    remaining.forEach(ProcessHandle::destroyForcibly);
    remaining = waitForExit(remaining);
    if (!remaining.isEmpty()) {
      throw new CommandException(ExitStatus.FAILURE, "Processes " + remaining + " do not exit");
    }
    printResult(
        "Stopped %s nodes. Their data stays in %s.".formatted(nodes.size(), directory.getPath()),
        () -> Map.of("stopped_node_count", nodes.size()));
    return ExitStatus.OK;
  }

  /** Returns the processes that have not exited within {@link #EXIT_TIMEOUT}. */
  private static List<ProcessHandle> waitForExit(List<ProcessHandle> processes)
      throws InterruptedException {
    List<ProcessHandle> remaining = new ArrayList<>(processes);
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    while (!remaining.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(50);
      remaining.removeIf(process -> isZombie(process) || !process.isAlive());
    }
    return remaining;
  }

  /**
   * A container's first process may never reap a node, which {@code isAlive} then reports as
   * running. The main thread is a zombie before the last thread has closed the sockets.
   */
  private static boolean isZombie(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    } catch (IOException _) {
      return false; // The process has been reaped, or the system has no /proc.
    }
  }
}
