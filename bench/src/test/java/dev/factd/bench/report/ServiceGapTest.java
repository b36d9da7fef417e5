package dev.factd.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.bench.timing.Interval;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceGapTest {
  private final List<ServiceGap.Request> requests = new ArrayList<>();

  private void addRequest(long startNanos, long endNanos, boolean isSuccess) {
    requests.add(new ServiceGap.Request(() -> 0, startNanos, endNanos, isSuccess));
  }

  private long findLongestNanos(long windowStartNanos, long windowEndNanos) {
    return ServiceGap.findLongestNanos(
        requests::stream, new Interval(windowStartNanos, windowEndNanos));
  }

  @Test
  void idleTimeIsNoGap() {
    addRequest(0, 2, true);
    addRequest(100, 103, true);

    assertThat(findLongestNanos(0, 200)).isEqualTo(3);
  }

  @Test
  void successOfAnotherRequestEndsGap() {
    addRequest(0, 100, true);
    addRequest(30, 40, true);

    assertThat(findLongestNanos(0, 200)).isEqualTo(60);
  }

  @Test
  void overlappingFailuresFormOneGap() {
    addRequest(45, 70, true);
    addRequest(0, 30, false);
    addRequest(20, 50, false);

    assertThat(findLongestNanos(0, 200)).isEqualTo(70);
  }

  @Test
  void successesOutsideTheWindowEndTheGapOfASlowRequest() {
    addRequest(0, 1000, false);
    for (long nanos = 10; nanos < 1000; nanos += 10) {
      addRequest(nanos - 1, nanos, true);
    }

    assertThat(findLongestNanos(400, 600)).isEqualTo(10);
  }

  @Test
  void gapThatOverlapsTheWindowCountsInFull() {
    addRequest(0, 1000, true);
    addRequest(99, 100, true);

    assertThat(findLongestNanos(400, 600)).isEqualTo(900);
    assertThat(findLongestNanos(0, 50)).isEqualTo(100);
    assertThat(findLongestNanos(2000, 3000)).isZero();
  }

  @Test
  void successInAnotherGroupEndsNoGap() {
    addRequest(0, 100, true);
    requests.add(new ServiceGap.Request(() -> 1, 49, 50, true));

    assertThat(findLongestNanos(0, 200)).isEqualTo(100);
  }
}
