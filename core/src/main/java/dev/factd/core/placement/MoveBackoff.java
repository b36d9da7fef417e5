package dev.factd.core.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a shard that has been unloaded repeatedly with its leader. Only a busy node can measure the
 * CPU time that it loses, so among equal nodes the leader of a busy shard may always seem the
 * slowest.
 */
public final class MoveBackoff {
  /** The wait after the second move. Each further one quadruples it. */
  private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long MAX_WAIT_NANOS = TimeUnit.MINUTES.toNanos(16);

  /** A shard that stays this much longer than its wait starts without one again. */
  private static final long RESET_NANOS = TimeUnit.MINUTES.toNanos(2);

  private record Wait(long endNanos, long durationNanos) {}

  private final Map<Integer, Wait> waitsByShard = new HashMap<>();

  public void recordMove(int shard, long nowNanos) {
    Wait previous = waitsByShard.get(shard);
    long durationNanos =
        previous == null || nowNanos - previous.endNanos > RESET_NANOS
            ? 0
            : Math.clamp(4 * previous.durationNanos, MIN_WAIT_NANOS, MAX_WAIT_NANOS);
    waitsByShard.put(shard, new Wait(nowNanos + durationNanos, durationNanos));
  }

  public boolean permitsMove(int shard, long nowNanos) {
    Wait wait = waitsByShard.get(shard);
    return wait == null || nowNanos - wait.endNanos >= 0;
  }
}
