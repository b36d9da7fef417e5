package dev.factd.source;

import com.google.common.base.CharMatcher;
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
  private static final List<String> SETTINGS =
      List.of(
          "TimeZone = 'UTC'",
          "IntervalStyle = 'iso_8601'",
          "extra_float_digits = 3",
          "bytea_output = 'hex'",
          "lc_monetary = 'C'",
          // A query then fails if a policy would hide a row, which the stream would still have.
          "row_security = off",
          "plan_cache_mode = force_generic_plan",
          "jit = off",
          "statement_timeout = 0",
          "idle_in_transaction_session_timeout = 0");

  interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private final Connection connection;

  private Database(SourceConfig config, Properties properties) throws SQLException, IOException {
    PGProperty.APPLICATION_NAME.set(properties, "factd source " + config.name);
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.BINARY_TRANSFER.set(properties, false);
    PGProperty.LOGIN_TIMEOUT.set(properties, 30);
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
      for (String setting : SETTINGS) {
        executeSql("SET " + setting);
      }
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** A {@code timeout} of zero lets a query take any time. */
  static Database connect(SourceConfig config, Duration timeout) throws SQLException, IOException {
    Properties properties = new Properties();
    PGProperty.SOCKET_TIMEOUT.set(properties, (int) timeout.toSeconds());
    return new Database(config, properties);
  }

  static Database connectForReplication(SourceConfig config) throws SQLException, IOException {
    Properties properties = new Properties();
    PGProperty.REPLICATION.set(properties, "database");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "15");
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    return new Database(config, properties);
  }

  Connection getConnection() {
    return connection;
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
    connection.abort(Runnable::run);
  }
}
