package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import io.netty.channel.AbstractEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandle;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The Netty event loop of one client connection. gRPC binds a connection to its loop for good, but
 * this loop can change its thread: it follows its {@link ConnectionPool}. Its tasks run in slices,
 * of which at most one is queued or running, and it moves only between two. Thread-safe.
 */
public final class ConnectionLoop extends AbstractEventLoop implements IoEventLoop {
  private static final FastThreadLocal<ConnectionLoop> CURRENT = new FastThreadLocal<>();

  private final ConnectionPool clientPool;
  private final ConnectionPool workerPool;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isSliceQueued = new AtomicBoolean();
  private final Runnable slice = this::runSlice;

  /** The thread that runs the next slice. */
  private volatile LoopThread thread;

  /** Set from the last slice on one thread until the first on the next. */
  private volatile boolean isMoving;

  // Only the loop uses these.
  private @Nullable MovableRegistration registration;
  private ConnectionPool pool;
  private int connectionNumber;
  private boolean isPinned;

  ConnectionLoop(ConnectionPool clientPool, ConnectionPool workerPool) {
    this.clientPool = clientPool;
    this.workerPool = workerPool;
    pool = clientPool;
    connectionNumber = pool.createConnectionNumber();
    thread = pool.getThread(connectionNumber);
  }

  /** Returns the loop whose task or socket event the calling thread runs. */
  public static ConnectionLoop getCurrent() {
    return Objects.requireNonNull(CURRENT.get(), "the caller does not run on a connection's loop");
  }

  /**
   * Returns the present thread as a loop that never moves. The connections of a thread share their
   * lookups' barriers and messages on it.
   */
  public EventLoop getThreadLoop() {
    return thread.getEventLoop();
  }

  /** The connection has a stream that shards serve, so it should run beside them. */
  public void moveToShards() {
    if (!isPinned) {
      setPool(workerPool);
    }
  }

  /** The connection has calls whose latency a shard's steps must never add to. */
  public void pinToClientThreads() {
    isPinned = true;
    setPool(clientPool);
  }

  private void setPool(ConnectionPool nextPool) {
    if (pool != nextPool) {
      pool = nextPool;
      connectionNumber = pool.createConnectionNumber();
      queueSlice();
    }
  }

  @Override
  public boolean inEventLoop(Thread candidate) {
    return thread.inEventLoop(candidate) && !isMoving;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    queueSlice();
  }

  private void queueSlice() {
    if (!isSliceQueued.get() && isSliceQueued.compareAndSet(false, true)) {
      thread.execute(slice);
    }
  }

  private void onSocketEvent() {
    CURRENT.set(this);
    pool.resizeIfDue();
    if (pool.getThread(connectionNumber) != thread) {
      queueSlice();
    }
  }

  private void runSlice() {
    CURRENT.set(this);
    for (Runnable task = tasks.poll(); task != null; task = thread.pollWithinQuantum(tasks)) {
      safeExecute(task);
    }
    LoopThread nextThread = pool.getThread(connectionNumber);
    if (nextThread != thread
        && registration != null
        && registration.isValid()
        && !nextThread.isShuttingDown()) {
      moveToThread(registration, nextThread);
      return;
    }
    isSliceQueued.set(false);
    if (!tasks.isEmpty()) {
      queueSlice();
    }
  }

  private void moveToThread(MovableRegistration socket, LoopThread nextThread) {
    socket.detachFromThread();
    isMoving = true;
    thread = nextThread;
    nextThread.execute(
        () -> {
          isMoving = false;
          CURRENT.set(this);
          if (socket.attachToThread(nextThread) != null) {
            safeExecute(socket::closeSocket);
          }
          runSlice();
        });
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return thread.schedule(() -> execute(task), delay, unit);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    MovableRegistration socket = new MovableRegistration((NioIoHandle) handle, this::onSocketEvent);
    Throwable failure = socket.attachToThread(thread);
    if (failure != null) {
      return newFailedFuture(failure);
    }
    registration = socket;
    return newSucceededFuture(socket);
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's ServerBootstrap calls it.
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return thread.isCompatible(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return thread.isIoType(handlerType);
  }

  @Override
  public boolean isShuttingDown() {
    return thread.isShuttingDown();
  }

  @Override
  public boolean isShutdown() {
    return thread.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return thread.isTerminated();
  }

  @Override
  public Future<?> terminationFuture() {
    return thread.terminationFuture();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return thread.awaitTermination(timeout, unit);
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException("EventLoops.close stops the threads of connections");
  }

  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    var _ = shutdownGracefully();
  }
}
