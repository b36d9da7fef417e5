package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.simulation.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;

/** The send queues of one process. The entries and snapshots of all groups share one per peer. */
final class LinkBandwidth {
  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private final Map<Integer, Long> busyUntilNanos = new HashMap<>();

  LinkBandwidth(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Queues {@code byteCount} bytes, and returns the delay after which they have left. */
  long reserveBytes(int receiverId, long byteCount) {
    long nowNanos = scheduler.getTimeNanos();
    long endNanos =
        Math.max(nowNanos, busyUntilNanos.getOrDefault(receiverId, 0L))
            + byteCount * SECOND / bytesPerSecond;
    busyUntilNanos.put(receiverId, endNanos);
    return endNanos - nowNanos;
  }
}
