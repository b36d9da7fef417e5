package dev.factd.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Leases that wait for a slot, by priority and then in arrival order. Thread-safe. It has no lock,
 * because hundreds of slots form a convoy on one (see journal/sdk-batching.md).
 */
final class TaskQueue {
  static final int HIGHEST_PRIORITY = 2;

  /** Urgent tasks, reruns, which have already had their turn, then priorities 1 and 0. */
  private final List<Queue<Task>> queues =
      List.of(
          new ConcurrentLinkedQueue<>(),
          new ConcurrentLinkedQueue<>(),
          new ConcurrentLinkedQueue<>(),
          new ConcurrentLinkedQueue<>());

  /** Invariant: permits + slots that hold one >= queued tasks. */
  private final Semaphore permits = new Semaphore(0);

  /** Tells a slot that a task may have arrived in a queue that its scan had already passed. */
  private final AtomicLong additionCount = new AtomicLong();

  void addTasks(List<Task> tasks) {
    for (Task task : tasks) {
      getQueue(task).add(task);
    }
    additionCount.incrementAndGet();
    permits.release(tasks.size());
  }

  /** Gives a task the highest priority. Returns false if it is not queued. */
  boolean promoteTask(Task task) {
    boolean isQueued = getQueue(task).remove(task);
    task.isPromoted = true;
    if (isQueued) {
      addTasks(List.of(task));
    }
    return isQueued;
  }

  private Queue<Task> getQueue(Task task) {
    if (task.isUrgent()) {
      return queues.get(0);
    }
    return queues.get(task.rerunCount > 0 ? 1 : queues.size() - 1 - task.lease.getPriority());
  }

  Task takeTask() throws InterruptedException {
    permits.acquire();
    while (true) {
      long seenAdditionCount = additionCount.get();
      for (Queue<Task> queue : queues) {
        Task task = queue.poll();
        if (task != null) {
          return task;
        }
      }
      // With no addition during the scan, the permit was that of a removed task.
      if (additionCount.get() == seenAdditionCount) {
        permits.acquire();
      }
    }
  }

  /** Removes the tasks that were queued before {@code cutoffNanos}. */
  List<Task> removeOldTasks(long cutoffNanos) {
    return removeSelected(tasks -> tasks.takeWhile(task -> task.queuedNanos - cutoffNanos < 0));
  }

  List<Task> removeTasks(Predicate<Task> filter) {
    return removeSelected(tasks -> tasks.filter(filter));
  }

  private List<Task> removeSelected(UnaryOperator<Stream<Task>> selector) {
    List<Task> removedTasks = new ArrayList<>();
    for (Queue<Task> queue : queues) {
      for (Task task : selector.apply(queue.stream()).toList()) {
        // A slot may have taken the task meanwhile.
        if (queue.remove(task)) {
          removedTasks.add(task);
        }
      }
    }
    return removedTasks;
  }

  /** May include tasks that were removed. */
  int estimateSize() {
    return permits.availablePermits();
  }
}
