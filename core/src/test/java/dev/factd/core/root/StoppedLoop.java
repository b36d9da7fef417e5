package dev.factd.core.root;

import dev.factd.core.api.EventLoop;

/** Runs tasks at once. Only a test advances its clock, and no timer is ever due. */
public final class StoppedLoop implements EventLoop {
  long timeNanos;

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {}

  @Override
  public long getNanoTime() {
    return timeNanos;
  }

  @Override
  public long getWallClockMillis() {
    return timeNanos / 1_000_000;
  }
}
