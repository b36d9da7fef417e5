package dev.factd.launcher;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Limits a process's running time by alternating SIGSTOP and SIGCONT, until it is closed. */
public final class CpuThrottle implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(50);

  private final CompletableFuture<Void> termination;
  private volatile boolean isClosed;

  /** The process runs for {@code fraction} of each period. */
  public CpuThrottle(JavaProcess process, double fraction) throws IOException {
    // One shell sends all signals, because starting a process takes a large part of a period.
    Process shell =
        new ProcessBuilder(
                "sh", "-c", "while read signal; do kill -$signal " + process.getPid() + "; done")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    Duration runningTime = Duration.ofNanos(Math.round(PERIOD.toNanos() * fraction));
    termination =
        CompletableFuture.runAsync(
            () -> sendSignals(shell, process, runningTime),
            Thread.ofPlatform().daemon().name("cpu-throttle")::start);
  }

  /** Returns after the last SIGCONT. */
  @Override
  public void close() {
    isClosed = true;
    termination.join();
  }

  private void sendSignals(Process shell, JavaProcess process, Duration runningTime) {
    try (Writer signals = shell.outputWriter()) {
      while (!isClosed && process.isAlive()) {
        signals.append("STOP\n").flush();
        Uninterruptibles.sleepUninterruptibly(PERIOD.minus(runningTime));
        if (!process.isPaused()) {
          signals.append("CONT\n").flush();
        }
        Uninterruptibles.sleepUninterruptibly(runningTime);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot signal process " + process.getPid(), e);
    }
    shell.onExit().join();
  }
}
