package dev.factd.source;

import static dev.factd.source.SourceException.require;

import com.google.common.base.Ascii;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the mapped tables from PostgreSQL's catalog, and checks that they can be mirrored. */
final class Catalog {
  private static final int MIN_MAJOR_VERSION = 15;

  // A constraint keeps its oid through REINDEX CONCURRENTLY, unlike its index.
  private static final String TABLE_QUERY =
      """
      SELECT format('%I.%I', n.nspname, c.relname), c.relkind,
        (SELECT min(coalesce(k.oid, i.indexrelid)::int8)
          FROM pg_index i
            LEFT JOIN pg_constraint k
              ON k.conrelid = c.oid AND k.conindid = i.indexrelid AND k.contype IN ('p', 'u')
          WHERE i.indrelid = c.oid AND i.indisunique AND i.indimmediate AND i.indisvalid
            AND i.indpred IS NULL AND i.indexprs IS NULL
            AND NOT EXISTS (
              SELECT FROM pg_attribute a
              WHERE a.attrelid = c.oid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1])
                AND a.attname <> ALL (?::name[]))),
        (SELECT min(child.oid::regclass::text)
          FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
          WHERE inhparent = c.oid AND NOT child.relispartition AND child.relpersistence <> 't')
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.oid = to_regclass(?)
      """;
  private static final String COLUMN_QUERY =
      """
      SELECT m.name, a.attnum, a.atttypid::int4, a.atttypmod, a.attgenerated <> '', a.attnotnull
      FROM unnest(?::name[]) WITH ORDINALITY m(name, position)
        LEFT JOIN pg_attribute a
          ON a.attrelid = ?::regclass AND a.attname = m.name AND a.attnum > 0
      ORDER BY m.position
      """;
  // A table is outside the publication while it is detached, in another schema, or unlogged. The
  // last leaves no trace but a new file, and is impossible only if the publication names the table.
  private static final String RELATION_QUERY =
      """
      WITH RECURSIVE input AS (
        SELECT ?::regclass AS root, ?::name[] AS keys, ?::name[] AS columns, ?::name AS publication),
      %s
      SELECT c.oid::int4, c.oid::regclass::text, c.relkind = 'r' AND c.relpersistence = 'p',
        c.relreplident = 'f' OR EXISTS (
          SELECT FROM pg_index i
          WHERE i.indrelid = c.oid AND i.indimmediate
            AND CASE c.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END
            AND input.keys <@ ARRAY(
              SELECT a.attname FROM pg_attribute a
              WHERE a.attrelid = c.oid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1]))),
        t.oid IS NOT NULL,
        t.rowfilter IS NULL AND input.columns <@ t.attnames
          AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate,
        concat_ws(' ', p.oid, p.xmin,
          ARRAY(SELECT r.oid FROM pg_publication_rel r
                WHERE r.prpubid = p.oid AND r.prrelid = ANY (lineage) ORDER BY 1),
          ARRAY(SELECT concat(s.oid, ' ', d.xmin) FROM pg_depend d
                  JOIN pg_publication_namespace s ON s.pnpubid = p.oid AND s.pnnspid = d.refobjid
                WHERE d.classid = 'pg_class'::regclass AND d.objid = ANY (lineage)
                  AND d.refclassid = 'pg_namespace'::regclass ORDER BY d.objid),
          ARRAY(SELECT h.xmin FROM pg_inherits h
                WHERE c.relispartition AND h.inhrelid = ANY (lineage) ORDER BY h.inhrelid),
          CASE WHEN NOT EXISTS (
            SELECT FROM pg_publication_rel r WHERE r.prpubid = p.oid AND r.prrelid = c.oid)
          THEN c.relfilenode END),
        (SELECT string_agg(a.xmin::text, ',' ORDER BY a.attnum) FROM pg_attribute a
         WHERE a.attrelid = c.oid AND a.attname = ANY (input.columns)),
        c.relfilenode::int8,
        ARRAY(SELECT array_position(t.attnames, name) - 1 FROM unnest(input.columns) name)
      FROM input
        JOIN pg_class c ON c.oid = ANY (ARRAY(SELECT oid FROM tree))
        CROSS JOIN LATERAL (
          SELECT ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)) || c.oid) ancestors(lineage)
        LEFT JOIN pg_publication p ON p.pubname = input.publication
        LEFT JOIN published t ON t.oid = c.oid
      WHERE c.relkind <> 'p'
      ORDER BY c.oid
      """
          .formatted(PublishedRelations.EXPRESSION);

