package dev.factd.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long REFILL_NANOS = 1_000;
  private static final long START_NANOS = -5;

  private final Pacer pacer = new Pacer(REFILL_NANOS);

  @Test
  void burstHasNoDelayAndLaterFlushesKeepTheirInterval() {
    assertThat(flushUntilDelayed(START_NANOS)).isEqualTo(Pacer.BURST_COUNT);

    assertThat(pacer.getDelayNanos(400, START_NANOS + 100)).isEqualTo(300);
    assertThat(pacer.getDelayNanos(50, START_NANOS + 100)).isZero();
  }

  @Test
  void idleTimeRestoresAtMostOneBurst() {
    flushUntilDelayed(START_NANOS);

    assertThat(flushUntilDelayed(START_NANOS + 3 * REFILL_NANOS)).isEqualTo(3);
    assertThat(flushUntilDelayed(START_NANOS + 1_000 * REFILL_NANOS)).isEqualTo(Pacer.BURST_COUNT);
  }

  @Test
  void flushesAboveTheRefillRateLeaveNoDebt() {
    for (int count = 0; count < 10 * Pacer.BURST_COUNT; count++) {
      pacer.recordFlush(START_NANOS);
    }

    assertThat(flushUntilDelayed(START_NANOS + 2 * REFILL_NANOS)).isEqualTo(2);
  }

  @Test
  void reservationsShareTheNextFlush() {
    flushUntilDelayed(START_NANOS);

    assertThat(pacer.reserveFlush(400, START_NANOS + 100)).isEqualTo(300);
    assertThat(pacer.reserveFlush(400, START_NANOS + 350)).isEqualTo(50);
    assertThat(pacer.reserveFlush(400, START_NANOS + 450)).isEqualTo(350);
  }

  private int flushUntilDelayed(long nowNanos) {
    int flushCount = 0;
    for (; pacer.getDelayNanos(REFILL_NANOS, nowNanos) == 0; flushCount++) {
      pacer.recordFlush(nowNanos);
    }
    return flushCount;
  }
}
