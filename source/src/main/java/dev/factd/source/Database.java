package dev.factd.source;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;

/** A connection to PostgreSQL. */
final class Database implements AutoCloseable {
  /** The text of a value must not depend on the host, or differ between snapshot and stream. */
  private static final String SETTINGS =
      """
      SET TimeZone = 'UTC';
      SET IntervalStyle = 'iso_8601';
      SET extra_float_digits = 3;
      SET bytea_output = 'hex';
      SET lc_monetary = 'C';
      -- A query then fails if a policy would hide a row, which the stream would still have.
      SET row_security = off;
      SET plan_cache_mode = force_generic_plan;
      SET jit = off;
      SET synchronous_commit = local;
      -- Not every version has all of these.
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN (
        'statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout',
        'idle_session_timeout');
      """;

  /**
   * The creation of a slot waits for the locks of transactions. The server's timeout ends a stream
   * whose connection has gone silent, which {@link StreamMonitor} then detects.
   */
  private static final String REPLICATION_SETTINGS =
      """
      SET lock_timeout = 0;
      SELECT set_config('wal_sender_timeout', '60s', false)
      WHERE current_setting('wal_sender_timeout') = '0'
      """;

  interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private final Connection connection;

  private Database(SourceConfig config, Properties properties, String ownSettings, Duration timeout)
      throws SQLException, IOException {
    PGProperty.APPLICATION_NAME.set(properties, "factd source " + config.name);
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.BINARY_TRANSFER.set(properties, false);
    PGProperty.LOGIN_TIMEOUT.set(properties, (int) config.queryTimeout.toSeconds());
    PGProperty.SOCKET_TIMEOUT.set(properties, (int) config.queryTimeout.toSeconds());
    if (config.user != null) {
      PGProperty.USER.set(properties, config.user);
    }
    if (config.passwordFile != null) {
      PGProperty.PASSWORD.set(
          properties,
          CharMatcher.anyOf("\r\n\uFEFF").trimFrom(Files.readString(config.passwordFile)));
    }
    connection = DriverManager.getConnection(config.url, properties);
    try {
      executeSql(SETTINGS + ownSettings);
      setTimeout(timeout);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  static Database connect(SourceConfig config, Duration timeout) throws SQLException, IOException {
    // A backend that waits for a lock would otherwise outlast its connection.
    String settings = "SET lock_timeout = " + Ints.saturatedCast(timeout.toMillis() * 2 / 3);
    return new Database(config, new Properties(), settings, timeout);
  }

  static Database connectForReplication(SourceConfig config) throws SQLException, IOException {
    Properties properties = new Properties();
    PGProperty.REPLICATION.set(properties, "database");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "15");
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    return new Database(config, properties, REPLICATION_SETTINGS, config.queryTimeout);
  }

  /** Limits the time for which the server may send nothing. Zero is no limit. */
  void setTimeout(Duration timeout) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, Ints.saturatedCast(timeout.toMillis()));
  }

  Connection getConnection() {
    return connection;
  }

  int getMajorVersion() throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion();
  }

  PGConnection getPostgresApi() throws SQLException {
    return connection.unwrap(PGConnection.class);
  }

  void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  <T> List<T> queryRows(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<T> results = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          results.add(reader.readRow(rows));
        }
      }
      return results;
    }
  }

  /** Closes the socket, without waiting for a server that may not respond. */
  @Override
  public void close() throws SQLException {
    try {
      // A TLS socket waits that long for the server's last message.
      setTimeout(Duration.ofMillis(1));
    } catch (SQLException _) {
      // The connection has failed already.
    }
    connection.abort(Runnable::run);
  }
}
