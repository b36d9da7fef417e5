package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveHeapEstimateTest {
  private static final long HALF_WINDOW_NANOS = LiveHeapEstimate.WINDOW_NANOS / 2 + 1;

  @Test
  void figureIsConfirmedOnlyWhenNoLowerOneIsRecent() {
    LiveHeapEstimate estimate = new LiveHeapEstimate();

    assertThat(estimate.addSample(100, 0)).isEqualTo(100);
    assertThat(estimate.addSample(450, HALF_WINDOW_NANOS)).isEqualTo(100);
    assertThat(estimate.addSample(480, 2 * HALF_WINDOW_NANOS)).isEqualTo(450);
    assertThat(estimate.addSample(120, 2 * HALF_WINDOW_NANOS + 1)).isEqualTo(120);
  }
}
