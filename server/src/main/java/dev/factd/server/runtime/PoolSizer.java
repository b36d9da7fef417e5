package dev.factd.server.runtime;

/**
 * Chooses the number of threads of a {@link ConnectionPool}: 0, for none beside its home thread, or
 * a power of two up to the maximum. It has no thread or clock.
 */
final class PoolSizer {
  /** The pool grows if a thread is busier in two consecutive periods. */
  private static final double MAX_UTILIZATION = 0.7;

  /** The pool shrinks if its remaining threads would on average be less busy. */
  private static final double TARGET_UTILIZATION = 0.5;

  private final int maxThreadCount;
  // The first requests load classes, and a restarted node's home threads replay their logs.
  private int threadCount = 1;
  private boolean wasOverloaded;
  private long nanosSinceChange;
  private double meanPoolLoad;
  private double meanHomeLoad;

  PoolSizer(int maxThreadCount) {
    this.maxThreadCount = maxThreadCount;
  }

  int getThreadCount() {
    return threadCount;
  }

  /**
   * Returns the next thread count.
   *
   * @param homeLoad the utilization of the home thread in the last {@code elapsedNanos}
   * @param loads that of each of the pool's current threads
   */
  int updateThreadCount(double homeLoad, double[] loads, long elapsedNanos) {
    double maxLoad = loads.length == 0 ? homeLoad : 0;
    double poolLoad = 0;
    for (double load : loads) {
      maxLoad = Math.max(maxLoad, load);
      poolLoad += load;
    }
    double weight = Math.min(1, 4.0 * elapsedNanos / LoopBalancer.SETTLING_NANOS);
    meanPoolLoad += (poolLoad - meanPoolLoad) * weight;
    meanHomeLoad += (homeLoad - meanHomeLoad) * weight;
    boolean isOverloaded = maxLoad > MAX_UTILIZATION;
    nanosSinceChange += elapsedNanos;
    if (isOverloaded && wasOverloaded) {
      setThreadCount(Math.clamp(2L * threadCount, 1, maxThreadCount));
    } else if (nanosSinceChange >= LoopBalancer.SETTLING_NANOS && fitsOnFewerThreads()) {
      setThreadCount(threadCount / 2);
    } else {
      wasOverloaded = isOverloaded;
    }
    return threadCount;
  }

  private boolean fitsOnFewerThreads() {
    return threadCount == 1
        ? meanPoolLoad + meanHomeLoad < TARGET_UTILIZATION
        : meanPoolLoad < threadCount / 2.0 * TARGET_UTILIZATION;
  }

  private void setThreadCount(int count) {
    threadCount = count;
    wasOverloaded = false;
    nanosSinceChange = 0;
  }
}
