package dev.factd.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.bench.timing.Interval;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChurnAnalysisTest {
  private static final Interval CHURN = new Interval(0, 25);

  @Test
  void gapThatEndsWithTheRecoveryCounts() {
    assertThat(ChurnAnalysis.findMaxGapNanos(List.of(10L, 24L, 45L), CHURN, 45)).isEqualTo(21);
  }

  @Test
  void commitOfALaterChangeEndsNoGap() {
    assertThat(ChurnAnalysis.findMaxGapNanos(List.of(10L, 24L, 200L), CHURN, 45)).isEqualTo(14);
  }
}
