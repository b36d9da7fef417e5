package dev.factd.core.root;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.Expiry;
import dev.factd.core.wire.RolloutStep;
import dev.factd.core.wire.RootEntry;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the rows that one root entry changes, and then publishes them. */
final class EntryRows {
  /** The cache misses of this many keys overlap. */
  private static final int PREFETCH_GROUP_SIZE = 64;

  /** The rows of a larger entry have left the cache before their publication. */
  private static final int MAX_CACHED_ROW_COUNT = 2048;

  /** From this level on, a redefinition records a delete of its own revision too. */
  private static final int OWN_DELETE_FEATURE_LEVEL = 1;

  private static final int DEADLINE_AGE_FEATURE_LEVEL = 1;

  /** Applies the staged change {@code index} to the row of its key. */
  interface StagedChangeApplier {
    void applyChange(int index, PendingRow pending);
  }

  private record AppliedStage(StagedChangeList changes, StagedChangeApplier applier) {
    void applyChanges(PendingRow pending) {
      changes.forEachIndex(pending.hash, index -> applier.applyChange(index, pending));
    }
  }

  private final EvidenceTable table;
  private final long revision;
  private final int formatVersion;
  private final int featureLevel;
  private final long wallClockMillis;
  private final Long2ObjectOpenHashMap<PendingRow> rowsByHash;
  private final ArrayList<PendingRow> rows;
  private final LongArrayList group = new LongArrayList();
  // A key that only stages change is not in rows. Its row is computed from them at each use.
  private final List<AppliedStage> stages = new ArrayList<>();
  private final LongList stagedWrittenHashes = new LongArrayList();
  private final BitSet stagedOverwrittenIndexes = new BitSet();

  EntryRows(
      EvidenceTable table, long revision, RootEntry entry, int featureLevel, int expectedCount) {
    this.table = table;
    this.revision = revision;
    this.featureLevel = featureLevel;
    formatVersion = entry.getFormatVersion();
    wallClockMillis = entry.getWallClockMs();
    rowsByHash = new Long2ObjectOpenHashMap<>(expectedCount);
    rows = new ArrayList<>(expectedCount);
    LongList expiredHashes =
        LongArrayList.toList(entry.getExpiriesList().stream().mapToLong(Expiry::getKeyHash));
    rowsByHash.ensureCapacity(expiredHashes.size());
    for (int index = 0; index < expiredHashes.size(); index++) {
      prefetchGroup(expiredHashes, index);
      applyExpiry(entry.getExpiries(index));
    }
    if (entry.hasRolloutStep()) {
      applyRolloutStep(entry.getRolloutStep());
    }
  }

  PendingRow getRow(long hash) {
    PendingRow pending = rowsByHash.get(hash);
    if (pending == null) {
      pending = createRow(hash);
      rowsByHash.put(hash, pending);
      rows.add(pending);
    }
    return pending;
  }

  /** Like {@link #getRow}, but retains no row. The caller must not change the result. */
  PendingRow readRow(long hash) {
    PendingRow pending = rowsByHash.get(hash);
    return pending != null ? pending : createRow(hash);
  }

  private PendingRow createRow(long hash) {
    PendingRow pending = new PendingRow(hash, table);
    for (int index = 0; index < stages.size(); index++) {
      stages.get(index).applyChanges(pending);
    }
    return pending;
  }

  /** Applies a stage. {@code applier} may get one change repeatedly, for new rows of its key. */
  void addStage(StagedChangeList changes, StagedChangeApplier applier) {
    AppliedStage stage = new AppliedStage(changes, applier);
    rows.forEach(stage::applyChanges);
    stages.add(stage);
  }

  /** Call before reading the row of each of {@code hashes} in turn. */
  void prefetchGroup(LongList hashes, int index) {
    prefetchGroup(table, hashes, index);
  }

  static void prefetchGroup(EvidenceTable table, LongList hashes, int index) {
    if (index % PREFETCH_GROUP_SIZE == 0) {
      table.prefetchRecords(
          hashes.subList(index, Math.min(hashes.size(), index + PREFETCH_GROUP_SIZE)));
    }
  }

