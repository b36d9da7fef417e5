package dev.factd.raft;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/** Runs the blocking tasks of one replica, and passes their results to its loop. Thread-safe. */
final class FileTasks {
  /** Returns the task that continues on the loop. */
  interface Task {
    Runnable runBlocking() throws IOException, InterruptedException;
  }

  private final Executor loop;
  private final Consumer<Throwable> errorHandler;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  /** Each running task holds the read lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  FileTasks(Executor loop, Consumer<Throwable> errorHandler) {
    this.loop = loop;
    this.errorHandler = errorHandler;
  }

  void submitTask(Executor pool, Task task) {
    pool.execute(() -> runTask(task));
  }

  void runOnLoop(Runnable task) {
    if (!cancellation.isDone()) {
      loop.execute(task);
    }
  }

  /** Ends the calling task if the replica has stopped. */
  void checkIsNotCancelled() {
    if (cancellation.isDone()) {
      throw new CancellationException("the replica has stopped");
    }
  }

  /** Blocks the calling task until {@code future} completes or the replica stops. */
  void waitFor(CompletableFuture<?> future) {
    CompletableFuture.anyOf(future, cancellation).join();
    checkIsNotCancelled();
  }

  /** No task starts after this call. */
  void cancelTasks() {
    cancellation.complete(null);
  }

  @SuppressWarnings("LockNotBeforeTry") // Acquiring the lock is the whole operation.
  void waitForRunningTasks() {
    lock.writeLock().lock();
    lock.writeLock().unlock();
  }

  private void runTask(Task task) {
    if (cancellation.isDone() || !lock.readLock().tryLock()) {
      return;
    }
    try {
      checkIsNotCancelled();
      runOnLoop(task.runBlocking());
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      if (!cancellation.isDone()) {
        errorHandler.accept(e);
      }
    } finally {
      lock.readLock().unlock();
    }
  }
}
