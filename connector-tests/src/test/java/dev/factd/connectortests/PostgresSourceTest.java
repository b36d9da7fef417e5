package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.ExitStatus;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.Lsns;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresSourceTest extends SourceFixture {
  @Test
  void snapshotAndStreamGiveTheSameText() throws Exception {
    executeSql(
        """
        CREATE TABLE @ (shop text, "Sku" int, price numeric(20, 4), ratio float8, is_sold bool,
          note text, tags jsonb, changed timestamptz, image bytea, PRIMARY KEY (shop, "Sku"));
        INSERT INTO @ VALUES ('a/b', 1, 1234567890123456.1000, 'NaN', true, E'"ü"\\n', '{"a": [1.50]}',
          '2020-01-02 03:04:05+02', '\\x00ff'), ('c', 1, 1e-4, 1e30, NULL, NULL, NULL, NULL, NULL)
        """);
    String first =
        """
        {"price":1234567890123456.1000,"ratio":"NaN","is_sold":true,"note":"\\"ü\\"\\n",\
        "tags":{"a": [1.50]},"changed":"2020-01-02 01:04:05+00"}\
        """;
    String second =
        "{\"price\":0.0001,\"ratio\":1e+30,\"is_sold\":null,\"note\":null,\"tags\":null,\"changed\":null}";
    try (var _ =
        startSource(
            """
            {"table": "@", "key": "@/{shop}/{Sku}",
             "value": ["price", "ratio", "is_sold", "note", "tags", "changed"]},
            {"table": "public.@", "key": "@-image/{shop}/{Sku}", "value": "image"}
            """)) {
      executeAndWait(
          "INSERT INTO @ SELECT shop, 2, price, ratio, is_sold, note, tags, changed, image FROM @");

      assertThat(readEvidence())
          .isEqualTo(Map.of("a%2Fb/1", first, "a%2Fb/2", first, "c/1", second, "c/2", second));
      assertThat(client.scanEvidence(name + "-image/"))
          .toIterable()
          .map(EvidenceRecord::getValue)
          .containsExactly(ByteString.fromHex("00ff"), ByteString.fromHex("00ff"));
    }
  }

  @Test
  void updatesDeletesAndKeyChangesAreMirrored() throws Exception {
    createAmounts(5);
    client.put(name + "/gone", copyFromUtf8("1"));
    try (var _ = startSource(AMOUNT_TABLE, "--snapshot")) {
      long version = client.get(name + "/5").getVersion();

      executeAndWait(
          """
          UPDATE @ SET amount = 1.50 WHERE id = 1; DELETE FROM @ WHERE id = 2;
          UPDATE @ SET id = 2 WHERE id = 3; UPDATE @ SET amount = NULL WHERE id = 4;
          UPDATE @ SET note = 'not mapped' WHERE id = 5
          """);

      assertThat(readEvidence()).isEqualTo(Map.of("1", "1.50", "2", "0", "5", "0"));
      assertThat(client.get(name + "/5").getVersion()).isEqualTo(version);
    }
  }

  @ParameterizedTest
  @CsvSource({"DEFAULT", "FULL"})
  void unchangedToastValuesAreKept(String identity) throws Exception {
    executeSql(
        """
        CREATE TABLE @ (id int PRIMARY KEY, body text, tags jsonb, amount int);
        ALTER TABLE @ ALTER body SET STORAGE EXTERNAL, ALTER tags SET STORAGE EXTERNAL,
          REPLICA IDENTITY %s;
        INSERT INTO @ VALUES (1, repeat('é"', 5000), jsonb_build_array(repeat('x', 9000), 1.50), 0)
        """
            .formatted(identity));
    try (var _ =
        startSource(
            """
            {"table": "@", "key": "@/{id}", "value": ["body", "tags", "amount"]},
            {"table": "@", "key": "@-body/{id}", "value": "body"}
            """)) {
      executeSql("UPDATE @ SET amount = 1");
      executeAndWait("UPDATE @ SET id = 2; UPDATE @ SET amount = 2");

      assertEvidence(
          "SELECT id, format('{\"body\":%s,\"tags\":%s,\"amount\":2}', to_json(body), tags) FROM @");
      assertThat(client.get(name + "-body/2").getValue().toStringUtf8())
          .isEqualTo("é\"".repeat(5000));
    }
  }

  @Test
  void largeTransactionIsOneRevisionAndALargerOneCausesASnapshot() throws Exception {
    createAmounts(0);
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait("INSERT INTO @ SELECT generate_series(1, 100000), 0");

      List<Long> versions = new ArrayList<>();
      client.scanEvidence(name + "/").forEachRemaining(record -> versions.add(record.getVersion()));
      assertThat(versions).hasSize(100_000).containsOnly(versions.getFirst());
      assertThat(client.scanEvidence(SystemKeys.STAGE_PREFIX)).isExhausted();

      defineFact("join", "@/1 @/-250000 @/3");
      assertThat(waitForFact()).isEqualTo("0 - 0");

      List<String> values =
          collectNotices(
              """
              UPDATE @ SET amount = 1 WHERE id = 1; INSERT INTO @ SELECT generate_series(-250000, -1), 0;
              DELETE FROM @ WHERE id < 0 OR id > 2
              """,
              "1 - -");

      assertThat(values).containsOnly("1 - -");
      assertThat(readEvidence()).isEqualTo(Map.of("1", "1", "2", "0"));
      assertThat(readVersion("@/2"))
          .as("the version of a snapshot")
          .isGreaterThan(versions.getFirst());
    }
  }

  @Test
  void oversizedValueStopsTheSourceOnlyWhileItsRowHasIt() throws Exception {
    executeSql("CREATE TABLE @ (id int PRIMARY KEY, amount text); INSERT INTO @ VALUES (1, '1')");
    Connector source = startSource(AMOUNT_TABLE);

    executeSql("UPDATE @ SET amount = repeat('9', 2000000)");

    assertThat(source.waitForExit(ExitStatus.FAILURE))
        .contains("the value of row '" + name + "/1'");
    assertThat(runCommand("status").waitForExit(ExitStatus.OK))
        .containsPattern("Source " + name + " has stopped.*the value of row");
    executeSql("UPDATE @ SET amount = '2'");
    try (var _ = startSource(AMOUNT_TABLE)) {
      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void noCommitSeesPartOfATruncatingTransaction() throws Exception {
    createAmounts(2);
    executeSql("CREATE TABLE @_rate AS SELECT * FROM @; ALTER TABLE @_rate ADD PRIMARY KEY (id)");
    String tables = AMOUNT_TABLE + ", " + AMOUNT_TABLE.replace("@", "@_rate");
    try (var _ = startSource(tables)) {
      defineFact("join", "@/1 @/2 @/20000 @_rate/1");
      assertThat(waitForFact()).isEqualTo("0 0 - 0");

      List<String> values =
          collectNotices(
              """
              UPDATE @_rate SET amount = 1; INSERT INTO @ VALUES (-1, 1); TRUNCATE @;
              INSERT INTO @ VALUES (-2, 1); TRUNCATE @; INSERT INTO @ SELECT generate_series(2, 20000), 1
              """,
              "- 1 1 1");

      assertEvidence(AMOUNT_QUERY);
      assertThat(values).containsOnly("- 1 1 1");
    }
  }

  @Test
  void failedSnapshotKeepsReadersStaleUntilTheNextOneDeletesMissingRows() throws Exception {
    createAmounts(3);
    try (var _ = startSource(AMOUNT_TABLE)) {
      defineFact("join", "@/1");
      waitForFact();
    }
    executeSql(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE slot_name = 'factd_@'");
    executeSql("SELECT pg_drop_replication_slot('factd_@')");
    executeSql(
        """
        DELETE FROM @ WHERE id = 2; ALTER TABLE @ ALTER amount TYPE text;
        UPDATE @ SET amount = repeat('9', 2000000) WHERE id = 3
        """);

    assertThat(launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE))
        .contains("the value of row '" + name + "/3'");

    assertThat(client.lookup(name).getStatus()).isNotEqualTo(FACT_STATUS_VALID);
    waitUntilAsserted(
        () -> assertThat(client.explain(name).getRepairState().name()).endsWith("INPUT_GUARDED"));
    executeSql("UPDATE @ SET amount = '3' WHERE id = 3");
    try (var _ = startSource(AMOUNT_TABLE)) {
      assertThat(readEvidence()).isEqualTo(Map.of("1", "0", "3", "3"));
      assertThat(waitForFact()).isEqualTo("0");
    }
  }

  /** Logical replication reports none of these as row changes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE @ ALTER amount TYPE numeric USING amount + 1
          ALTER TABLE @ DROP amount, ADD amount numeric DEFAULT 7
          DROP TABLE @; CREATE TABLE @ (id int PRIMARY KEY, amount int); INSERT INTO @ VALUES (9, 9)
          ALTER PUBLICATION factd_@ DROP TABLE @; DELETE FROM @ WHERE id = 1; ALTER PUBLICATION factd_@ ADD TABLE @
          ALTER TABLE @ REPLICA IDENTITY FULL, DROP CONSTRAINT @_pkey; INSERT INTO @ VALUES (1, 5); DELETE FROM @ WHERE amount = 5; ALTER TABLE @ ADD PRIMARY KEY (id)
          """)
  void silentChangeCausesASnapshot(String sql) throws Exception {
    createAmounts(2);
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait(sql);

      assertEvidence(AMOUNT_QUERY);
    }
  }

  /** PostgreSQL does not publish the update, and the catalog ends as it began. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TABLE @               | ALTER TABLE @ DETACH PARTITION @_part        | ALTER TABLE @ ATTACH PARTITION @_part DEFAULT
          TABLE @               | ALTER TABLE @_part DETACH PARTITION @_leaf   | ALTER TABLE @_part ATTACH PARTITION @_leaf DEFAULT
          TABLE @               | ALTER TABLE @_leaf SET UNLOGGED              | ALTER TABLE @_leaf SET LOGGED
          ALL TABLES            | ALTER TABLE @_leaf SET UNLOGGED              | ALTER TABLE @_leaf SET LOGGED
          TABLES IN SCHEMA @_in | ALTER TABLE @_in.@_part SET SCHEMA public    | ALTER TABLE @_part SET SCHEMA @_in
          """)
  void updateOutsideThePublicationCausesASnapshot(String scope, String removal, String addition)
      throws Exception {
    executeSql(
        """
        CREATE SCHEMA @_in; CREATE TABLE @ (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
        CREATE TABLE @_part PARTITION OF @ DEFAULT PARTITION BY LIST (id);
        CREATE TABLE @_leaf PARTITION OF @_part DEFAULT; INSERT INTO @ VALUES (1, 1);
        CREATE PUBLICATION factd_@ FOR %s; %s
        """
            .formatted(scope, scope.contains("SCHEMA") ? addition : ""));
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait(removal + "; UPDATE @_leaf SET amount = 2; " + addition);

      assertThat(readEvidence()).isEqualTo(Map.of("1", "2"));
    } finally {
      executeSql("DROP PUBLICATION factd_@");
    }
  }

  @Test
  void nestedDomainsHaveTheEncodingOfTheirBaseType() throws Exception {
    executeSql(
        """
        CREATE DOMAIN @_inner AS bool; CREATE DOMAIN @_outer AS @_inner;
        CREATE TABLE @ (id int PRIMARY KEY, flag @_outer, price money, day date, at timetz);
        INSERT INTO @ VALUES (1, false, 2, '2020-01-02', '03:04:05+01')
        """);
    try (var _ =
        startSource(AMOUNT_TABLE.replace("\"amount\"", "[\"flag\", \"price\", \"day\", \"at\"]"))) {
      executeAndWait("INSERT INTO @ SELECT 2, flag, price, day, at FROM @");

      String value =
          "{\"flag\":false,\"price\":\"$2.00\",\"day\":\"2020-01-02\",\"at\":\"03:04:05+01\"}";
      assertThat(readEvidence()).isEqualTo(Map.of("1", value, "2", value));
    }
  }

  @Test
  void moneyOfAnotherLocaleIsRefused() throws Exception {
    executeSql("CREATE TABLE @ (id int PRIMARY KEY, amount money[])");
    // The empty name selects the server's environment, so the test needs no installed locale.
    executeSql("ALTER DATABASE postgres SET lc_monetary = ''");
    try {
      assertThat(launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE))
          .contains("has the type money");
    } finally {
      executeSql("ALTER DATABASE postgres RESET lc_monetary");
    }
  }

  @Test
  void storedGeneratedColumnInTheIdentityIsPublished() throws Exception {
    createAmounts(2);
    executeSql(
        "ALTER TABLE @ REPLICA IDENTITY FULL, ADD gross numeric GENERATED ALWAYS AS (amount * 2) STORED");
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait("UPDATE @ SET amount = 1 WHERE id = 1; DELETE FROM @ WHERE id = 2");

      assertThat(readEvidence()).isEqualTo(Map.of("1", "1"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DROP CONSTRAINT @_pkey                                                        | may have the same key
          REPLICA IDENTITY FULL, ADD gross numeric GENERATED ALWAYS AS (amount) VIRTUAL | the generated column "gross"
          """)
  void tableThatCannotBeUpdatedWhilePublishedLeavesThePublication(
      String change, String expectedMessage) throws Exception {
    createAmounts(1);
    Connector source = startSource(AMOUNT_TABLE);

    executeSql("ALTER TABLE @ " + change);

    assertThat(source.waitForExit(ExitStatus.FAILURE)).contains(expectedMessage);
    assertThat(launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE))
        .contains(expectedMessage);
    executeSql("UPDATE @ SET amount = 1");
  }

  /** Each statement changes the text of a value, but no row and no column. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          @_label      | 'old'     | ALTER TYPE @_label RENAME VALUE 'old' TO 'new'
          @_domain[]   | '{old}'   | ALTER TYPE @_label RENAME VALUE 'old' TO 'new'
          @_multirange | '{[old,)}' | ALTER TYPE @_label RENAME VALUE 'old' TO 'new'
          @_pair       | '(old,1)' | ALTER TYPE @_label RENAME VALUE 'old' TO 'new'
          @_pair       | '(old,1)' | ALTER TYPE @_pair ADD ATTRIBUTE other int
          @_pair       | '(old,1)' | ALTER TYPE @_pair DROP ATTRIBUTE size
          """)
  void changeOfATypeCausesASnapshot(String type, String value, String sql) throws Exception {
    executeSql(
        """
        CREATE TYPE @_label AS ENUM ('old'); CREATE DOMAIN @_domain AS @_label;
        CREATE TYPE @_range AS RANGE (subtype = @_label); CREATE TYPE @_pair AS (label @_label, size int);
        CREATE TABLE @ (id int PRIMARY KEY, amount %s); INSERT INTO @ VALUES (1, %s)
        """
            .formatted(type, value));
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait(sql);

      assertEvidence("SELECT id, amount FROM @");
    }
  }

  @Test
  void labelOfAKeyThatWasRenamedTwiceDuringAStopLeavesNoOtherRecord() throws Exception {
    executeSql(
        "CREATE TYPE @_label AS ENUM ('old'); CREATE TABLE @ (id @_label PRIMARY KEY, amount int)");
    startSource(AMOUNT_TABLE).close();
    executeSql("ALTER TYPE @_label RENAME VALUE 'old' TO 'new'");
    executeSql("INSERT INTO @ VALUES ('new', 1)");
    executeSql("ALTER TYPE @_label RENAME VALUE 'new' TO 'old'");

    try (var _ = startSource(AMOUNT_TABLE)) {
      assertThat(readEvidence()).isEqualTo(Map.of("old", "1"));
    }
  }

  @Test
  void columnsThatExchangeTheirNamesTwiceCauseASnapshot() throws Exception {
    executeSql(
        "CREATE TABLE @ (id int PRIMARY KEY, amount int, cents int); INSERT INTO @ VALUES (1, 1, 100)");
    String exchange =
        "ALTER TABLE @ RENAME amount TO old; ALTER TABLE @ RENAME cents TO amount; ALTER TABLE @ RENAME old TO cents;";
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait(exchange + "UPDATE @ SET amount = 200, cents = 2;" + exchange);

      assertThat(readEvidence()).isEqualTo(Map.of("1", "2"));
    }
  }

  @Test
  void dropOfAPrecedingColumnKeepsAllVersions() throws Exception {
    executeSql(
        "CREATE TABLE @ (note text, id int PRIMARY KEY, amount int); INSERT INTO @ VALUES ('', 1, 1)");
    try (var _ = startSource(AMOUNT_TABLE)) {
      long version = readVersion("@/1");

      executeAndWait("ALTER TABLE @ DROP note; INSERT INTO @ VALUES (2, 2)");

      assertEvidence(AMOUNT_QUERY);
      assertThat(readVersion("@/1")).isEqualTo(version);
    }
  }

  @Test
  void abortedDdlDelaysNoWaitBehindAnOlderTransaction() throws Exception {
    createAmounts(1);
    try (var _ = startSource(AMOUNT_TABLE);
        Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      executeSql("BEGIN; ALTER TABLE @ ADD other int; ROLLBACK");

      executeAndWait("UPDATE @ SET amount = 5");

      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void missingPasswordStopsTheSource() throws Exception {
    List<String> arguments = createArguments("", AMOUNT_TABLE);
    replaceInConfig("\"password_file\": \"[^\"]*\",", "");

    assertThat(new Connector(arguments).waitForExit(ExitStatus.FAILURE)).contains("no password");
  }

  @Test
  void alterThatCommitsDuringACatalogQueryDoesNotStopTheSource() throws Exception {
    createAmounts(2);
    startSource(AMOUNT_TABLE).close();
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; ALTER TABLE " + name + " DROP amount, ADD amount int DEFAULT 7");
      // The source has read the columns when it first needs this catalog.
      statement.execute("LOCK TABLE pg_depend");
      try (var _ = launchSource(AMOUNT_TABLE)) {
        waitUntilAsserted(
            () ->
                assertThat(postgres.queryMap("SELECT pid, mode FROM pg_locks WHERE NOT granted"))
                    .isNotEmpty());

        statement.execute("COMMIT");

        waitForSource();
        assertEvidence(AMOUNT_QUERY);
      }
    }
  }

  @Test
  void openDdlDelaysAWaitButNoOtherTable() throws Exception {
    createAmounts(1);
    executeSql("CREATE TABLE @_rate (id int PRIMARY KEY, amount int)");
    try (var _ = startSource(AMOUNT_TABLE + ", " + AMOUNT_TABLE.replace("@", "@_rate"));
        Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN; ALTER TABLE " + name + "_rate ALTER amount TYPE int USING amount + 1");
      String earlierLsn = postgres.readCurrentLsn();

      executeSql("UPDATE @ SET amount = 5");

      waitUntilAsserted(() -> assertEvidence(AMOUNT_QUERY));
      String announcedLsn = client.get(SystemKeys.getSourceLsnKey(name)).getValue().toStringUtf8();
      assertThat(Lsns.parseLsn(announcedLsn)).isLessThanOrEqualTo(Lsns.parseLsn(earlierLsn));
      statement.execute("ROLLBACK");
      waitForSource();
    }
  }

  @Test
  void harmlessSchemaChangesKeepAllVersions() throws Exception {
    createAmounts(2);
    try (var _ = startSource(AMOUNT_TABLE)) {
      long version = client.get(name + "/1").getVersion();

      executeAndWait(
          "ALTER TABLE @ DROP note, ADD other int, ALTER amount SET DEFAULT 5; INSERT INTO @ VALUES (3)");
      executeAndWait("VACUUM FULL @");
      executeAndWait("REINDEX TABLE CONCURRENTLY @");

      assertEvidence(AMOUNT_QUERY);
      assertThat(client.get(name + "/1").getVersion()).isEqualTo(version);
    }
  }

  @Test
  void lostSlotAndLostWritesCauseASnapshot() throws Exception {
    createAmounts(3);
    startSource(AMOUNT_TABLE).close();
    String oldLsn = readPosition();
    executeSql("DELETE FROM @ WHERE id = 1");
    executeSql(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE slot_name = 'factd_@'");
    executeSql("SELECT pg_drop_replication_slot('factd_@')");
    startSource(AMOUNT_TABLE).close();
    assertEvidence(AMOUNT_QUERY);

    // As after a restore of factd. The condition makes it a write of the source.
    String stateKey = SystemKeys.getSourceStateKey(name);
    client.write(
        WriteRequest.newBuilder()
            .addChanges(createPut(name + "/1", "0"))
            .addChanges(createPut(SystemKeys.getSourcePositionKey(name), oldLsn))
            .addConditions(
                Condition.newBuilder().setKey(stateKey).setVersion(readVersion(stateKey)))
            .build());

    try (var _ = startSource(AMOUNT_TABLE)) {
      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void partitionsAreMirrored() throws Exception {
    executeSql(
        """
        CREATE TABLE @ (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
        CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (0) TO (10);
        CREATE TABLE @_high (amount int, id int PRIMARY KEY);
        ALTER TABLE @ ATTACH PARTITION @_high DEFAULT; INSERT INTO @ VALUES (1, 1), (2, 2), (11, 3)
        """);
    try (var _ = startSource(AMOUNT_TABLE)) {
      for (String sql :
          List.of(
              "UPDATE @ SET id = 12 WHERE id = 2",
              "TRUNCATE @_low",
              "ALTER TABLE @ DETACH PARTITION @_high",
              "ALTER TABLE @ ATTACH PARTITION @_high DEFAULT")) {
        executeAndWait(sql);
        assertEvidence(AMOUNT_QUERY);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE @_other ()                                 | does not exist
          CREATE TABLE @ (id int PRIMARY KEY)                     | has no column "amount"
          CREATE TABLE @ (id int NOT NULL, amount int)            | may have the same key
          CREATE TABLE @ (id int UNIQUE, amount int)              | must be NOT NULL
          CREATE TABLE @ (id int NOT NULL UNIQUE, amount int)     | REPLICA IDENTITY FULL
          CREATE TABLE @ (id int PRIMARY KEY, amount regclass[])  | has the type regclass
          CREATE TABLE @ (id int PRIMARY KEY, amount int); CREATE TABLE @_child () INHERITS (@) | inherits from table
          CREATE UNLOGGED TABLE @ (id int PRIMARY KEY, amount int) | is unlogged
          CREATE TABLE @ (id int PRIMARY KEY, amount int GENERATED ALWAYS AS (id) STORED) | is generated
          CREATE TABLE @ (id int PRIMARY KEY, amount int); CREATE PUBLICATION factd_@ FOR TABLE @ WHERE (id > 0) | omits rows
          """)
  void unsuitableTableIsRefused(String sql, String expectedMessage) throws Exception {
    executeSql(sql);

    assertThat(launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE))
        .contains(expectedMessage);
  }

  @Test
  void prefixOutsideTheTokenStopsTheSource() throws Exception {
    createAmounts(1);

    assertThat(
            launchSource(AMOUNT_TABLE.replace("@/", "other/"))
                .waitForExit(ExitStatus.ACCESS_DENIED))
        .contains("other/");
  }

  @Test
  void droppedColumnStopsTheSourceAndEndsItsHeartbeat() throws Exception {
    createAmounts(1);
    Connector source = startSource(AMOUNT_TABLE);

    executeSql("ALTER TABLE @ DROP amount");

    assertThat(source.waitForExit(ExitStatus.FAILURE)).contains("has no column \"amount\"");
    assertThat(client.get(SystemKeys.getSourceHeartbeatKey(name)).getVersion()).isZero();
    runCommand("source", "remove", name).waitForExit(ExitStatus.OK);
    assertThat(client.getNodeStatus().getSourcesList())
        .noneMatch(status -> status.getName().equals(name));
  }

  /** Like a restore of factd, the removal takes the older instance's generation from the record. */
  @Test
  void instanceThatStartsAfterTheStateWasLostFencesAnOlderOne() throws Exception {
    createAmounts(1);
    startSource(AMOUNT_TABLE).close();
    try (JavaProcess older = startSourceProcess("")) {
      waitForSource();
      older.pause();
      client.delete(SystemKeys.getSourceStateKey(name));
      // A restore from before the state has no rows either. A source would not own them.
      readEvidence().keySet().forEach(key -> client.delete(name + "/" + key));

      try (var _ = startSource(AMOUNT_TABLE)) {
        older.resume();

        assertThat(older.waitForExit(TIMEOUT)).isTrue();
        assertThat(older.getExitCode()).as(older.readLogTail()).isEqualTo(ExitStatus.CONFLICT);
      }
    }
  }

  @Test
  void pausedInstanceLosesItsHeartbeatAndIsFenced() throws Exception {
    createAmounts(1);
    try (JavaProcess first = startSourceProcess("\"heartbeat_ttl_ms\": 2000, ")) {
      defineFact("join", SystemKeys.getSourceHeartbeatKey("@"));
      waitUntilAsserted(() -> assertThat(waitForFact()).isEqualTo("alive"));

      first.pause();
      executeSql("UPDATE @ SET amount = 100");
      waitUntilAsserted(() -> assertThat(waitForFact()).isEqualTo("-"));
      try (var _ = startSource(AMOUNT_TABLE)) {
        executeAndWait("UPDATE @ SET amount = 130");
        first.resume();

        assertThat(first.waitForExit(TIMEOUT)).isTrue();
        assertThat(first.getExitCode()).as(first.readLogTail()).isEqualTo(ExitStatus.CONFLICT);
        assertThat(readEvidence()).isEqualTo(Map.of("1", "130"));
      }
    }
  }

  /** The repair of the hot key never ends, so each of its writes is held. */
  @Test
  void transactionsBehindAHeldKeyShareAWrite() throws Exception {
    createAmounts(2);
    try (var _ = startSource(AMOUNT_TABLE);
        Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      defineFact("block", "@/1");
      waitForFact();
      executeAndWait("UPDATE @ SET amount = 1 WHERE id = 1");
      long heldCount = client.getNodeStatus().getTotalHeldWriteCount();

      // With one hold each, these would take longer than TIMEOUT.
      for (int index = 0; index < 500; index++) {
        statement.execute("UPDATE " + name + " SET amount = amount + 1 WHERE id = 1");
      }
      executeAndWait("UPDATE @ SET amount = 7 WHERE id = 2");

      assertThat(readEvidence()).isEqualTo(Map.of("1", "501", "2", "7"));
      assertThat(client.getNodeStatus().getTotalHeldWriteCount() - heldCount).isLessThan(100);
      // The fact may be starved by now, which would hold its delete for 16 s.
      client.write(
          WriteRequest.newBuilder()
              .addChanges(Change.newBuilder().setDeleteFact(name))
              .setMaxHoldMs(0)
              .build());
    }
  }

  /**
   * Runs {@code sql}, and returns the announced values of the test's fact through {@code
   * lastValue}.
   */
  private List<String> collectNotices(String sql, String lastValue) throws Exception {
    List<String> values = new CopyOnWriteArrayList<>();
    client.subscribe(
        SubscribeRequest.newBuilder().setName(name).setPrefix(name).setIncludeValues(true).build());
    try (var _ =
        client.consume(
            name,
            batch ->
                batch
                    .getNoticesList()
                    .forEach(notice -> values.add(notice.getValue().toStringUtf8())))) {
      executeAndWait(sql);
      waitUntilAsserted(() -> assertThat(values).contains(lastValue));
    }
    client.unsubscribe(name);
    return values;
  }
}