  /** Reads the published rows of {@code changes}. Apart, each would cost its own cache misses. */
  void loadRows(List<FlatChange> changes) {
    rowsByHash.ensureCapacity(changes.size());
    for (int start = 0; start < changes.size(); start += PREFETCH_GROUP_SIZE) {
      group.clear();
      for (int index = start;
          index < Math.min(changes.size(), start + PREFETCH_GROUP_SIZE);
          index++) {
        group.add(changes.get(index).hash());
      }
      table.prefetchRecords(group);
      group.forEach(this::getRow);
    }
  }

  private void applyExpiry(Expiry expiry) {
    PendingRow pending = getRow(expiry.getKeyHash());
    RootRecord row = pending.getPublishedRow();
    if (row != null && row.writtenRevision() == expiry.getWrittenRevision()) {
      pending.row = createTombstone(row.key());
    }
  }

  private void applyRolloutStep(RolloutStep step) {
    RootRecord row = table.findFunctionRecord(step.getFunction());
    if (row != null && row.writtenRevision() == step.getWrittenRevision()) {
      getRow(KeyHash.of(KeyHash.FUNCTION, step.getFunction())).row =
          new FunctionRows(row.key(), row, revision).applyStep(step.getRollout());
    }
  }

  private RootRecord createTombstone(ByteString key) {
    return new RootRecord(key, revision, revision, true, ByteString.EMPTY);
  }

  /** Returns the key's row after {@code change}, or null if it stays as it is. */
  @Nullable RootRecord computeRow(FlatChange change, PendingRow pending) {
    RootRecord previous = pending.getLatestRow();
    ByteString key = change.key();
    return switch (change.kind()) {
      case PUT -> computePut(change, pending, previous);
      case DELETE_EVIDENCE ->
          previous == null || previous.isDeleted() ? null : createTombstone(key);
      case DELETE_FACT -> createTombstone(key);
      case REDEFINE_FACT ->
          new RootRecord(
              key,
              revision,
              revision,
              false,
              change.decodeMessage().getRedefineFact().toByteString(),
              revision,
              findDeletedRevision(pending),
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
        int version = change.decodeMessage().getSetFunctionVersion().getVersion();
        yield formatVersion < 3 && version == EvidenceTable.getFunctionVersion(previous)
            ? null
            : new FunctionRows(key, previous, revision).setVersion(version);
      }
      case CHANGE_ROLLOUT ->
          new FunctionRows(key, previous, revision)
              .changeRollout(change.decodeMessage().getChangeRollout());
      case SET_HOLD_POLICY, CHANGE_NOT_SET -> null;
    };
  }

  private RootRecord computePut(FlatChange put, PendingRow pending, @Nullable RootRecord previous) {
    long deadline = DeadlineTable.computeDeadline(table.getClockMillis(), put.ttlMillis());
    RootRecord published = pending.row == null ? previous : pending.getPublishedRow();
    long version = revision;
    long valueVersion = revision;
    if (formatVersion > 0
        && !pending.isConditional
        && published != null
        && published.hasValue(put.value())) {
      version = published.version();
      valueVersion = published.valueVersion();
    } else if (previous != null && previous.hasValue(put.value())) {
      valueVersion = previous.valueVersion();
    }
    return new RootRecord(
        put.key(), version, valueVersion, false, put.value(), revision, 0, deadline);
  }

  /** Returns the fact's last delete, which its shard may not have seen yet, or 0. */
  private long findDeletedRevision(PendingRow pending) {
    RootRecord previous =
        featureLevel >= OWN_DELETE_FEATURE_LEVEL
            ? pending.getLatestRow()
            : pending.getPublishedRow();
    if (previous == null || formatVersion < 3) {
      return 0;
    }
    return previous.isDeleted() ? previous.valueVersion() : previous.deletedRevision();
  }

