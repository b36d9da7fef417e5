package dev.factd.core.root;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.Limits;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.Stage;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Decides the outcome of each write of one root entry, in the order of the entry. */
final class WriteApplier {
  private final RootState state;
  private final WriteHistory history;
  private final Map<String, Integer> holdPolicies;
  private final long revision;
  private final RootEntry entry;
  private final List<FlatWrite> writes;
  private final EntryRows rows;
  private final List<WriteResponse> responses;
  private final BitSet overwrittenIndexes = new BitSet();
  // Nearly every write gets this one.
  private final WriteResponse storedResponse;

  WriteApplier(RootState state, long revision, DecodedEntry decoded, EntryRows rows) {
    this.state = state;
    history = state.history;
    holdPolicies = state.holdPolicies;
    this.revision = revision;
    entry = decoded.header();
    writes = decoded.writes();
    this.rows = rows;
    responses = new ArrayList<>(writes.size());
    storedResponse = WriteResults.buildResponse(createResponse(WriteOutcome.WRITE_OUTCOME_APPLIED));
  }

  /** Applies the entry's next write, unless it is a retry. */
  void applyNextWrite(LoggedWrite write, List<FlatChange> ownChanges) {
    WriteResponse response = history.findResult(write.getRequest().getId());
    if (response == null) {
      response = addHeldTime(applyWrite(write.getRequest(), ownChanges), write.getHeldMs());
    }
    responses.add(response);
  }

  /** Applies the entry's next write through {@code puts}, or returns false and changes nothing. */
  boolean tryApplyNextWrite(PlainPuts puts) {
    FlatWrite write = writes.get(responses.size());
    if (!history.isApplicable(write) || !puts.tryPublishWrite(responses.size())) {
      return false;
    }
    history.addAppliedWrite(write, storedResponse);
    responses.add(addHeldTime(storedResponse, write.getHeldMillis()));
    return true;
  }

  private static WriteResponse addHeldTime(WriteResponse response, int heldMillis) {
    return heldMillis == 0 ? response : response.toBuilder().setHeldMs(heldMillis).build();
  }

  /** Returns the responses of all writes. Call it once, after the rows are published. */
  List<WriteResponse> finishWrites() {
    rows.collectOverwrittenIndexes(overwrittenIndexes);
    overwrittenIndexes.stream()
        .forEach(
            index ->
                responses.set(
                    index,
                    history.results.markOverwritten(
                        writes.get(index).getId(),
                        responses.get(index),
                        entry.getFollowsReservedIndex())));
    return responses;
  }

  private WriteResponse.Builder createResponse(WriteOutcome outcome) {
    return WriteResponse.newBuilder().setRevision(revision).setOutcome(outcome);
  }

  private WriteResponse createRefusal(WriteOutcome outcome, int failedIndex) {
    return WriteResults.buildResponse(createResponse(outcome).setFailedIndex(failedIndex));
  }

  private WriteResponse applyWrite(WriteRequest request, List<FlatChange> ownChanges) {
    StagedChangeList stage =
        request.hasStage()
            ? StagedWrites.readChanges(request, key -> getEvidenceRow(key).getLatestRow())
            : StagedChangeList.EMPTY;
    StagedChangeList staged = stage == null ? StagedChangeList.EMPTY : stage;
    // These follow the staged changes.
    List<FlatChange> changes =
        request.hasStage() && stage != null
            ? addPartDeletes(ownChanges, request.getStage())
            : ownChanges;
    WriteId id = request.getId();
    if (history.isExpired(id)
        || (entry.getFormatVersion() >= 3 && isPartlyOvertaken(id, staged, changes))) {
      return createRefusal(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED, 0);
    }
    WriteResponse response = checkConditions(request);
    if (response == null) {
      response =
          stage == null
              ? createRefusal(WriteOutcome.WRITE_OUTCOME_INVALID_STAGE, 0)
              : checkStagedKeys(staged);
    }
    if (response == null
        && state.layout.getFeatureLevel() >= PrefixOwnership.FEATURE_LEVEL
        && PrefixOwnership.isRefused(state.table, request, staged, changes)) {
      response = createRefusal(WriteOutcome.WRITE_OUTCOME_OWNED_PREFIX, 0);
    }
    if (response == null) {
      response = checkChanges(staged, changes);
    }
    List<Long> keyHashes = listKeyHashes(staged, changes);
    if (response == null && history.isFenced(id, request.getConditionsList(), keyHashes)) {
      return createRefusal(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED, 0);
    }
    history.fenceAbandonedWrites(
        id, request.getLastAbandonedSequence(), request.getConditionsList(), keyHashes, revision);
    if (response == null) {
      applyChanges(request, staged, changes);
      long version = findCommonVersion(staged, changes);
      response =
          version == revision
              ? storedResponse
              : storedResponse.toBuilder().setVersion(version).build();
    }
    history.results.addResult(id, response, entry.getFormatVersion());
    return response;
  }

