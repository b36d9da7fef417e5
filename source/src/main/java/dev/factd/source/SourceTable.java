package dev.factd.source;

import java.util.List;

/**
 * A mapped table, as the catalog has it.
 *
 * @param name qualified and quoted
 * @param columns parallel to {@link TableMapping#listColumns}
 * @param relations the table itself, or its leaf partitions
 */
record SourceTable(
    TableMapping mapping,
    String name,
    boolean isPartitioned,
    List<Column> columns,
    List<Relation> relations) {
  /**
   * @param baseTypeOid differs from {@code typeOid} for a domain
   * @param typeVersion changes with the enum labels and composite attributes within the type
   */
  record Column(
      String name,
      int number,
      int typeOid,
      int baseTypeOid,
      int typeModifier,
      String typeVersion) {}

  /**
   * A table that stores rows.
   *
   * @param membership identifies its entries in the publication, which a removal would replace
   * @param columnVersions changes with each ALTER of a mapped column
   * @param fileNumber changes when the rows are rewritten or truncated
   */
  record Relation(int oid, String membership, String columnVersions, long fileNumber) {}

  String getPrefix() {
    return mapping.key().getPrefix();
  }

  /** Returns the table as a FROM clause or a publication names it. Inheritance is not followed. */
  String formatReference() {
    return isPartitioned ? name : "ONLY " + name;
  }
}
