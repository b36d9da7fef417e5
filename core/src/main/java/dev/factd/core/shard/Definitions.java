package dev.factd.core.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Writes first definitions, and copies redefinitions and deletes from the root log to the shard.
 */
final class Definitions {
  private final ShardLeader leader;

  Definitions(ShardLeader leader) {
    this.leader = leader;
  }

  /** The response holds once everything written so far has applied. */
  DefineResponse define(DefineRequest request) {
    // Read before the root rows, so that a redefinition in between is absorbed later.
    long revision = leader.evidence.getRevision();
    DefineResponse.Builder response = DefineResponse.newBuilder();
    for (Definition definition : request.getDefinitionsList()) {
      long hash = KeyHash.of(KeyHash.FACT, definition.getKey());
      // The node loop may have applied a delete since, which must not delete the new fact too.
      long definitionRevision = Math.max(revision, absorbRootRow(hash));
      FactRecord existing = leader.log.getLatest(hash);
      if (existing == null) {
        writeDefinition(hash, leader.encoder.create(hash, definition, definitionRevision));
        response.setCreatedCount(response.getCreatedCount() + 1);
      } else if (!existing.getDefinition().equals(withoutHints(definition))) {
        response.addConflictingKeys(definition.getKey());
      }
    }
    return response.build();
  }

  private static Definition withoutHints(Definition definition) {
    return definition.toBuilder().clearInputHints().build();
  }

  /**
   * Logs the root log's last redefinition or delete of the fact, if this shard has not yet. Returns
   * its revision, or 0.
   */
  long absorbRootRow(long hash) {
    RootRecord row = leader.evidence.getRecord(hash);
    if (row == null || row.valueVersion() == 0) {
      return 0;
    }
    absorbRow(hash, row);
    return row.valueVersion();
  }

  private void absorbRow(long hash, RootRecord row) {
    byte[] key = row.key().toByteArray();
    if (Slots.getShard(key, leader.replica.host.getShardCount()) != leader.shard) {
      return;
    }
    FactRecord record = leader.log.getLatest(hash);
    if (record != null
        && (record.getDefinitionRevision() >= row.valueVersion() || !record.hasKey(key))) {
      return;
    }
    if (record == null && row.valueVersion() <= leader.store.getSweptRevision()) {
      // The shard absorbed this row before its sweep, so a later delete removed the fact. This
      // node's root replica lags, and may catch up from a snapshot without that tombstone.
      return;
    }
    if (!row.isDeleted()) {
      Definition definition = parseDefinition(row);
      writeDefinition(
          hash,
          record == null
              ? leader.encoder.create(hash, definition, row.valueVersion())
              : leader.encoder.redefine(record, definition, row.valueVersion()));
    } else if (record != null) {
      Notice.Builder notice =
          Notice.newBuilder()
              .setKeyBytes(record.getKey())
              .setRevision(row.valueVersion())
              .setIsDeleted(true);
      replaceFact(hash, null, notice);
      leader.finder.indexFact(hash, leader.expandClosure(record), null);
    }
  }

  private static Definition parseDefinition(RootRecord row) {
    try {
      return Definition.parseFrom(row.value());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable definition at revision " + row.version(), e);
    }
  }

  private void writeDefinition(long hash, FactRecord record) {
    replaceFact(hash, record, null);
    leader.tasks.checkFact(record, Lane.DEFINITION_CAUSE);
  }

  private void replaceFact(
      long hash, @Nullable FactRecord record, Notice.@Nullable Builder notice) {
    Task task = leader.tasks.get(hash);
    if (task != null) {
      leader.tasks.remove(task);
    }
    leader.log.writeFact(hash, record, notice);
  }
}
