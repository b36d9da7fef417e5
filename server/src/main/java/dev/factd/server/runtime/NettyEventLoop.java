package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** A Netty executor as an event loop of the core. A task that throws halts the process. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled, and never fail.
public class NettyEventLoop implements EventLoop {
  /** A flood of urgent tasks must not starve the others. */
  static final int MAX_URGENT_RUN_COUNT = 8;

  private final EventExecutor executor;
  private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();

  public NettyEventLoop(EventExecutor executor) {
    this.executor = executor;
  }

  @Override
  public final void execute(Runnable task) {
    executor.execute(() -> runAfterUrgentTasks(task));
  }

  @Override
  public final void executeUrgently(Runnable task) {
    urgentTasks.add(task);
    execute(() -> {});
  }

  private void runAfterUrgentTasks(Runnable task) {
    for (int count = 0; count < MAX_URGENT_RUN_COUNT && !urgentTasks.isEmpty(); count++) {
      FatalErrors.runOrHalt(urgentTasks.remove());
    }
    FatalErrors.runOrHalt(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    executor.schedule(() -> runAfterUrgentTasks(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public final long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return WallClock.getMillis();
  }
}
