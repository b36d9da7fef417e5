package dev.factd.core.api;

import dev.factd.consensus.replica.ReplicaLoop;

/**
 * Runs tasks one at a time, in submission order. Any thread may submit. A task that throws has
 * found a broken invariant, and stops the node. Successive tasks may run on different threads.
 */
public interface EventLoop extends ReplicaLoop {
  /** Like {@link #execute}, but {@code task} may overtake queued tasks. It must be short. */
  default void executeUrgently(Runnable task) {
    execute(task);
  }

  /**
   * Runs {@code task} when the loop has handled its ready tasks, or has spent a time slice on them.
   * A stage flushes its batch here, so it needs no timer. Only the loop's own tasks may call this.
   */
  @Override
  default void executeAtIterationEnd(Runnable task) {
    execute(task);
  }

  /**
   * Returns this loop as its Raft replica sees it. Those tasks keep their order, and may overtake
   * the others, so that a backlog delays no heartbeat.
   */
  default ReplicaLoop getReplicaLoop() {
    return this;
  }

  /** Returns the milliseconds since 1970 by the node's clock, which may be wrong or step back. */
  long getWallClockMillis();
}
