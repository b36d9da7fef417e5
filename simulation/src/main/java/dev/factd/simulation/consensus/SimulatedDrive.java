package dev.factd.simulation.consensus;

import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** The timing of the device under all replicas of one process. {@link Disk} has its content. */
public final class SimulatedDrive {
  private final Scheduler scheduler;
  private final List<Runnable> blockedCompletions = new ArrayList<>();
  private long meanExtraDelayNanos;
  private boolean isHung;
  private long firstBlockedNanos;

  public SimulatedDrive(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Adds an exponentially distributed delay to each operation that starts from now on. */
  public void setMeanExtraDelay(long delayNanos) {
    meanExtraDelayNanos = delayNanos;
  }

  /** Completes no operation until {@link #endHang}. */
  public void startHang() {
    isHung = true;
  }

  public void endHang() {
    isHung = false;
    blockedCompletions.forEach(this::submitOperation);
    blockedCompletions.clear();
  }

  /** Returns how long the hang has blocked an operation, or 0. */
  public long getWaitNanos() {
    return blockedCompletions.isEmpty() ? 0 : scheduler.getTimeNanos() - firstBlockedNanos;
  }

  /** Runs {@code completion} outside any loop. Operations overlap, and end in any order. */
  void submitOperation(Runnable completion) {
    scheduler.schedule(
        scheduler.getTiming().drawDiskDelayNanos() + scheduler.drawExponential(meanExtraDelayNanos),
        () -> completeOperation(completion));
  }

  private void completeOperation(Runnable completion) {
    if (!isHung) {
      completion.run();
      return;
    }
    if (blockedCompletions.isEmpty()) {
      firstBlockedNanos = scheduler.getTimeNanos();
    }
    blockedCompletions.add(completion);
  }
}
