package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.root.Pacing;
import org.junit.jupiter.api.Test;

class WakeupDelayTest {
  private static final long MILLISECOND = 1_000_000;

  private final WakeupDelay delay = new WakeupDelay(0);
  private final Pacing pacing = new Pacing();
  private long nowNanos;

  private void runPeriods(int periodCount, int sampleCount, long sampleNanos) {
    for (int period = 0; period < periodCount; period++) {
      for (int sample = 0; sample < sampleCount; sample++) {
        delay.addSample(sampleNanos);
      }
      nowNanos += WakeupDelay.PERIOD_NANOS;
      pacing.setWakeupDelay(delay.updateMeanNanos(nowNanos));
    }
  }

  private void assertUnpaced() {
    assertThat(pacing.getBatchIntervalNanos()).isZero();
    assertThat(pacing.getFlushIntervalNanos()).isZero();
    assertThat(LoopBalancer.computePeriodNanos(delay.getMeanNanos()))
        .isEqualTo(LoopBalancer.PERIOD_NANOS);
  }

  @Test
  void busyNodeWithIdleCoresIsNotPaced() {
    runPeriods(50, 5_000, MILLISECOND / 10);
    assertUnpaced();
  }

  @Test
  void nearlyIdleNodeOnASaturatedMachineIsNotPaced() {
    runPeriods(50, 10, 2 * MILLISECOND);
    assertUnpaced();
  }

  @Test
  void onePauseCausesNoPacing() {
    runPeriods(1, 4, 5_000 * MILLISECOND);
    assertUnpaced();
  }

  @Test
  void intervalsLastOnlyWhileCoresAreScarce() {
    runPeriods(10, 300, 2 * MILLISECOND);
    assertThat(pacing.getBatchIntervalNanos()).isGreaterThanOrEqualTo(10 * MILLISECOND);
    assertThat(pacing.getFlushIntervalNanos()).isEqualTo(10 * MILLISECOND);
    assertThat(LoopBalancer.computePeriodNanos(delay.getMeanNanos()))
        .isGreaterThan(100 * MILLISECOND);

    runPeriods(10, 0, 0);
    assertUnpaced();
  }
}
