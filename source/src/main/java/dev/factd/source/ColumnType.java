package dev.factd.source;

import static dev.factd.source.SourceException.require;

import java.sql.SQLException;

/**
 * What the text of a column's values depends on.
 *
 * @param baseOid differs from {@code oid} for a domain, and is never one
 * @param version changes with the enum labels and composite attributes within the type
 */
record ColumnType(int oid, int baseOid, String version) {
  /** The types in column_types, and those that their values consist of. */
  static final String TYPES_EXPRESSION =
      """
      types(oid) AS (
        SELECT oid FROM column_types
        UNION SELECT part FROM types JOIN pg_type t USING (oid), LATERAL (
          VALUES (t.typbasetype), (t.typelem)
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part))
      """;

  // It has the xmin of each label, since the stream has the old text of one that was renamed twice.
  // A type is exact if its output function is immutable, or depends only on its parts and on the
  // settings of Database. Money has the scale and the symbol of the database's own lc_monetary.
  private static final String TYPE_QUERY =
      "WITH RECURSIVE column_types(oid) AS (SELECT ?::int4::oid), "
          + TYPES_EXPRESSION
          + """
          , bases(oid) AS (
            SELECT oid FROM column_types
            UNION SELECT typbasetype FROM bases JOIN pg_type USING (oid) WHERE typtype = 'd')
          SELECT (SELECT oid::int4 FROM bases JOIN pg_type USING (oid) WHERE typtype <> 'd'),
            concat(
              ARRAY(SELECT concat(e.oid, ' ', e.xmin) FROM types JOIN pg_enum e ON enumtypid = types.oid
                    ORDER BY e.oid),
              ARRAY(SELECT concat(attrelid, ' ', a.xmin) FROM types JOIN pg_type USING (oid)
                      JOIN pg_attribute a ON attrelid = typrelid AND attnum > 0
                    ORDER BY attrelid, attnum)),
            (SELECT min(t.oid::regtype::text)
             FROM types JOIN pg_type t USING (oid) JOIN pg_proc p ON p.oid = t.typoutput
             WHERE t.typtype = 'b' AND p.provolatile <> 'i'
               AND p.proname NOT IN (
                 'array_out', 'date_out', 'timestamp_out', 'timestamptz_out', 'interval_out')
               AND NOT (p.proname = 'cash_out' AND (
                 SELECT reset_val ~ '^(C|POSIX|en_US|English_United States)([.]|$)'
                 FROM pg_settings WHERE name = 'lc_monetary')))
          """;

  /** Throws SourceException if the source cannot mirror the type exactly. */
  static ColumnType readType(Database database, int oid, String column, String table)
      throws SQLException {
    return database
        .queryRows(
            TYPE_QUERY,
            row -> {
              require(
                  row.getString(3) == null,
                  "column \"%s\" of table %s has the type %s, whose text depends on a setting or on"
                      + " other objects. Map a column of type text or numeric instead",
                  column,
                  table,
                  row.getString(3));
              return new ColumnType(oid, row.getInt(1), row.getString(2));
            },
            oid)
        .getFirst();
  }
}
