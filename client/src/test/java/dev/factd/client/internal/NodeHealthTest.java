package dev.factd.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeHealthTest {
  private long nowNanos;
  private int probeCount;
  private final NodeHealth health = new NodeHealth(nowNanos, () -> ++probeCount > 0, () -> {});

  private void advanceClock(int millis) {
    nowNanos += MILLISECONDS.toNanos(millis);
  }

  private void runProbe(int latencyMillis, boolean hasAnswered) {
    advanceClock(5);
    health.sendProbe(nowNanos);
    advanceClock(latencyMillis);
    health.recordProbeResult(nowNanos, hasAnswered);
    health.applyLatencyLimit(nowNanos, MILLISECONDS.toNanos(10));
  }

  private double getShareAfter(int millis) {
    return health.getShare(nowNanos + MILLISECONDS.toNanos(millis));
  }

  private void assertSlowStartOfFiveSeconds() {
    assertThat(getShareAfter(0)).isZero();
    runProbe(1, true);
    assertThat(getShareAfter(1_000)).isBetween(0.19, 0.21);
    assertThat(getShareAfter(5_000)).isEqualTo(1);
  }

  @Test
  void shareOfARestartedNodeGrowsFromItsFirstBarrier() {
    assertThat(getShareAfter(0)).isEqualTo(1);
    health.recordReconnection(nowNanos);
    assertThat(health.isResponsive()).isFalse();
    assertSlowStartOfFiveSeconds();
  }

  @Test
  void shareGrowsAgainAfterAnOutageWithoutADisconnection() {
    runProbe(1, false);
    advanceClock(500);
    assertSlowStartOfFiveSeconds();
  }

  @Test
  void silentNodeIsUnresponsiveWithinTwentyMilliseconds() {
    health.recordRequest(0);
    for (int tick = 0; tick < 10; tick++) {
      advanceClock(2);
      health.checkProgress(nowNanos, 0);
    }
    assertThat(probeCount).isEqualTo(1);
    assertThat(health.isResponsive()).isFalse();
  }

  @Test
  void checksAtTheirDueTimesDetectASilentNodeAsEarly() {
    health.recordRequest(0);
    int checkCount = 0;
    for (; health.isResponsive() && checkCount < 100; checkCount++) {
      nowNanos += health.getCheckDelayNanos(nowNanos, 0) + 1;
      health.checkProgress(nowNanos, 0);
    }
    assertThat(checkCount).isEqualTo(3);
    assertThat(nowNanos).isLessThan(MILLISECONDS.toNanos(16));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "20, 32"})
  void fastResponsesReplaceMostProbes(int latencyMillis, int expectedProbeCount) {
    for (int count = 0; count < 1024; count++) {
      health.recordRequest(nowNanos);
      advanceClock(latencyMillis);
      health.recordResponse(nowNanos, MILLISECONDS.toNanos(latencyMillis));
      if (health.probeIfUsed(nowNanos, MILLISECONDS.toNanos(10))) {
        health.recordProbeResult(nowNanos, true);
      }
    }

    assertThat(probeCount).isEqualTo(expectedProbeCount);
  }

  @Test
  void probesForAWaitingRequestBackOff() {
    health.recordRequest(0);
    for (int tick = 0; tick < 5_000; tick++) {
      advanceClock(2);
      int previousCount = probeCount;
      health.checkProgress(nowNanos, 0);
      if (probeCount > previousCount) {
        health.recordProbeResult(nowNanos, true);
      }
    }
    assertThat(probeCount).isBetween(90, 110);
    assertThat(getShareAfter(0)).isEqualTo(1);
  }

  @Test
  void nodeLosesItsShareOnlyAfterThreeSlowProbes() {
    runProbe(75, true);
    runProbe(75, true);
    assertThat(getShareAfter(0)).isEqualTo(1);
    runProbe(75, true);
    advanceClock(60_000);
    assertSlowStartOfFiveSeconds();
  }

  @Test
  void recurringStallsKeepTheShareLow() {
    runProbe(1, false);
    runProbe(1, true);
    assertThat(getShareAfter(250)).isEqualTo(1);

    for (int stall = 0; stall < 8; stall++) {
      advanceClock(100);
      runProbe(1, false);
      runProbe(1, true);
    }
    assertThat(getShareAfter(1_000)).isLessThan(0.02);
    assertThat(getShareAfter(60_000)).isEqualTo(1);
  }
}
