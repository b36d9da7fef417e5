package dev.factd.consensus.replica;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Runs the tasks of all nodes in virtual time. */
final class Scheduler {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  final SplittableRandom random;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long nextSequence;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNanos() {
    return nowNanos;
  }

  /** Returns a delay below {@code maxMillis}, of which each order of magnitude is as likely. */
  long drawNanos(int maxMillis) {
    return (long) (TimeUnit.MILLISECONDS.toNanos(maxMillis) / Math.pow(300, random.nextDouble()));
  }

  void scheduleTask(long delayNanos, Runnable action) {
    tasks.add(new Task(nowNanos + delayNanos, nextSequence++, action));
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!tasks.isEmpty() && tasks.peek().dueNanos <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos;
      task.action.run();
    }
    nowNanos = endNanos;
  }
}
