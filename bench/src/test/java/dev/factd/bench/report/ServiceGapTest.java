package dev.factd.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServiceGapTest {
  private final ServiceGap gap = new ServiceGap();

  @Test
  void idleTimeIsNoGap() {
    gap.addRequest(0, 2, true);
    gap.addRequest(100, 103, true);

    assertThat(gap.computeLongestNanos()).isEqualTo(3);
  }

  @Test
  void successOfAnotherRequestEndsGap() {
    gap.addRequest(0, 100, true);
    gap.addRequest(30, 40, true);

    assertThat(gap.computeLongestNanos()).isEqualTo(60);
  }

  @Test
  void overlappingFailuresFormOneGap() {
    gap.addRequest(45, 70, true);
    gap.addRequest(0, 30, false);
    gap.addRequest(20, 50, false);

    assertThat(gap.computeLongestNanos()).isEqualTo(70);
  }
}
