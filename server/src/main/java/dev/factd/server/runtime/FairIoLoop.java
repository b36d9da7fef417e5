package dev.factd.server.runtime;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * An I/O loop that polls its sockets between tasks. Netty's own runs tasks for up to 1 s first, so
 * a task that resubmits itself in bounded steps would delay barrier messages for that long.
 */
public final class FairIoLoop extends SingleThreadIoEventLoop {
  static final long TASK_QUANTUM_NANOS = 200_000;

  private long quantumEndNanos;
  private boolean hasRunTask;

  FairIoLoop(ThreadFactory threadFactory) {
    super(null, threadFactory, NioIoHandler.newFactory());
  }

  private FairIoLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlerFactory) {
    super(group, executor, handlerFactory);
  }

  public static IoEventLoopGroup createGroup(int threadCount, ThreadFactory threadFactory) {
    return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new FairIoLoop(this, executor, handlerFactory);
      }
    };
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    quantumEndNanos = System.nanoTime() + TASK_QUANTUM_NANOS;
    hasRunTask = false;
    return super.runAllTasks(timeoutNanos);
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (hasRunTask && System.nanoTime() - quantumEndNanos > 0) {
      return null;
    }
    hasRunTask = true;
    return super.pollTask();
  }
}
