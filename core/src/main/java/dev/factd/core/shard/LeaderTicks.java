package dev.factd.core.shard;

import dev.factd.core.api.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The periodic timer of one shard leader. It is fast while the leader has work or has just had a
 * request, and otherwise slow. Ticks fall on multiples of their interval, so the leaders of a
 * thread share one wake-up. Runs on the shard loop.
 */
final class LeaderTicks {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The ticks in which the work that a request has started must show. */
  static final int LINGERING_TICK_COUNT = 10;

  private final EventLoop loop;
  private final BooleanSupplier tick;
  private int remainingTickCount;
  private long timerNumber;

  /** {@code tick} returns whether the leader has work. The first request starts the timer. */
  LeaderTicks(EventLoop loop, BooleanSupplier tick) {
    this.loop = loop;
    this.tick = tick;
  }

  /** Returns whether the leader was idle. */
  boolean recordRequest() {
    boolean wasIdle = remainingTickCount == 0;
    remainingTickCount = LINGERING_TICK_COUNT;
    if (wasIdle) {
      scheduleTick();
    }
    return wasIdle;
  }

  private void scheduleTick() {
    long intervalNanos = remainingTickCount > 0 ? INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
    long number = ++timerNumber;
    loop.schedule(
        intervalNanos - Math.floorMod(loop.getNanoTime(), intervalNanos),
        () -> {
          if (number == timerNumber) {
            runTick();
          }
        });
  }

  private void runTick() {
    boolean hasWork = tick.getAsBoolean();
    remainingTickCount = hasWork ? LINGERING_TICK_COUNT : Math.max(0, remainingTickCount - 1);
    scheduleTick();
  }
}
