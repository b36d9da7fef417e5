package dev.factd.source;

import java.util.List;

/**
 * A mapped table, as the catalog has it.
 *
 * @param name qualified and quoted
 * @param keyConstraintOid the oldest constraint or index that keeps the keys unique. Without one, a
 *     delete may have left another row with its key.
 * @param columns parallel to {@link TableMapping#listColumns}
 * @param relations the table itself, or its leaf partitions
 */
record SourceTable(
    TableMapping mapping,
    String name,
    boolean isPartitioned,
    long keyConstraintOid,
    List<Column> columns,
    List<Relation> relations) {
  record Column(String name, int number, ColumnType type, int typeModifier) {}

  /**
   * A table that stores rows.
   *
   * @param membership changes if the table may have been outside the publication for some time
   * @param columnVersions changes with each ALTER of a mapped column
   * @param fileNumber changes when the rows are rewritten or truncated
   * @param fieldIndexes the indexes of the mapped columns among the published ones
   */
  record Relation(
      int oid,
      String membership,
      String columnVersions,
      long fileNumber,
      List<Integer> fieldIndexes) {}

  String getPrefix() {
    return mapping.key().getPrefix();
  }

  /** Returns the table as a FROM clause or a publication names it. */
  String formatReference() {
    return isPartitioned ? name : "ONLY " + name;
  }
}
