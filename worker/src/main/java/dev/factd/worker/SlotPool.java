package dev.factd.worker;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that run a worker's functions. It interrupts a function at its timeout, and gives the
 * slot of one that ignores the interrupt to a new thread. Thread-safe.
 */
final class SlotPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotPool.class);
  private static final long INTERRUPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The pool fails if its hung threads outnumber its slots by more than this. */
  private static final int MAX_EXTRA_HUNG_COUNT = 256;

  private final TaskQueue queue;
  private final int slotCount;
  private final ThreadFactory threadFactory;
  private final Consumer<Task> runner;
  private final List<Slot> slots = new CopyOnWriteArrayList<>();
  final HungRuns hungRuns = new HungRuns();
  private volatile @Nullable IllegalStateException failure;
  private volatile boolean isStopped;

  private final class Slot {
    final Thread thread = threadFactory.newThread(this::runTasks);
    private @Nullable Task task;
    private long interruptedNanos;

    /** Set once another thread has the slot. */
    private HungRuns.@Nullable Run hungRun;

    private void runTasks() {
      boolean hasSlot = true;
      while (hasSlot && !isStopped) {
        try {
          Task next = queue.takeTask();
          startTask(next);
          runner.accept(next);
          hasSlot = finishTask();
        } catch (InterruptedException e) {
          // The pool has stopped, or the last function left the interrupt flag set.
        } catch (Throwable error) {
          failure = new IllegalStateException("the thread of a slot has failed", error);
          hasSlot = false;
        }
      }
      slots.remove(this);
    }

    synchronized @Nullable Task getTask() {
      return task;
    }

    private synchronized void startTask(Task next) {
      task = next;
      interruptedNanos = 0;
    }

    private synchronized boolean finishTask() {
      task = null;
      if (hungRun != null) {
        hungRuns.removeRun(hungRun);
      }
      return hungRun == null;
    }

    synchronized void checkTimeout(long nowNanos) {
      if (task == null || hungRun != null || !task.hasTimedOut(nowNanos)) {
        return;
      }
      String key = task.lease.getKey();
      if (interruptedNanos == 0) {
        interruptedNanos = nowNanos;
        thread.interrupt();
      } else if (nowNanos - interruptedNanos > INTERRUPT_TIMEOUT_NANOS) {
        LOGGER.warn("The function of key '{}' ignores the interrupt at its timeout", key);
        hungRun = new HungRuns.Run(task.lease, task.readBatches, nowNanos);
        hungRuns.addRun(hungRun);
        replaceSlot();
      }
    }
  }

  SlotPool(TaskQueue queue, int slotCount, ThreadFactory threadFactory, Consumer<Task> runner) {
    this.queue = queue;
    this.slotCount = slotCount;
    this.threadFactory = threadFactory;
    this.runner = runner;
  }

  int getSlotCount() {
    return slotCount;
  }

  void start() {
    startSlots(slotCount);
  }

  /** Returns why the pool can no longer keep all its slots, or null. */
  @Nullable IllegalStateException getFailure() {
    return failure;
  }

  private void replaceSlot() {
    if (hungRuns.getRunCount() > slotCount + MAX_EXTRA_HUNG_COUNT) {
      failure =
          new IllegalStateException(
              hungRuns.getRunCount()
                  + " functions have ignored the interrupt at their timeout, and are still running");
      return;
    }
    try {
      startSlots(1);
    } catch (RuntimeException | OutOfMemoryError error) {
      failure = new IllegalStateException("cannot start the thread of a slot", error);
    }
  }

  private void startSlots(int count) {
    List<Slot> added = Stream.generate(Slot::new).limit(count).toList();
    slots.addAll(added);
    for (int index = 0; index < count; index++) {
      added.get(index).thread.setName("factd-slot-" + index);
      added.get(index).thread.start();
    }
  }

  /** Interrupts the running functions, and ends the threads. */
  void stop() {
    isStopped = true;
    slots.forEach(slot -> slot.thread.interrupt());
  }

  boolean isSlotThread() {
    return slots.stream().anyMatch(slot -> slot.thread.equals(Thread.currentThread()));
  }

  int getHungCount() {
    return hungRuns.getRunCount();
  }

  void forEachTask(Consumer<Task> action) {
    for (Slot slot : slots) {
      Task task = slot.getTask();
      if (task != null) {
        action.accept(task);
      }
    }
  }

  void checkTimeouts(long nowNanos) {
    slots.forEach(slot -> slot.checkTimeout(nowNanos));
  }
}
