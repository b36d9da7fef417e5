package dev.factd.source;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HoldBudgetTest {
  @TempDir Path directory;

  @Test
  void holdEndsBeforeTheHeartbeatExpires() throws IOException {
    HoldBudget budget = createBudget("");
    assertThat(budget.getMaxHoldMillis(0)).isEqualTo(1000);

    budget.recordRenewal(10_000, 0);

    assertThat(budget.getMaxHoldMillis(SECONDS.toNanos(1))).isEqualTo(7000);
  }

  @Test
  void writeAfterALongHoldIsNotHeld() throws IOException {
    HoldBudget budget = createBudget("");
    budget.recordHold(7000, 0);
    budget.recordRenewal(13_000, 0);
    assertThat(budget.getMaxHoldMillis(0)).isZero();

    budget.recordHold(0, 0);
    budget.recordRenewal(20_000, 0);

    assertThat(budget.getMaxHoldMillis(0)).isEqualTo(16_000);
  }

  @Test
  void defaultTimeToLiveGrowsOnlyForAMinuteAfterALongHold() throws IOException {
    HoldBudget budget = createBudget("");
    budget.recordHold(4999, 0);
    assertThat(budget.getHeartbeatTtl(0)).hasSeconds(10);

    budget.recordHold(5000, 0);

    assertThat(budget.getHeartbeatTtl(SECONDS.toNanos(59))).hasSeconds(20);
    assertThat(budget.getHeartbeatTtl(SECONDS.toNanos(60))).hasSeconds(10);
  }

  @Test
  void configuredLimitsAreNeverExceeded() throws IOException {
    HoldBudget budget = createBudget("\"heartbeat_ttl_ms\": 10000, \"max_hold_ms\": 300,");
    budget.recordHold(7000, 0);
    budget.recordRenewal(10_000, 0);

    assertThat(budget.getHeartbeatTtl(0)).hasSeconds(10);
    assertThat(budget.getMaxHoldMillis(0)).isEqualTo(300);
  }

  private HoldBudget createBudget(String fields) throws IOException {
    String text =
        """
        {"name": "erp", "url": "jdbc:postgresql://127.0.0.1/unused", %s
         "tables": [{"table": "costs", "key": "cost/{id}", "value": "amount"}]}
        """
            .formatted(fields);
    return new HoldBudget(
        SourceConfig.read(Files.writeString(directory.resolve("erp.json"), text)), 0);
  }
}