  private static List<FlatChange> addPartDeletes(List<FlatChange> ownChanges, Stage stage) {
    List<FlatChange> changes = new ArrayList<>(ownChanges);
    StagedWrites.createPartDeletes(stage.getId(), stage.getPartCount())
        .forEach(delete -> changes.add(FlatChange.of(delete)));
    return changes;
  }

  private static List<Long> listKeyHashes(StagedChangeList staged, List<FlatChange> changes) {
    if (staged.isEmpty()) {
      return Lists.transform(changes, FlatChange::hash);
    }
    LongList hashes = new LongArrayList(staged.size() + changes.size());
    hashes.addAll(staged.getHashes());
    changes.forEach(change -> hashes.add(change.hash()));
    return hashes;
  }

  /** Whether later writes of the client have changed some, but not all, of the write's keys. */
  private boolean isPartlyOvertaken(WriteId id, StagedChangeList staged, List<FlatChange> changes) {
    return staged.size() + changes.size() > 1
        && history.mayHaveLaterClaim(id)
        && LongStream.concat(
                    staged.getHashes().longStream(),
                    changes.stream()
                        .filter(change -> !change.isInvalidation())
                        .mapToLong(FlatChange::hash))
                .mapToObj(hash -> history.isOvertaken(id, hash))
                .distinct()
                .count()
            > 1;
  }

  /** Returns the refusal, if there is one. */
  private @Nullable WriteResponse checkConditions(WriteRequest request) {
    for (int index = 0; index < request.getConditionsCount(); index++) {
      Condition condition = request.getConditions(index);
      RootRecord record = getEvidenceRow(condition.getKey()).getLatestRow();
      // A write reports one version, which is its revision if only some records kept theirs.
      boolean isSatisfied =
          (record == null || record.isDeleted() || !record.key().equals(condition.getKeyBytes()))
              ? condition.getVersion() == 0
              : condition.getVersion() == record.version()
                  || condition.getVersion() == record.writtenRevision();
      if (!isSatisfied) {
        return createRefusal(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED, index);
      }
      getEvidenceRow(condition.getKey()).testingWriteIndex = responses.size();
    }
    return null;
  }

  private PendingRow getEvidenceRow(String key) {
    return rows.getRow(KeyHash.of(KeyHash.EVIDENCE, key));
  }

  /** Returns the refusal, if there is one. */
  private @Nullable WriteResponse checkStagedKeys(StagedChangeList staged) {
    for (int index = 0; index < staged.size(); index++) {
      rows.prefetchGroup(staged.getHashes(), index);
      long hash = staged.getHashes().getLong(index);
      int firstIndex = staged.findFirstIndex(hash);
      RootRecord record = firstIndex == index ? rows.readRow(hash).getLatestRow() : null;
      if ((record != null || firstIndex < index)
          && !getStagedKey(staged, index)
              .equals(record != null ? record.key() : getStagedKey(staged, firstIndex))) {
        return createRefusal(WriteOutcome.WRITE_OUTCOME_HASH_COLLISION, index);
      }
    }
    return null;
  }

  private static ByteString getStagedKey(StagedChangeList staged, int index) {
    return ByteString.copyFromUtf8(ChangeKeys.getKey(staged.get(index)));
  }

  /** Returns the refusal of one of {@code changes}, if there is one. */
  private @Nullable WriteResponse checkChanges(StagedChangeList staged, List<FlatChange> changes) {
    int policyCount = holdPolicies.size();
    for (int index = staged.size(); index < staged.size() + changes.size(); index++) {
      FlatChange change = changes.get(index - staged.size());
      if (change.kind() == Change.ChangeCase.SET_HOLD_POLICY
          && change.decodeMessage().getSetHoldPolicy().hasMaxHoldMs()
          && !holdPolicies.containsKey(change.key().toStringUtf8())
          && ++policyCount > Limits.MAX_HOLD_POLICY_COUNT) {
        return createRefusal(WriteOutcome.WRITE_OUTCOME_TOO_MANY_HOLD_POLICIES, index);
      }
      PendingRow pending = rows.getRow(change.hash());
      long sharedHash = FunctionBuckets.removeBucket(change.hash());
      ByteString earlierKey =
          (sharedHash == change.hash() ? pending : rows.getRow(sharedHash))
              .replaceCheckedKey(responses.size(), change.key());
      int stagedIndex = staged.findFirstIndex(change.hash());
      if (stagedIndex != StagedChangeList.NO_INDEX) {
        earlierKey = getStagedKey(staged, stagedIndex);
      }
      RootRecord record = pending.getLatestRow();
      ByteString existingKey = record != null ? record.key() : earlierKey;
      if (existingKey != null && !existingKey.equals(change.key())) {
        return createRefusal(WriteOutcome.WRITE_OUTCOME_HASH_COLLISION, index);
      }
      if (change.kind() == Change.ChangeCase.CHANGE_ROLLOUT) {
        WriteOutcome outcome =
            FunctionRows.checkChange(record, change.decodeMessage().getChangeRollout());
        if (outcome != WriteOutcome.WRITE_OUTCOME_APPLIED) {
          return createRefusal(outcome, index);
        }
      }
    }
    return null;
  }

