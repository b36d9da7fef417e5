package dev.factd.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;

/** Unstarted leases, by priority and then in arrival order. Thread-safe. */
final class TaskQueue {
  static final int HIGHEST_PRIORITY = 2;

  private final ReentrantLock lock = new ReentrantLock();
  private final java.util.concurrent.locks.Condition hasTask = lock.newCondition();

  /** Highest priority first. */
  private final List<ArrayDeque<Task>> queues =
      List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());

  private int waiterCount;

  /** Slots that were signalled and have not yet taken the lock. */
  private int wakingCount;

  private int taskCount;

  void addTasks(List<Task> tasks) {
    lock.lock();
    try {
      for (Task task : tasks) {
        queues
            .get(HIGHEST_PRIORITY - Math.min(task.lease.getPriority(), HIGHEST_PRIORITY))
            .add(task);
      }
      taskCount += tasks.size();
      wakeSlots();
    } finally {
      lock.unlock();
    }
  }

  Task takeTask() throws InterruptedException {
    lock.lock();
    try {
      while (true) {
        for (ArrayDeque<Task> queue : queues) {
          Task task = queue.poll();
          if (task != null) {
            taskCount--;
            wakeSlots();
            return task;
          }
        }
        waiterCount++;
        try {
          hasTask.await();
        } finally {
          waiterCount--;
          wakingCount = Math.max(0, wakingCount - 1);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  boolean hasIdleSlot() {
    lock.lock();
    try {
      return waiterCount > taskCount;
    } finally {
      lock.unlock();
    }
  }

  /** Removes the tasks that were received before {@code cutoffNanos}. */
  List<Task> removeOldTasks(long cutoffNanos) {
    List<Task> removedTasks = new ArrayList<>();
    lock.lock();
    try {
      for (ArrayDeque<Task> queue : queues) {
        while (!queue.isEmpty() && queue.getFirst().receivedNanos - cutoffNanos < 0) {
          removedTasks.add(queue.removeFirst());
        }
      }
      taskCount -= removedTasks.size();
    } finally {
      lock.unlock();
    }
    return removedTasks;
  }

  List<Task> removeTasks(Predicate<Task> filter) {
    List<Task> removedTasks = new ArrayList<>();
    lock.lock();
    try {
      queues.forEach(queue -> queue.removeIf(task -> filter.test(task) && removedTasks.add(task)));
      taskCount -= removedTasks.size();
    } finally {
      lock.unlock();
    }
    return removedTasks;
  }

  /**
   * Wakes one slot at a time, and that slot wakes the next. Short functions thus drain the queue on
   * a few threads, without a context switch for each lease.
   */
  private void wakeSlots() {
    if (taskCount > 0 && waiterCount > 0 && wakingCount == 0) {
      wakingCount++;
      hasTask.signal();
    }
  }
}
