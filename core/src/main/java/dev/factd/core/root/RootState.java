package dev.factd.core.root;

import com.google.protobuf.ByteString;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Expiry;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RolloutStep;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies stable root entries, identically on every node. Runs on the node loop. */
final class RootState {
  /** See {@code RootEntry.format_version}. */
  static final int FORMAT_VERSION = 4;

  /**
   * The effects of one entry. The lists are parallel to its writes, and a request includes its
   * staged changes.
   */
  record Applied(
      LongArrayList changedHashes,
      List<WriteRequest> requests,
      List<long[]> hashesByWrite,
      List<WriteResponse> responses) {}

  /** A row, and the index in the entry of the write that produced it. */
  private record StagedRow(RootRecord row, int writeIndex) {}

  final EvidenceTable table;
  final Map<String, Integer> holdPolicies = new TreeMap<>();
  WriteHistory history = new WriteHistory();
  ClusterLayout layout = ClusterLayout.getDefaultInstance();

  /**
   * The last {@code stable_revision} in the log, or 0 if no entry since the last epoch has one. A
   * recovery may commit later entries of a deposed leader, whose revisions other writes have had.
   */
  long confirmedRevision;

  /** Any thread may read it. It has a revision before {@link #table} shows a part of that. */
  volatile TermHistory termHistory = TermHistory.createWithoutTerms(0, 0);

  // The rows of the entry being applied. Other threads read the table at any moment, and must
  // never see two values of a key with one version, so only a key's last row reaches it.
  private final Long2ObjectLinkedOpenHashMap<StagedRow> stagedRows =
      new Long2ObjectLinkedOpenHashMap<>();
  private final BitSet overwrittenIndexes = new BitSet();
  // The keys that a conditional write of the entry has changed. They cannot keep their versions.
  private final LongOpenHashSet conditionalHashes = new LongOpenHashSet();
  private OverwriteDetector overwriteDetector = new OverwriteDetector();
  private boolean isFormatOne;
  private boolean isBeforeFormatThree;

  RootState(EvidenceTable table) {
    this.table = table;
  }

  /** Whether applying {@code entry} next would replace the layout. */
  boolean isLayoutChange(RootEntry entry) {
    return entry.getLayout().getGeneration() == layout.getGeneration() + 1;
  }

  boolean hasResult(WriteId id) {
    return history.findResult(id) != null;
  }

  Applied applyEntry(long revision, RootEntry entry) {
    checkIsKnown(revision, entry);
    termHistory = termHistory.withRevision(revision, entry.getTermId());
    isFormatOne = entry.getFormatVersion() == 0;
    isBeforeFormatThree = entry.getFormatVersion() < 3;
    table.setClockMillis(entry.getClockMs());
    entry.getExpiriesList().forEach(expiry -> applyExpiry(revision, expiry));
    if (entry.hasRolloutStep()) {
      applyRolloutStep(revision, entry.getRolloutStep());
    }
    List<WriteResponse> responses = new ArrayList<>(entry.getWritesCount());
    List<WriteRequest> requests = new ArrayList<>(entry.getWritesCount());
    List<long[]> hashesByWrite = prefetchWrites(entry.getWritesList());
    for (LoggedWrite write : entry.getWritesList()) {
      WriteRequest request = write.getRequest();
      int index = responses.size();
      WriteResponse response = history.findResult(request.getId());
      if (response == null) {
        if (request.hasStage()) {
          request = StagedWrites.expandWrite(request, this::getRow);
          hashesByWrite.set(index, hashChanges(request));
        }
        response =
            applyWrite(revision, request, hashesByWrite.get(index), write.getHeldMs(), index);
      }
      requests.add(request);
      responses.add(response);
    }
    overwrittenIndexes.or(overwriteDetector.findOverwrittenIndexes());
    overwriteDetector = new OverwriteDetector();
    for (int index : overwrittenIndexes.stream().toArray()) {
      responses.set(
          index,
          history.markOverwritten(
              entry.getWrites(index).getRequest().getId(),
              responses.get(index),
              entry.getFollowsReservedIndex()));
    }
    overwrittenIndexes.clear();
    LongArrayList changedHashes = new LongArrayList(stagedRows.size());
    for (Long2ObjectMap.Entry<StagedRow> staged : Long2ObjectMaps.fastIterable(stagedRows)) {
      RootRecord row =
          addChangeTimes(staged.getLongKey(), staged.getValue().row(), entry.getWallClockMs());
      if (row.version() == revision) {
        long hash = staged.getLongKey();
        if (KeyHash.getKind(hash) == KeyHash.FUNCTION) {
          changedHashes.addAll(FunctionRows.collectChangedEntries(table.getDeployment(hash), row));
        } else {
          changedHashes.add(hash);
        }
        table.put(hash, row);
      } else {
        table.putUnchanged(staged.getLongKey(), row);
      }
    }
    conditionalHashes.clear();
    conditionalHashes.trim(64);
    stagedRows.clear();
    stagedRows.trim(64);
    if (isLayoutChange(entry)) {
      layout = entry.getLayout();
    }
    confirmedRevision = Math.max(confirmedRevision, entry.getStableRevision());
    table.dropTombstones(entry.getDropTombstonesThrough());
    table.setRevision(revision);
    return new Applied(changedHashes, requests, hashesByWrite, responses);
  }

