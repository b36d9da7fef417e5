package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.SystemKeys;
import org.junit.jupiter.api.Test;

/** The node admits about 175,000 rows of 1,000 bytes. Each test ends with an almost empty table. */
class SourceShortageTest extends SourceFixture {
  private static final String CREATE_TABLE = "CREATE TABLE @ (id int PRIMARY KEY, amount text);";
  private static final String INSERT_ROWS =
      "INSERT INTO @ SELECT generate_series(%s, %s), repeat('9', 1000);";

  @Override
  String getMemoryOptions() {
    return "-Xmx1g -XX:MaxDirectMemorySize=256m";
  }

  @Test
  void truncateReplacesATableOfOverHalfTheMemoryByOtherKeys() throws Exception {
    executeSql(CREATE_TABLE + INSERT_ROWS.formatted(1, 105_000));
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait("BEGIN; TRUNCATE @;" + INSERT_ROWS.formatted(105_001, 210_000) + "COMMIT");

      assertThat(readEvidence()).hasSize(105_000).containsKeys("105001", "210000");
      assertThat(readVersion(SystemKeys.getGuardKey("@/"))).isZero();
      executeAndWait("TRUNCATE @");
    }
  }

  @Test
  void deletesBehindARefusedTransactionEndTheShortage() throws Exception {
    executeSql(CREATE_TABLE);
    try (var _ = startSource(AMOUNT_TABLE)) {
      for (int firstId = 0; firstId < 220_000; firstId += 2_000) {
        executeSql(INSERT_ROWS.formatted(firstId, firstId + 1_999));
      }
      waitForShortageError();
      assertThat(readVersion(SystemKeys.getGuardKey("@/"))).isZero();

      executeAndWait("DELETE FROM @ WHERE id < 219990");

      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void truncateThatDoesNotFitLeavesOtherTablesAlone() throws Exception {
    createAmounts(10);
    executeSql(CREATE_TABLE.replace("@", "@_large"));
    try (var _ = startSource(AMOUNT_TABLE + "," + AMOUNT_TABLE.replace("@", "@_large"))) {
      long version = readVersion("@/1");
      String insert = INSERT_ROWS.formatted(1, 220_000).replace("@", "@_large");
      executeSql("BEGIN; TRUNCATE @_large;" + insert + "COMMIT");
      waitForShortageError();
      long guardVersion = readVersion(SystemKeys.getGuardKey("@_large/"));

      // The next session sets the guard again.
      waitUntilAsserted(
          () ->
              assertThat(readVersion(SystemKeys.getGuardKey("@_large/")))
                  .isGreaterThan(guardVersion));

      assertThat(readVersion(SystemKeys.getGuardKey("@/"))).isZero();
      assertThat(readVersion("@/1")).isEqualTo(version);
    }
    executeSql("TRUNCATE @_large");
    startSource(AMOUNT_TABLE + "," + AMOUNT_TABLE.replace("@", "@_large"), "--snapshot").close();
  }

  private void waitForShortageError() {
    waitUntilAsserted(
        () ->
            assertThat(client.get(SystemKeys.getSourceErrorKey(name)).getValue().toStringUtf8())
                .contains("short of memory"));
  }
}
