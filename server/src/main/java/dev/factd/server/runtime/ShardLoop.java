package dev.factd.server.runtime;

import dev.factd.core.api.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One shard's tasks. They run in slices on the I/O thread to which the shard is assigned, so a busy
 * shard delays its thread's sockets and other shards by one slice. At most one slice is queued or
 * running, which lets the shard change its thread between two. Thread-safe.
 */
final class ShardLoop implements EventLoop {
  private final ShardThreads threads;
  private final LoopBalancer.Assignment assignment;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isSliceQueued = new AtomicBoolean();
  private final Runnable sliceBody = this::runSlice;

  @SuppressWarnings("UnnecessaryLambda") // A method reference would allocate for each slice.
  private final Runnable slice = () -> FatalErrors.runOrHalt(sliceBody);

  // Only a slice uses these.
  private final Queue<Runnable> endTasks = new ArrayDeque<>();
  private int urgentRunCount;

  ShardLoop(ShardThreads threads, LoopBalancer.Assignment assignment) {
    this.threads = threads;
    this.assignment = assignment;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    queueSlice();
  }

  @Override
  public void executeUrgently(Runnable task) {
    urgentTasks.add(task);
    queueSlice();
    getThread().endSleep();
  }

  @Override
  public void executeAtIterationEnd(Runnable task) {
    endTasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = getThread().schedule(() -> execute(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  private void queueSlice() {
    if (!isSliceQueued.get() && isSliceQueued.compareAndSet(false, true)) {
      getThread().execute(slice);
    }
  }

  private LoopThread getThread() {
    return threads.getThread(assignment.getThreadIndex());
  }

  private void runSlice() {
    long startNanos = System.nanoTime();
    for (Runnable task = pollTask(); task != null; task = pollTask()) {
      task.run();
      if (System.nanoTime() - startNanos > LoopThread.TASK_QUANTUM_NANOS) {
        break;
      }
    }
    for (int remainingCount = endTasks.size(); remainingCount > 0; remainingCount--) {
      endTasks.remove().run();
    }
    long endNanos = System.nanoTime();
    assignment.addBusyTime(endNanos - startNanos);
    threads.balanceIfDue(endNanos);
    boolean hasEndTasks = !endTasks.isEmpty();
    isSliceQueued.set(false);
    if (hasEndTasks || !tasks.isEmpty() || !urgentTasks.isEmpty()) {
      queueSlice();
    }
  }

  private @Nullable Runnable pollTask() {
    if (!urgentTasks.isEmpty()
        && (urgentRunCount < NettyEventLoop.MAX_URGENT_RUN_COUNT || tasks.isEmpty())) {
      urgentRunCount++;
      return urgentTasks.poll();
    }
    urgentRunCount = 0;
    return tasks.poll();
  }
}
