package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.io.Closeable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The threads that run a node's state machines. Each starts on first use. Thread-safe. */
public final class EventLoops implements Closeable {
  /** A selector rounds its timeout up to a multiple of this. */
  private static final long SELECTOR_RESOLUTION_NANOS = 1_000_000;

  private final IoEventLoop nodeIoLoop = new FairIoLoop(new DefaultThreadFactory("node"));
  private final EventExecutor timer = new DefaultEventExecutor(new DefaultThreadFactory("timer"));
  private final EventExecutorGroup shardExecutors =
      new DefaultEventExecutorGroup(
          Runtime.getRuntime().availableProcessors(), new DefaultThreadFactory("shard"));
  private final Map<Integer, EventLoop> shardLoops = new ConcurrentHashMap<>();
  private final EventLoop nodeLoop =
      new NettyEventLoop(nodeIoLoop) {
        @Override
        public void schedule(long delayNanos, Runnable task) {
          if (delayNanos > 0 && delayNanos < SELECTOR_RESOLUTION_NANOS) {
            var _ = timer.schedule(() -> execute(task), delayNanos, TimeUnit.NANOSECONDS);
          } else {
            super.schedule(delayNanos, task);
          }
        }
      };

  /** Returns the thread of the node loop, for the barrier connections. */
  public IoEventLoop getNodeIoLoop() {
    return nodeIoLoop;
  }

  EventLoop getNodeLoop() {
    return nodeLoop;
  }

  /** Shards get threads in order of first use, since a node's shards are an arbitrary subset. */
  EventLoop getShardLoop(int shard) {
    return shardLoops.computeIfAbsent(shard, _ -> new NettyEventLoop(shardExecutors.next()));
  }

  @Override
  public void close() {
    for (EventExecutorGroup group : List.of(timer, nodeIoLoop, shardExecutors)) {
      group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
