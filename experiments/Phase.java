package dev.factd.experiments;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;

/** The result of repeating an operation on some threads. The CPU time is that of the process. */
public record Phase(Histogram latencyNanos, Duration wallTime, Duration cpuTime) {
  /** What each thread repeats. */
  public interface Operation {
    void run(int threadIndex) throws Exception;
  }

  /** Work that the operations have caused, and that counts toward their time. */
  public interface Completion {
    void run() throws Exception;
  }

  /** Each thread starts an operation when its last has ended. */
  public static Phase measure(
      Duration duration, int threadCount, Operation operation, Completion completion)
      throws Exception {
    return measurePaced(duration, threadCount, Duration.ZERO, operation, completion);
  }

  /** Each thread starts an operation every {@code interval}. Latency counts from that schedule. */
  public static Phase measurePaced(
      Duration duration,
      int threadCount,
      Duration interval,
      Operation operation,
      Completion completion)
      throws Exception {
    Duration startCpuTime = readCpuTime();
    long startNanos = System.nanoTime();
    long endNanos = startNanos + duration.toNanos();
    List<Callable<Histogram>> tasks = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      int threadIndex = index;
      long firstNanos = startNanos + interval.toNanos() * (index + 1) / threadCount;
      tasks.add(() -> repeatOperation(operation, threadIndex, firstNanos, endNanos, interval));
    }
    Histogram latencyNanos = new Histogram(3);
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Histogram> result : threads.invokeAll(tasks)) {
        latencyNanos.add(result.get());
      }
    }
    completion.run();
    return new Phase(
        latencyNanos,
        Duration.ofNanos(System.nanoTime() - startNanos),
        readCpuTime().minus(startCpuTime));
  }

  private static Histogram repeatOperation(
      Operation operation, int threadIndex, long firstNanos, long endNanos, Duration interval)
      throws Exception {
    Histogram latencyNanos = new Histogram(3);
    for (long dueNanos = firstNanos; System.nanoTime() < endNanos; ) {
      if (interval.isZero()) {
        dueNanos = System.nanoTime();
      } else {
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      }
      operation.run(threadIndex);
      latencyNanos.recordValue(System.nanoTime() - dueNanos);
      dueNanos += interval.toNanos();
    }
    return latencyNanos;
  }

  public static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  public double getRate() {
    return latencyNanos.getTotalCount() * 1e9 / wallTime.toNanos();
  }

  public double getRatePerCpuSecond() {
    return latencyNanos.getTotalCount() * 1e9 / cpuTime.toNanos();
  }

  public double getPercentileMillis(double percentile) {
    return latencyNanos.getValueAtPercentile(percentile) / 1e6;
  }
}
