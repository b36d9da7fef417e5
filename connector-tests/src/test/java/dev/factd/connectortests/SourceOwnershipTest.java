package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.PermanentException;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.Oid;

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
  void guardOfAnotherClientOutlastsATruncateAndAFailedSnapshot() throws Exception {
    executeSql("CREATE TABLE @ (id int PRIMARY KEY, amount text)");
    String guardKey = SystemKeys.getGuardKey(name + "/");
    try (var _ = startSource(AMOUNT_TABLE)) {
      client.put(guardKey, copyFromUtf8("the load"), Duration.ofHours(1));

      executeAndWait("BEGIN; TRUNCATE @; INSERT INTO @ VALUES (1, '1'); TRUNCATE @; COMMIT");

      assertThat(client.get(guardKey).getValue().toStringUtf8()).isEqualTo("the load");
    }
    executeSql("INSERT INTO @ VALUES (1, repeat('9', 2000000))");
    launchSource(AMOUNT_TABLE, "--snapshot").waitForExit(ExitStatus.FAILURE);
    assertIsRefused(() -> client.delete(guardKey));
    executeSql("DELETE FROM @");

    try (var _ = startSource(AMOUNT_TABLE)) {
      assertThat(client.get(guardKey).getValue().toStringUtf8()).isEqualTo("the load");
      assertThat(client.get(guardKey).getTtlRemainingMs()).isBetween(3_000_000, 3_600_000);
      client.delete(guardKey);
      executeAndWait("TRUNCATE @");
      assertThat(readVersion(guardKey)).isZero();
    }
  }

  @Test
  void listOfPrefixesWithoutAStateReplacesNoRecords() throws Exception {
    createAmounts(1);
    client.put(SourceKeys.getSourcePrefixesKey(name), copyFromUtf8("[\"" + name + "/\"]"));
    client.put(SourceKeys.getOwnerKey(name + "/"), copyFromUtf8(name));
    client.put(name + "/manual", copyFromUtf8("1"));

    assertThat(launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE))
        .contains("'" + name + "/manual'", "--snapshot");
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
    createStateOfAnEarlierRelease();

    try (var _ = startSource(AMOUNT_TABLE)) {
      assertEvidence(AMOUNT_QUERY);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeReplacesNoRecordsOfANewPrefix(boolean isNewTable) throws Exception {
    createStateOfAnEarlierRelease();
    executeSql("CREATE TABLE @_new (id int PRIMARY KEY, amount numeric)");
    client.put(name + "-new/1", copyFromUtf8("1"));
    String mapping = AMOUNT_TABLE.replace("@/", "@-new/");
    String tables =
        isNewTable ? AMOUNT_TABLE + "," + mapping.replace("\"@\"", "\"@_new\"") : mapping;

    assertThat(launchSource(tables).waitForExit(ExitStatus.FAILURE))
        .contains("'" + name + "-new/1'", "--snapshot");

    client.delete(name + "-new/1");
    try (var _ = startSource(tables)) {
      assertThat(readVersion(isNewTable ? "@/1" : "@-new/1")).isPositive();
    }
  }

  /** Stores what release 0.6.0 leaves after it has mirrored {@link #AMOUNT_TABLE}. */
  private void createStateOfAnEarlierRelease() throws Exception {
    createAmounts(1);
    startSource(AMOUNT_TABLE).close();
    client.delete(SourceKeys.getSourceLeaseKey(name));
    client.delete(SystemKeys.getSourceHeartbeatKey(name));
    runCommand("source", "remove", name).waitForExit(ExitStatus.OK);
    Map.Entry<String, String> membership =
        Iterables.getOnlyElement(
            postgres
                .queryMap(
                    """
                    SELECT prrelid::int4, concat(p.oid, ' ', p.xmin, ' {', r.oid, '} {}')
                    FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
                    WHERE pubname = 'factd_%s'
                    """
                        .formatted(name))
                .entrySet());
    Hasher hasher = Hashing.sha256().newHasher().putBoolean(false);
    hasher.putString(name + "/\0\0id\0{}{}\0", UTF_8).putInt(1).putInt(Oid.INT4).putInt(-1);
    hasher.putString("amount\0{}{}\0", UTF_8).putInt(2).putInt(Oid.NUMERIC).putInt(-1);
    hasher.putInt(Integer.parseInt(membership.getKey()));
    hasher.putString(membership.getValue() + "\0", UTF_8);
    client.putAll(
        Map.of(
            SystemKeys.getSourceStateKey(name),
            copyFromUtf8(
                """
                {"instance":"old","generation":1,"timeline":"1/1/postgres",\
                "schema":{"definitionHash":"%s","storage":{"%s":{"columnVersions":"1","fileNumber":1}}}}
                """
                    .formatted(hasher.hash(), membership.getKey())),
            SystemKeys.getSourcePositionKey(name),
            copyFromUtf8("0/1"),
            name + "/gone",
            copyFromUtf8("1")));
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
