package dev.factd.server.runtime;

import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.core.api.EventLoop;
import java.util.concurrent.Executor;

/** Lets a Raft replica run on the event loop of its state machine. */
public final class ReplicaLoopAdapter implements ReplicaLoop {
  private final EventLoop loop;

  /** {@code executor} must be an {@link EventLoop}. */
  public ReplicaLoopAdapter(Executor executor) {
    loop = (EventLoop) executor;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void executeAtIterationEnd(Runnable task) {
    loop.executeAtIterationEnd(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }
}
