package dev.factd.server.runtime;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** Times a delay on an I/O thread, or on {@code preciseThread} if a selector cannot resolve it. */
record LoopTimer(EventExecutor preciseThread) {
  /** A selector rounds its timeout up to 1 ms, which would lengthen a shorter delay by over 20%. */
  private static final long MIN_SELECTOR_DELAY_NANOS = 5_000_000;

  /** {@code submission} runs on either thread, and only submits the task to its loop. */
  void schedule(EventExecutor ioThread, long delayNanos, Runnable submission) {
    boolean isShort = delayNanos > 0 && delayNanos < MIN_SELECTOR_DELAY_NANOS;
    var _ =
        (isShort ? preciseThread : ioThread).schedule(submission, delayNanos, TimeUnit.NANOSECONDS);
  }
}
