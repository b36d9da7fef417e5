package dev.factd.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Ends the session after a change that logical replication does not report. It runs before each
 * write, so that neither a row nor the LSN for which callers wait passes such a change.
 */
final class SchemaWatcher {
  private static final long MAX_POLL_INTERVAL_MILLIS = 50;

  private final Catalog catalog;
  // The transactions of the stream that no query is known to see.
  private final List<Integer> uncheckedTransactionIds = new ArrayList<>();
  private final Schema snapshotSchema;
  private Schema checkedSchema;
  private String checkedHash = "";

  SchemaWatcher(Catalog catalog, Schema snapshotSchema) {
    this.catalog = catalog;
    this.snapshotSchema = snapshotSchema;
    this.checkedSchema = snapshotSchema;
  }

  void addTransaction(int transactionId) {
    uncheckedTransactionIds.add(transactionId);
  }

  /**
   * The stream has a commit before queries see it, above all while that waits for a synchronous
   * standby. So this first waits until they see the added transactions. It returns false while
   * other DDL is open, since the stream omits a commit without rows, and may have passed it.
   */
  boolean checkSchema() throws InterruptedException {
    try {
      Catalog.Version version = waitForTransactions();
      if (!version.hash().equals(checkedHash)) {
        Schema schema = Schema.describeTables(catalog.readTables());
        if (!schema.isContinuationOf(checkedSchema)) {
          throw new RestartException("a table or the publication has changed", true);
        }
        checkedSchema = schema;
        checkedHash = version.hash();
      }
      return !version.hasOpenDdl();
    } catch (SQLException e) {
      throw new RestartException("cannot read the catalog: " + e.getMessage(), false);
    }
  }

  /**
   * Call it if the stream has mapped columns of a relation at new indexes. That follows the drop of
   * another column, but also an exchange of names that the catalog no longer shows.
   */
  void checkMovedColumns(SourceTable table, int relationOid) throws InterruptedException {
    checkSchema();
    if (checkedSchema.hasAlteredColumn(snapshotSchema, relationOid)) {
      throw new RestartException("a column of " + table.name() + " may have been renamed", true);
    }
  }

  private Catalog.Version waitForTransactions() throws SQLException, InterruptedException {
    for (long intervalMillis = 1; ; intervalMillis++) {
      Catalog.Version version = catalog.readVersion();
      uncheckedTransactionIds.removeIf(version::includesTransaction);
      if (uncheckedTransactionIds.isEmpty()) {
        return version;
      }
      Thread.sleep(Math.min(intervalMillis, MAX_POLL_INTERVAL_MILLIS));
    }
  }
}
