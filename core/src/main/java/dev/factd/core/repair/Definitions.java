package dev.factd.core.repair;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.LogReservation;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.ShardRouter;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.CollisionQuery;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes first definitions, and copies redefinitions and deletes from the root log to the shard.
 */
public final class Definitions {
  private final LeaderTerm term;
  private final ShardRouter router;
  private final TaskTable tasks;
  private final StaleFacts staleFacts;
  private final LeaseTable leases;
  // Until a barrier completes in this term, this node's evidence table may lack a delete that an
  // earlier leader logged. A redefinition of an absent fact is deferred until then.
  private final LongLinkedOpenHashSet deferredHashes = new LongLinkedOpenHashSet();
  private boolean hasPassedBarrier;

  Definitions(
      LeaderTerm term,
      ShardRouter router,
      TaskTable tasks,
      StaleFacts staleFacts,
      LeaseTable leases) {
    this.term = term;
    this.router = router;
    this.tasks = tasks;
    this.staleFacts = staleFacts;
    this.leases = leases;
  }

  /** Call after a barrier that started in this term. */
  public void onBarrier() {
    hasPassedBarrier = true;
    while (!deferredHashes.isEmpty()) {
      applyDefinitionChange(deferredHashes.removeFirstLong(), reserveForRootRow());
    }
  }

  /** Whether every root row that was passed to {@link #applyDefinitionChange} is logged. */
  boolean hasLoggedAllChanges() {
    return deferredHashes.isEmpty();
  }

  /** The response holds once everything written so far has applied. Throws REQUEST_EXPIRED. */
  public DefineResponse define(DefineRequest request, LogReservation reservation) {
    // Read before the root rows, so that a redefinition in between is applied later.
    long revision = term.evidence().getRevision();
    DefineResponse.Builder response = DefineResponse.newBuilder();
    for (Definition definition : request.getDefinitionsList()) {
      long hash = KeyHash.of(KeyHash.FACT, definition.getKey());
      Definition redefinition = term.log().isFull() ? findUnloggedRedefinition(hash) : null;
      if (redefinition != null) {
        // It would log the record. StaleFinder does so once the log has capacity.
        if (!withoutHints(redefinition).equals(withoutHints(definition))) {
          response.addConflictingKeys(definition.getKey());
        }
        continue;
      }
      // The node loop may have applied a delete since, which must not delete the new fact too.
      long definitionRevision = Math.max(revision, applyDefinitionChange(hash, reservation));
      FactRecord existing = term.log().getLatest(hash);
      if (existing == null) {
        if (wasDeletedAfter(request.getBaseRevision(), hash)) {
          continue; // The call took effect before that delete.
        }
        FactRecord record = term.encoder().create(hash, definition, definitionRevision);
        replaceFact(record, reservation);
        staleFacts.checkFact(record, StaleFinder.DEFINITION_KEY);
        response.setCreatedCount(response.getCreatedCount() + 1);
      } else if (!existing.getDefinition().equals(withoutHints(definition))) {
        response.addConflictingKeys(definition.getKey());
      }
    }
    return response.build();
  }

  /** Returns the root log's definition of an existing fact, if the fact's record is older. */
  private @Nullable Definition findUnloggedRedefinition(long hash) {
    RootRecord row = term.evidence().getRecord(hash);
    if (row == null || row.isDeleted()) {
      return null;
    }
    FactRecord record = term.log().getLatest(hash);
    boolean isUnlogged =
        record != null
            && record.getDefinitionRevision() < row.valueVersion()
            && record.hasKey(row.key().toByteArray());
    return isUnlogged ? parseDefinition(row) : null;
  }

