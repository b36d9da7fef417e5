package dev.factd.core.api;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** A loop whose time and tasks advance only in {@link #runFor}. */
public final class ManualLoop implements EventLoop {
  private record Timer(long dueNanos, long sequence, Runnable task) {}

  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
  private long nowNanos;
  private long sequence;

  public void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
      Timer timer = timers.remove();
      nowNanos = timer.dueNanos();
      timer.task().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos + delayNanos, sequence++, task));
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }
}