  private static final String VERSION_QUERY =
      """
      WITH RECURSIVE tree(oid) AS (
        SELECT to_regclass(name)::oid FROM unnest(?::text[]) name
        UNION SELECT inhrelid FROM pg_inherits, tree WHERE inhparent = tree.oid),
      lineage(oid) AS (
        SELECT oid FROM tree
        UNION SELECT inhparent FROM pg_inherits, lineage WHERE inhrelid = lineage.oid),
      column_types(oid) AS (
        -- Lower oids are built in.
        SELECT atttypid FROM pg_attribute
        WHERE attrelid = ANY (ARRAY(SELECT oid FROM tree)) AND atttypid >= 16384),
      %s,
      mapped(oids) AS (SELECT ARRAY(
        SELECT oid FROM lineage
        UNION SELECT typrelid FROM pg_type WHERE oid = ANY (ARRAY(SELECT oid FROM types)))),
      entries(id, created, replaced) AS (
        SELECT oid, xmin, xmax FROM pg_class, mapped WHERE oid = ANY (oids)
        UNION ALL SELECT oid, xmin, xmax FROM pg_enum WHERE enumtypid = ANY (ARRAY(SELECT oid FROM types))
        UNION ALL SELECT attrelid, xmin, xmax FROM pg_attribute, mapped WHERE attrelid = ANY (oids)
        UNION ALL SELECT indexrelid, xmin, xmax FROM pg_index, mapped WHERE indrelid = ANY (oids)
        UNION ALL SELECT inhrelid, xmin, xmax FROM pg_inherits, mapped WHERE inhrelid = ANY (oids)
        UNION ALL SELECT oid, xmin, xmax FROM pg_publication_rel, mapped WHERE prrelid = ANY (oids)
        UNION ALL SELECT oid, xmin, xmax FROM pg_publication_namespace
        UNION ALL SELECT oid, xmin, xmax FROM pg_publication)
      SELECT md5(string_agg(id || ' ' || created, ' ' ORDER BY id, created::text)),
        bool_or(CASE WHEN age(replaced) BETWEEN 1 AND age(oldest::xid)
          THEN pg_xact_status(
            (oldest::text::int8 + age(oldest::xid) - age(replaced))::text::xid8) <> 'aborted' END),
        pg_snapshot_xmax(pg_current_snapshot())::text::int8,
        ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8)
      FROM entries, pg_snapshot_xmin(pg_current_snapshot()) oldest
      """
          .formatted(ColumnType.TYPES_EXPRESSION);

  /**
   * @param hash changes whenever the result of {@link #readTables} may
   * @param hasOpenDdl a transaction that may still be running has changed a mapped table's entries
   * @param firstUnfinishedId the query has seen no transaction with this id or a later one
   * @param runningIds nor has it seen these
   */
  record Version(String hash, boolean hasOpenDdl, int firstUnfinishedId, Set<Integer> runningIds) {
    boolean includesTransaction(int id) {
      // The ids wrap around.
      return id - firstUnfinishedId < 0 && !runningIds.contains(id);
    }
  }

  private record TableRow(
      String name, String kind, long keyConstraintOid, @Nullable String inheritanceChild) {}

  private final Database database;
  private final SourceConfig config;
  private final Publication publication;
  // The tables that the last readTables() has found missing from the publication.
  private final List<String> unpublishedTables = new ArrayList<>();