  private boolean wasDeletedAfter(long baseRevision, long hash) {
    if (baseRevision == 0) {
      return false;
    }
    RootRecord row = term.evidence().getRecord(hash);
    if (row != null && row.isDeleted()) {
      return row.valueVersion() > baseRevision;
    }
    if (term.evidence().mayHaveDroppedDeleteAfter(baseRevision, hash)) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_REQUEST_EXPIRED,
          "base_revision " + baseRevision + " is older than the last sweep of tombstones");
    }
    return false;
  }

  /** Lists the keys that have the hash of another fact of this shard. */
  public DefineResponse findCollisions(CollisionQuery query) {
    DefineResponse.Builder response = DefineResponse.newBuilder();
    for (String key : query.getKeysList()) {
      long hash = KeyHash.of(KeyHash.FACT, key);
      FactRecord record = term.log().getLatest(hash);
      // No root row gives this record another key. StaleFinder logs the row once the log has
      // capacity.
      if (term.log().isFull() && record != null && record.getKeyText().equals(key)) {
        continue;
      }
      applyDefinitionChange(hash, reserveForRootRow());
      record = term.log().getLatest(hash);
      if (record != null && !record.getKeyText().equals(key)) {
        response.addConflictingKeys(key);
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
  public long applyDefinitionChange(long hash, LogReservation reservation) {
    RootRecord row = term.evidence().getRecord(hash);
    if (row == null || row.valueVersion() == 0) {
      return 0;
    }
    applyRow(hash, row, reservation);
    return row.valueVersion();
  }

  /**
   * Like {@link #applyDefinitionChange}, but leaves a row that does not change the result of a
   * lookup to {@link StaleFinder} while the log is full.
   */
  public void applyStatusChange(long hash) {
    if (!term.log().isFull() || mayChangeStatus(hash)) {
      applyDefinitionChange(hash, reserveForRootRow());
    }
  }

  /** Like {@link #applyDefinitionChange}. Returns false if the change must wait for capacity. */
  public boolean tryApplyDefinitionChange(long hash) {
    if (term.log().isFull() && findUnloggedRedefinition(hash) != null) {
      return false;
    }
    // A delete or a new fact is no larger than its row.
    applyDefinitionChange(hash, reserveForRootRow());
    return true;
  }

  private LogReservation reserveForRootRow() {
    return term.log().reserveWithin(LogReservation.OtherLimit.ROOT_ROW);
  }

  /** A redefined fact keeps its version and value, and its closure already shows it as stale. */
  private boolean mayChangeStatus(long hash) {
    RootRecord row = term.evidence().getRecord(hash);
    if (row == null) {
      return false;
    }
    FactRecord record = term.log().getLatest(hash);
    return row.isDeleted()
        || record == null
        || !record.hasValue()
        || record.getDefinitionRevision() < row.deletedRevision()
        || staleFacts.isFailed(hash);
  }

  private void applyRow(long hash, RootRecord row, LogReservation reservation) {
    byte[] key = row.key().toByteArray();
    if (router.getShard(InputRef.of(KeyHash.FACT, key)) != term.shard()) {
      return;
    }
    FactRecord record = term.log().getLatest(hash);
    if (record != null
        && (record.getDefinitionRevision() >= row.valueVersion() || !record.hasKey(key))) {
      return;
    }
    if (record == null && row.valueVersion() <= term.store().getSweptRevision()) {
      // The shard applied this row before its sweep, so a later delete removed the fact. This
      // node's root replica lags, and may catch up from a snapshot without that tombstone.
      return;
    }
    if (record == null && !row.isDeleted() && !hasPassedBarrier) {
      deferredHashes.add(hash);
    } else if (!row.isDeleted()) {
      Definition definition = parseDefinition(row);
      if (record != null && record.getDefinitionRevision() < row.deletedRevision()) {
        deleteFact(record, row.deletedRevision(), reservation);
        record = null;
      }
      FactRecord next =
          record == null
              ? term.encoder().create(hash, definition, row.valueVersion())
              : term.encoder().redefine(record, definition, row.valueVersion());
      replaceFact(next, reservation);
      staleFacts.checkFact(next, StaleFinder.DEFINITION_KEY);
    } else if (record != null) {
      deleteFact(record, row.valueVersion(), reservation);
    }
  }

  private void deleteFact(FactRecord record, long revision, LogReservation reservation) {
    cancelRepair(record.getHash());
    reservation.deleteFact(record, revision);
  }

  private static Definition parseDefinition(RootRecord row) {
    try {
      return Definition.parseFrom(row.value());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable definition at revision " + row.version(), e);
    }
  }

  private void replaceFact(FactRecord record, LogReservation reservation) {
    cancelRepair(record.getHash());
    reservation.writeFact(record);
  }

  private void cancelRepair(long hash) {
    Task task = tasks.get(hash);
    if (task != null) {
      leases.cancelTask(task);
    }
    staleFacts.removeRow(hash);
  }
}
