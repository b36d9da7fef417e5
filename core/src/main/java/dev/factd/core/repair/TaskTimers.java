package dev.factd.core.repair;

import dev.factd.core.api.EventLoop;
import java.util.PriorityQueue;

/** Actions that run after a delay, unless their task changes its state first. */
final class TaskTimers {
  private record Timer(long dueNanos, Task task, int generation, Runnable action) {}

  private static final int MIN_PURGE_SIZE = 4096;

  private final EventLoop loop;
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos() - second.dueNanos()));
  private int purgeSize = MIN_PURGE_SIZE;

  TaskTimers(EventLoop loop) {
    this.loop = loop;
  }

  void addTimer(Task task, long delayNanos, Runnable action) {
    // An obsolete timer keeps its task in memory, although no limit counts that task any more.
    if (timers.size() >= purgeSize) {
      timers.removeIf(timer -> timer.generation() != timer.task().generation);
      purgeSize = Math.max(MIN_PURGE_SIZE, 2 * timers.size());
    }
    timers.add(new Timer(loop.getNanoTime() + delayNanos, task, task.generation, action));
  }

  /** Runs up to {@code maxCount} actions that are due. */
  void runDueActions(long now, int maxCount) {
    for (int count = 0;
        count < maxCount && !timers.isEmpty() && now - timers.element().dueNanos() >= 0; ) {
      Timer timer = timers.remove();
      if (timer.generation() == timer.task().generation) {
        timer.action().run();
        count++;
      }
    }
  }
}
