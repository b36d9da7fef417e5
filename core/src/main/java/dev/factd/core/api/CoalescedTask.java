package dev.factd.core.api;

/**
 * An action of which at most one run is pending on a loop: that run serves every request made
 * before it starts. Only the loop's thread may use an instance.
 */
public final class CoalescedTask {
  private final EventLoop loop;
  private final Runnable task;
  private boolean isPending;

  public CoalescedTask(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.task =
        () -> {
          isPending = false;
          action.run();
        };
  }

  public boolean isPending() {
    return isPending;
  }

  /** Runs the action after the loop's queued tasks, unless a run is pending. */
  public void queueRun() {
    if (!isPending) {
      isPending = true;
      loop.execute(task);
    }
  }

  /** Runs the action after at least {@code delayNanos}, unless a run is pending. */
  public void scheduleRun(long delayNanos) {
    if (!isPending) {
      isPending = true;
      loop.schedule(delayNanos, task);
    }
  }
}
