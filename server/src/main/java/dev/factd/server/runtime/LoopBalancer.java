package dev.factd.server.runtime;

import dev.factd.core.root.Pacing;
import java.util.Collection;

/**
 * Assigns shard loops to threads: to few at low load, where each wake-up serves more work, and to
 * all at peak. It has no thread or clock. See journal/event-loops.md.
 */
final class LoopBalancer {
  static final long PERIOD_NANOS = 10_000_000;

  /** A thread that is busier in two consecutive periods gives up loops. */
  private static final double MAX_UTILIZATION = 0.6;

  private static final double SATURATED_UTILIZATION = 0.85;

  /** A thread takes loops up to this utilization. */
  private static final double TARGET_UTILIZATION = 0.45;

  /** The time constant of the mean load, and the least time from an overload to a consolidation. */
  static final long SETTLING_NANOS = 500_000_000;

  /** One loop's thread and load. */
  static final class Assignment {
    private volatile int threadIndex;
    private volatile long busyNanos;
    private long countedNanos;
    private double lastLoad;
    private double sustainedLoad;
    private double meanLoad;

    int getThreadIndex() {
      return threadIndex;
    }

    /** Only the loop calls it. */
    void addBusyTime(long durationNanos) {
      long previousNanos = busyNanos;
      busyNanos = previousNanos + durationNanos;
    }

    /** A task that has outlasted the period counts in the following ones too. */
    private void updateLoad(long elapsedNanos) {
      long periodNanos = Math.min(busyNanos - countedNanos, elapsedNanos);
      countedNanos += periodNanos;
      double load = (double) periodNanos / elapsedNanos;
      sustainedLoad = Math.min(load, lastLoad);
      lastLoad = load;
      meanLoad += (load - meanLoad) * Math.min(1, (double) elapsedNanos / SETTLING_NANOS);
    }

    private double getExpectedLoad() {
      return Math.max(meanLoad, lastLoad);
    }
  }

  private static final int PERIOD_PER_WAKEUP_DELAY = 100;

  private final int threadCount;
  private long nanosSinceSpread;

  LoopBalancer(int threadCount) {
    this.threadCount = threadCount;
  }

  /**
   * A preempted thread counts as busy, but further threads would find no idle core, and would split
   * its batches. So the period is much longer than a thread waits for a core.
   */
  static long computePeriodNanos(long wakeupDelayNanos) {
    return Math.clamp(
        PERIOD_PER_WAKEUP_DELAY * (wakeupDelayNanos - Pacing.TOLERATED_WAKEUP_DELAY_NANOS),
        PERIOD_NANOS,
        SETTLING_NANOS / 2);
  }

  /** Returns whether a loop has moved. {@code elapsedNanos} have passed since the last call. */
  boolean balanceLoops(Collection<Assignment> loops, long elapsedNanos) {
    loops.forEach(loop -> loop.updateLoad(elapsedNanos));
    if (spreadLoops(loops)) {
      nanosSinceSpread = 0;
      return true;
    }
    nanosSinceSpread += elapsedNanos;
    return nanosSinceSpread >= SETTLING_NANOS && consolidateLoops(loops);
  }

  /** Loops take turns, so the busiest loop of a saturated thread could fill one by itself. */
  private void scaleSaturatedLoads(Collection<Assignment> loops) {
    double[] loads = new double[threadCount];
    double[] maxLoads = new double[threadCount];
    for (Assignment loop : loops) {
      loads[loop.threadIndex] += loop.sustainedLoad;
      maxLoads[loop.threadIndex] = Math.max(maxLoads[loop.threadIndex], loop.sustainedLoad);
    }
    for (Assignment loop : loops) {
      if (loads[loop.threadIndex] > SATURATED_UTILIZATION) {
        loop.sustainedLoad /= maxLoads[loop.threadIndex];
      }
    }
  }

  private boolean spreadLoops(Collection<Assignment> loops) {
    scaleSaturatedLoads(loops);
    double[] loads = new double[threadCount];
    loops.forEach(loop -> loads[loop.threadIndex] += loop.sustainedLoad);
    boolean hasMoved = false;
    for (Assignment loop : loops) {
      int source = loop.threadIndex;
      double load = loop.sustainedLoad;
      if (loads[source] <= MAX_UTILIZATION || load == 0) {
        continue;
      }
      int target = selectThread(loads, load);
      // Without a margin, a loop that fills a thread by itself would move in every period.
      if (loads[target] + load < 0.9 * loads[source]) {
        moveLoop(loop, target, loads, load);
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  private boolean consolidateLoops(Collection<Assignment> loops) {
    double[] loads = new double[threadCount];
    loops.forEach(loop -> loads[loop.threadIndex] += loop.getExpectedLoad());
    boolean hasMoved = false;
    for (Assignment loop : loops) {
      double load = loop.getExpectedLoad();
      int target = selectThread(loads, load);
      if (target < loop.threadIndex && loads[target] + load <= TARGET_UTILIZATION) {
        moveLoop(loop, target, loads, load);
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  /** Returns the first thread with room for {@code load}, or else the least loaded one. */
  private static int selectThread(double[] loads, double load) {
    int leastLoaded = 0;
    for (int index = 0; index < loads.length; index++) {
      if (loads[index] + load <= TARGET_UTILIZATION) {
        return index;
      }
      if (loads[index] < loads[leastLoaded]) {
        leastLoaded = index;
      }
    }
    return leastLoaded;
  }

  private static void moveLoop(Assignment loop, int target, double[] loads, double load) {
    loads[loop.threadIndex] -= load;
    loads[target] += load;
    loop.threadIndex = target;
  }
}
