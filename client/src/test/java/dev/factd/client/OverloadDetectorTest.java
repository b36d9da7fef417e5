package dev.factd.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private final OverloadDetector detector = new OverloadDetector(0);
  private long nowNanos;
  private boolean isAnswering = true;

  /** Returns whether the last new call was shed. */
  private boolean runQueue(int durationMillis, int dequeueIntervalMillis, int delayMillis) {
    boolean isShed = false;
    for (int millis = 0; millis < durationMillis; millis += dequeueIntervalMillis) {
      nowNanos += MILLISECONDS.toNanos(dequeueIntervalMillis);
      if (isAnswering) {
        detector.recordAnswer(nowNanos);
      }
      detector.recordDequeue(MILLISECONDS.toNanos(delayMillis), nowNanos);
      isShed = detector.shedCall(MILLISECONDS.toNanos(delayMillis), nowNanos);
    }
    return isShed;
  }

  @Test
  void steadyQueueOfAClosedLoopIsNoOverload() {
    assertThat(runQueue(60_000, 5, 900)).isFalse();
  }

  @Test
  void outageAndItsBacklogAreNoOverload() {
    assertThat(runQueue(10_000, 250, 5_000)).isFalse();
    assertThat(runQueue(900, 5, 5_000)).isFalse();
  }

  @Test
  void overloadLastsUntilTheQueueStaysShort() {
    assertThat(runQueue(1_100, 5, 1_100)).isTrue();
    assertThat(runQueue(10_000, 5, 30)).isTrue();
    assertThat(runQueue(1_000, 5, 1)).isFalse();
    assertThat(runQueue(100, 5, 30)).isFalse();
  }

  @Test
  void standingQueueAtItsLimitIsAnOverload() {
    runQueue(1_100, 5, 500);
    detector.recordFullQueue(nowNanos);
    assertThat(runQueue(5, 5, 500)).isTrue();
  }

  /** The send window reopens slightly less than its stall time after its last dequeue. */
  @Test
  void queueThatMovesWithoutAnswersIsNoOverload() {
    assertThat(runQueue(1_100, 5, 1_100)).isTrue();
    isAnswering = false;

    assertThat(runQueue(10_000, 245, 5_000)).isFalse();
  }
}
