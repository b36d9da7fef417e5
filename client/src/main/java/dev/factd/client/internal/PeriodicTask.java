package dev.factd.client.internal;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A timer that runs only while its task has work. A wake-up of the I/O thread costs about as much
 * as a message does. I/O thread only.
 */
public final class PeriodicTask {
  private final Cluster cluster;
  private final long intervalNanos;
  private final BooleanSupplier task;
  private @Nullable Future<?> timer;
  private boolean isPostponed;

  /** {@code task} returns whether it must run again. */
  public PeriodicTask(Cluster cluster, Duration interval, BooleanSupplier task) {
    this.cluster = cluster;
    this.intervalNanos = interval.toNanos();
    this.task = task;
  }

  /** Schedules a run within the interval, unless there is one already. */
  public void start() {
    if (isPostponed) {
      stop();
    }
    if (timer == null) {
      timer = cluster.scheduleCancellable(this::runTask, intervalNanos);
    }
  }

  /** Moves the next run to {@code delayNanos} from now, until the next {@link #start}. */
  public void postpone(long delayNanos) {
    stop();
    startAfter(delayNanos);
  }

  /** Like {@link #postpone}, but keeps a run that is already scheduled. */
  public void startAfter(long delayNanos) {
    if (timer == null) {
      isPostponed = true;
      timer = cluster.scheduleCancellable(this::runTask, delayNanos);
    }
  }

  /** Cancels the next run, unless it is already due. */
  public void stop() {
    if (timer != null && timer.cancel(false)) {
      timer = null;
    }
    isPostponed = false;
  }

  private void runTask() {
    timer = null;
    isPostponed = false;
    if (task.getAsBoolean() && !isPostponed) {
      start();
    }
  }
}
