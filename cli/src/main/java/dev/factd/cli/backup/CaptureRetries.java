package dev.factd.cli.backup;

import com.google.common.base.Stopwatch;
import dev.factd.client.RetryableException;
import dev.factd.server.backup.BackupDirectory;
import dev.factd.server.backup.BackupSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Repeats a backup that a node's failure or a concurrent change has interrupted. */
final class CaptureRetries {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  interface Attempt {
    BackupSummary createBackup() throws IOException, InterruptedException;
  }

  private CaptureRetries() {}

  /** {@code timeout} counts from the first failure, because a large backup takes longer than it. */
  static BackupSummary runAttempts(Attempt attempt, Duration timeout, Consumer<String> printer)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createUnstarted();
    while (true) {
      try {
        return attempt.createBackup();
      } catch (RetryableException | BackupDirectory.CaptureConflictException e) {
        if (!stopwatch.isRunning()) {
          stopwatch.start();
        }
        if (stopwatch.elapsed().plus(RETRY_INTERVAL).compareTo(timeout) > 0) {
          throw e;
        }
        printer.accept("Retrying: " + e.getMessage());
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
