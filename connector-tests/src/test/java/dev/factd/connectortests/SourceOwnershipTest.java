package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.cli.common.ExitStatus;
import dev.factd.client.PermanentException;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.nio.file.Path;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceOwnershipTest extends SourceFixture {
  @ParameterizedTest
  @CsvSource({"@/, @/extra/", "@/extra/, @/", "@/, @/"})
  void overlappingSourceIsRefusedWithTheOwnersName(String firstPrefix, String secondPrefix)
      throws Exception {
    createAmounts(1);
    String owner = name;
    try (var _ = startSource(AMOUNT_TABLE.replace("@/", firstPrefix))) {
      String tables = AMOUNT_TABLE.replace("@/", secondPrefix).replace("@", owner);
      name = owner + "_second";

      assertThat(launchSource(tables).waitForExit(ExitStatus.FAILURE))
          .contains("source " + owner + " owns");
      assertThat(launchSource(tables, "--snapshot").waitForExit(ExitStatus.FAILURE))
          .contains("source " + owner + " owns");

      assertThat(readVersion(SystemKeys.getSourceStateKey("@"))).isZero();
      assertThat(readVersion(firstPrefix.replace("@", owner) + "1")).isPositive();
    }
  }

  @Test
  void otherClientsCannotChangeAnOwnedPrefix() throws Exception {
    createAmounts(1);
    try (var _ = startSource(AMOUNT_TABLE)) {
      assertIsRefused(() -> client.put(name + "/2", copyFromUtf8("1")));
      assertIsRefused(() -> client.delete(name + "/1"));
      assertIsRefused(() -> client.delete(SourceKeys.getOwnerKey(name + "/")));
      assertIsRefused(
          () ->
              client.writeStaged(
                  WriteRequest.newBuilder().addChanges(createPut(name + "/2", "1")).build()));
      client.put(name + "-other/1", copyFromUtf8("1"));
      client.put(SystemKeys.getGuardKey(name + "/"), copyFromUtf8("maintenance"));
      client.delete(SystemKeys.getGuardKey(name + "/"));

      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void guardOfAFailedSnapshotStaysUntilTheSourceIsRemoved() throws Exception {
    executeSql(
        "CREATE TABLE @ (id int PRIMARY KEY, amount text); INSERT INTO @ VALUES (1, repeat('9', 2000000))");
    launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE);

    assertIsRefused(() -> client.delete(SystemKeys.getGuardKey(name + "/")));

    runCommand("source", "remove", name).waitForExit(ExitStatus.OK);
    client.delete(SystemKeys.getGuardKey(name + "/"));
    client.put(name + "/1", copyFromUtf8("1"));
    assertThat(client.scanEvidence(SourceKeys.getOwnerKey(name + "/"))).isExhausted();
    assertThat(client.scanEvidence(SystemKeys.SOURCE_PREFIX + name + "/")).isExhausted();
  }

  @Test
  void recordsOfAnotherClientAreReplacedOnlyOnRequest() throws Exception {
    createAmounts(1);
    client.put(name + "/manual", copyFromUtf8("1"));

    assertThat(launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE))
        .contains("'" + name + "/manual'", "--snapshot");

    client.put(name + "/manual", copyFromUtf8("2"));
    assertThat(readEvidence()).isEqualTo(Map.of("manual", "2"));
    try (var _ = startSource(AMOUNT_TABLE, "--snapshot")) {
      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void prefixThatLeavesTheConfigurationIsReleased() throws Exception {
    createAmounts(1);
    startSource(AMOUNT_TABLE).close();

    startSource(AMOUNT_TABLE.replace("@/", "@-new/")).close();

    client.put(name + "/2", copyFromUtf8("2"));
    assertThat(readEvidence()).isEqualTo(Map.of("1", "0", "2", "2"));
    assertIsRefused(() -> client.put(name + "-new/2", copyFromUtf8("2")));
  }

  @Test
  void stateOfAnEarlierReleaseKeepsItsPrefixesAndCausesASnapshot() throws Exception {
    createAmounts(1);
    client.putAll(
        Map.of(
            SystemKeys.getSourceStateKey(name),
            copyFromUtf8(
                """
                {"instance":"old","generation":1,"timeline":"1/1/postgres",\
                "schema":{"definitionHash":"00","storage":{"1":{"columnVersions":"1","fileNumber":1}}}}
                """),
            SystemKeys.getSourcePositionKey(name),
            copyFromUtf8("0/1"),
            name + "/gone",
            copyFromUtf8("1")));

    try (var _ = startSource(AMOUNT_TABLE)) {
      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void exportOmitsTheRecordsOfSources() throws Exception {
    createAmounts(1);
    startSource(AMOUNT_TABLE).close();
    Path file = directory.resolve("export.jsonl");

    runCommand("export", "evidence", "--output=" + file).waitForExit(ExitStatus.OK);

    assertThat(file)
        .content()
        .contains(name + "/1")
        .doesNotContain(SystemKeys.SOURCE_PREFIX, SourceKeys.OWNER_PREFIX);
  }

  private void assertIsRefused(ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOf(PermanentException.class)
        .hasMessageContaining("source " + name + " owns");
  }
}
