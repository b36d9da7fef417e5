package dev.factd.simulation.consensus;

import dev.factd.core.api.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** Passes tasks to an executor in order, and withholds them during a delay. */
final class DelayQueue {
  private final EventLoop timerLoop;
  private final Executor executor;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private int activeDelayCount;

  DelayQueue(EventLoop timerLoop, Executor executor) {
    this.timerLoop = timerLoop;
    this.executor = executor;
  }

  void submitTask(Runnable task) {
    tasks.add(task);
    flushTasks();
  }

  void delayTasks(long durationNanos) {
    activeDelayCount++;
    timerLoop.schedule(
        durationNanos,
        () -> {
          activeDelayCount--;
          flushTasks();
        });
  }

  private void flushTasks() {
    while (activeDelayCount == 0 && !tasks.isEmpty()) {
      executor.execute(tasks.remove());
    }
  }
}
