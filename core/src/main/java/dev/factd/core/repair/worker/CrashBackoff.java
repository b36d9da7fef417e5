package dev.factd.core.repair.worker;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the runs of facts that are suspected of crashing or hanging their workers. A crash costs
 * all slots of a worker, so the delay is per function, and all shards of a node share it.
 * Thread-safe.
 */
public final class CrashBackoff {
  private static final long FIRST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Delay(long startNanos, long lengthNanos) {}

  private final Map<String, Delay> delaysByFunction = new HashMap<>();

  /** Returns whether a suspect of {@code function} may run now, which delays the next one. */
  public synchronized boolean tryStartRun(String function, long now) {
    Delay last = delaysByFunction.get(function);
    if (last != null && now - last.startNanos() < last.lengthNanos()) {
      return false;
    }
    delaysByFunction.values().removeIf(delay -> now - delay.startNanos() > 4 * MAX_DELAY_NANOS);
    delaysByFunction.merge(
        function,
        new Delay(now, FIRST_DELAY_NANOS),
        (previous, _) -> new Delay(now, Math.min(4 * previous.lengthNanos(), MAX_DELAY_NANOS)));
    return true;
  }

  /** The run of a suspect has ended without a crash, so the next one need not wait. */
  public synchronized void resetDelay(String function) {
    delaysByFunction.remove(function);
  }
}
