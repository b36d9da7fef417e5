package dev.factd.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BulkFailuresTest {
  @Test
  void backoffStartsWithTheSecondFailureAndDoublesUpToALimit() {
    BulkFailures failures = new BulkFailures();
    failures.recordFailure(0);
    assertThat(failures.isFailing(0)).isFalse();

    for (int backoffSeconds : new int[] {5, 10, 20, 40, 80, 160, 320, 320}) {
      failures.recordFailure(0);
      assertThat(failures.isFailing(SECONDS.toNanos(backoffSeconds) - 1)).isTrue();
      assertThat(failures.isFailing(SECONDS.toNanos(backoffSeconds))).isFalse();
    }
    failures.clear();
    assertThat(failures.isFailing(0)).isFalse();
  }

  @Test
  void failuresAroundAnInterruptionDoNotCount() {
    BulkFailures failures = new BulkFailures();
    failures.recordFailure(0);
    failures.recordInterruption(1);
    failures.recordFailure(2);

    long laterNanos = SECONDS.toNanos(2);
    failures.recordFailure(laterNanos);
    assertThat(failures.isFailing(laterNanos)).isFalse();
    failures.recordFailure(laterNanos);
    assertThat(failures.isFailing(laterNanos)).isTrue();
  }
}
