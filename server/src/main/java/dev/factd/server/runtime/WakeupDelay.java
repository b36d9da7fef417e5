package dev.factd.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * The mean time for which a node's woken threads wait for a core, behind other threads or the
 * host's other guests. It shows a lack of CPU time, whichever process causes it. Thread-safe. See
 * journal/saturation.md.
 */
final class WakeupDelay {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A longer delay is a pause of the process. */
  static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Missing samples count as 0, because batches save little on a node with few wake-ups. */
  static final int MIN_SAMPLE_COUNT = 100;

  private static final int AVERAGED_PERIOD_COUNT = 4;

  private final LongAdder totalNanos = new LongAdder();
  private final LongAdder sampleCount = new LongAdder();
  private volatile long meanNanos;
  private long updatedNanos;

  WakeupDelay(long nowNanos) {
    updatedNanos = nowNanos;
  }

  void addSample(long delayNanos) {
    totalNanos.add(Math.clamp(delayNanos, 0, MAX_SAMPLE_NANOS));
    sampleCount.increment();
  }

  /** Returns the result of the last {@link #updateMeanNanos}. */
  long getMeanNanos() {
    return meanNanos;
  }

  synchronized long updateMeanNanos(long nowNanos) {
    if (nowNanos - updatedNanos >= PERIOD_NANOS) {
      updatedNanos = nowNanos;
      long periodMeanNanos =
          totalNanos.sumThenReset() / Math.max(MIN_SAMPLE_COUNT, sampleCount.sumThenReset());
      long previousNanos = meanNanos;
      meanNanos = previousNanos + (periodMeanNanos - previousNanos) / AVERAGED_PERIOD_COUNT;
    }
    return meanNanos;
  }
}