  private void applyChanges(
      WriteRequest request, StagedChangeList staged, List<FlatChange> changes) {
    int writeIndex = responses.size();
    if (!staged.isEmpty()) {
      BitSet overtakenIndexes = new BitSet();
      for (int index = 0; index < staged.size(); index++) {
        overtakenIndexes.set(index, !claimKey(request, staged.getHashes().getLong(index)));
      }
      rows.addStage(
          staged,
          (index, pending) ->
              applyChange(
                  request,
                  writeIndex,
                  FlatChange.of(staged.get(index)),
                  overtakenIndexes.get(index),
                  pending));
    }
    for (int index = 0; index < changes.size(); index++) {
      FlatChange change = changes.get(index);
      // An invalidation replaces nothing, so it commutes with an earlier write that it overtakes.
      boolean isOvertaken = !change.isInvalidation() && !claimKey(request, change.hash());
      applyChange(request, writeIndex, change, isOvertaken, rows.getRow(change.hash()));
    }
  }

  private boolean claimKey(WriteRequest request, long hash) {
    return history.claimKey(request.getId(), hash, revision, entry.getFormatVersion() < 3);
  }

  private void applyChange(
      WriteRequest request,
      int writeIndex,
      FlatChange change,
      boolean isOvertaken,
      PendingRow pending) {
    boolean isBeforeFormatThree = entry.getFormatVersion() < 3;
    pending.isWritten |= hasDependents(change);
    pending.isConditional |=
        request.getKeepsUnchangedVersions() && pending.testingWriteIndex == writeIndex;
    if (isOvertaken) {
      overwrittenIndexes.set(writeIndex);
      return;
    }
    pending.isConditional |=
        request.getConditionsCount() > 0 && !request.getKeepsUnchangedVersions();
    if (change.kind() == Change.ChangeCase.SET_HOLD_POLICY) {
      HoldPolicy policy = change.decodeMessage().getSetHoldPolicy();
      holdPolicies.compute(
          policy.getPrefix(), (_, _) -> policy.hasMaxHoldMs() ? policy.getMaxHoldMs() : null);
    }
    RootRecord next = rows.computeRow(change, pending);
    if (!isBeforeFormatThree) {
      pending.recordChange(writeIndex, change);
    } else if (next != null && pending.row != null && pending.writeIndex != writeIndex) {
      overwrittenIndexes.set(pending.writeIndex);
    }
    if (next != null) {
      pending.row = next;
      pending.writeIndex = writeIndex;
    }
  }

  private static boolean hasDependents(FlatChange change) {
    return change.kind() == Change.ChangeCase.CHANGE_ROLLOUT
        ? change.decodeMessage().getChangeRollout().getAction()
            == RolloutAction.ROLLOUT_ACTION_ABORT
        : change.kind() != Change.ChangeCase.SET_HOLD_POLICY;
  }

  /** Returns the version that all records that a write has put share, or else the revision. */
  private long findCommonVersion(StagedChangeList staged, List<FlatChange> changes) {
    long version = 0;
    for (int index = 0; index < changes.size() && version != revision; index++) {
      if (changes.get(index).isPut()) {
        version = mergeVersion(version, changes.get(index).hash());
      }
    }
    // By the index of a key's first change. Each read of a row repeats all changes of its key.
    BitSet mergedKeys = new BitSet();
    for (int index = 0; index < staged.size() && version != revision; index++) {
      long hash = staged.getHashes().getLong(index);
      int firstIndex = staged.findFirstIndex(hash);
      if (!mergedKeys.get(firstIndex) && staged.get(index).hasPut()) {
        mergedKeys.set(firstIndex);
        version = mergeVersion(version, hash);
      }
    }
    return version == 0 ? revision : version;
  }

  /** {@code version} is the common version of the earlier records, or 0 if there are none. */
  private long mergeVersion(long version, long hash) {
    RootRecord row = rows.readRow(hash).row;
    if (row == null) {
      return version;
    }
    return version == 0 || version == row.version() ? row.version() : revision;
  }
}
