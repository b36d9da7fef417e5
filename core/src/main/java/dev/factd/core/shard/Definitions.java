package dev.factd.core.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.CollisionQuery;
import dev.factd.core.wire.FunctionQuery;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Slots;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Writes first definitions, and copies redefinitions and deletes from the root log to the shard.
 */
final class Definitions {
  private final ShardLeader leader;
  // Until a barrier completes in this term, this node's evidence table may lack a delete that an
  // earlier leader logged. A redefinition of an absent fact is deferred until then.
  private final LongLinkedOpenHashSet deferredHashes = new LongLinkedOpenHashSet();
  private boolean hasPassedBarrier;

  Definitions(ShardLeader leader) {
    this.leader = leader;
  }

  /** Call after a barrier that started in this term. */
  void onBarrier() {
    hasPassedBarrier = true;
    while (!deferredHashes.isEmpty()) {
      absorbRootRow(deferredHashes.removeFirstLong());
    }
  }

  /** Whether every root row that was passed to {@link #absorbRootRow} is logged. */
  boolean hasAbsorbedAll() {
    return deferredHashes.isEmpty();
  }

  /** The response holds once everything written so far has applied. Throws REQUEST_EXPIRED. */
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
        if (wasDeletedAfter(request.getBaseRevision(), hash)) {
          continue; // The call took effect before that delete.
        }
        writeDefinition(hash, leader.encoder.create(hash, definition, definitionRevision));
        response.setCreatedCount(response.getCreatedCount() + 1);
      } else if (!existing.getDefinition().equals(withoutHints(definition))) {
        response.addConflictingKeys(definition.getKey());
      }
    }
    return response.build();
  }

  private boolean wasDeletedAfter(long baseRevision, long hash) {
    if (baseRevision == 0) {
      return false;
    }
    RootRecord row = leader.evidence.getRecord(hash);
    if (row != null && row.isDeleted()) {
      return row.valueVersion() > baseRevision;
    }
    if (leader.evidence.hasDroppedTombstonesAfter(baseRevision)) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_REQUEST_EXPIRED,
          "base_revision " + baseRevision + " is older than the last sweep of tombstones");
    }
    return false;
  }

  /** Lists the keys that have the hash of another fact of this shard. */
  DefineResponse findCollisions(CollisionQuery query) {
    DefineResponse.Builder response = DefineResponse.newBuilder();
    for (String key : query.getKeysList()) {
      long hash = KeyHash.of(KeyHash.FACT, key);
      absorbRootRow(hash);
      FactRecord record = leader.log.getLatest(hash);
      if (record != null && !record.getKeyText().equals(key)) {
        response.addConflictingKeys(key);
      }
    }
    return response.build();
  }

  ShardReply.Builder checkFunctions(FunctionQuery query) {
    return leader.workers.hasRoomForFunctions(query.getFunctionsList())
        ? ShardReply.newBuilder()
        : RequestServer.createErrorReply(
            ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
            String.format(
                Locale.ROOT,
                "shard %d would have more than %d functions with a stale fact or a worker; put what varies between facts in their parameters",
                leader.shard,
                Limits.MAX_FUNCTION_COUNT));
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
    if (record == null && !row.isDeleted() && !hasPassedBarrier) {
      deferredHashes.add(hash);
    } else if (!row.isDeleted()) {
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
