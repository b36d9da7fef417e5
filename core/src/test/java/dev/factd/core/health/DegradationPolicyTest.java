package dev.factd.core.health;

import static dev.factd.core.health.DegradationPolicy.DEGRADATION_TICKS;
import static dev.factd.core.health.DegradationPolicy.MAX_RECOVERY_TICKS;
import static dev.factd.core.health.DegradationPolicy.MIN_RECOVERY_TICKS;
import static dev.factd.protocol.Degradation.DEGRADATION_NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.HealthReport;
import dev.factd.protocol.Degradation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DegradationPolicyTest {
  private static final HealthReport HEALTHY = createReport(1, 2, 10);
  private static final HealthReport SLOW = createReport(75, 2, 10);

  private final DegradationPolicy policy = new DegradationPolicy();

  @ParameterizedTest
  @CsvSource({
    "15, 2, 10, DEGRADATION_SLOW_RESPONSES",
    "1, 250, 10, DEGRADATION_SLOW_DISK",
    "1, 2, 3, DEGRADATION_UNREACHABLE_BY_WORKERS",
    "8, 50, 4, DEGRADATION_NONE"
  })
  void namesTheCauseOfALastingOutlier(
      int roundTripMillis, int syncMillis, int workerCount, Degradation expected) {
    HealthReport report = createReport(roundTripMillis, syncMillis, workerCount);

    assertThat(runTicks(DEGRADATION_TICKS - 1, report)).isEqualTo(DEGRADATION_NONE);
    assertThat(runTicks(1, report)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"60, DEGRADATION_SLOW_RESPONSES", "25, DEGRADATION_NONE"})
  void cpuTimeOfOtherProcessesDegradesANodeWithPromptPings(int percent, Degradation expected) {
    HealthReport report = HEALTHY.toBuilder().setCpuContentionPercent(percent).build();

    assertThat(runTicks(DEGRADATION_TICKS, report)).isEqualTo(expected);
  }

  @Test
  void lostEntriesDegradeANodeWithPromptPings() {
    HealthReport report = HEALTHY.toBuilder().setHasLostEntries(true).build();

    assertThat(runTicks(DEGRADATION_TICKS, report))
        .isEqualTo(Degradation.DEGRADATION_LARGE_PACKET_LOSS);
  }

  @Test
  void faultThatHalfOfTheNodesShareDegradesNone() {
    HealthReport faulty = createReport(200, 900, 0);

    for (int tick = 0; tick < 100; tick++) {
      policy.recordReports(faulty, List.of(faulty, faulty, HEALTHY, HEALTHY));
    }

    assertThat(policy.getDegradation()).isEqualTo(DEGRADATION_NONE);
  }

  @Test
  void shortPausesDoNotAccumulate() {
    for (int pause = 0; pause < 20; pause++) {
      assertThat(runTicks(9, SLOW)).isEqualTo(DEGRADATION_NONE);
      runTicks(9, HEALTHY);
    }
  }

  @Test
  void intermittentFaultKeepsTheNodeDegraded() {
    runTicks(DEGRADATION_TICKS, SLOW);

    for (int cycle = 0; cycle < 20; cycle++) {
      assertThat(runTicks(20, HEALTHY)).isNotEqualTo(DEGRADATION_NONE);
      runTicks(8, SLOW);
    }
  }

  @Test
  void recoveryTimeDoublesWithEachRelapseAndIsResetByLastingHealth() {
    for (int factor : List.of(1, 2, 4, 8, 16, 32, 64, 64)) {
      assertThat(countRecoveryTicks()).isEqualTo(factor * MIN_RECOVERY_TICKS);
    }
    runTicks(MAX_RECOVERY_TICKS, HEALTHY);

    assertThat(countRecoveryTicks()).isEqualTo(MIN_RECOVERY_TICKS);
  }

  private int countRecoveryTicks() {
    runTicks(DEGRADATION_TICKS, SLOW);
    int tickCount = 1;
    while (runTicks(1, HEALTHY) != DEGRADATION_NONE) {
      tickCount++;
    }
    return tickCount;
  }

  private Degradation runTicks(int tickCount, HealthReport report) {
    for (int tick = 0; tick < tickCount; tick++) {
      policy.recordReports(report, List.of(report, HEALTHY, HEALTHY));
    }
    return policy.getDegradation();
  }

  private static HealthReport createReport(long roundTripMillis, long syncMillis, int workerCount) {
    return HealthReport.newBuilder()
        .setRoundTripMicros(1000 * roundTripMillis)
        .setSyncMicros(1000 * syncMillis)
        .setWorkerCount(workerCount)
        .build();
  }
}
