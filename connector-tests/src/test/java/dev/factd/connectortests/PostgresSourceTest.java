package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Lsns;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each test has a source, a table and a key prefix with one name, for which "@" stands. The source
 * has a limited token, and uses TLS for both servers.
 */
class PostgresSourceTest {
  private static final String TOKEN = "writer-source";
  private static final String AMOUNT_TABLE =
      "{\"table\": \"@\", \"key\": \"@/{id}\", \"value\": \"amount\"}";
  private static final String AMOUNT_QUERY = "SELECT id, amount FROM @ WHERE amount IS NOT NULL";
  private static final CountDownLatch END_OF_TESTS = new CountDownLatch(1);

  @TempDir static Path directory;
  private static PostgresServer postgres;
  private static SecuredNode node;
  private static FactdClient client;
  private static Worker worker;
  private static int testCount;

  private String name;

  @BeforeAll
  static void startServers() throws Exception {
    node =
        new SecuredNode(
            directory, "-Xmx2g", TOKEN, Stream.of("--prefix=t", "--prefix=factd/source/t"));
    postgres = new PostgresServer(node.getTlsFiles());
    client = FactdClient.connect(node.createClientOptions("admin")).withTimeout(TIMEOUT);
    worker =
        Worker.builder(node.createClientOptions("worker"))
            .slots(8)
            .register("join", PostgresSourceTest::joinInputs)
            .register(
                "block",
                context -> {
                  ByteString value = joinInputs(context);
                  if (!value.toStringUtf8().equals("0")) {
                    END_OF_TESTS.await();
                  }
                  return value;
                })
            .start();
  }

  @AfterAll
  static void stopServers() throws Exception {
    END_OF_TESTS.countDown();
    try (var _ = postgres;
        var _ = node;
        var _ = client;
        var _ = worker) {}
  }

