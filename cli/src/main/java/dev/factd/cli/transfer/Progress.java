package dev.factd.cli.transfer;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Prints at most one progress line every two seconds. One thread calls it. */
final class Progress {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Consumer<String> printer;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;

  Progress(Consumer<String> printer) {
    this.printer = printer;
  }

  void report(Supplier<String> message) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      printer.accept(message.get());
    }
  }

  long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
