package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** A Netty executor as an event loop of the core. A task that throws halts the process. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled, and never fail.
class NettyEventLoop implements EventLoop {
  private final EventExecutor executor;

  NettyEventLoop(EventExecutor executor) {
    this.executor = executor;
  }

  @Override
  public final void execute(Runnable task) {
    executor.execute(() -> FatalErrors.runOrHalt(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    executor.schedule(() -> FatalErrors.runOrHalt(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public final long getNanoTime() {
    return System.nanoTime();
  }
}
