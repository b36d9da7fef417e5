package dev.factd.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.simulation.oracle.HistoryChecker;
import dev.factd.simulation.runtime.Scheduler.TraceLevel;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {

  @Test
  void fixedSeedsKeepEveryInvariant() {
    List<Simulation.Summary> summaries =
        LongStream.rangeClosed(1, 150)
            .mapToObj(seed -> Simulation.runSeed(seed, TraceLevel.NONE))
            .toList();

    // The seeds must give the oracle something to check.
    long commitCount = summaries.stream().mapToLong(run -> run.coverage().commitCount()).sum();
    assertThat(commitCount).isGreaterThan(5_000);
    assertThat(summaries.stream().mapToLong(run -> run.coverage().ambiguousCommitCount()).sum())
        .isLessThan(commitCount / 100);
    assertThat(summaries.stream().mapToLong(run -> run.coverage().lookupCount()).sum())
        .isGreaterThan(10_000);
    assertThat(summaries.stream().mapToLong(run -> run.coverage().waitCount()).sum())
        .isGreaterThan(300);
    assertThat(summaries.stream().mapToLong(run -> run.coverage().listingCount()).sum())
        .isGreaterThan(300);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::faultCount).sum())
        .isGreaterThan(1_000);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::lostWriteCount).sum())
        .isGreaterThan(10);
  }

  @Test
  void seedsWithASmallHeapKeepEveryInvariant() {
    for (long index = 0; index < 12; index++) {
      long seed = Simulation.FIRST_SMALL_HEAP_SEED + index * Simulation.SMALL_HEAP_SEED_INTERVAL;
      assertThat(Simulation.runSeed(seed, TraceLevel.NONE).coverage().commitCount()).isPositive();
    }
  }

  @Test
  void seedsWithStagedWritesKeepEveryInvariant() {
    assertThat(
            LongStream.iterate(Simulation.FIRST_STAGED_WRITE_SEED + 1, seed -> seed + 1)
                .filter(Simulation::hasStagedWrites)
                .limit(15)
                .map(seed -> Simulation.runSeed(seed, TraceLevel.NONE).stagedWriteCount())
                .sum())
        .isGreaterThan(50);
  }

  @Test
  void seedsWithManyRootLearnersForwardEntriesAndKeepEveryInvariant() {
    assertThat(
            LongStream.iterate(Simulation.FIRST_FORWARDING_SEED, seed -> seed + 1)
                .filter(Simulation::hasForwarding)
                .limit(6)
                .map(seed -> Simulation.runSeed(seed, TraceLevel.NONE).forwardedRequestCount()))
        .allMatch(forwardedRequestCount -> forwardedRequestCount > 0);
  }

  @Test
  void seedsWithGuardsAndRolloutsKeepEveryInvariant() {
    List<HistoryChecker.Coverage> coverages =
        LongStream.iterate(Simulation.FIRST_GUARD_SEED + 1, seed -> seed + 1)
            .filter(Simulation::hasGuards)
            .limit(12)
            .mapToObj(seed -> Simulation.runSeed(seed, TraceLevel.NONE).coverage())
            .toList();

    assertThat(coverages).anyMatch(coverage -> coverage.rolloutCount() > 0);
  }

  @Test
  void seedsWithUrgentReplicaTasksKeepEveryInvariant() {
    assertThat(
            LongStream.iterate(Simulation.FIRST_URGENT_REPLICA_SEED + 1, seed -> seed + 1)
                .filter(Simulation::hasUrgentReplicaTasks)
                .limit(12)
                .map(seed -> Simulation.runSeed(seed, TraceLevel.NONE).coverage().commitCount())
                .sum())
        .isPositive();
  }

  @Test
  void seedRepeatsExactly() {
    for (long seed = 1; seed <= 15; seed++) {
      assertThat(Simulation.runSeed(seed, TraceLevel.NONE))
          .isEqualTo(Simulation.runSeed(seed, TraceLevel.NONE));
    }
  }
}
