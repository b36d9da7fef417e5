package dev.factd.core.root;

import com.google.common.primitives.Longs;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies stable root entries, identically on every node. Runs on the node loop. */
final class RootState {
  /** See {@code RootEntry.format_version}. */
  static final int FORMAT_VERSION = 4;

  /**
   * The effects of one entry.
   *
   * @param changedHashes the keys that have a new version
   * @param writtenHashes the keys that the entry's applied writes name, apart from retries
   * @param responses parallel to the entry's writes
   */
  @SuppressWarnings("ArrayRecordComponent") // The arrays are shared, and never modified.
  record Applied(long[] changedHashes, long[] writtenHashes, List<WriteResponse> responses) {}

  final EvidenceTable table;
  final Map<String, Integer> holdPolicies = new TreeMap<>();
  WriteHistory history = new WriteHistory(0);
  ClusterLayout layout = ClusterLayout.getDefaultInstance();

  /**
   * The last {@code stable_revision} in the log, or 0 if no entry since the last epoch has one. A
   * recovery may commit later entries of a deposed leader, whose revisions other writes have had.
   */
  long confirmedRevision;

  /** Any thread may read it. It has a revision before {@link #table} shows a part of that. */
  volatile TermHistory termHistory = TermHistory.createWithoutTerms(0, 0);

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
    return applyEntry(revision, DecodedEntry.of(entry));
  }

  Applied applyEntry(long revision, DecodedEntry decoded) {
    RootEntry entry = decoded.header();
    PlainPuts puts = PlainPuts.scanEntry(table, revision, decoded);
    Applied applied =
        puts == null
            ? applyWrites(revision, decoded)
            : applyEvidenceWrites(revision, decoded, puts);
    boolean hadOwnership = layout.getFeatureLevel() >= PrefixOwnership.FEATURE_LEVEL;
    if (isLayoutChange(entry)) {
      layout = entry.getLayout();
    }
    SystemRecordIndex index = table.getSystemRecords();
    // The raise of the level stands for all earlier claims.
    if (layout.getFeatureLevel() >= PrefixOwnership.FEATURE_LEVEL
        && (hadOwnership ? index.hasNewOwner(revision) : index.hasOwner())) {
      table.setClaimRevision(revision);
    }
    confirmedRevision = Math.max(confirmedRevision, entry.getStableRevision());
    table.dropTombstones(entry.getDropTombstonesThrough());
    table.setRevision(revision);
    return applied;
  }

  private Applied applyWrites(long revision, DecodedEntry decoded) {
    RootEntry entry = decoded.header();
    List<LoggedWrite> writes = decoded.writes().stream().map(FlatWrite::toMessage).toList();
    List<FlatChange> changes = new ArrayList<>(writes.size());
    int[] endIndexes = new int[writes.size()];
    for (int index = 0; index < endIndexes.length; index++) {
      FlatChange.decodeChanges(writes.get(index), changes);
      endIndexes[index] = changes.size();
    }
    if (entry.getFormatVersion() == 0) {
      changes.replaceAll(FlatChange::withFormatOneHash);
    }
    checkIsKnown(revision, entry, changes);
    EntryRows rows = startRevision(revision, entry, changes.size());
    rows.loadRows(changes);
    WriteApplier applier = new WriteApplier(this, revision, decoded, rows);
    for (int index = 0; index < endIndexes.length; index++) {
      applier.applyNextWrite(
          writes.get(index),
          changes.subList(index == 0 ? 0 : endIndexes[index - 1], endIndexes[index]));
    }
    long[] changedHashes = rows.publishRows();
    return new Applied(changedHashes, rows.collectWrittenHashes(), applier.finishWrites());
  }

  /** Like {@link #applyWrites}, but decodes only the writes that {@code puts} cannot publish. */
  private Applied applyEvidenceWrites(long revision, DecodedEntry decoded, PlainPuts puts) {
    EntryRows rows = startRevision(revision, decoded.header(), 0);
    WriteApplier applier = new WriteApplier(this, revision, decoded, rows);
    for (int index = 0; index < decoded.writes().size(); index++) {
      if (!applier.tryApplyNextWrite(puts)) {
        List<FlatChange> changes = new ArrayList<>();
        LoggedWrite write = decoded.writes().get(index).toMessage();
        FlatChange.decodeChanges(write, changes);
        rows.loadRows(changes);
        applier.applyNextWrite(write, changes);
      }
    }
    puts.flushRows();
    long[] plainHashes = puts.publishedHashes.toLongArray();
    long[] changedHashes = Longs.concat(plainHashes, rows.publishRows());
    return new Applied(
        changedHashes,
        Longs.concat(plainHashes, rows.collectWrittenHashes()),
        applier.finishWrites());
  }

  private EntryRows startRevision(long revision, RootEntry entry, int expectedRowCount) {
    termHistory = termHistory.withRevision(revision, entry.getTermId());
    table.setClockMillis(entry.getClockMs());
    if (layout.getFeatureLevel() >= LastWrites.FEATURE_LEVEL) {
      history.enableLastWrites(revision);
    }
    return new EntryRows(table, revision, entry, layout.getFeatureLevel(), expectedRowCount);
  }

  /** A node that skipped a change would answer VALID for the facts that the change makes stale. */
  private static void checkIsKnown(long revision, RootEntry entry, List<FlatChange> changes) {
    boolean isKnown = entry.getFormatVersion() <= FORMAT_VERSION;
    for (FlatChange change : changes) {
      isKnown &= change.kind() != Change.ChangeCase.CHANGE_NOT_SET;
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
}
