package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import dev.factd.transport.GroupThreads;
import dev.factd.transport.ThreadPriority;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorGroup;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The threads that run a node's state machines and client connections. At low load there are two:
 * one for the node loop and the clients, and one for the shards, workers and subscribers. Others
 * start when the load needs them. See journal/event-loops.md. Thread-safe.
 */
public final class EventLoops implements Closeable {
  private static final long CLIENT_POLL_INTERVAL_NANOS = 200_000;

  private final LoopThread nodeThread =
      new LoopThread(ThreadPriority.wrapFactory(new DefaultThreadFactory("node")), 0);
  private final WakeupDelay wakeupDelay = new WakeupDelay(System.nanoTime());
  private final ShardThreads shardThreads =
      new ShardThreads(Runtime.getRuntime().availableProcessors(), nodeThread, wakeupDelay);
  private final ConnectionPool clientPool =
      new ConnectionPool("client-io", nodeThread, CLIENT_POLL_INTERVAL_NANOS, wakeupDelay);
  private final ConnectionPool workerPool =
      new ConnectionPool(
          "worker-io", shardThreads.getThread(0), ShardThreads.POLL_INTERVAL_NANOS, wakeupDelay);

  /** Its own thread never starts. */
  private final IoEventLoopGroup connectionLoops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()) {
        @Override
        public IoEventLoop next() {
          return new ConnectionLoop(clientPool, workerPool);
        }
      };

  /** Returns the thread of the node loop, for the barrier connections and the client port. */
  public IoEventLoop getNodeIoLoop() {
    return nodeThread;
  }

  /** Returns a group that gives each channel a {@link ConnectionLoop} of its own. */
  public IoEventLoopGroup getConnectionLoops() {
    return connectionLoops;
  }

  long measureWakeupDelayNanos() {
    return wakeupDelay.updateMeanNanos(System.nanoTime());
  }

  EventLoop getNodeLoop() {
    return nodeThread.getEventLoop();
  }

  GroupThreads getShardThreads() {
    return shardThreads;
  }

  EventLoop getShardLoop(int shard) {
    return shardThreads.getShardLoop(shard);
  }

  @Override
  public void close() {
    List<EventExecutorGroup> threads = new ArrayList<>(List.of(connectionLoops));
    threads.addAll(clientPool.listStartedThreads());
    threads.addAll(workerPool.listStartedThreads());
    threads.addAll(shardThreads.listStartedThreads());
    threads.stream()
        .map(thread -> thread.shutdownGracefully(50, 5_000, TimeUnit.MILLISECONDS))
        .toList()
        .forEach(termination -> termination.awaitUninterruptibly());
  }
}
