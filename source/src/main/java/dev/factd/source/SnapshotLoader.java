package dev.factd.source;

import dev.factd.client.FactdClient;
import dev.factd.protocol.SystemKeys;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import org.postgresql.PGConnection;
import org.postgresql.replication.ReplicationSlotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the tables as of a new slot's first position. */
final class SnapshotLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotLoader.class);
  private static final int FETCH_ROW_COUNT = 1000;

  private final FactdClient client;
  private final SourceConfig config;
  private final FencedWriter writer;
  private final Catalog catalog;
  private final Heartbeat heartbeat;

  SnapshotLoader(
      FactdClient client,
      SourceConfig config,
      FencedWriter writer,
      Catalog catalog,
      Heartbeat heartbeat) {
    this.client = client;
    this.config = config;
    this.writer = writer;
    this.catalog = catalog;
    this.heartbeat = heartbeat;
  }

  /** {@code timeout} limits each wait for PostgreSQL. */
  void loadSnapshot(
      ReplicationSlot slot,
      String timeline,
      List<SourceTable> tables,
      boolean deletesFirst,
      Duration timeout)
      throws SQLException, IOException, InterruptedException {
    // The evidence is known to be outdated, and PostgreSQL may delay the new slot for any time.
    PrefixReload reload =
        new PrefixReload(
            client, writer, ReloadGuards.createForSnapshot(client, config.name), Position.NONE);
    reload.setValue(
        SystemKeys.getSourceLsnKey(config.name), FencedWriter.encodeLsn(Position.NONE.lsn()));
    Heartbeat.addDeletes(reload.getChunk(), config.name);
    reload.addPrefixes(config.listPrefixes(), deletesFirst);
    LOGGER.info("Creating slot {}, which waits for all open write transactions", config.slot);
    long startNanos = System.nanoTime();
    ReplicationSlotInfo created = slot.recreateSlot(timeout);
    try (Database database = Database.connect(config, timeout)) {
      database.getConnection().setAutoCommit(false);
      database.getConnection().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      String snapshotName = String.valueOf(created.getSnapshotName());
      database.executeSql(
          "SET TRANSACTION SNAPSHOT '"
              + database.getPostgresApi().escapeLiteral(snapshotName)
              + "'");
      for (SourceTable table : tables) {
        database.executeSql("LOCK TABLE " + table.formatReference() + " IN ACCESS SHARE MODE");
      }
      // A table that was truncated or rewritten before its lock is empty in the snapshot.
      Schema schema = Schema.describeTables(tables);
      if (!Schema.describeTables(catalog.readTables()).equals(schema)) {
        throw new RestartException("a table was altered at the start of the snapshot", true);
      }
      writer.setOrigin(timeline, schema);
      for (SourceTable table : tables) {
        LOGGER.info("Copied {} rows of {}", copyRows(database, table, reload), table.name());
      }
    }
    reload.deleteOldRecords();
    // The heartbeat precedes the end of the guards, or the facts that read both would fail once.
    heartbeat.addLease(reload.getChunk(), startNanos);
    reload.flushChunk();
    heartbeat.sendRenewal(writer.getLastRevision()).join();
    reload.finishReload(new ChangeSet(), new Position(created.getConsistentPoint().asLong(), ""));
  }

  private static long copyRows(Database database, SourceTable table, PrefixReload reload)
      throws SQLException, InterruptedException {
    PGConnection api = database.getPostgresApi();
    StringJoiner query = new StringJoiner(", ", "SELECT ", " FROM " + table.formatReference());
    for (SourceTable.Column column : table.columns()) {
      query.add(api.escapeIdentifier(column.name()));
    }
    RowEncoder encoder = new RowEncoder(table);
    long rowCount = 0;
    try (Statement statement = database.getConnection().createStatement()) {
      statement.setFetchSize(FETCH_ROW_COUNT);
      statement.setEscapeProcessing(false);
      try (ResultSet rows = statement.executeQuery(query.toString())) {
        for (; rows.next(); rowCount++) {
          Row row = new Row(table.columns().size());
          for (int index = 0; index < table.columns().size(); index++) {
            row.setText(index, rows.getString(index + 1));
          }
          String key = encoder.encodeKey(row);
          reload.setValue(key, encoder.encodeValue(key, row, null));
        }
      }
    }
    return rowCount;
  }
}
