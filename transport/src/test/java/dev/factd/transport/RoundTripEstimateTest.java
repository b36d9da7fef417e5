package dev.factd.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RoundTripEstimateTest {
  private final RoundTripEstimate estimate = new RoundTripEstimate();

  @Test
  void lateReplyRaisesTheJitterUntilItLeavesTheWindow() {
    estimate.recordReply(10, 12);
    estimate.recordReply(20, 25);
    estimate.updateEstimate(30);
    assertThat(estimate.getTicks()).isEqualTo(2);
    assertThat(estimate.getJitterTicks()).isEqualTo(3);

    long laterTick = 30 + RoundTripEstimate.JITTER_WINDOW_TICKS;
    estimate.recordReply(laterTick, laterTick + 2);
    estimate.updateEstimate(laterTick + 10);

    assertThat(estimate.getJitterTicks()).isZero();
  }

  @Test
  void repliesAfterALongPauseAreNoJitter() {
    estimate.recordReply(10, 10);
    for (long requestTick = 20; requestTick < 60; requestTick += 10) {
      estimate.recordReply(requestTick, 55);
    }
    estimate.recordReply(60, 60);
    estimate.updateEstimate(70);

    assertThat(estimate.getJitterTicks()).isZero();
  }
}
