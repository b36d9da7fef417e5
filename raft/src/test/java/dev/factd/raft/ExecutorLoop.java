package dev.factd.raft;

import dev.factd.consensus.replica.ReplicaLoop;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A replica's loop on an executor with one thread, which would hide the errors of its tasks. */
record ExecutorLoop(ScheduledExecutorService executor, Consumer<Throwable> errorHandler)
    implements ReplicaLoop {
  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void executeAtIterationEnd(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      errorHandler.accept(e);
    }
  }
}
