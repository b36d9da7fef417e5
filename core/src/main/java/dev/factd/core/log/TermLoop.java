package dev.factd.core.log;

import dev.factd.core.api.EventLoop;

/** A shard's event loop for one term of leadership. It drops every task once the term has ended. */
public final class TermLoop implements EventLoop {
  private final EventLoop loop;
  private boolean isStopped;

  public TermLoop(EventLoop loop) {
    this.loop = loop;
  }

  /** Ends the term. Runs on the shard loop. */
  public void stop() {
    isStopped = true;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runUnlessStopped(task));
  }

  @Override
  public void executeUrgently(Runnable task) {
    loop.executeUrgently(() -> runUnlessStopped(task));
  }

  @Override
  public void executeAtIterationEnd(Runnable task) {
    loop.executeAtIterationEnd(() -> runUnlessStopped(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, () -> runUnlessStopped(task));
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return loop.getWallClockMillis();
  }

  private void runUnlessStopped(Runnable task) {
    if (!isStopped) {
      task.run();
    }
  }
}
