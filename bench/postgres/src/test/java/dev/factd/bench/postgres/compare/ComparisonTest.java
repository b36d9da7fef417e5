package dev.factd.bench.postgres.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private final Comparison comparison = new Comparison();

  @Test
  void selectsTheBestVariantForEachMeasure() throws IOException {
    comparison.addRun(
        new Comparison.Run(
            "postgres",
            1,
            true,
            List.of(createReport(4000, 700, 10), createReport(5000, 600, 20))));
    JsonNode run = comparison.toJson().at("/runs/0");
    assertThat(run.get("recovery_ms").asInt()).isEqualTo(4000);
    assertThat(run.get("ack_ms").asInt()).isEqualTo(600);
    assertThat(run.get("lookups_per_s").asInt()).isEqualTo(20);
    assertThat(run.get("commits_per_s").isNull()).isTrue();
  }

  @Test
  void excludesFailedRunsFromMedians() throws IOException {
    comparison.addRun(new Comparison.Run("factd", 1, false, List.of(createReport(10, 5, 10))));
    comparison.addRun(new Comparison.Run("factd", 2, true, List.of(createReport(3000, 5, 10))));
    assertThat(comparison.toJson().at("/medians/factd/recovery_ms").asInt()).isEqualTo(3000);
    assertThat(comparison.formatTable()).contains("factd 1 FAIL");
    assertThat(comparison.isSuccessful()).isFalse();
  }

  @Test
  void tableStaysUnder1500Characters() throws IOException {
    List<JsonNode> variants = List.of(createReport(4000, 700, 12_345_678));
    for (int repetition = 1; repetition <= 20; repetition++) {
      comparison.addRun(new Comparison.Run("factd", repetition, true, variants));
      comparison.addRun(new Comparison.Run("postgres", repetition, true, variants));
      assertThat(comparison.formatTable()).hasSizeLessThan(1500);
    }
  }

  private static JsonNode createReport(int recoveryMillis, int ackMillis, int lookupRate)
      throws IOException {
    return new ObjectMapper()
        .readTree(
            """
      {"storms": [{"recovery_ms": %s, "ack_ms": %s}, {"recovery_ms": 9000, "ack_ms": 900},
                  {"recovery_ms": 1, "ack_ms": 1}],
       "peak": {"lookups_per_s": %s}}
      """
                .formatted(recoveryMillis, ackMillis, lookupRate));
  }
}
