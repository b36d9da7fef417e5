package dev.factd.client.internal;

import dev.factd.protocol.SelectorHandler;
import io.grpc.Context;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of one client or worker. While its I/O thread is idle, another thread can borrow
 * the loop and send a message itself, because a wake-up costs more than that. See journal/fleet.md.
 * Thread-safe.
 */
final class IoLoop extends SingleThreadIoEventLoop {
  /** Has a permit while the I/O thread waits for events, and no other thread has the loop. */
  private final Semaphore ownership = new Semaphore(0);

  /** The tasks of Netty that the borrower has caused, such as the flush of its message. */
  private final Queue<Runnable> borrowerTasks = new ArrayDeque<>();

  /** A thread only compares it with itself, so it needs no synchronization. */
  private @Nullable Thread borrower;

  /** The first timer when the wait began, on Netty's clock, or -1 if there was none. */
  private long waitDeadlineNanos;

  IoLoop() {
    super(
        null,
        new DefaultThreadFactory("factd-io", true),
        loop ->
            new SelectorHandler() {
              @Override
              protected void waitForEvents(long timeoutMillis) throws IOException {
                IoLoop owner = (IoLoop) loop;
                owner.waitDeadlineNanos = owner.nextScheduledTaskDeadlineNanos();
                owner.ownership.release();
                try {
                  super.waitForEvents(timeoutMillis);
                } finally {
                  owner.ownership.acquireUninterruptibly();
                }
              }
            });
  }

  /** Runs {@code task} on the calling thread if the loop is idle. Otherwise returns false. */
  boolean tryRunTask(Runnable task) {
    if (!((SelectorHandler) ioHandler()).isWaiting() || !ownership.tryAcquire()) {
      return false;
    }
    borrower = Thread.currentThread();
    // A stream that the task opens must not end with the caller's own gRPC call.
    Context callerContext = Context.ROOT.attach();
    boolean needsEarlierTimer;
    try {
      for (Runnable next = task; next != null; next = borrowerTasks.poll()) {
        safeExecute(next);
      }
    } finally {
      long deadlineNanos = nextScheduledTaskDeadlineNanos();
      needsEarlierTimer = Long.compareUnsigned(deadlineNanos, waitDeadlineNanos) < 0;
      borrower = null;
      ownership.release();
      Context.ROOT.detach(callerContext);
    }
    if (needsEarlierTimer) {
      ioHandler().wakeup();
    }
    return true;
  }

  /** Unlike {@link #execute}, it suits a task that may run the application's callbacks. */
  void executeOnIoThread(Runnable task) {
    super.execute(task);
  }

  boolean isBorrowedByCurrentThread() {
    return Thread.currentThread().equals(borrower);
  }

  @Override
  public void execute(Runnable task) {
    if (isBorrowedByCurrentThread()) {
      borrowerTasks.add(task);
    } else {
      super.execute(task);
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return super.inEventLoop(thread) || thread.equals(borrower);
  }
}
