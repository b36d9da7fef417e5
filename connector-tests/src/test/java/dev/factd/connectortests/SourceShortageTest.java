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
      waitUntilAsserted(
          () ->
              assertThat(client.get(SystemKeys.getSourceErrorKey(name)).getValue().toStringUtf8())
                  .contains("short of memory"));
      assertThat(readVersion(SystemKeys.getGuardKey("@/"))).isZero();

      executeAndWait("DELETE FROM @ WHERE id < 219990");

      assertEvidence(AMOUNT_QUERY);
    }
  }
}
