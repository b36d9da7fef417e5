package dev.factd.core.root;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.Limits;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides the outcome of each write of one root entry, in the order of the entry. */
final class WriteApplier {
  private final WriteHistory history;
  private final Map<String, Integer> holdPolicies;
  private final long revision;
  private final RootEntry entry;
  private final EntryRows rows;
  private final List<WriteResponse> responses;
  private final BitSet overwrittenIndexes = new BitSet();
  // Nearly every write gets this one.
  private final WriteResponse storedResponse;

  WriteApplier(RootState state, long revision, RootEntry entry, EntryRows rows) {
    history = state.history;
    holdPolicies = state.holdPolicies;
    this.revision = revision;
    this.entry = entry;
    this.rows = rows;
    responses = new ArrayList<>(entry.getWritesCount());
    storedResponse = WriteResults.buildResponse(createResponse(WriteOutcome.WRITE_OUTCOME_APPLIED));
  }

  /** Applies the entry's next write, unless it is a retry. */
  void applyNextWrite(List<FlatChange> ownChanges) {
    LoggedWrite write = entry.getWrites(responses.size());
    WriteResponse response = history.findResult(write.getRequest().getId());
    if (response == null) {
      response = addHeldTime(applyWrite(write.getRequest(), ownChanges), write);
    }
    responses.add(response);
  }

  /** Applies the entry's next write through {@code puts}, or returns false and changes nothing. */
  boolean tryApplyNextWrite(PlainPuts puts) {
    LoggedWrite write = entry.getWrites(responses.size());
    if (!history.isApplicable(write) || !puts.tryPublishWrite(responses.size())) {
      return false;
    }
    history.addAppliedWrite(write, storedResponse);
    responses.add(addHeldTime(storedResponse, write));
    return true;
  }

  private static WriteResponse addHeldTime(WriteResponse response, LoggedWrite write) {
    return write.getHeldMs() == 0
        ? response
        : response.toBuilder().setHeldMs(write.getHeldMs()).build();
  }

  /** Returns the responses of all writes. Call it once, after the last write. */
  List<WriteResponse> finishWrites() {
    rows.collectOverwrittenIndexes(overwrittenIndexes);
    overwrittenIndexes.stream()
        .forEach(
            index ->
                responses.set(
                    index,
                    history.results.markOverwritten(
                        entry.getWrites(index).getRequest().getId(),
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
    List<FlatChange> expanded =
        request.hasStage() ? StagedWrites.expandChanges(request, ownChanges, rows) : ownChanges;
    List<FlatChange> changes = expanded == null ? ownChanges : expanded;
    WriteId id = request.getId();
    if (history.isExpired(id)
        || (entry.getFormatVersion() >= 3 && isPartlyOvertaken(id, changes))) {
      return createRefusal(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED, 0);
    }
    WriteResponse response = checkConditions(request);
    if (response == null) {
      response =
          expanded == null
              ? createRefusal(WriteOutcome.WRITE_OUTCOME_INVALID_STAGE, 0)
              : checkChanges(changes);
    }
    List<Long> keyHashes = Lists.transform(changes, FlatChange::hash);
    if (response == null && history.isFenced(request, keyHashes)) {
      return createRefusal(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED, 0);
    }
    history.fenceAbandonedWrites(request, keyHashes, revision);
    if (response == null) {
      for (int index = 0; index < changes.size(); index++) {
        applyChange(request, changes.get(index));
      }
      long version = findCommonVersion(changes);
      response =
          version == revision
              ? storedResponse
              : storedResponse.toBuilder().setVersion(version).build();
    }
    history.results.addResult(id, response, entry.getFormatVersion());
    return response;
  }

  /** Whether later writes of the client have changed some, but not all, of the write's keys. */
  private boolean isPartlyOvertaken(WriteId id, List<FlatChange> changes) {
    return changes.size() > 1
        && history.mayHaveLaterClaim(id)
        && changes.stream()
                .filter(change -> !change.isInvalidation())
                .map(change -> history.isOvertaken(id, change.hash()))
                .distinct()
                .count()
            > 1;
  }

  /** Returns the refusal, if there is one. */
  private @Nullable WriteResponse checkConditions(WriteRequest request) {
    for (int index = 0; index < request.getConditionsCount(); index++) {
      Condition condition = request.getConditions(index);
      RootRecord record = getTestedRow(condition).getLatestRow();
      // A write reports one version, which is its revision if only some records kept theirs.
      boolean isSatisfied =
          (record == null || record.isDeleted() || !record.key().equals(condition.getKeyBytes()))
              ? condition.getVersion() == 0
              : condition.getVersion() == record.version()
                  || condition.getVersion() == record.writtenRevision();
      if (!isSatisfied) {
        return createRefusal(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED, index);
      }
      getTestedRow(condition).testingWriteIndex = responses.size();
    }
    return null;
  }

  private PendingRow getTestedRow(Condition condition) {
    return rows.getRow(KeyHash.of(KeyHash.EVIDENCE, condition.getKey()));
  }

  /** Returns the refusal, if there is one. */
  private @Nullable WriteResponse checkChanges(List<FlatChange> changes) {
    int policyCount = holdPolicies.size();
    for (int index = 0; index < changes.size(); index++) {
      FlatChange change = changes.get(index);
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

  private void applyChange(WriteRequest request, FlatChange change) {
    int writeIndex = responses.size();
    boolean isBeforeFormatThree = entry.getFormatVersion() < 3;
    PendingRow pending = rows.getRow(change.hash());
    pending.isWritten |= hasDependents(change);
    pending.isConditional |=
        request.getKeepsUnchangedVersions() && pending.testingWriteIndex == writeIndex;
    // An invalidation replaces nothing, so it commutes with an earlier write that it overtakes.
    if (!change.isInvalidation()
        && !history.claimKey(request.getId(), change.hash(), revision, isBeforeFormatThree)) {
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
  private long findCommonVersion(List<FlatChange> changes) {
    long version = 0;
    for (int index = 0; index < changes.size() && version != revision; index++) {
      RootRecord row =
          changes.get(index).isPut() ? rows.getRow(changes.get(index).hash()).row : null;
      if (row != null) {
        version = version == 0 || version == row.version() ? row.version() : revision;
      }
    }
    return version == 0 ? revision : version;
  }
}