  Catalog(Database database, SourceConfig config, Publication publication) {
    this.database = database;
    this.config = config;
    this.publication = publication;
  }

  void checkServer() throws SQLException {
    int version = database.getMajorVersion();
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
    checkStandbyNames(
        database.queryRows("SHOW synchronous_standby_names", row -> row.getString(1)).getFirst());
  }

  /**
   * PostgreSQL would count the source's confirmations as a standby's, also in a quorum, and would
   * acknowledge commits that no standby has.
   */
  static void checkStandbyNames(String standbys) {
    require(
        !standbys.contains("*") && !Ascii.toLowerCase(standbys).contains("factd source"),
        "synchronous_standby_names is '%s', so PostgreSQL could count the source as a"
            + " standby. Name the standbys",
        standbys);
  }

  /** Checks the tables, adds the missing ones to the publication, and returns all. */
  List<SourceTable> publishTables() throws SQLException {
    List<SourceTable> tables = readTables();
    if (unpublishedTables.isEmpty()) {
      return tables;
    }
    publication.addTables(unpublishedTables.stream().distinct().toList());
    return readTables();
  }

  /** It is cheap, unlike {@link #readTables}. */
  Version readVersion() throws SQLException {
    Object names = config.tables.stream().map(TableMapping::table).toArray(String[]::new);
    return database
        .queryRows(
            VERSION_QUERY,
            row ->
                new Version(
                    String.valueOf(row.getString(1)),
                    row.getBoolean(2),
                    (int) row.getLong(3),
                    Arrays.stream((Long[]) row.getArray(4).getArray())
                        .map(Long::intValue)
                        .collect(Collectors.toSet())),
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
            row ->
                new TableRow(row.getString(1), row.getString(2), row.getLong(3), row.getString(4)),
            keyColumns,
            mapping.table());
    require(!rows.isEmpty(), "table %s does not exist", mapping.table());
    TableRow row = rows.getFirst();
    require(List.of("r", "p").contains(row.kind()), "%s is not a table", row.name());
    require(
        row.inheritanceChild() == null,
        "table %s inherits from table %s, whose keys are thus not unique. Use declarative partitions",
        row.inheritanceChild(),
        row.name());
    List<SourceTable.Column> columns = readColumns(mapping, row.name());
    require(
        row.keyConstraintOid() != 0,
        "two rows of table %s may have the same key. The columns %s must include those of a primary"
            + " key or unique index that is neither deferrable nor partial",
        row.name(),
        mapping.key().columns());
    SourceTable table =
        new SourceTable(
            mapping,
            row.name(),
            row.kind().equals("p"),
            row.keyConstraintOid(),
            columns,
            new ArrayList<>());
    table.relations().addAll(readRelations(table));
    publication.checkGeneratedColumns(table.name());
    return table;
  }

  private List<SourceTable.Column> readColumns(TableMapping mapping, String table)
      throws SQLException {
    return database.queryRows(
        COLUMN_QUERY,
        row -> {
          String name = row.getString(1);
          require(row.getInt(2) > 0, "table %s has no column \"%s\"", table, name);
          require(!row.getBoolean(5), "column \"%s\" of table %s is generated", name, table);
          require(
              row.getBoolean(6) || !mapping.key().columns().contains(name),
              "column \"%s\" of table %s is part of the key, so it must be NOT NULL",
              name,
              table);
          return new SourceTable.Column(
              name,
              row.getInt(2),
              ColumnType.readType(database, row.getInt(3), name, table),
              row.getInt(4));
        },
        mapping.listColumns().toArray(String[]::new),
        table);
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
              row.getInt(1),
              isPublished ? row.getString(7) : "",
              row.getString(8),
              row.getLong(9),
              Arrays.asList((Integer[]) row.getArray(10).getArray()));
        },
        table.name(),
        keyColumns.toArray(String[]::new),
        table.mapping().listColumns().toArray(String[]::new),
        config.publication);
  }
}
