package dev.factd.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits optional work to idle cores: a thread that has waited for a core pauses. At a low priority
 * instead, the work still delayed the start of a saturated node. One thread uses an instance. See
 * journal/index-at-the-limits.md.
 */
final class IdlePacer {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long PAUSE_MILLIS = 400;
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  private final LongSupplier clock;
  private final LongSupplier queueTime;
  private long startNanos;
  private long startQueueNanos;

  IdlePacer() {
    this(System::nanoTime, IdlePacer::readQueueNanos);
  }

  /** {@code queueTime} supplies the nanoseconds for which this thread has waited for a core. */
  IdlePacer(LongSupplier clock, LongSupplier queueTime) {
    this.clock = clock;
    this.queueTime = queueTime;
    startInterval();
  }

  /** Call after each pause. */
  void startInterval() {
    startNanos = clock.getAsLong();
    startQueueNanos = queueTime.getAsLong();
  }

  /** Call after each step of the work. Returns 0 if the next step may follow at once. */
  long computePauseMillis() {
    long elapsedNanos = clock.getAsLong() - startNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return 0;
    }
    long previousQueueNanos = startQueueNanos;
    startInterval();
    return startQueueNanos - previousQueueNanos > elapsedNanos / 3 ? PAUSE_MILLIS : 0;
  }

  /** Returns 0 on a system without these statistics. They exclude the time that a host steals. */
  private static long readQueueNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
    } catch (IOException _) {
      return 0;
    }
  }
}
