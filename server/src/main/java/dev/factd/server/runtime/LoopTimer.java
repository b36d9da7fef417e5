package dev.factd.server.runtime;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** Times a delay on an I/O thread, or on {@code preciseThread} if a selector cannot resolve it. */
record LoopTimer(EventExecutor preciseThread) {
  /** A selector rounds its timeout up to a multiple of this. */
  private static final long SELECTOR_RESOLUTION_NANOS = 1_000_000;

  /** {@code submission} runs on either thread, and only submits the task to its loop. */
  void schedule(EventExecutor ioThread, long delayNanos, Runnable submission) {
    boolean isShort = delayNanos > 0 && delayNanos < SELECTOR_RESOLUTION_NANOS;
    var _ =
        (isShort ? preciseThread : ioThread).schedule(submission, delayNanos, TimeUnit.NANOSECONDS);
  }
}
