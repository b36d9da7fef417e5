package dev.factd.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.BarrierMode;
import dev.factd.simulation.runtime.Scheduler.TraceLevel;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
  private static final List<BarrierMode> DEFAULT_MODES = List.of(BarrierMode.QUORUM);

  @Test
  void fixedSeedsKeepEveryInvariant() {
    List<Simulation.Summary> summaries =
        LongStream.rangeClosed(1, 150)
            .mapToObj(seed -> Simulation.runSeed(seed, DEFAULT_MODES, TraceLevel.NONE))
            .toList();

    // The seeds must give the oracle something to check.
    long commitCount = summaries.stream().mapToLong(run -> run.coverage().commitCount()).sum();
    assertThat(commitCount).isGreaterThan(5_000);
    assertThat(summaries.stream().mapToLong(run -> run.coverage().ambiguousCommitCount()).sum())
        .isLessThan(commitCount / 100);
    assertThat(summaries.stream().mapToLong(run -> run.coverage().lookupCount()).sum())
        .isGreaterThan(10_000);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::faultCount).sum())
        .isGreaterThan(1_000);
  }

  static List<List<BarrierMode>> listOptionalModes() {
    return List.of(
        List.of(BarrierMode.READ_INDEX),
        List.of(BarrierMode.READ_LEASE),
        List.of(BarrierMode.values()));
  }

  @ParameterizedTest
  @MethodSource("listOptionalModes")
  void optionalBarriersKeepEveryInvariant(List<BarrierMode> modes) {
    long lookupCount =
        LongStream.rangeClosed(1, 20)
            .map(seed -> Simulation.runSeed(seed, modes, TraceLevel.NONE).coverage().lookupCount())
            .sum();

    assertThat(lookupCount).isGreaterThan(1_000);
  }

  @Test
  void seedRepeatsExactly() {
    for (long seed = 1; seed <= 15; seed++) {
      assertThat(Simulation.runSeed(seed, DEFAULT_MODES, TraceLevel.NONE))
          .isEqualTo(Simulation.runSeed(seed, DEFAULT_MODES, TraceLevel.NONE));
    }
  }
}
