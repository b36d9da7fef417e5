package dev.factd.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the prefixes that release 0.6.0 has mirrored. Its state has only a hash of the mappings.
 */
final class LegacyPrefixes {
  /** {@link SourceTable.Relation#membership}, as that release has defined it. */
  private static final String MEMBERSHIP_QUERY =
      """
      SELECT concat_ws(' ', p.oid, p.xmin,
        ARRAY(SELECT r.oid FROM pg_publication_rel r
              WHERE r.prpubid = p.oid AND r.prrelid IN (c.oid, ?::regclass) ORDER BY 1),
        ARRAY(SELECT s.oid FROM pg_publication_namespace s
              WHERE s.pnpubid = p.oid AND s.pnnspid = c.relnamespace))
      FROM pg_class c, pg_publication p WHERE c.oid = ?::int4::oid AND p.pubname = ?
      """;

  private LegacyPrefixes() {}

  /**
   * Returns the prefixes of the tables that {@code stored} names, if their mappings have its hash.
   * After any other change than an added table, it returns none.
   */
  static List<String> findPrefixes(
      Database database, SourceConfig config, List<SourceTable> tables, Schema stored)
      throws SQLException {
    List<SourceTable> oldTables = new ArrayList<>();
    for (SourceTable table : tables) {
      if (table.relations().stream().allMatch(next -> stored.storage().containsKey(next.oid()))) {
        oldTables.add(readOldMemberships(database, config, table));
      }
    }
    return Schema.hashDefinitions(oldTables, false).equals(stored.definitionHash())
        ? oldTables.stream().map(SourceTable::getPrefix).toList()
        : List.of();
  }

  private static SourceTable readOldMemberships(
      Database database, SourceConfig config, SourceTable table) throws SQLException {
    List<SourceTable.Relation> relations = new ArrayList<>();
    for (SourceTable.Relation relation : table.relations()) {
      relations.addAll(
          database.queryRows(
              MEMBERSHIP_QUERY,
              row -> new SourceTable.Relation(relation.oid(), row.getString(1), "", 0, List.of()),
              table.name(),
              relation.oid(),
              config.publication));
    }
    return new SourceTable(
        table.mapping(), table.name(), table.isPartitioned(), 0, table.columns(), relations);
  }
}