  /** Returns the key hashes of each write. Apart, each of their rows would cost a cache miss. */
  private List<long[]> prefetchWrites(List<LoggedWrite> writes) {
    List<long[]> hashesByWrite = new ArrayList<>(writes.size());
    LongArrayList allHashes = new LongArrayList();
    for (LoggedWrite write : writes) {
      long[] hashes = hashChanges(write.getRequest());
      hashesByWrite.add(hashes);
      allHashes.addElements(allHashes.size(), hashes);
    }
    table.prefetchRows(allHashes);
    history.prefetchWrites(writes, hashesByWrite);
    return hashesByWrite;
  }

  private long[] hashChanges(WriteRequest request) {
    long[] hashes = new long[request.getChangesCount()];
    for (int index = 0; index < hashes.length; index++) {
      Change change = request.getChanges(index);
      hashes[index] = isFormatOne ? Changes.getFormatOneHash(change) : Changes.getHash(change);
    }
    return hashes;
  }

  /** Most evidence records are written once, so their first version has no times. */
  private RootRecord addChangeTimes(long hash, RootRecord row, long wallClockMillis) {
    RootRecord published = table.getRecord(hash);
    if (wallClockMillis <= 0
        || (published == null
            && (KeyHash.getKind(hash) == KeyHash.EVIDENCE || row.version() == 0))) {
      return row;
    }
    return row.withChangeTimes(
        published != null && published.version() == row.version()
            ? published.changeTimes()
            : ChangeTimes.recordChange(published, wallClockMillis));
  }

  private void applyExpiry(long revision, Expiry expiry) {
    RootRecord row = table.getRecord(expiry.getKeyHash());
    if (row != null && row.writtenRevision() == expiry.getWrittenRevision()) {
      RootRecord tombstone = new RootRecord(row.key(), revision, revision, true, ByteString.EMPTY);
      stagedRows.put(expiry.getKeyHash(), new StagedRow(tombstone, 0));
    }
  }

  private void applyRolloutStep(long revision, RolloutStep step) {
    RootRecord row = table.findFunctionRecord(step.getFunction());
    if (row != null && row.writtenRevision() == step.getWrittenRevision()) {
      RootRecord next = new FunctionRows(row.key(), row, revision).applyStep(step.getRollout());
      stagedRows.put(KeyHash.of(KeyHash.FUNCTION, step.getFunction()), new StagedRow(next, 0));
    }
  }

  /** A node that skipped a change would answer VALID for the facts that the change makes stale. */
  private static void checkIsKnown(long revision, RootEntry entry) {
    boolean isKnown = entry.getFormatVersion() <= FORMAT_VERSION;
    for (LoggedWrite write : entry.getWritesList()) {
      for (Change change : write.getRequest().getChangesList()) {
        isKnown &= change.getChangeCase() != Change.ChangeCase.CHANGE_NOT_SET;
      }
    }
    if (!isKnown) {
      throw new IllegalStateException(
          "the root entry of revision "
              + revision
              + " has an unknown change or format; run a newer factd");
    }
  }

  /**
   * Continues at the revision {@code epoch}. It becomes the version of the evidence that was
   * written after {@link #confirmedRevision}, so that a condition on a lost value matches no other
   * value.
   */
  void startEpoch(long epoch) {
    table.setRecoveryEpoch(epoch);
    termHistory = TermHistory.createWithoutTerms(epoch, epoch);
    if (confirmedRevision > 0) {
      for (long hash : table.getRows().getRecords(KeyHash.EVIDENCE).collectAll()) {
        RootRecord row = table.getRecord(hash);
        if (row != null && !row.isDeleted() && row.writtenRevision() > confirmedRevision) {
          table.put(
              hash,
              new RootRecord(
                  row.key(), epoch, epoch, false, row.value(), epoch, 0, row.deadlineMillis()));
        }
      }
    }
    confirmedRevision = 0;
    table.setRevision(epoch);
  }

