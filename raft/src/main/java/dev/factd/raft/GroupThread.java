package dev.factd.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The thread that handles one replica's messages, appends and timeouts, in order, and the flag that
 * stops the replica. Any thread may call any method.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report their own failures.
final class GroupThread implements Executor {
  private final ScheduledThreadPoolExecutor executor;
  private final Consumer<Throwable> fatalErrorHandler;
  private final AtomicBoolean isStopped = new AtomicBoolean();

  GroupThread(int groupId, Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name("raft-group-" + groupId).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Runs {@code task} unless the replica has stopped by then. */
  @Override
  public void execute(Runnable task) {
    schedule(task, 0);
  }

  void schedule(Runnable task, long delayMillis) {
    executor.schedule(() -> runUnlessStopped(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  void repeat(Runnable task, long delayMillis) {
    executor.scheduleWithFixedDelay(
        () -> runUnlessStopped(task), 0, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code task} on the calling thread, and takes an exception as a fatal error. */
  void runUnlessStopped(Runnable task) {
    try {
      if (!isStopped()) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  boolean isStopped() {
    return isStopped.get();
  }

  /** Stops the replica and reports {@code error}, unless it has already stopped. */
  void fail(Throwable error) {
    if (!isStopped.getAndSet(true)) {
      fatalErrorHandler.accept(error);
    }
  }

  /** Stops the replica, and ends the thread with {@code cleanup}. Call it once. */
  CompletableFuture<Void> stop(Runnable cleanup) {
    isStopped.set(true);
    CompletableFuture<Void> termination = CompletableFuture.runAsync(cleanup, executor);
    executor.shutdown();
    return termination;
  }
}
