package dev.factd.client.internal;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A timer that runs only while its task has work, so an idle client sleeps. I/O thread only. */
public final class PeriodicTask {
  private final Cluster cluster;
  private final long intervalNanos;
  private final BooleanSupplier task;
  private boolean isScheduled;

  /** {@code task} returns whether it must run again. */
  public PeriodicTask(Cluster cluster, Duration interval, BooleanSupplier task) {
    this.cluster = cluster;
    this.intervalNanos = interval.toNanos();
    this.task = task;
  }

  /** Schedules the next run, unless it is already scheduled. */
  public void start() {
    if (!isScheduled) {
      isScheduled = true;
      cluster.schedule(this::runTask, intervalNanos);
    }
  }

  private void runTask() {
    isScheduled = false;
    if (task.getAsBoolean()) {
      start();
    }
  }
}
