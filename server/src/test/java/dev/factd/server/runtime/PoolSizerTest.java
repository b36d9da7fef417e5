package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PoolSizerTest {
  private final PoolSizer sizer = new PoolSizer(8);

  @Test
  void connectionsAvoidAHomeThreadThatIsBusyFromTheStart() {
    for (int count = 0; count < 300; count++) {
      assertThat(runPeriods(1, 1, 0.1)).isEqualTo(1);
    }
  }

  @Test
  void oneBusyPeriodMovesNoConnection() {
    assertThat(runPeriods(100, 0, 0)).isZero();
    assertThat(runPeriods(1, 0, 1)).isZero();
    assertThat(runPeriods(1, 0, 0.1)).isZero();
    assertThat(runPeriods(1, 0, 1)).isZero();
  }

  @Test
  void poolGrowsUntilItsThreadsHaveRoomAndThenStays() {
    assertThat(runPeriods(6, 0.1, 2)).isEqualTo(4);
    for (int count = 0; count < 300; count++) {
      assertThat(runPeriods(1, 0.1, 2)).isEqualTo(4);
    }
    assertThat(runPeriods(20, 0.1, 50)).isEqualTo(8);
  }

  @Test
  void connectionsReturnOnlyToAHomeThreadWithRoom() {
    runPeriods(20, 0.1, 50);

    assertThat(runPeriods(400, 0.6, 0.1)).isEqualTo(1);
    assertThat(runPeriods(100, 0.2, 0.1)).isZero();
  }

  /**
   * The connections need {@code demand} threads, and the home thread's own loops {@code homeLoad}.
   */
  private int runPeriods(int periodCount, double homeLoad, double demand) {
    for (int count = 0; count < periodCount; count++) {
      int threadCount = sizer.getThreadCount();
      double[] loads = new double[threadCount];
      Arrays.fill(loads, Math.min(1, demand / Math.max(1, threadCount)));
      sizer.updateThreadCount(
          Math.min(1, homeLoad + (threadCount == 0 ? demand : 0)),
          loads,
          LoopBalancer.PERIOD_NANOS);
    }
    return sizer.getThreadCount();
  }
}
