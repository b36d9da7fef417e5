package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.cli.common.ExitStatus;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.SystemKeys;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The source's PostgreSQL is restored, promoted, slow or silent. */
class SourceRecoveryTest extends SourceFixture {
  private static final String OTHER_WAL =
      "SELECT pg_logical_emit_message(%s, 'other', repeat('x', %s))";

  /** The restored server passes the source's position, with or without a published transaction. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void restoredDataDirectoryCausesASnapshot(boolean hasTransaction) throws Exception {
    createAmounts(2);
    startSource(AMOUNT_TABLE).close();
    postgres.copyDataDirectory();
    try (var _ = startSource(AMOUNT_TABLE)) {
      executeSql(OTHER_WAL.formatted(true, 100_000));
      executeAndWait("UPDATE @ SET amount = 1 WHERE id = 1; INSERT INTO @ VALUES (3, 1)");
    }

    postgres.restoreDataDirectory();
    executeSql("UPDATE @ SET amount = 2 WHERE id = 2");
    executeSql(OTHER_WAL.formatted(hasTransaction, 1_000_000));
    executeSql("CHECKPOINT");

    try (var _ = startSource(AMOUNT_TABLE)) {
      assertThat(readEvidence()).isEqualTo(Map.of("1", "0", "2", "2"));
    }
  }

  @Test
  void crashAndRestartsCauseNoSnapshot() throws Exception {
    createAmounts(2);
    long version;
    try (var _ = startSource(AMOUNT_TABLE)) {
      version = readVersion("@/1");
      postgres.crashAndRestart();
      executeAndWait("UPDATE @ SET amount = 1 WHERE id = 2");
    }
    executeSql("UPDATE @ SET amount = 2 WHERE id = 2");

    try (var _ = startSource(AMOUNT_TABLE)) {
      assertEvidence(AMOUNT_QUERY);
      assertThat(readVersion("@/1")).isEqualTo(version);
    }
  }

  @Test
  void slotOfIdleTablesAdvances() throws Exception {
    createAmounts(1);
    startSource(AMOUNT_TABLE).close();
    executeSql("CREATE TABLE @_other AS SELECT 1");
    String query =
        "SELECT slot_name, 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '%s'"
            .formatted(postgres.readCurrentLsn());

    try (var _ = startSource(AMOUNT_TABLE)) {
      waitUntilAsserted(() -> assertThat(postgres.queryMap(query)).containsKey("factd_" + name));
    }
  }

  @Test
  void waitDoesNotEndOnThePositionOfAnotherTimeline() throws Exception {
    createAmounts(1);
    postgres.copyDataDirectory();
    executeSql(OTHER_WAL.formatted(true, 1_000_000));
    startSource(AMOUNT_TABLE).close();
    postgres.promoteCopy();

    executeSql("UPDATE @ SET amount = 1");

    String lsn = postgres.readCurrentLsn();
    assertThatThrownBy(() -> client.waitForSource(name, lsn, Duration.ofMillis(200)))
        .isInstanceOf(TimeoutException.class)
        .hasMessageContaining("has not caught up");
    try (var _ = launchSource(AMOUNT_TABLE)) {
      client.waitForSource(name, lsn, TIMEOUT);
      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void waitCoversAnAsynchronousCommit() throws Exception {
    createAmounts(1);
    try (var _ = startSource(AMOUNT_TABLE)) {
      for (int amount = 1; amount <= 10; amount++) {
        // The write position may be that of before the commit.
        String lsn = postgres.readCurrentLsn();
        executeSql("SET synchronous_commit = off; UPDATE @ SET amount = " + amount);

        client.waitForSource(name, lsn, TIMEOUT);

        assertThat(readEvidence()).isEqualTo(Map.of("1", Integer.toString(amount)));
      }
    }
  }

  @Test
  void snapshotThatWaitsForATransactionHasItsGuardAndNoHeartbeat() throws Exception {
    createAmounts(1);
    try (var _ = startSource(AMOUNT_TABLE);
        Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      defineFact("join", "@/1");
      waitForFact();
      statement.execute("BEGIN; SELECT pg_current_xact_id()");

      executeSql("ALTER TABLE @ ALTER amount TYPE int USING amount + 1");

      waitUntilAsserted(
          () -> assertThat(client.explain(name).getRepairState().name()).endsWith("INPUT_GUARDED"));
      assertThat(readVersion(SystemKeys.getSourceHeartbeatKey("@"))).isZero();
      assertThat(client.get(SystemKeys.getSourceLsnKey(name)).getValue().toStringUtf8())
          .isEqualTo("0/0");
      statement.execute("COMMIT");
      assertThat(waitForFact()).isEqualTo("1");
    }
  }

  @Test
  void guardMakesAReaderOfOnlyAbsentKeysStale() throws Exception {
    createAmounts(1);
    startSource(AMOUNT_TABLE).close();
    defineFact("join", "@/2");
    assertThat(waitForFact()).isEqualTo("-");
    executeSql("INSERT INTO @ VALUES (2, 2)");
    LookupResult result;
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      try (var _ = launchSource(AMOUNT_TABLE, "--snapshot")) {
        String query = "SELECT pid, 1 FROM pg_locks WHERE NOT granted";
        waitUntilAsserted(() -> assertThat(postgres.queryMap(query)).isNotEmpty());
        assertThat(readVersion(SystemKeys.getGuardKey("@/"))).isPositive();

        result = client.lookup(name);

        statement.execute("COMMIT");
        waitForSource();
      }
    }
    assertThat(result.getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
  }

  @Test
  void snapshotOutlastsTheServersTransactionTimeout() throws Exception {
    createAmounts(100_000);

    try (var _ = launchWithParameter("options=-c%20transaction_timeout=200ms")) {
      waitForSource();

      assertEvidence(AMOUNT_QUERY);
    }
  }

  @Test
  void creationOfTheSlotOutlastsTheServersLockTimeout() throws Exception {
    createAmounts(1);
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      try (var _ = launchWithParameter("options=-c%20lock_timeout=100ms")) {
        String query = "SELECT pid, 1 FROM pg_locks WHERE waitstart < now() - interval '500ms'";
        waitUntilAsserted(() -> assertThat(postgres.queryMap(query)).isNotEmpty());

        statement.execute("COMMIT");

        waitForSource();
        assertEvidence(AMOUNT_QUERY);
      }
    }
  }

  @Test
  void rowsOfACommitThatWaitsForAStandbyFollowTheCheckOfItsDdl() throws Exception {
    createAmounts(1);
    executeSql("CREATE TABLE @_rate AS SELECT * FROM @; ALTER TABLE @_rate ADD PRIMARY KEY (id)");
    try (var _ = startSource(AMOUNT_TABLE + ", " + AMOUNT_TABLE.replace("@", "@_rate"));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      defineFact("join", "@/1 @_rate/1");
      waitForFact();
      setStandbyNames("absent");
      try {
        var _ =
            executor.submit(
                () -> {
                  executeSql(
                      "ALTER TABLE @ ALTER amount TYPE int USING 1; UPDATE @_rate SET amount = 1");
                  return null;
                });
        String query = "SELECT pid, 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        waitUntilAsserted(() -> assertThat(postgres.queryMap(query)).isNotEmpty());
        Thread.sleep(Duration.ofMillis(500));

        assertThat(waitForFact()).isEqualTo("0 0");
      } finally {
        setStandbyNames("");
      }
      waitUntilAsserted(() -> assertThat(waitForFact()).isEqualTo("1 1"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "ANY 1 (*)", "ANY 1 (standby, \"FACTD SOURCE @\")"})
  void serverThatCouldTakeTheSourceForItsSynchronousStandbyIsRefused(String names)
      throws Exception {
    createAmounts(1);
    Connector source = startSource(AMOUNT_TABLE);
    setStandbyNames(names);
    try {
      assertThat(source.waitForExit(ExitStatus.FAILURE)).contains("synchronous_standby_names");
      assertThat(launchSource(AMOUNT_TABLE).waitForExit(ExitStatus.FAILURE))
          .contains("synchronous_standby_names");
    } finally {
      setStandbyNames("");
    }
  }

  /** The session's thread waits for factd, as it does during a large TRUNCATE. */
  @Test
  void streamOfABusySourceOutlastsTheSenderTimeout() throws Exception {
    createAmounts(1);
    executeSql("ALTER DATABASE postgres SET wal_sender_timeout = '3s'");
    try (var _ = startSource(AMOUNT_TABLE)) {
      String query =
          "SELECT slot_name, active_pid FROM pg_replication_slots WHERE slot_name = 'factd_"
              + name
              + "'";
      Map<String, String> senders = postgres.queryMap(query);

      node.getNode().pause();
      executeSql("TRUNCATE @");
      Thread.sleep(Duration.ofSeconds(4));
      Map<String, String> laterSenders = postgres.queryMap(query);
      node.getNode().resume();

      assertThat(laterSenders).isEqualTo(senders);
      waitForSource();
      assertThat(readEvidence()).isEmpty();
    } finally {
      executeSql("ALTER DATABASE postgres RESET wal_sender_timeout");
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void connectionThatGoesSilentWithinARowIsReplaced(boolean isInSnapshot) throws Exception {
    String insert =
        "INSERT INTO @ VALUES (1, repeat('9', %s))".formatted(2 * SilentProxy.SILENCE_OFFSET);
    executeSql("CREATE TABLE @ (id int PRIMARY KEY, amount text);" + (isInSnapshot ? insert : ""));
    try (SilentProxy proxy = new SilentProxy(postgres.getPort())) {
      List<String> arguments = createArguments("", AMOUNT_TABLE);
      String parameter = isInSnapshot ? "socketTimeout=3&" : "";
      replaceInConfig(":\\d+/postgres\\?", ":" + proxy.getPort() + "/postgres?" + parameter);
      try (var _ = new Connector(arguments)) {
        waitForSource();
        if (!isInSnapshot) {
          executeAndWait(insert);
        }

        assertThat(proxy.hasSilenced()).isTrue();
        assertEvidence(AMOUNT_QUERY);
      }
    }
  }

  private Connector launchWithParameter(String urlParameter) throws IOException {
    List<String> arguments = createArguments("", AMOUNT_TABLE);
    replaceInConfig("/postgres\\?", "/postgres?" + urlParameter + "&");
    return new Connector(arguments);
  }

  @Test
  void lockOnOneTableDelaysNeitherDdlOfAnotherNorARestart() throws Exception {
    createAmounts(1);
    executeSql(
        """
        CREATE TABLE @_locked (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
        CREATE TABLE @_part PARTITION OF @_locked DEFAULT
        """);
    String tables = AMOUNT_TABLE + "," + AMOUNT_TABLE.replace("@", "@_locked");
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      try (var _ = startSource(tables)) {
        statement.execute("BEGIN; TRUNCATE " + name + "_locked");

        executeSql("ALTER TABLE @ ADD COLUMN extra text; UPDATE @ SET amount = 1");

        waitUntilAsserted(() -> assertEvidence(AMOUNT_QUERY));
      }
      try (var _ = launchSource(tables)) {
        executeSql("UPDATE @ SET amount = 2");

        waitUntilAsserted(() -> assertEvidence(AMOUNT_QUERY));
      }
    }
  }

  private void setStandbyNames(String names) throws SQLException {
    executeSql("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    executeSql("SELECT pg_reload_conf()");
    // The checkpointer publishes the setting to the other processes.
    executeSql("CHECKPOINT");
  }
}
