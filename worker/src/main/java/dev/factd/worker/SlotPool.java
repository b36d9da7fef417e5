package dev.factd.worker;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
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
  // The keys of the functions that have lost their slots and are still running.
  private final Multiset<String> hungKeys = ConcurrentHashMultiset.create();
  private volatile @Nullable IllegalStateException failure;
  private volatile boolean isStopped;

  private final class Slot {
    final Thread thread = threadFactory.newThread(this::runTasks);
    private @Nullable Task task;
    private long interruptedNanos;
    private boolean isReplaced;

    private void runTasks() {
      boolean hasSlot = true;
      while (hasSlot && !isStopped) {
        try {
          Task next = queue.takeTask();
          startTask(next);
          runner.accept(next);
          hasSlot = finishTask(next);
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

    private synchronized boolean finishTask(Task finished) {
      task = null;
      if (isReplaced) {
        hungKeys.remove(finished.lease.getKey());
      }
      return !isReplaced;
    }

    synchronized void checkTimeout(long nowNanos) {
      if (task == null || isReplaced || !task.hasTimedOut(nowNanos)) {
        return;
      }
      String key = task.lease.getKey();
      if (interruptedNanos == 0) {
        interruptedNanos = nowNanos;
        thread.interrupt();
      } else if (nowNanos - interruptedNanos > INTERRUPT_TIMEOUT_NANOS) {
        LOGGER.warn("The function of key '{}' ignores the interrupt at its timeout", key);
        isReplaced = true;
        hungKeys.add(key);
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
    if (hungKeys.size() > slotCount + MAX_EXTRA_HUNG_COUNT) {
      failure =
          new IllegalStateException(
              hungKeys.size()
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

  /** Whether an earlier run for this key has ignored its timeout, and is still running. */
  boolean isHung(String key) {
    return !hungKeys.isEmpty() && hungKeys.contains(key);
  }

  int getHungCount() {
    return hungKeys.size();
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
