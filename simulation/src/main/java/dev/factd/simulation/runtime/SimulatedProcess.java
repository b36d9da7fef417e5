package dev.factd.simulation.runtime;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.core.api.EventLoop;
import dev.factd.core.table.WorkCounter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One run of a node, from its start to its crash: a monotonic clock and interleaved loops. */
public final class SimulatedProcess {
  /** What a wall clock without skew shows when the simulation starts. */
  public static final long START_WALL_CLOCK_MILLIS = 1_800_000_000_000L;

  private final Scheduler scheduler;
  private final String name;
  private final List<Loop> loops = new ArrayList<>();
  private final List<Runnable> crashListeners = new ArrayList<>();
  private final double clockRate;
  private Consumer<RuntimeException> errorHandler =
      error -> {
        throw error;
      };
  private long clockOffsetNanos;
  private long wallClockSkewMillis;
  private long disturbedUntilNanos = -1;
  private double stepPauseProbability;
  private boolean isRunning = true;
  private boolean isSuspended;

  /** The clock has a random origin, and its rate is within {@code maxClockDrift} of 1. */
  public SimulatedProcess(Scheduler scheduler, String name, double maxClockDrift) {
    this.scheduler = scheduler;
    this.name = name;
    this.clockRate = 1 + maxClockDrift * scheduler.getRandom().nextDouble(-1, 1);
    this.clockOffsetNanos = scheduler.getRandom().nextLong(Long.MIN_VALUE / 4, Long.MAX_VALUE / 4);
  }

  public Loop createLoop(String loopName) {
    Loop loop = new Loop(name + " " + loopName);
    loops.add(loop);
    return loop;
  }

  public List<Loop> getLoops() {
    return loops;
  }

  public long getNanoTime() {
    return clockOffsetNanos + (long) ((double) scheduler.getTimeNanos() * clockRate);
  }

  /** Returns a scheduler duration in which this clock advances at least {@code durationNanos}. */
  public long toSchedulerNanos(long durationNanos) {
    return (long) ((double) durationNanos / clockRate) + 2;
  }

  /** Makes the clock jump forward. Timers that are already set fire late by this clock. */
  public void advanceClock(long durationNanos) {
    clockOffsetNanos += durationNanos;
    disturbedUntilNanos = Math.max(disturbedUntilNanos, scheduler.getTimeNanos());
  }

  public void setWallClockSkewMillis(long skewMillis) {
    wallClockSkewMillis = skewMillis;
  }

  /** Sets the probability that a loop pauses after a task. */
  public void setStepPauseProbability(double probability) {
    stepPauseProbability = probability;
  }

  public void pause(long durationNanos) {
    loops.forEach(loop -> loop.pause(durationNanos));
  }

