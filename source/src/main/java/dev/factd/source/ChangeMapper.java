package dev.factd.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Turns the row changes of the stream into changes of evidence. */
final class ChangeMapper {
  /** A mapping of a relation. The indexes locate its columns in the rows of the stream. */
  @SuppressWarnings("ArrayRecordComponent") // It is private, and never compared.
  private record Binding(SourceTable table, RowEncoder encoder, int[] fieldIndexes) {}

  private final List<SourceTable> tables;
  private final TransactionBatcher batcher;
  private final SchemaWatcher schemaWatcher;
  private final ListMultimap<Integer, Binding> bindingsByOid = ArrayListMultimap.create();

  ChangeMapper(List<SourceTable> tables, TransactionBatcher batcher, SchemaWatcher schemaWatcher) {
    this.tables = tables;
    this.batcher = batcher;
    this.schemaWatcher = schemaWatcher;
  }

  /** The message has the schema at the time of the next changes, which may be long ago. */
  void bindRelation(PgOutput.Relation relation) throws InterruptedException {
    Iterator<Binding> previousBindings = bindingsByOid.removeAll(relation.oid()).iterator();
    for (SourceTable table : tables) {
      for (SourceTable.Relation stored : table.relations()) {
        if (stored.oid() == relation.oid()) {
          int[] indexes =
              table.columns().stream()
                  .mapToInt(column -> findField(table, column, relation))
                  .toArray();
          List<Integer> expectedIndexes =
              previousBindings.hasNext()
                  ? Ints.asList(previousBindings.next().fieldIndexes())
                  : stored.fieldIndexes();
          if (!Ints.asList(indexes).equals(expectedIndexes)) {
            schemaWatcher.checkMovedColumns(table, relation.oid());
          }
          bindingsByOid.put(relation.oid(), new Binding(table, new RowEncoder(table), indexes));
        }
      }
    }
  }

  void applyChange(PgOutput.RowChange change) throws InterruptedException {
    for (Binding binding : bindingsByOid.get(change.oid())) {
      RowEncoder encoder = binding.encoder();
      Row oldRow = change.oldRow();
      String oldKey =
          oldRow == null
              ? null
              : encoder.encodeKey(oldRow.selectFields(binding.fieldIndexes(), null));
      String key = null;
      if (change.newRow() != null) {
        Row row = change.newRow().selectFields(binding.fieldIndexes(), oldRow);
        key = encoder.encodeKey(row);
        ByteString previousValue =
            row.hasOmittedField() ? batcher.readValue(oldKey == null ? key : oldKey) : null;
        batcher.setValue(binding.table(), key, encoder.encodeValue(key, row, previousValue));
      }
      if (oldKey != null && !oldKey.equals(key)) {
        batcher.setValue(binding.table(), oldKey, null);
      }
    }
  }

  void applyTruncate(PgOutput.Truncate truncate) throws InterruptedException {
    List<String> prefixes = new ArrayList<>();
    for (SourceTable table : tables) {
      long truncatedCount = countRelations(table, truncate.oids());
      if (truncatedCount > 0 && truncatedCount < table.relations().size()) {
        // A record does not show its partition.
        throw new RestartException("a partition of " + table.name() + " was truncated", true);
      }
      if (truncatedCount > 0) {
        prefixes.add(table.getPrefix());
      }
    }
    if (!prefixes.isEmpty()) {
      batcher.truncatePrefixes(prefixes);
    }
  }

  private static long countRelations(SourceTable table, Set<Integer> oids) {
    return table.relations().stream().filter(relation -> oids.contains(relation.oid())).count();
  }

  private static int findField(
      SourceTable table, SourceTable.Column column, PgOutput.Relation relation) {
    boolean isKey = table.mapping().key().columns().contains(column.name());
    for (int index = 0; index < relation.columns().size(); index++) {
      PgOutput.Column field = relation.columns().get(index);
      if (field.name().equals(column.name())
          && field.typeOid() == column.type().oid()
          && (field.isInReplicaIdentity() || !isKey)) {
        return index;
      }
    }
    throw new RestartException(
        "the stream has another definition of column \"%s\" of %s"
            .formatted(column.name(), table.name()),
        true);
  }
}