  private WriteResponse applyWrite(
      long revision, WriteRequest request, long[] hashes, int heldMillis, int writeIndex) {
    WriteId id = request.getId();
    WriteResponse.Builder response =
        WriteResponse.newBuilder().setRevision(revision).setHeldMs(heldMillis);
    if (history.isExpired(id) || (!isBeforeFormatThree && isPartlyOvertaken(request, hashes))) {
      return WriteHistory.buildResponse(
          response.setOutcome(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED));
    }
    checkWrite(request, hashes, response);
    if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
        && history.isFenced(request, hashes)) {
      return WriteHistory.buildResponse(
          response.setOutcome(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED));
    }
    history.fenceAbandonedWrites(request, hashes, revision);
    if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED) {
      if (request.getKeepsUnchangedVersions()) {
        conditionalHashes.addAll(Changes.selectTestedHashes(request, hashes));
      }
      for (int index = 0; index < hashes.length; index++) {
        long hash = hashes[index];
        // An invalidation replaces nothing, so it commutes with an earlier write that it overtakes.
        if (!request.getChanges(index).hasInvalidateFact()
            && !history.claimKey(id, hash, revision, isBeforeFormatThree)) {
          overwrittenIndexes.set(writeIndex);
          continue;
        }
        if (request.getConditionsCount() > 0 && !request.getKeepsUnchangedVersions()) {
          conditionalHashes.add(hash);
        }
        RootRecord next = applyChange(revision, request.getChanges(index), hash);
        StagedRow replaced =
            next == null ? null : stagedRows.put(hash, new StagedRow(next, writeIndex));
        if (!isBeforeFormatThree) {
          overwriteDetector.addChange(writeIndex, hash, request.getChanges(index));
        } else if (replaced != null && replaced.writeIndex() != writeIndex) {
          overwrittenIndexes.set(replaced.writeIndex());
        }
      }
      response.setVersion(findCommonVersion(request, hashes));
    }
    WriteResponse result = WriteHistory.buildResponse(response);
    history.addResult(id, result);
    return result;
  }

  /** Whether later writes of the client have changed some, but not all, of the write's keys. */
  private boolean isPartlyOvertaken(WriteRequest request, long[] hashes) {
    return hashes.length > 1
        && IntStream.range(0, hashes.length)
                .filter(index -> !request.getChanges(index).hasInvalidateFact())
                .mapToObj(index -> history.isOvertaken(request.getId(), hashes[index]))
                .distinct()
                .count()
            > 1;
  }

  /** Returns the version that all records that {@code request} has put share, or 0. */
  private long findCommonVersion(WriteRequest request, long[] hashes) {
    long version = 0;
    for (int index = 0; index < hashes.length; index++) {
      StagedRow staged = request.getChanges(index).hasPut() ? stagedRows.get(hashes[index]) : null;
      if (staged != null) {
        if (version != 0 && version != staged.row().version()) {
          return 0;
        }
        version = staged.row().version();
      }
    }
    return version;
  }

  private @Nullable RootRecord getRow(long hash) {
    if (KeyHash.getKind(hash) == Changes.HOLD_POLICY) {
      return null;
    }
    StagedRow staged = stagedRows.get(hash);
    return staged != null ? staged.row() : table.getRecord(hash);
  }

  private void checkWrite(WriteRequest request, long[] hashes, WriteResponse.Builder response) {
    for (int index = 0; index < request.getConditionsCount(); index++) {
      Condition condition = request.getConditions(index);
      RootRecord record = getRow(KeyHash.of(KeyHash.EVIDENCE, condition.getKey()));
      // A write reports one version, which is its revision if only some records kept theirs.
      boolean isSatisfied =
          (record == null || record.isDeleted() || !record.key().equals(condition.getKeyBytes()))
              ? condition.getVersion() == 0
              : condition.getVersion() == record.version()
                  || condition.getVersion() == record.writtenRevision();
      if (!isSatisfied) {
        response.setOutcome(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED).setFailedIndex(index);
        return;
      }
    }
    if (request.hasStage()) {
      response.setOutcome(WriteOutcome.WRITE_OUTCOME_INVALID_STAGE);
      return;
    }
    Long2ObjectOpenHashMap<String> keysByHash = new Long2ObjectOpenHashMap<>(hashes.length);
    int policyCount = holdPolicies.size();
    for (int index = 0; index < hashes.length; index++) {
      String key = ChangeKeys.getKey(request.getChanges(index));
      if (request.getChanges(index).getSetHoldPolicy().hasMaxHoldMs()
          && !holdPolicies.containsKey(key)
          && ++policyCount > Limits.MAX_HOLD_POLICY_COUNT) {
        response
            .setOutcome(WriteOutcome.WRITE_OUTCOME_TOO_MANY_HOLD_POLICIES)
            .setFailedIndex(index);
        return;
      }
      String earlierKey = keysByHash.put(FunctionBuckets.removeBucket(hashes[index]), key);
      RootRecord record = getRow(hashes[index]);
      String existingKey = record != null ? record.key().toStringUtf8() : earlierKey;
      if (existingKey != null && !existingKey.equals(key)) {
        response.setOutcome(WriteOutcome.WRITE_OUTCOME_HASH_COLLISION).setFailedIndex(index);
        return;
      }
      if (request.getChanges(index).hasChangeRollout()) {
        WriteOutcome outcome =
            FunctionRows.checkChange(record, request.getChanges(index).getChangeRollout());
        if (outcome != WriteOutcome.WRITE_OUTCOME_APPLIED) {
          response.setOutcome(outcome).setFailedIndex(index);
          return;
        }
      }
    }
    response.setOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED);
  }

  /** Returns the fact's last published delete, which its shard may not have seen yet, or 0. */
  private long findDeletedRevision(long hash) {
    RootRecord published = isBeforeFormatThree ? null : table.getRecord(hash);
    if (published == null) {
      return 0;
    }
    return published.isDeleted() ? published.valueVersion() : published.deletedRevision();
  }

  /** Returns the key's new row, or null if it stays as it is. */
  private @Nullable RootRecord applyChange(long revision, Change change, long hash) {
    RootRecord previous = getRow(hash);
    ByteString key = ByteString.copyFromUtf8(ChangeKeys.getKey(change));
    RootRecord live = previous == null || previous.isDeleted() ? null : previous;
    RootRecord tombstone = new RootRecord(key, revision, revision, true, ByteString.EMPTY);
    return switch (change.getChangeCase()) {
      case PUT -> {
        ByteString value = change.getPut().getValue();
        long ttlMillis = Integer.toUnsignedLong(change.getPut().getTtlMs());
        // The entry's stamp is rounded down.
        long deadline = ttlMillis == 0 ? 0 : table.getClockMillis() + ttlMillis + 1;
        RootRecord published = stagedRows.containsKey(hash) ? table.getRecord(hash) : previous;
        if (!isFormatOne
            && !conditionalHashes.contains(hash)
            && published != null
            && !published.isDeleted()
            && published.value().equals(value)) {
          yield new RootRecord(
              key,
              published.version(),
              published.valueVersion(),
              false,
              value,
              revision,
              0,
              deadline);
        }
        long valueVersion =
            live != null && live.value().equals(value) ? live.valueVersion() : revision;
        yield new RootRecord(key, revision, valueVersion, false, value, revision, 0, deadline);
      }
      case DELETE_EVIDENCE -> live == null ? null : tombstone;
      case DELETE_FACT -> tombstone;
      case REDEFINE_FACT ->
          new RootRecord(
              key,
              revision,
              revision,
              false,
              change.getRedefineFact().toByteString(),
              revision,
              findDeletedRevision(hash),
              0);
      case INVALIDATE_FACT ->
          previous == null
              ? new RootRecord(key, revision, 0, false, ByteString.EMPTY)
              : new RootRecord(
                  key,
                  revision,
                  previous.valueVersion(),
                  previous.isDeleted(),
                  previous.value(),
                  revision,
                  previous.deletedRevision(),
                  0);
      case SET_FUNCTION_VERSION -> {
        int version = change.getSetFunctionVersion().getVersion();
        yield isBeforeFormatThree && version == EvidenceTable.getFunctionVersion(previous)
            ? null
            : new FunctionRows(key, previous, revision).setVersion(version);
      }
      case CHANGE_ROLLOUT ->
          new FunctionRows(key, previous, revision).changeRollout(change.getChangeRollout());
      case SET_HOLD_POLICY -> {
        HoldPolicy policy = change.getSetHoldPolicy();
        if (policy.hasMaxHoldMs()) {
          holdPolicies.put(policy.getPrefix(), policy.getMaxHoldMs());
        } else {
          holdPolicies.remove(policy.getPrefix());
        }
        yield null;
      }
      case CHANGE_NOT_SET -> null;
    };
  }
}
