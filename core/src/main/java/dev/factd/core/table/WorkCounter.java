package dev.factd.core.table;

/**
 * Counts each thread's steps through tables and closures, so that the simulation can bound the work
 * of a task without a clock. A step stands for about 10 ns. It counts only while assertions are
 * enabled for this class, and otherwise compiles to nothing.
 */
public final class WorkCounter {
  /** A search of a large table misses the cache. */
  static final int SEARCH_STEP_COUNT = 10;

  private static final boolean IS_ENABLED = WorkCounter.class.desiredAssertionStatus();
  private static final ThreadLocal<long[]> COUNTS = ThreadLocal.withInitial(() -> new long[1]);

  private WorkCounter() {}

  public static void addSteps(long stepCount) {
    if (IS_ENABLED) {
      COUNTS.get()[0] += stepCount;
    }
  }

  /** Returns the steps of {@code task}, which do not count toward an enclosing call. */
  public static long measureSteps(Runnable task) {
    long[] count = COUNTS.get();
    long outerCount = count[0];
    try {
      task.run();
      return count[0] - outerCount;
    } finally {
      count[0] = outerCount;
    }
  }
}
