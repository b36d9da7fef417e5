package dev.factd.server.runtime;

import static dev.factd.server.runtime.LoopBalancer.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.server.runtime.LoopBalancer.Assignment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LoopBalancerTest {
  private static final int THREAD_COUNT = 3;

  private final LoopBalancer balancer = new LoopBalancer(THREAD_COUNT);
  private final List<Assignment> loops = Stream.generate(Assignment::new).limit(6).toList();

  @Test
  void stormUsesAllThreadsAndLowLoadReturnsToOne() {
    assertThat(runPeriods(100, 0.05)).isZero();

    runPeriods(6, 1);
    assertThat(loops)
        .extracting(Assignment::getThreadIndex)
        .containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
    assertThat(runPeriods(200, 1)).isZero();

    runPeriods(300, 0.05);
    assertThat(loops).extracting(Assignment::getThreadIndex).containsOnly(0);
  }

  @Test
  void oneBusyPeriodMovesNothing() {
    assertThat(runPeriods(100, 0.05) + runPeriods(1, 1) + runPeriods(100, 0.05)).isZero();
  }

  @Test
  void loopThatFillsAThreadGetsOneOfItsOwn() {
    double[] demands = {0.04, 0.04, 1, 0.04, 0.04, 0.04};
    runPeriods(100, demands);

    assertThat(loops)
        .filteredOn(loop -> loop.getThreadIndex() == loops.get(2).getThreadIndex())
        .hasSize(1);
    assertThat(runPeriods(200, demands)).isZero();
  }

  /** Returns the number of periods with a move. Loops share a thread in proportion to demands. */
  private int runPeriods(int periodCount, double... demands) {
    int moveCount = 0;
    for (int period = 0; period < periodCount; period++) {
      double[] totals = new double[THREAD_COUNT];
      for (int index = 0; index < loops.size(); index++) {
        totals[loops.get(index).getThreadIndex()] += demands[index % demands.length];
      }
      for (int index = 0; index < loops.size(); index++) {
        Assignment loop = loops.get(index);
        double share = demands[index % demands.length] / Math.max(1, totals[loop.getThreadIndex()]);
        loop.addBusyTime((long) (share * PERIOD_NANOS));
      }
      moveCount += balancer.balanceLoops(loops, PERIOD_NANOS) ? 1 : 0;
    }
    return moveCount;
  }
}
