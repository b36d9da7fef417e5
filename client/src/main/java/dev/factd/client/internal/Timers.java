package dev.factd.client.internal;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Timers that fire even if an I/O thread is blocked or has ended. Each task gets a thread of its
 * own, because it may run a user's callback. All threads end when they are idle. Thread-safe.
 */
public final class Timers {
  private static final ScheduledThreadPoolExecutor SCHEDULER =
      new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("factd-timer", true));

  /** Also suits other tasks that block. */
  static final Executor TASK_EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("factd-timeout", true));

  static {
    SCHEDULER.setRemoveOnCancelPolicy(true);
    SCHEDULER.setKeepAliveTime(1, TimeUnit.MINUTES);
    SCHEDULER.allowCoreThreadTimeOut(true);
  }

  private Timers() {}

  public static Future<?> schedule(Runnable task, long delayNanos) {
    return SCHEDULER.schedule(() -> TASK_EXECUTOR.execute(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Waits until {@code termination} completes in any way, or until {@code timeout} has passed. */
  public static void awaitTermination(CompletableFuture<Void> termination, Duration timeout) {
    completeAtTimeout(termination, timeout).join();
  }

  /** Returns a future that succeeds when {@code future} completes, or after {@code timeout}. */
  public static CompletableFuture<Void> completeAtTimeout(
      CompletableFuture<Void> future, Duration timeout) {
    CompletableFuture<Void> bounded = future.exceptionally(error -> null);
    Future<?> timer = schedule(() -> bounded.complete(null), timeout.toNanos());
    return bounded.thenRun(() -> timer.cancel(false));
  }
}
