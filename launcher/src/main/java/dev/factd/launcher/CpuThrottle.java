package dev.factd.launcher;

import java.io.IOException;
import java.io.Writer;
import java.time.Duration;

/** Limits a process's running time by alternating SIGSTOP and SIGCONT. */
public final class CpuThrottle {
  private static final Duration PERIOD = Duration.ofMillis(50);

  private CpuThrottle() {}

  /** Blocks for {@code duration}, while the process runs for {@code fraction} of each period. */
  public static void throttleProcess(JavaProcess process, double fraction, Duration duration)
      throws IOException, InterruptedException {
    Duration runningTime = Duration.ofNanos(Math.round(PERIOD.toNanos() * fraction));
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    // One shell sends all signals, because starting a process takes a large part of a period.
    Process shell =
        new ProcessBuilder(
                "sh", "-c", "while read signal; do kill -$signal " + process.getPid() + "; done")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (Writer signals = shell.outputWriter()) {
      while (process.isAlive() && System.nanoTime() - deadlineNanos < 0) {
        signals.append("STOP\n").flush();
        try {
          Thread.sleep(PERIOD.minus(runningTime));
        } finally {
          if (!process.isPaused()) {
            signals.append("CONT\n").flush();
          }
        }
        Thread.sleep(runningTime);
      }
    }
    shell.waitFor();
  }
}
