package dev.factd.core.node;

import dev.factd.protocol.ReserveStopRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The approvals of {@code factd node can-stop} for this process. They are only in memory, so the
 * stop that they announce also ends them. Runs on the node loop.
 */
final class StopReservations {
  static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Map<Long, Long> startNanosById = new HashMap<>();

  void applyRequest(ReserveStopRequest request, long nowNanos) {
    removeExpired(nowNanos);
    if (request.getIsRelease()) {
      startNanosById.remove(request.getReservationId());
    } else {
      startNanosById.put(request.getReservationId(), nowNanos);
    }
  }

  boolean isReserved(long nowNanos) {
    removeExpired(nowNanos);
    return !startNanosById.isEmpty();
  }

  private void removeExpired(long nowNanos) {
    startNanosById.values().removeIf(startNanos -> nowNanos - startNanos >= VALIDITY_NANOS);
  }
}
