package dev.factd.systemtests.scenarios;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;

/** Repeats a step on its own thread. {@link #close} throws the step's first failure. */
final class BackgroundLoop implements AutoCloseable {
  private final Thread thread;
  private volatile boolean isStopping;
  private volatile @Nullable Throwable failure;

  /** The steps start {@code interval} apart on average, as far as their duration allows. */
  BackgroundLoop(Duration interval, ThrowingRunnable step) {
    thread = Thread.ofPlatform().daemon().unstarted(() -> repeatStep(interval, step));
    thread.start();
  }

  private void repeatStep(Duration interval, ThrowingRunnable step) {
    try {
      for (long dueNanos = System.nanoTime(); !isStopping; ) {
        step.run();
        dueNanos += interval.toNanos();
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      }
    } catch (Throwable error) {
      failure = error;
    }
  }

  @Override
  public void close() {
    isStopping = true;
    Uninterruptibles.joinUninterruptibly(thread);
    if (failure instanceof UnplannedElectionException election) {
      throw election;
    }
    if (failure != null) {
      throw new AssertionError("A background step failed", failure);
    }
  }
}
