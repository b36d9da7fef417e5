package dev.factd.launcher;

import dev.factd.protocol.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Polls the status of local nodes, on the calling thread. */
final class StatusPolling {
  static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private StatusPolling() {}

  /**
   * Waits until each of {@code expectedNodes}, which may shrink meanwhile, has met {@code
   * condition}.
   *
   * @throws IOException if one of them has exited
   */
  static void waitForStatuses(
      Supplier<List<LocalNode>> expectedNodes, Predicate<NodeStatus> condition, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (LocalNode node : expectedNodes.get()) {
      while (expectedNodes.get().contains(node) && node.fetchStatus().filter(condition).isEmpty()) {
        checkAlive(expectedNodes);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new TimeoutException(
              "Node %s is not ready after %s s. %s"
                  .formatted(node.getId(), timeout.toSeconds(), describeLog(node)));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static void checkAlive(Supplier<List<LocalNode>> expectedNodes) throws IOException {
    for (LocalNode node : expectedNodes.get()) {
      // Its exit may have removed the node since the list was read.
      if (!node.isAlive() && expectedNodes.get().contains(node)) {
        throw new IOException(
            "Node %s exited with status %s. %s"
                .formatted(node.getId(), node.getProcess().getExitCode(), describeLog(node)));
      }
    }
  }

  private static String describeLog(LocalNode node) {
    return "The end of " + node.getLogFile() + ":\n" + node.getProcess().readLogTail();
  }
}
