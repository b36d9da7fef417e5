package dev.factd.bench.calls;

import com.google.common.math.Quantiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;

/** Times repeated calls on the calling thread. */
final class Timer {
  private static final Duration MIN_DURATION = Duration.ofSeconds(1);
  private static final int MIN_CALL_COUNT = 6;

  @FunctionalInterface
  interface Action {
    /** {@code iteration} counts from 0, so that a call can use new keys. */
    void runCall(int iteration) throws Exception;
  }

  private Timer() {}

  /** Returns the median of the second half of the calls; the first half is the warm-up. */
  static double measureMedianNanos(Action action) throws Exception {
    LongArrayList nanos = new LongArrayList();
    long endNanos = System.nanoTime() + MIN_DURATION.toNanos();
    while (nanos.size() < MIN_CALL_COUNT || System.nanoTime() - endNanos < 0) {
      long startNanos = System.nanoTime();
      action.runCall(nanos.size());
      nanos.add(System.nanoTime() - startNanos);
    }
    return Quantiles.median().compute(nanos.subList(nanos.size() / 2, nanos.size()));
  }
}
