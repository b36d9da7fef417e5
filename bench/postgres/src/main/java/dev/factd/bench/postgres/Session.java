package dev.factd.bench.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** A connection in autocommit mode, with its prepared statements. Owned by one thread at a time. */
final class Session implements AutoCloseable {
  @FunctionalInterface
  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  Session(Connection connection) {
    this.connection = connection;
  }

  <T> List<T> queryRows(String sql, RowMapper<T> mapper, Object... parameters) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    List<T> rows = new ArrayList<>();
    try (ResultSet row = statement.executeQuery()) {
      while (row.next()) {
        rows.add(mapper.mapRow(row));
      }
    }
    return rows;
  }

  void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Loads rows in the text format of COPY. */
  void copyRows(String table, int rowCount, IntFunction<String> rows)
      throws SQLException, IOException {
    try (OutputStream stream =
        new PGCopyOutputStream(
            connection.unwrap(PGConnection.class), "COPY " + table + " FROM STDIN")) {
      for (int index = 0; index < rowCount; index++) {
        stream.write((rows.apply(index) + "\n").getBytes(UTF_8));
      }
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
