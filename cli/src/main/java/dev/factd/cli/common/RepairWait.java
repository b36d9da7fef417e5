package dev.factd.cli.common;

import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The wait for a write's dependents, for the wait command and the --wait option. */
public final class RepairWait {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = "--wait-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long to wait for the repairs. Default: 10m.")
  private Duration timeout = Duration.ofMinutes(10);

  /** Returns when the repairs are done or at the timeout, and prints the progress every second. */
  public RepairProgress waitForRepairs(
      FactdClient client, WaitForRepairsRequest request, Consumer<String> printer) {
    long startNanos = System.nanoTime();
    WaitForRepairsRequest.Builder poll = request.toBuilder();
    while (true) {
      Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
      boolean isLast = remaining.compareTo(PROGRESS_INTERVAL) <= 0;
      RepairProgress progress =
          client.waitForRepairs(poll.build(), isLast ? remaining : PROGRESS_INTERVAL);
      if (progress.getIsDone() || isLast) {
        return progress;
      }
      poll.setIsContinuation(true);
      printer.accept(
          "waiting for revision " + request.getRevision() + ": " + formatCounts(progress));
    }
  }

  /**
   * Like {@link #waitForRepairs}, for the command's own write. No error hides that it was applied.
   */
  public RepairProgress waitForWrite(
      FactdClient client, WaitForRepairsRequest request, Consumer<String> printer) {
    try {
      return waitForRepairs(client, request, printer);
    } catch (FactdException e) {
      throw new CommandException(
          ExitStatus.NOT_VALID,
          "The write was applied at revision "
              + request.getRevision()
              + ", but the wait for its repairs failed: "
              + e.getMessage());
    }
  }

  public static String formatResult(RepairProgress progress) {
    if (!progress.getIsDone()) {
      return "timed out: " + formatCounts(progress) + ". 'factd list --status stale' shows why.";
    }
    return progress.getFailedCount() == 0
        ? "all dependents are repaired"
        : "FAILED dependents: "
            + Text.formatCount(progress.getFailedCount())
            + ". 'factd list --status failed' shows why.";
  }

  private static String formatCounts(RepairProgress progress) {
    return (progress.getIsScanning() ? ">=" : "")
        + Text.formatCount(progress.getStaleCount())
        + " stale, "
        + Text.formatCount(progress.getFailedCount())
        + " failed";
  }

  public static int getExitStatus(RepairProgress progress) {
    return progress.getIsDone() && progress.getFailedCount() == 0
        ? ExitStatus.OK
        : ExitStatus.NOT_VALID;
  }
}
