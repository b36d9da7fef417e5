package dev.factd.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The threads of one kind of client connection. At low load all connections run on the home thread,
 * whose event loops handle their requests, so no request changes its thread. Under load they spread
 * over threads of their own. Thread-safe.
 */
final class ConnectionPool {
  /** Lookups run on these threads, so they bound the peak rate. See journal/lookup-path.md. */
  private static final int MAX_THREAD_COUNT = 8;

  private final LoopThread homeThread;
  private final ThreadFactory threadFactory;
  private final long pollIntervalNanos;
  private final WakeupDelay wakeupDelay;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile List<LoopThread> activeThreads = List.of();
  private volatile long sampledNanos = System.nanoTime();

  private final Lock lock = new ReentrantLock();

  // Guarded by lock. The home thread is the first, and countedNanos has the same indexes.
  private final List<LoopThread> startedThreads = new ArrayList<>();
  private final long[] countedNanos = new long[1 + MAX_THREAD_COUNT];
  private final PoolSizer sizer;
  private int threadCount;

  ConnectionPool(
      String threadName, LoopThread homeThread, long pollIntervalNanos, WakeupDelay wakeupDelay) {
    this.wakeupDelay = wakeupDelay;
    this.homeThread = homeThread;
    this.pollIntervalNanos = pollIntervalNanos;
    threadFactory = new DefaultThreadFactory(threadName);
    sizer =
        new PoolSizer(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT));
    startedThreads.add(homeThread);
    activateThreads(sizer.getThreadCount());
  }

  /** Consecutive numbers spread the connections evenly, for every thread count. */
  int createConnectionNumber() {
    int number = connectionCount.getAndIncrement() & Integer.MAX_VALUE;
    if (number == 0) {
      sampledNanos = System.nanoTime(); // The time without connections is no low load.
    }
    return number;
  }

  LoopThread getThread(int connectionNumber) {
    List<LoopThread> threads = activeThreads;
    return threads.get(connectionNumber % threads.size());
  }

  /** Omits the home thread. */
  List<LoopThread> listStartedThreads() {
    lock.lock();
    try {
      return List.copyOf(startedThreads.subList(1, startedThreads.size()));
    } finally {
      lock.unlock();
    }
  }

  /** Every socket event calls it, so an idle node needs no timer. */
  void resizeIfDue() {
    long nowNanos = System.nanoTime();
    long periodNanos = LoopBalancer.computePeriodNanos(wakeupDelay.getMeanNanos());
    if (nowNanos - sampledNanos < periodNanos || !lock.tryLock()) {
      return;
    }
    try {
      long elapsedNanos = nowNanos - sampledNanos;
      if (elapsedNanos >= periodNanos) {
        sampledNanos = nowNanos;
        resizePool(elapsedNanos);
      }
    } finally {
      lock.unlock();
    }
  }

  private void resizePool(long elapsedNanos) {
    double[] loads = new double[threadCount];
    for (int index = 1; index < startedThreads.size(); index++) {
      double load = sampleLoad(index, elapsedNanos);
      if (index <= threadCount) {
        loads[index - 1] = load;
      }
    }
    int nextCount = sizer.updateThreadCount(sampleLoad(0, elapsedNanos), loads, elapsedNanos);
    if (nextCount != threadCount) {
      activateThreads(nextCount);
    }
  }

  private void activateThreads(int count) {
    threadCount = count;
    while (startedThreads.size() <= threadCount) {
      startedThreads.add(new LoopThread(threadFactory, pollIntervalNanos, wakeupDelay::addSample));
    }
    activeThreads =
        threadCount == 0
            ? List.of(homeThread)
            : List.copyOf(startedThreads.subList(1, 1 + threadCount));
  }

  private double sampleLoad(int index, long elapsedNanos) {
    long previousNanos = countedNanos[index];
    countedNanos[index] = startedThreads.get(index).getBusyNanos();
    return Math.min(1, (double) (countedNanos[index] - previousNanos) / elapsedNanos);
  }
}
