package dev.factd.core.api;

import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in submission order. Any thread may submit. A task that throws has
 * found a broken invariant, and stops the node.
 */
public interface EventLoop extends Executor {
  /** Like {@link #execute}, but {@code task} may overtake queued tasks. It must be short. */
  default void executeUrgently(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Returns the node's monotonic time. */
  long getNanoTime();
}
