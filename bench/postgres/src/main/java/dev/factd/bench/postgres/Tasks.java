package dev.factd.bench.postgres;

import java.util.ArrayList;
import java.util.List;

/** A group of threads. An exception in one exits the process. Owned by one thread. */
final class Tasks {
  @FunctionalInterface
  interface Task {
    void runTask() throws Exception;
  }

  private final List<Thread> threads = new ArrayList<>();

  void startTask(String name, Task task) {
    threads.add(Thread.ofPlatform().name(name).daemon().start(() -> runOrExit(task)));
  }

  void joinAll() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /** Interrupts the threads and waits for them. A running statement completes first. */
  void stopAll() throws InterruptedException {
    threads.forEach(Thread::interrupt);
    joinAll();
  }

  private static void runOrExit(Task task) {
    try {
      task.runTask();
    } catch (InterruptedException _) {
      // stopAll was called.
    } catch (Exception e) {
      e.printStackTrace(System.err);
      System.exit(1);
    }
  }
}
