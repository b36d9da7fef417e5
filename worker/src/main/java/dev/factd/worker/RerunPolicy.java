package dev.factd.worker;

/**
 * Decides whether a function blocks its slot during a read, or is aborted and runs again with the
 * response. Thread-safe. See journal/dynamic-graphs.md.
 */
final class RerunPolicy {
  /** Bounds the repeated work of a function that reads many keys in turn, or new keys each time. */
  static final int MAX_RERUN_COUNT = 8;

  private final TaskQueue queue;
  private final long thresholdNanos;

  /** A function that has run for {@code thresholdNanos} or longer is never aborted. */
  RerunPolicy(TaskQueue queue, long thresholdNanos) {
    this.queue = queue;
    this.thresholdNanos = thresholdNanos;
  }

  /** Whether another lease can use the slot, and a rerun costs less than the round trip. */
  boolean shouldDeferRead(Task task) {
    return queue.estimateSize() > 0
        && !task.isUrgent()
        // After a confirmed start, a second wait in the queue would count toward the timeout.
        && !task.lease.getNeedsStartConfirmation()
        && task.rerunCount < MAX_RERUN_COUNT
        && isBelowThreshold(task.computeStartNanos, System.nanoTime());
  }

  /** Whether a run that began at {@code startNanos} may still be aborted and queued again. */
  boolean isBelowThreshold(long startNanos, long nowNanos) {
    return nowNanos - startNanos < thresholdNanos;
  }
}
