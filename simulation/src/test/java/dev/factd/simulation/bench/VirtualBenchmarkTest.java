package dev.factd.simulation.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VirtualBenchmarkTest {
  private static JsonNode report;

  @BeforeAll
  static void runBudgetWorkload() throws Exception {
    report = runWorkload(1);
  }

  @Test
  void runConvergesToTheRecomputedValues() {
    assertThat(report.path("converged").asBoolean()).isTrue();
    assertThat(report.path("violation_count").asInt(-1)).isZero();
    assertThat(report.at("/storms/0/commit_count").asInt())
        .isGreaterThanOrEqualTo(report.at("/storms/0/stale_count").asInt());
    assertThat(report.at("/storms/0/recovery_ratio").asDouble()).isGreaterThan(1);
  }

  /** Each budget is at most a quarter above the current figure. Lower it with every improvement. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "/storms/0/per_commit/function_runs, 1.02",
    "/storms/0/per_commit/worker_messages, 0.26",
    "/storms/0/per_commit/peer_messages, 1.9",
    "/storms/0/per_commit/peer_bytes, 200",
    "/storms/0/per_commit/barriers, 0.39",
    "/storms/0/per_commit/log_entries, 0.075",
    "/storms/0/per_commit/log_bytes, 200",
    "/churns/0/per_commit/function_runs, 1.3",
    "/sent_messages_per_s/total/max, 10000"
  })
  void countStaysWithinItsBudget(String pointer, double budget) {
    assertThat(report.at(pointer).asDouble())
        .as(VirtualSummary.formatSummary(report))
        .isPositive()
        .isLessThanOrEqualTo(budget);
  }

  @Test
  void scaledRunKeepsTheFloorAndRepeatsExactly() throws Exception {
    JsonNode scaled = runWorkload(0.1);
    assertThat(scaled.path("fact_count").asInt()).isEqualTo(3_000);
    assertThat(scaled.at("/storms/0/floor_ms").asDouble())
        .isCloseTo(report.at("/storms/0/floor_ms").asDouble(), withinPercentage(10));
    assertThat(runWorkload(0.1)).isEqualTo(scaled);
  }

  private static JsonNode runWorkload(double scale) throws Exception {
    Path file = Path.of(VirtualBenchmarkTest.class.getResource("budget.json").toURI());
    return VirtualBenchmark.runWorkload(
        WorkloadScaler.parseScaledFile(file, scale), new ModelOptions());
  }
}
