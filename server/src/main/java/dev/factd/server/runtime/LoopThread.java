package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import dev.factd.protocol.Pacer;
import dev.factd.protocol.SelectorHandler;
import io.netty.channel.SingleThreadIoEventLoop;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An I/O thread that runs event loops and connections. See journal/event-loops.md.
 *
 * <p>It polls its sockets between tasks. Netty's own runs tasks for up to 1 s first, so a task that
 * resubmits itself in bounded steps would delay barrier messages for that long.
 *
 * <p>A wake-up costs more than most events. So a thread whose {@link Pacer} has no credit sleeps
 * through events until its poll interval has passed, and then handles them in one iteration.
 */
final class LoopThread extends SingleThreadIoEventLoop {
  static final long TASK_QUANTUM_NANOS = 200_000;

  private final long pollIntervalNanos;
  private final Pacer pacer;
  private final EventLoop eventLoop = new NettyEventLoop(this);
  private volatile @Nullable Thread sleepingThread;

  private volatile long busyNanos;
  private long quantumEndNanos;
  private boolean hasRunTask;
  private boolean hasWorked;

  /** With a {@code pollIntervalNanos} of 0, every event wakes the thread. */
  LoopThread(ThreadFactory threadFactory, long pollIntervalNanos) {
    this(threadFactory, pollIntervalNanos, _ -> {});
  }

  /** {@code delayListener} gets the time from each signal of another thread to its wake-up. */
  LoopThread(ThreadFactory threadFactory, long pollIntervalNanos, LongConsumer delayListener) {
    super(null, threadFactory, _ -> new TimedSelectorHandler(delayListener));
    this.pollIntervalNanos = pollIntervalNanos;
    pacer = new Pacer(pollIntervalNanos);
  }

  /** Returns a loop that runs only on this thread. */
  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns null if {@code tasks} is empty, or the sockets are due. Runs on this thread. */
  @Nullable Runnable pollWithinQuantum(Queue<Runnable> tasks) {
    return tasks.isEmpty() || isQuantumOver() ? null : tasks.poll();
  }

  private boolean isQuantumOver() {
    return System.nanoTime() - quantumEndNanos > 0;
  }

  /** Returns the time that finished tasks and socket events have taken. */
  long getBusyNanos() {
    return busyNanos;
  }

  /** Ends a sleep, for an urgent task that the caller has queued. */
  void endSleep() {
    LockSupport.unpark(sleepingThread);
  }

  @Override
  protected int runIo() {
    if (pollIntervalNanos > 0 && hasWorked && !hasTasks()) {
      hasWorked = false;
      sleepUntilNextPoll();
    }

    int eventCount = super.runIo();

    hasWorked |= eventCount > 0;
    return eventCount;
  }

  private void sleepUntilNextPoll() {
    long nowNanos = System.nanoTime();
    long delayNanos = pacer.getDelayNanos(pollIntervalNanos, nowNanos);
    if (delayNanos > 0) {
      sleepingThread = Thread.currentThread();
      if (!hasTasks()) {
        LockSupport.parkNanos(delayNanos);
      }
      sleepingThread = null;
      nowNanos = System.nanoTime();
    }
    pacer.recordFlush(nowNanos);
  }

  @Override
  protected void reportActiveIoTime(long durationNanos) {
    addBusyTime(durationNanos);
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    long startNanos = System.nanoTime();
    quantumEndNanos = startNanos + TASK_QUANTUM_NANOS;
    hasRunTask = false;
    boolean hasRunAny = super.runAllTasks(timeoutNanos);
    if (hasRunAny) {
      hasWorked = true;
      addBusyTime(System.nanoTime() - startNanos);
    }
    return hasRunAny;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (hasRunTask && isQuantumOver()) {
      return null;
    }
    hasRunTask = true;
    return super.pollTask();
  }

  private void addBusyTime(long durationNanos) {
    long previousNanos = busyNanos;
    busyNanos = previousNanos + durationNanos;
  }

  private static final class TimedSelectorHandler extends SelectorHandler {
    private final LongConsumer delayListener;
    private volatile long signalNanos = System.nanoTime();

    TimedSelectorHandler(LongConsumer delayListener) {
      this.delayListener = delayListener;
    }

    @Override
    protected void onSignal() {
      signalNanos = System.nanoTime();
    }

    @Override
    protected void waitForEvents(long timeoutMillis) throws IOException {
      long previousNanos = signalNanos;
      super.waitForEvents(timeoutMillis);
      long lastNanos = signalNanos;
      if (lastNanos != previousNanos) {
        delayListener.accept(System.nanoTime() - lastNanos);
      }
    }
  }
}
