package dev.factd.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The thread that handles one replica's messages, appends and timeouts, in order, and the flag that
 * stops the replica. While it is idle, {@link #tryRunInline} lends its role to another thread, so
 * "the group thread" is whichever thread holds {@code taskLock}. Any thread may call any method.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report their own failures.
final class GroupThread implements Executor {
  private final ScheduledThreadPoolExecutor executor;
  private final Consumer<Throwable> fatalErrorHandler;
  private final ReentrantLock taskLock = new ReentrantLock();

  /** The tasks given to {@link #execute} that have not started. */
  private final AtomicInteger queuedTaskCount = new AtomicInteger();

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
    queuedTaskCount.incrementAndGet();
    schedule(
        () -> {
          queuedTaskCount.decrementAndGet();
          task.run();
        },
        0);
  }

  /**
   * Runs {@code attempt} on the calling thread, which saves a wake-up, if no task is running or
   * queued. Returns whether it ran and returned true.
   */
  boolean tryRunInline(BooleanSupplier attempt) {
    if (!taskLock.tryLock()) {
      return false;
    }
    try {
      return queuedTaskCount.get() == 0 && !isStopped() && attempt.getAsBoolean();
    } catch (RuntimeException | Error e) {
      fail(e);
      return false;
    } finally {
      taskLock.unlock();
    }
  }

  void schedule(Runnable task, long delayMillis) {
    executor.schedule(withLock(() -> runUnlessStopped(task)), delayMillis, TimeUnit.MILLISECONDS);
  }

  void repeat(Runnable task, long delayMillis) {
    executor.scheduleWithFixedDelay(
        withLock(() -> runUnlessStopped(task)), 0, delayMillis, TimeUnit.MILLISECONDS);
  }

  private Runnable withLock(Runnable task) {
    return () -> {
      taskLock.lock();
      try {
        task.run();
      } finally {
        taskLock.unlock();
      }
    };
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
    CompletableFuture<Void> termination = CompletableFuture.runAsync(withLock(cleanup), executor);
    executor.shutdown();
    return termination;
  }
}
