package dev.factd.consensus.replica;

import java.util.concurrent.Executor;

/** Runs a replica's tasks, one at a time and in order. Any thread may call {@link #execute}. */
public interface ReplicaLoop extends Executor {
  /** Runs {@code task} after the tasks that are ready, and never within this call. */
  void executeAtIterationEnd(Runnable task);

  /** Runs {@code task} after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Returns the node's monotonic time. */
  long getNanoTime();
}