  /** Call after {@link #publishRows}. */
  void collectOverwrittenIndexes(BitSet output) {
    output.or(stagedOverwrittenIndexes);
    rows.forEach(pending -> pending.collectOverwrittenIndexes(output));
  }

  /** Call after {@link #publishRows}. */
  long[] collectWrittenHashes() {
    LongList hashes = new LongArrayList(rows.size() + stagedWrittenHashes.size());
    hashes.addAll(stagedWrittenHashes);
    for (PendingRow pending : rows) {
      if (pending.isWritten) {
        hashes.add(pending.hash);
      }
    }
    return hashes.toLongArray();
  }

  /** Puts the rows into the table, and returns the keys that have a new version. */
  long[] publishRows() {
    LongList changedHashes = new LongArrayList(rows.size());
    for (int start = 0; start < rows.size(); start += PREFETCH_GROUP_SIZE) {
      List<PendingRow> groupRows =
          rows.subList(start, Math.min(rows.size(), start + PREFETCH_GROUP_SIZE));
      if (rows.size() > MAX_CACHED_ROW_COUNT) {
        group.clear();
        groupRows.forEach(pending -> group.add(pending.hash));
        table.prefetchRecords(group);
      }
      for (PendingRow pending : groupRows) {
        if (pending.row != null) {
          publishRow(pending.hash, addChangeTimes(pending, pending.row), changedHashes);
        }
      }
    }
    for (int index = 0; index < stages.size(); index++) {
      publishStagedRows(stages.get(index).changes(), stages.subList(0, index), changedHashes);
    }
    return changedHashes.toLongArray();
  }

  /** The table no longer has the parts, so each becomes garbage once its rows are published. */
  private void publishStagedRows(
      StagedChangeList changes, List<AppliedStage> earlierStages, LongList changedHashes) {
    for (int index = 0; index < changes.size(); index++) {
      prefetchGroup(changes.getHashes(), index);
      long hash = changes.getHashes().getLong(index);
      if (changes.findFirstIndex(hash) == index
          && !rowsByHash.containsKey(hash)
          && earlierStages.stream()
              .allMatch(
                  stage -> stage.changes().findFirstIndex(hash) == StagedChangeList.NO_INDEX)) {
        PendingRow pending = createRow(hash);
        pending.collectOverwrittenIndexes(stagedOverwrittenIndexes);
        stagedWrittenHashes.add(hash);
        if (pending.row != null) {
          publishRow(hash, addChangeTimes(pending, pending.row), changedHashes);
        }
      }
      changes.releaseChangesBefore(index + 1);
    }
  }

  private void publishRow(long hash, RootRecord row, LongList changedHashes) {
    if (row.version() != revision) {
      table.putUnchanged(hash, row);
      return;
    }
    if (KeyHash.getKind(hash) == KeyHash.FUNCTION) {
      changedHashes.addAll(FunctionRows.collectChangedEntries(table.getDeployment(hash), row));
    } else {
      changedHashes.add(hash);
    }
    table.put(hash, row);
  }

  /** Most evidence records are written once, so their first version has no times. */
  private RootRecord addChangeTimes(PendingRow pending, RootRecord row) {
    RootRecord published = pending.getPublishedRow();
    if (wallClockMillis <= 0
        || (published == null
            && (KeyHash.getKind(pending.hash) == KeyHash.EVIDENCE || row.version() == 0))) {
      return row;
    }
    return row.withChangeTimes(
        published != null && published.version() == row.version()
            ? published.changeTimes()
            : ChangeTimes.recordChange(
                published, wallClockMillis - computeOverdueMillis(published)));
  }

  /** A record has been outdated since its deadline, however late its expiry or next put applies. */
  private long computeOverdueMillis(@Nullable RootRecord row) {
    return featureLevel < DEADLINE_AGE_FEATURE_LEVEL || row == null || row.deadlineMillis() == 0
        ? 0
        : Math.max(0, table.getClockMillis() - row.deadlineMillis());
  }
}
