package dev.factd.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the evidence depends on besides the rows. Logical replication reports no change of it.
 *
 * @param definitionHash covers the mappings, the types of their columns, the keys' constraints, the
 *     partitions and the publication
 * @param storage by the oid of each relation
 */
record Schema(String definitionHash, Map<Integer, Storage> storage) {
  static final Schema NONE = new Schema("", Map.of());

  /** See {@link SourceTable.Relation}. */
  record Storage(String columnVersions, long fileNumber) {}

  static Schema describeTables(List<SourceTable> tables) {
    Map<Integer, Storage> storage = new TreeMap<>();
    for (SourceTable table : tables) {
      for (SourceTable.Relation relation : table.relations()) {
        storage.merge(
            relation.oid(),
            new Storage(relation.columnVersions(), relation.fileNumber()),
            (first, next) ->
                new Storage(first.columnVersions + "," + next.columnVersions, next.fileNumber));
      }
    }
    return new Schema(hashDefinitions(tables, true), storage);
  }

  /** The hash of release 0.6.0 omits the constraints. */
  static String hashDefinitions(List<SourceTable> tables, boolean includesConstraints) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (SourceTable table : tables) {
      hasher.putBoolean(table.mapping().isJson());
      if (includesConstraints) {
        hasher.putLong(table.keyConstraintOid());
      }
      table.mapping().key().literals().forEach(literal -> addText(hasher, literal));
      for (SourceTable.Column column : table.columns()) {
        addText(hasher, column.name());
        addText(hasher, column.type().version());
        hasher.putInt(column.number()).putInt(column.type().oid()).putInt(column.typeModifier());
      }
      for (SourceTable.Relation relation : table.relations()) {
        addText(hasher.putInt(relation.oid()), relation.membership());
      }
    }
    return hasher.hash().toString();
  }

  /**
   * Whether the stream has every change since {@code earlier}. ALTER COLUMN TYPE ... USING may
   * change all values and keep the type. It changes both the column and the file, whereas SET
   * DEFAULT changes only the column, and TRUNCATE or VACUUM FULL only the file.
   */
  boolean isContinuationOf(Schema earlier) {
    return definitionHash.equals(earlier.definitionHash)
        && storage.entrySet().stream()
            .allMatch(
                entry -> {
                  Storage old = earlier.storage.get(entry.getKey());
                  return old != null
                      && (old.fileNumber == entry.getValue().fileNumber
                          || old.columnVersions.equals(entry.getValue().columnVersions));
                });
  }

  /** Whether a mapped column of the relation was altered since {@code earlier}, in any way. */
  boolean hasAlteredColumn(Schema earlier, int relationOid) {
    Storage old = earlier.storage.get(relationOid);
    Storage current = storage.get(relationOid);
    return old == null || current == null || !old.columnVersions.equals(current.columnVersions);
  }

  private static void addText(Hasher hasher, String text) {
    hasher.putString(text, UTF_8).putByte((byte) 0);
  }
}
