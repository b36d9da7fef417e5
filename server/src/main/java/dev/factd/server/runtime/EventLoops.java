package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import dev.factd.transport.GroupThreads;
import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The threads that run a node's state machines. Each starts on first use. Thread-safe. */
public final class EventLoops implements Closeable {
  private final IoEventLoop nodeIoLoop = new FairIoLoop(new DefaultThreadFactory("node"));
  private final LoopTimer timer =
      new LoopTimer(new DefaultEventExecutor(new DefaultThreadFactory("timer")));
  private final ShardThreads shardThreads =
      new ShardThreads(
          Math.min(Runtime.getRuntime().availableProcessors(), GroupThreads.MAX_COUNT), timer);
  private final EventLoop nodeLoop =
      new NettyEventLoop(nodeIoLoop) {
        @Override
        public void schedule(long delayNanos, Runnable task) {
          timer.schedule(nodeIoLoop, delayNanos, () -> execute(task));
        }
      };

  /** Returns the thread of the node loop, for the barrier connections. */
  public IoEventLoop getNodeIoLoop() {
    return nodeIoLoop;
  }

  EventLoop getNodeLoop() {
    return nodeLoop;
  }

  GroupThreads getShardThreads() {
    return shardThreads;
  }

  EventLoop getShardLoop(int shard) {
    return shardThreads.getShardLoop(shard);
  }

  @Override
  public void close() {
    List<EventExecutor> threads = new ArrayList<>(List.of(timer.preciseThread(), nodeIoLoop));
    threads.addAll(shardThreads.listStartedThreads());
    for (EventExecutor thread : threads) {
      thread.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