  /** Stops all loops, or lets them continue. */
  public void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
    disturbedUntilNanos = Math.max(disturbedUntilNanos, scheduler.getTimeNanos());
    loops.forEach(Loop::scheduleStep);
  }

  /** Returns whether no loop was paused and the clock did not jump since a scheduler time. */
  public boolean isUndisturbedSince(long timeNanos) {
    return !isSuspended && disturbedUntilNanos < timeNanos;
  }

  public boolean isRunning() {
    return isRunning;
  }

  public void addCrashListener(Runnable listener) {
    crashListeners.add(listener);
  }

  /** By default, an exception of a task fails the simulation. */
  public void setErrorHandler(Consumer<RuntimeException> handler) {
    errorHandler = handler;
  }

  /** Discards all queued tasks and timers. */
  public void crash() {
    isRunning = false;
    crashListeners.forEach(Runnable::run);
  }

  /** An event loop whose delays come from the scheduler's {@link TimingModel}. */
  public final class Loop implements EventLoop {
    private final String loopName;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> urgentTasks = new ArrayDeque<>();
    private final Runnable step = this::runNextTask;
    private long pausedUntilNanos;
    private long busyUntilNanos;
    private long taskDurationNanos;
    private boolean isStepScheduled;

    private Loop(String loopName) {
      this.loopName = loopName;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      scheduleStep();
    }

    @Override
    public void executeUrgently(Runnable task) {
      urgentTasks.add(task);
      scheduleStep();
    }

    /** A time slice may end before the queued tasks have run. */
    @Override
    public void executeAtIterationEnd(Runnable task) {
      (scheduler.drawBoolean(0.1) ? urgentTasks : tasks).add(task);
      scheduleStep();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      scheduler.schedule(toSchedulerNanos(delayNanos), () -> execute(task));
    }

    @Override
    public long getNanoTime() {
      return SimulatedProcess.this.getNanoTime();
    }

    @Override
    public ReplicaLoop getReplicaLoop() {
      return scheduler.hasUrgentReplicaTasks() ? new UrgentLoop() : this;
    }

    @Override
    public long getWallClockMillis() {
      return START_WALL_CLOCK_MILLIS + scheduler.getTimeNanos() / MILLISECOND + wallClockSkewMillis;
    }

    /** Makes each later task occupy this loop for {@code durationNanos} more. */
    public void setTaskDuration(long durationNanos) {
      taskDurationNanos = durationNanos;
    }

    public void pause(long durationNanos) {
      scheduler.trace(() -> loopName + " pauses for " + durationNanos / MILLISECOND + " ms");
      pausedUntilNanos = Math.max(pausedUntilNanos, scheduler.getTimeNanos() + durationNanos);
      disturbedUntilNanos = Math.max(disturbedUntilNanos, pausedUntilNanos);
    }

    private void scheduleStep() {
      if (isRunning
          && !isSuspended
          && !isStepScheduled
          && !(tasks.isEmpty() && urgentTasks.isEmpty())) {
        isStepScheduled = true;
        long waitNanos = Math.max(pausedUntilNanos, busyUntilNanos) - scheduler.getTimeNanos();
        scheduler.schedule(
            Math.max(0, waitNanos) + scheduler.getTiming().drawTaskDelayNanos(waitNanos < 0), step);
      }
    }

    private void runTask(Runnable task) {
      busyUntilNanos =
          scheduler.getTimeNanos() + scheduler.getTiming().runTask(task) + taskDurationNanos;
    }

    /** A server runs one other task after eight urgent ones. */
    private Runnable takeTask() {
      boolean takesOtherTask =
          urgentTasks.isEmpty()
              || (scheduler.hasUrgentReplicaTasks()
                  && !tasks.isEmpty()
                  && scheduler.drawBoolean(1.0 / 9));
      return (takesOtherTask ? tasks : urgentTasks).remove();
    }

    private void runNextTask() {
      if (isRunning && !isSuspended && pausedUntilNanos <= scheduler.getTimeNanos()) {
        Runnable task = takeTask();
        try {
          long stepCount = WorkCounter.measureSteps(() -> runTask(task));
          scheduler.checkTaskSteps(loopName, stepCount);
        } catch (RuntimeException e) {
          errorHandler.accept(e);
        }
        if (scheduler.drawBoolean(stepPauseProbability)) {
          pause(scheduler.drawLogUniform(200 * MICROSECOND, 400 * MILLISECOND));
        }
      }
      isStepScheduled = false;
      scheduleStep();
    }

    /** Queues its tasks as urgent tasks of the enclosing loop. */
    private final class UrgentLoop implements ReplicaLoop {
      @Override
      public void execute(Runnable task) {
        executeUrgently(task);
      }

      @Override
      public void executeAtIterationEnd(Runnable task) {
        Loop.this.executeAtIterationEnd(task);
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        scheduler.schedule(toSchedulerNanos(delayNanos), () -> execute(task));
      }

      @Override
      public long getNanoTime() {
        return Loop.this.getNanoTime();
      }
    }
  }
}