  @BeforeEach
  void selectName() {
    name = "t" + ++testCount;
  }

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
    try (var _ = startSource(AMOUNT_TABLE)) {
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
  void largeTransactionIsOneRevisionAndALargerOneStopsTheSource() throws Exception {
    createAmounts(0);
    Connector source = startSource(AMOUNT_TABLE);

    executeAndWait("INSERT INTO @ SELECT generate_series(1, 100000), 0");

    List<Long> versions = new ArrayList<>();
    client.scanEvidence(name + "/").forEachRemaining(record -> versions.add(record.getVersion()));
    assertThat(versions).hasSize(100_000).containsOnly(versions.getFirst());
    assertThat(client.scanEvidence(SystemKeys.STAGE_PREFIX)).isExhausted();

    executeSql(
        "UPDATE @ SET amount = 1 WHERE id = 1; INSERT INTO @ SELECT generate_series(-250000, -1), 0");

    assertThat(source.waitForExit(ExitStatus.FAILURE))
        .contains("more than 250000 keys", "--snapshot");
    assertThat(client.get(name + "/1").getValue().toStringUtf8()).isEqualTo("0");
    assertThat(runCommand("status").waitForExit(ExitStatus.OK))
        .containsPattern("Source " + name + " has stopped.*more than 250000 keys");

    executeSql("DELETE FROM @ WHERE id <> 1");
    try (var _ = startSource(AMOUNT_TABLE, "--snapshot")) {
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
      List<String> values = new CopyOnWriteArrayList<>();
      client.subscribe(
          SubscribeRequest.newBuilder()
              .setName(name)
              .setPrefix(name)
              .setIncludeValues(true)
              .build());
      try (var _ =
          client.consume(
              name,
              batch ->
                  batch
                      .getNoticesList()
                      .forEach(notice -> values.add(notice.getValue().toStringUtf8())))) {
        executeAndWait(
            """
            UPDATE @_rate SET amount = 1; INSERT INTO @ VALUES (-1, 1); TRUNCATE @;
            INSERT INTO @ VALUES (-2, 1); TRUNCATE @; INSERT INTO @ SELECT generate_series(2, 20000), 1
            """);

        assertEvidence(AMOUNT_QUERY);
        waitUntilAsserted(() -> assertThat(values).contains("- 1 1 1"));
        assertThat(values).containsOnly("- 1 1 1");
      }
      client.unsubscribe(name);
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
          """)
  void silentChangeCausesASnapshot(String sql) throws Exception {
    createAmounts(2);
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeAndWait(sql);

      assertEvidence(AMOUNT_QUERY);
    }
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
  void alterThatCommitsDuringACatalogQueryDoesNotStopTheSource() throws Exception {
    createAmounts(2);
    startSource(AMOUNT_TABLE).close();
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; ALTER TABLE " + name + " DROP amount, ADD amount int DEFAULT 7");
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

    // As after a restore of factd.
    client.putAll(
        Map.of(
            name + "/1",
            copyFromUtf8("0"),
            SystemKeys.getSourcePositionKey(name),
            copyFromUtf8(oldLsn)));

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
              "ALTER TABLE @ DETACH PARTITION @_high")) {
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
          CREATE TABLE @ (id int PRIMARY KEY, amount regclass[])  | a type such as regclass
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

  @Test
  void pausedInstanceLosesItsHeartbeatAndIsFenced() throws Exception {
    createAmounts(1);
    try (JavaProcess first =
        JavaProcess.builder("dev.factd.cli.Main", directory.resolve("source.log"))
            .addArguments(createArguments("\"heartbeat_ttl_ms\": 2000, ", AMOUNT_TABLE))
            .start()) {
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

  private static ByteString joinInputs(FactContext context) {
    return copyFromUtf8(
        context.readEvidence(List.of(context.getParameters().toStringUtf8().split(" "))).stream()
            .map(value -> value.map(ByteString::toStringUtf8).orElse("-"))
            .collect(Collectors.joining(" ")));
  }

  private void defineFact(String function, String inputKeys) {
    client.define(
        Definition.newBuilder()
            .setKey(name)
            .setFunction(function)
            .setParameters(copyFromUtf8(inputKeys.replace("@", name)))
            .build());
  }

  private String waitForFact() {
    LookupResult result = client.lookup(name, LookupOptions.waitFor(TIMEOUT));
    assertThat(result.getStatus()).isEqualTo(FACT_STATUS_VALID);
    return result.getValue().toStringUtf8();
  }

  private void createAmounts(int rowCount) throws SQLException {
    executeSql(
        "CREATE TABLE @ (id int PRIMARY KEY, amount numeric, note text);"
            + "INSERT INTO @ SELECT generate_series(1, %s), 0".formatted(rowCount));
  }

  private void executeSql(String sql) throws SQLException {
    postgres.executeSql(sql.replace("@", name));
  }

  private void executeAndWait(String sql) throws Exception {
    executeSql(sql);
    waitForSource();
  }

  private void waitForSource() throws Exception {
    runCommand("source", "wait", name, postgres.readCurrentLsn(), "--timeout=2m")
        .waitForExit(ExitStatus.OK);
  }

  private String readPosition() {
    return client.get(SystemKeys.getSourcePositionKey(name)).getValue().toStringUtf8();
  }

  private void assertEvidence(String query) throws SQLException {
    assertThat(readEvidence()).isEqualTo(postgres.queryMap(query.replace("@", name)));
  }

  /** Returns the values by their keys without the prefix. */
  private Map<String, String> readEvidence() {
    Map<String, String> values = new HashMap<>();
    client
        .scanEvidence(name + "/")
        .forEachRemaining(
            record ->
                values.put(
                    record.getKey().substring(name.length() + 1),
                    record.getValue().toStringUtf8()));
    return values;
  }

  /** Returns when the source has all earlier transactions. */
  private Connector startSource(String tables, String... extraArguments) throws Exception {
    Connector source = launchSource(tables, extraArguments);
    // It makes the LSN exceed that of any earlier instance.
    executeAndWait("SELECT pg_logical_emit_message(true, '@', '')");
    return source;
  }

  private Connector launchSource(String tables, String... extraArguments) throws IOException {
    List<String> arguments = new ArrayList<>(createArguments("", tables));
    arguments.addAll(List.of(extraArguments));
    return new Connector(arguments);
  }

  private List<String> createArguments(String fields, String tables) throws IOException {
    Path file =
        postgres.writeSourceConfig(
            directory.resolve(name + ".json"),
            name,
            fields + "\"tables\": [" + tables.replace("@", name) + "]");
    return node.addConnectionOptions(TOKEN, List.of("source", "postgres", "--config=" + file));
  }

  private static Connector runCommand(String... arguments) {
    return new Connector(node.addConnectionOptions(TOKEN, List.of(arguments)));
  }
}
