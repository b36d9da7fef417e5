package dev.factd.raft.storage;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.function.IOSupplier;

/** The writes and syncs that this process is waiting for. Thread-safe. */
public final class DiskOperations {
  private static final Map<Thread, Long> START_NANOS_BY_THREAD = new ConcurrentHashMap<>();

  private DiskOperations() {}

  /** Returns how long the oldest unfinished operation has been running, or 0. */
  public static long getWaitNanos() {
    long nowNanos = System.nanoTime();
    return START_NANOS_BY_THREAD.values().stream()
        .mapToLong(startNanos -> nowNanos - startNanos)
        .reduce(0, Math::max);
  }

  /** {@code operation} must be a single file operation, whose size is bounded. */
  public static void runTimed(Disk.Operation operation) throws IOException {
    var _ =
        callTimed(
            () -> {
              operation.run();
              return true;
            });
  }

  /** Like {@link #runTimed}, for an operation with a result. */
  public static <T> T callTimed(IOSupplier<T> operation) throws IOException {
    START_NANOS_BY_THREAD.put(Thread.currentThread(), System.nanoTime());
    try {
      return operation.get();
    } finally {
      START_NANOS_BY_THREAD.remove(Thread.currentThread());
    }
  }
}
