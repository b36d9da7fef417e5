package dev.factd.source;

import java.sql.SQLException;

/**
 * Ends the session after a change that logical replication does not report. It runs before each
 * write, so that the LSN for which callers wait does not pass such a change.
 */
final class SchemaWatcher {
  private final Catalog catalog;
  private final FencedWriter writer;
  private String checkedHash = "";

  SchemaWatcher(Catalog catalog, FencedWriter writer) {
    this.catalog = catalog;
    this.writer = writer;
  }

  /**
   * Returns false while DDL is open. The stream can pass its commit before a query sees it, so the
   * source cannot tell whether it has every change up to its position.
   */
  boolean checkSchema() {
    try {
      Catalog.Version version = catalog.readVersion();
      if (!version.hash().equals(checkedHash)) {
        Schema schema = Schema.describeTables(catalog.readTables());
        if (!schema.isContinuationOf(writer.getState().schema())) {
          throw new RestartException("a table or the publication has changed", true);
        }
        writer.setOrigin(writer.getState().timeline(), schema);
        checkedHash = version.hash();
      }
      return !version.hasOpenDdl();
    } catch (SQLException e) {
      throw new RestartException("cannot read the catalog: " + e.getMessage(), false);
    }
  }
}
