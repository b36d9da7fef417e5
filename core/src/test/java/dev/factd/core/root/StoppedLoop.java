package dev.factd.core.root;

import dev.factd.core.api.EventLoop;

/** Runs tasks at once. Its clock does not advance, so no timer is ever due. */
public final class StoppedLoop implements EventLoop {
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {}

  @Override
  public long getNanoTime() {
    return 0;
  }
}
