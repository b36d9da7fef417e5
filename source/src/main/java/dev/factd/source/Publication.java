package dev.factd.source;

import static dev.factd.source.SourceException.require;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the source's publication. PostgreSQL refuses the application's updates and deletes of a
 * published table that has no replica identity or, since version 18, an unpublished generated
 * column in it.
 */
final class Publication {
  private static final Logger LOGGER = LoggerFactory.getLogger(Publication.class);
  private static final int GENERATED_COLUMNS_MAJOR_VERSION = 18;

  // Before it is published, a table is judged by the options that addTables() would give it.
  private static final String IDENTITY_QUERY =
      """
      WITH RECURSIVE input AS (SELECT to_regclass(?) AS root, ?::name AS publication),
      %s
      SELECT c.oid::regclass::text, c.relreplident = 'f' OR i.indrelid IS NOT NULL,
        (SELECT min(a.attname::text) FROM pg_attribute a
         WHERE a.attrelid = c.oid AND a.attgenerated <> '' AND NOT a.attisdropped
           AND (c.relreplident = 'f' OR a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1]))
           AND NOT coalesce(a.attname = ANY (t.attnames),
             a.attgenerated = 's' AND (p.oid IS NULL OR to_jsonb(p) ->> 'pubgencols' = 's'))),
        (SELECT prrelid::regclass::text FROM pg_publication_rel
         WHERE prpubid = p.oid AND prrelid = input.root)
      FROM input
        JOIN pg_class c ON c.oid = ANY (ARRAY(SELECT oid FROM tree))
        LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indimmediate
          AND CASE c.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END
        LEFT JOIN pg_publication p ON p.pubname = input.publication
        LEFT JOIN published t ON t.oid = c.oid
      WHERE c.relkind = 'r'
      """
          .formatted(PublishedRelations.EXPRESSION);

  /**
   * The replica identity of a table that stores rows.
   *
   * @param publishedRoot the mapped table, if the publication names it
   */
  private record Identity(
      String relation,
      boolean isDefined,
      @Nullable String unpublishedColumn,
      @Nullable String publishedRoot) {}

  private final Database database;
  private final SourceConfig config;
  private final boolean canPublishGeneratedColumns;

  Publication(Database database, SourceConfig config) throws SQLException {
    this.database = database;
    this.config = config;
    this.canPublishGeneratedColumns = database.getMajorVersion() >= GENERATED_COLUMNS_MAJOR_VERSION;
  }

  void checkGeneratedColumns(String table) throws SQLException {
    for (Identity identity : readIdentities(table)) {
      require(
          identity.unpublishedColumn() == null,
          "the replica identity of table %s has the generated column \"%s\", so publishing the table"
              + " makes its updates fail. Choose an identity without it or, if the column is stored,"
              + " run: ALTER PUBLICATION %s SET (publish_generated_columns = stored)",
          identity.relation(),
          identity.unpublishedColumn(),
          config.publication);
    }
  }

  /** Creates the publication if it is missing. The tables must have passed all checks. */
  void addTables(List<String> references) throws SQLException {
    List<Boolean> viaRoot =
        database.queryRows(
            "SELECT pubviaroot FROM pg_publication WHERE pubname = ?",
            row -> row.getBoolean(1),
            config.publication);
    require(
        !viaRoot.contains(true),
        "publication %s must not have publish_via_partition_root, which hides a TRUNCATE of a partition",
        config.publication);
    String tables = String.join(", ", references);
    String options = canPublishGeneratedColumns ? " WITH (publish_generated_columns = stored)" : "";
    runStatement(
        viaRoot.isEmpty()
            ? "CREATE PUBLICATION \"%s\" FOR TABLE %s%s"
                .formatted(config.publication, tables, options)
            : "ALTER PUBLICATION \"%s\" ADD TABLE %s".formatted(config.publication, tables));
  }

  /**
   * Removes the tables whose updates fail because they are published, as after a migration that has
   * dropped a primary key. A publication with a configured name may have other users, and stays.
   */
  void removeBlockedTables() {
    if (!config.publication.equals(config.getDefaultIdentifier())) {
      return;
    }
    for (TableMapping mapping : config.tables) {
      try {
        for (Identity identity : readIdentities(mapping.table())) {
          if (identity.publishedRoot() != null
              && (!identity.isDefined() || identity.unpublishedColumn() != null)) {
            runStatement(
                "ALTER PUBLICATION \"%s\" DROP TABLE ONLY %s"
                    .formatted(config.publication, identity.publishedRoot()));
            break;
          }
        }
      } catch (SQLException | SourceException e) {
        LOGGER.warn("Updates of table {} may fail: {}", mapping.table(), e.getMessage());
      }
    }
  }

  private List<Identity> readIdentities(String table) throws SQLException {
    return database.queryRows(
        IDENTITY_QUERY,
        row ->
            new Identity(
                row.getString(1),
                row.getBoolean(2),
                canPublishGeneratedColumns ? row.getString(3) : null,
                row.getString(4)),
        table,
        config.publication);
  }

  private void runStatement(String sql) throws SQLException {
    LOGGER.info("Running: {}", sql);
    try {
      database.executeSql(sql);
    } catch (SQLException e) {
      require(
          !"42501".equals(e.getSQLState()),
          "%s. Let the tables' owner run: %s",
          e.getMessage(),
          sql);
      throw e;
    }
  }
}
