package dev.factd.server.runtime;

import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.core.api.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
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
  // Long timers end on multiples of 50 ms, so the heartbeats of idle shards share their packets.
  private static final long MIN_COARSE_DELAY_NANOS = 500_000_000;
  private static final long COARSE_TIMER_NANOS = 50_000_000;

  // Nodes on one machine share their clock, and their election timers must not coincide.
  private static final long TIMER_PHASE_NANOS = new Random().nextLong(COARSE_TIMER_NANOS);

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
    addUrgentTask(task);
    getThread().endSleep();
  }

  @Override
  public void executeAtIterationEnd(Runnable task) {
    endTasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    startTimer(delayNanos, () -> execute(task));
  }

  /**
   * Its tasks are urgent, but end no sleep of the thread. See
   * journal/bugs/elections-behind-a-backlog.md.
   */
  @Override
  public ReplicaLoop getReplicaLoop() {
    return new ReplicaLoop() {
      @Override
      public void execute(Runnable task) {
        addUrgentTask(task);
      }

      @Override
      public void executeAtIterationEnd(Runnable task) {
        ShardLoop.this.executeAtIterationEnd(task);
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        startTimer(delayNanos, () -> addUrgentTask(task));
      }

      @Override
      public long getNanoTime() {
        return ShardLoop.this.getNanoTime();
      }
    };
  }

  private void addUrgentTask(Runnable task) {
    urgentTasks.add(task);
    queueSlice();
  }

  private void startTimer(long delayNanos, Runnable action) {
    long slackNanos =
        delayNanos < MIN_COARSE_DELAY_NANOS
            ? 0
            : Math.floorMod(TIMER_PHASE_NANOS - System.nanoTime() - delayNanos, COARSE_TIMER_NANOS);
    var _ = getThread().schedule(action, delayNanos + slackNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return WallClock.getMillis();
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
