package dev.factd.source;

import com.google.errorprone.annotations.FormatMethod;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the mapped tables from PostgreSQL's catalog, and checks that they can be mirrored. */
final class Catalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(Catalog.class);
  private static final int MIN_MAJOR_VERSION = 15;

  private static final String TABLE_QUERY =
      """
      SELECT format('%I.%I', n.nspname, c.relname), c.relkind,
        EXISTS (
          SELECT FROM pg_index i
          WHERE i.indrelid = c.oid AND i.indisunique AND i.indimmediate AND i.indisvalid
            AND i.indpred IS NULL AND i.indexprs IS NULL
            AND NOT EXISTS (
              SELECT FROM pg_attribute a
              WHERE a.attrelid = c.oid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1])
                AND a.attname <> ALL (?::name[])))
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.oid = to_regclass(?)
      """;
  // The types in column_types, and those that their values consist of.
  private static final String TYPES_EXPRESSION =
      """
      types(oid) AS (
        SELECT oid FROM column_types
        UNION SELECT part FROM types JOIN pg_type t USING (oid), LATERAL (
          VALUES (t.typbasetype), (t.typelem)
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part))
      """;
  // It has the xmin of each label, since the stream has the old text of one that was renamed twice.
  private static final String TYPE_QUERY =
      "WITH RECURSIVE column_types(oid) AS (SELECT ?::int4::oid), "
          + TYPES_EXPRESSION
          + """
          SELECT concat(
              ARRAY(SELECT concat(e.oid, ' ', e.xmin) FROM types JOIN pg_enum e ON enumtypid = types.oid
                    ORDER BY e.oid),
              ARRAY(SELECT concat(attrelid, ' ', a.xmin) FROM types JOIN pg_type USING (oid)
                      JOIN pg_attribute a ON attrelid = typrelid AND attnum > 0
                    ORDER BY attrelid, attnum)),
            EXISTS (
              SELECT FROM types JOIN pg_type USING (oid)
              WHERE typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^(reg|aclitem)')
          """;
  private static final String COLUMN_QUERY =
      """
      SELECT m.name, a.attnum, a.atttypid::int4, coalesce(nullif(t.typbasetype, 0), t.oid)::int4,
        a.atttypmod, a.attgenerated <> '', a.attnotnull
      FROM unnest(?::name[]) WITH ORDINALITY m(name, position)
        LEFT JOIN pg_attribute a
          ON a.attrelid = ?::regclass AND a.attname = m.name AND a.attnum > 0
        LEFT JOIN pg_type t ON t.oid = a.atttypid
      ORDER BY m.position
      """;
  private static final String RELATION_QUERY =
      """
      WITH input AS (
        SELECT ?::regclass AS root, ?::name[] AS keys, ?::name[] AS columns, ?::name AS publication),
      published AS MATERIALIZED (
        SELECT t.* FROM pg_publication_tables t, input WHERE t.pubname = input.publication)
      SELECT c.oid::int4, c.oid::regclass::text, c.relkind = 'r' AND c.relpersistence = 'p',
        c.relreplident = 'f' OR EXISTS (
          SELECT FROM pg_index i
          WHERE i.indrelid = c.oid AND i.indimmediate
            AND CASE c.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END
            AND input.keys <@ ARRAY(
              SELECT a.attname FROM pg_attribute a
              WHERE a.attrelid = c.oid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1]))),
        t.pubname IS NOT NULL,
        t.rowfilter IS NULL AND input.columns <@ t.attnames
          AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate,
        concat_ws(' ', p.oid, p.xmin,
          ARRAY(SELECT r.oid FROM pg_publication_rel r
                WHERE r.prpubid = p.oid AND r.prrelid IN (c.oid, input.root) ORDER BY 1),
          ARRAY(SELECT s.oid FROM pg_publication_namespace s
                WHERE s.pnpubid = p.oid AND s.pnnspid = c.relnamespace)),
        (SELECT string_agg(a.xmin::text, ',' ORDER BY a.attnum) FROM pg_attribute a
         WHERE a.attrelid = c.oid AND a.attname = ANY (input.columns)),
        c.relfilenode::int8
      FROM input
        JOIN pg_class c ON c.oid = ANY (
          ARRAY(SELECT relid::oid FROM pg_partition_tree(input.root)) || input.root::oid)
        JOIN pg_namespace n ON n.oid = c.relnamespace
        LEFT JOIN pg_publication p ON p.pubname = input.publication
        LEFT JOIN published t ON t.schemaname = n.nspname AND t.tablename = c.relname
      WHERE c.relkind <> 'p'
      ORDER BY c.oid
      """;

  // Unlike pg_partition_tree and pg_publication_tables, it waits for no lock on a mapped table.
  private static final String VERSION_QUERY =
      """
      WITH RECURSIVE tree(oid) AS (
        SELECT to_regclass(name)::oid FROM unnest(?::text[]) name
        UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = tree.oid),
      column_types(oid) AS (
        -- Lower oids are built in.
        SELECT atttypid FROM pg_attribute
        WHERE attrelid = ANY (ARRAY(SELECT oid FROM tree)) AND atttypid >= 16384),
      %s,
      mapped(oids) AS (SELECT ARRAY(
        SELECT oid FROM tree
        UNION SELECT typrelid FROM pg_type WHERE oid = ANY (ARRAY(SELECT oid FROM types)))),
      entries(id, created, replaced) AS (
        SELECT oid, xmin, xmax FROM pg_class, mapped WHERE oid = ANY (oids)
        UNION ALL SELECT oid, xmin, xmax FROM pg_enum WHERE enumtypid = ANY (ARRAY(SELECT oid FROM types))
        UNION ALL SELECT attrelid, xmin, xmax FROM pg_attribute, mapped WHERE attrelid = ANY (oids)
        UNION ALL SELECT indexrelid, xmin, xmax FROM pg_index, mapped WHERE indrelid = ANY (oids)
        UNION ALL SELECT oid, xmin, xmax FROM pg_publication_rel, mapped WHERE prrelid = ANY (oids)
        UNION ALL SELECT oid, xmin, xmax FROM pg_publication_namespace
        UNION ALL SELECT oid, xmin, xmax FROM pg_publication)
      SELECT md5(string_agg(id || ' ' || created, ' ' ORDER BY id, created::text)),
        bool_or(age(replaced) <= age(pg_snapshot_xmin(pg_current_snapshot())::xid))
      FROM entries
      """
          .formatted(TYPES_EXPRESSION);

  /**
   * @param hash changes whenever the result of {@link #readTables} may
   * @param hasOpenDdl a transaction that may still be running has changed a mapped table's entries
   */
  record Version(String hash, boolean hasOpenDdl) {}

  private record TableRow(String name, String kind, boolean isKeyUnique) {}

  private final Database database;
  private final SourceConfig config;
  // The tables that the last readTables() has found missing from the publication.
  private final List<String> unpublishedTables = new ArrayList<>();

  Catalog(Database database, SourceConfig config) {
    this.database = database;
    this.config = config;
  }

  void checkServer() throws SQLException {
    int version = database.getConnection().getMetaData().getDatabaseMajorVersion();
    require(
        version >= MIN_MAJOR_VERSION,
        "the source needs PostgreSQL %s or newer, but the server has version %s",
        MIN_MAJOR_VERSION,
        version);
    String level = database.queryRows("SHOW wal_level", row -> row.getString(1)).getFirst();
    require(
        level.equals("logical"),
        "wal_level is %s. Set it to logical, and restart PostgreSQL",
        level);
  }

  /**
   * Adds the missing tables to the publication, and returns all. It checks them first, because
   * PostgreSQL refuses updates of a published table without a replica identity.
   */
  List<SourceTable> publishTables() throws SQLException {
    List<SourceTable> tables = readTables();
    if (unpublishedTables.isEmpty()) {
      return tables;
    }
    List<Boolean> viaRoot =
        database.queryRows(
            "SELECT pubviaroot FROM pg_publication WHERE pubname = ?",
            row -> row.getBoolean(1),
            config.publication);
    require(
        !viaRoot.contains(true),
        "publication %s must not have publish_via_partition_root, which hides a TRUNCATE of a partition",
        config.publication);
    String sql =
        "%s PUBLICATION \"%s\" %s TABLE %s"
            .formatted(
                viaRoot.isEmpty() ? "CREATE" : "ALTER",
                config.publication,
                viaRoot.isEmpty() ? "FOR" : "ADD",
                String.join(", ", unpublishedTables.stream().distinct().toList()));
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
    return readTables();
  }

  /** It is cheap, unlike {@link #readTables}. */
  Version readVersion() throws SQLException {
    Object names = config.tables.stream().map(TableMapping::table).toArray(String[]::new);
    return database
        .queryRows(
            VERSION_QUERY,
            row -> new Version(String.valueOf(row.getString(1)), row.getBoolean(2)),
            names)
        .getFirst();
  }

  /**
   * It reads again if DDL commits meanwhile. The queries then mix two states of the catalog, even
   * within one statement, and may find a suitable table unsuitable.
   */
  List<SourceTable> readTables() throws SQLException {
    while (true) {
      String hash = readVersion().hash();
      try {
        List<SourceTable> tables = readTablesOnce();
        if (readVersion().hash().equals(hash)) {
          return tables;
        }
      } catch (SourceException e) {
        if (readVersion().hash().equals(hash)) {
          throw e;
        }
      }
    }
  }

  private List<SourceTable> readTablesOnce() throws SQLException {
    unpublishedTables.clear();
    List<SourceTable> tables = new ArrayList<>();
    for (TableMapping mapping : config.tables) {
      tables.add(readTable(mapping));
    }
    return tables;
  }

  private SourceTable readTable(TableMapping mapping) throws SQLException {
    String[] keyColumns = mapping.key().columns().toArray(String[]::new);
    List<TableRow> rows =
        database.queryRows(
            TABLE_QUERY,
            row -> new TableRow(row.getString(1), row.getString(2), row.getBoolean(3)),
            keyColumns,
            mapping.table());
    require(!rows.isEmpty(), "table %s does not exist", mapping.table());
    TableRow row = rows.getFirst();
    require(List.of("r", "p").contains(row.kind()), "%s is not a table", row.name());
    List<SourceTable.Column> columns = readColumns(mapping, row.name());
    require(
        row.isKeyUnique(),
        "two rows of table %s may have the same key. The columns %s must include those of a primary"
            + " key or unique index that is neither deferrable nor partial",
        row.name(),
        mapping.key().columns());
    SourceTable table =
        new SourceTable(mapping, row.name(), row.kind().equals("p"), columns, new ArrayList<>());
    table.relations().addAll(readRelations(table));
    return table;
  }

  private List<SourceTable.Column> readColumns(TableMapping mapping, String table)
      throws SQLException {
    return database.queryRows(
        COLUMN_QUERY,
        row -> {
          String name = row.getString(1);
          require(row.getInt(2) > 0, "table %s has no column \"%s\"", table, name);
          require(!row.getBoolean(6), "column \"%s\" of table %s is generated", name, table);
          require(
              row.getBoolean(7) || !mapping.key().columns().contains(name),
              "column \"%s\" of table %s is part of the key, so it must be NOT NULL",
              name,
              table);
          return new SourceTable.Column(
              name,
              row.getInt(2),
              row.getInt(3),
              row.getInt(4),
              row.getInt(5),
              readTypeVersion(row.getInt(3), name, table));
        },
        mapping.listColumns().toArray(String[]::new),
        table);
  }

  private String readTypeVersion(int typeOid, String column, String table) throws SQLException {
    return database
        .queryRows(
            TYPE_QUERY,
            row -> {
              require(
                  !row.getBoolean(2),
                  "column \"%s\" of table %s has a type such as regclass, whose text changes when"
                      + " another object is renamed. Map a column of type text instead",
                  column,
                  table);
              return row.getString(1);
            },
            typeOid)
        .getFirst();
  }

  private List<SourceTable.Relation> readRelations(SourceTable table) throws SQLException {
    List<String> keyColumns = table.mapping().key().columns();
    return database.queryRows(
        RELATION_QUERY,
        row -> {
          String name = row.getString(2);
          require(row.getBoolean(3), "table %s is unlogged, temporary or foreign", name);
          require(
              row.getBoolean(4),
              "the replica identity of table %s lacks one of the key columns %s, so a delete would"
                  + " not name its key. Run: ALTER TABLE %s REPLICA IDENTITY FULL",
              name,
              keyColumns,
              name);
          boolean isPublished = row.getBoolean(5);
          require(
              !isPublished || row.getBoolean(6),
              "publication %s omits rows, mapped columns or operations of table %s",
              config.publication,
              name);
          if (!isPublished) {
            unpublishedTables.add(table.formatReference());
          }
          return new SourceTable.Relation(
              row.getInt(1), isPublished ? row.getString(7) : "", row.getString(8), row.getLong(9));
        },
        table.name(),
        keyColumns.toArray(String[]::new),
        table.mapping().listColumns().toArray(String[]::new),
        config.publication);
  }

  @FormatMethod
  private static void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new SourceException(format.formatted(arguments));
    }
  }
}
