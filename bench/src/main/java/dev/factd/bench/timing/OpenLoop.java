package dev.factd.bench.timing;

import java.util.List;

/** Issues evenly spaced requests at their scheduled times, whether or not earlier ones returned. */
public final class OpenLoop {
  /** Requests due within this interval share one wakeup. Their latency includes the delay. */
  private static final long MIN_SLEEP_NANOS = 40_000;

  /** Starts one request. Must not block. */
  @FunctionalInterface
  public interface Sender {
    void sendRequest(long requestNumber, long scheduledNanos);
  }

  /**
   * Request n is scheduled n / ratePerSecond after {@code startNanos}, if before endNanos. It
   * belongs to client n % clientCount. A {@code clientCount} of 0 stands for one client in each
   * partition.
   */
  public record Schedule(
      long startNanos, long endNanos, double ratePerSecond, int clientCount, Sender sender) {
    public Schedule(long startNanos, long endNanos, double ratePerSecond, Sender sender) {
      this(startNanos, endNanos, ratePerSecond, 0, sender);
    }

    long getFirstNanos(int partition) {
      return clientCount == 0 || partition < clientCount
          ? getScheduledNanos(partition)
          : Long.MAX_VALUE;
    }

    /** Returns the next request of the partition that sent {@code requestNumber}. */
    long getNextRequest(long requestNumber, int partitionCount) {
      if (clientCount == 0 || requestNumber % clientCount + partitionCount < clientCount) {
        return requestNumber + partitionCount;
      }
      long client = requestNumber % clientCount;
      return requestNumber - client + clientCount + client % partitionCount;
    }

    /** Returns Long.MAX_VALUE for a request after the last. */
    long getScheduledNanos(long requestNumber) {
      double offsetNanos = requestNumber * 1e9 / ratePerSecond;
      return offsetNanos < (double) (endNanos - startNanos) && ratePerSecond > 0
          ? startNanos + (long) offsetNanos
          : Long.MAX_VALUE;
    }
  }

  private OpenLoop() {}

  /**
   * Sends, on the calling thread, the requests of the clients whose index modulo {@code
   * partitionCount} is {@code partition}. Returns after the last.
   */
  public static void runSchedules(List<Schedule> schedules, int partition, int partitionCount)
      throws InterruptedException {
    long[] requestNumbers = schedules.stream().mapToLong(_ -> partition).toArray();
    long[] dueNanos = schedules.stream().mapToLong(s -> s.getFirstNanos(partition)).toArray();
    while (dueNanos.length > 0) {
      int next = 0;
      for (int index = 1; index < dueNanos.length; index++) {
        next = dueNanos[index] < dueNanos[next] ? index : next;
      }
      if (dueNanos[next] == Long.MAX_VALUE) {
        return;
      }
      long nowNanos = System.nanoTime();
      if (dueNanos[next] > nowNanos) {
        Sleeps.sleepUntil(Math.max(dueNanos[next], nowNanos + MIN_SLEEP_NANOS));
      }
      Schedule schedule = schedules.get(next);
      schedule.sender().sendRequest(requestNumbers[next], dueNanos[next]);
      requestNumbers[next] = schedule.getNextRequest(requestNumbers[next], partitionCount);
      dueNanos[next] = schedule.getScheduledNanos(requestNumbers[next]);
    }
  }
}
