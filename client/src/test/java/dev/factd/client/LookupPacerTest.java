package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LookupPacerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long DURATION_NANOS = 10_000 * MILLISECOND;
  private static final long TIMEOUT_NANOS = 20_000 * MILLISECOND;

  /** Submits {@code keyCount} keys each millisecond, and returns the number of sends. */
  private static int countOpenLoopSends(int keyCount, long queueingNanos, long timeoutNanos) {
    LookupPacer pacer = new LookupPacer(0);
    int sendCount = 0;
    int unsentCount = 0;
    for (long nowNanos = MILLISECOND; nowNanos <= DURATION_NANOS; nowNanos += MILLISECOND) {
      unsentCount += keyCount;
      if (pacer.computeDelayNanos(timeoutNanos, nowNanos) <= 0) {
        pacer.recordSend(nowNanos, nowNanos);
        pacer.recordMessage(unsentCount, queueingNanos);
        unsentCount = 0;
        sendCount++;
      }
    }
    return sendCount;
  }

  @Test
  void lookupsAreNotHeldWithoutCongestion() {
    assertThat(countOpenLoopSends(1, LookupPacer.TOLERATED_QUEUEING_NANOS, TIMEOUT_NANOS))
        .isEqualTo(10_000);
  }

  @Test
  void sendsBecomeFewerAsTheQueueingDelayGrows() {
    assertThat(countOpenLoopSends(1, 6 * MILLISECOND, TIMEOUT_NANOS)).isBetween(800, 900);
    assertThat(countOpenLoopSends(1, 12 * MILLISECOND, TIMEOUT_NANOS)).isBetween(200, 220);
  }

  @Test
  void holdEndsWhenAMessageHasEnoughKeys() {
    assertThat(countOpenLoopSends(16, 500 * MILLISECOND, TIMEOUT_NANOS)).isBetween(2_490, 2_510);
  }

  @Test
  void holdTakesASmallPartOfAShortTimeout() {
    assertThat(countOpenLoopSends(1, 500 * MILLISECOND, 80 * MILLISECOND)).isBetween(1_990, 2_010);
  }

  @Test
  void callerThatWaitsForEachAnswerIsRarelyHeld() {
    long roundTripNanos = 20 * MILLISECOND;
    LookupPacer pacer = new LookupPacer(0);
    int sendCount = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; nowNanos += roundTripNanos) {
      long submittedNanos = nowNanos;
      nowNanos += Math.max(0, pacer.computeDelayNanos(TIMEOUT_NANOS, nowNanos));
      pacer.recordSend(submittedNanos, nowNanos);
      pacer.recordMessage(1, roundTripNanos);
      sendCount++;
    }
    assertThat(sendCount).isGreaterThan(400);
  }
}
