package dev.factd.worker;

/**
 * Bounds the values of the results that have no outcome yet. A slot holds many leases of a short
 * function, so it can compute them much faster than the nodes log them. Thread-safe.
 */
final class ResultBudget {
  static final long MAX_BYTES = 16 << 20;

  /** Smaller values are bounded well enough by the number of leases, and take no lock. */
  private static final int MIN_COUNTED_BYTES = 1024;

  private long usedBytes;

  /** Counts the task's value, runs {@code submitter}, and blocks while the limit is exceeded. */
  void submitResult(Task task, Runnable submitter) {
    int valueBytes = task.result.getValue().size();
    if (valueBytes < MIN_COUNTED_BYTES) {
      submitter.run();
      return;
    }
    task.countedBytes = valueBytes;
    addBytes(valueBytes);
    submitter.run();
    waitForRoom();
  }

  /** Call once when the task has finished. */
  void releaseResult(Task task) {
    if (task.countedBytes > 0) {
      addBytes(-task.countedBytes);
    }
  }

  private synchronized void addBytes(long delta) {
    usedBytes += delta;
    if (delta < 0 && usedBytes < MAX_BYTES) {
      notifyAll();
    }
  }

  private synchronized void waitForRoom() {
    try {
      while (usedBytes >= MAX_BYTES) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
