package dev.factd.core.root;

import dev.factd.consensus.StateMachine;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.RecordTable;
import dev.factd.core.wire.FeedEntry;
import dev.factd.core.wire.RootSnapshotHeader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** The stable root state, and the committed entries after it that are not yet stable. */
final class RootSnapshot implements StateMachine.Snapshot {
  /** A decoded snapshot. */
  record Contents(
      RootSnapshotHeader header,
      WriteHistory history,
      EvidenceRows rows,
      List<FeedEntry> unstableEntries) {
    void replaceState(RootState state) {
      state.table.factDeletes.skipThrough(header.getRevision());
      state.table.getTimes().loadHeader(header);
      state.table.dropTombstones(header.getDroppedThrough());
      state.table.replaceRows(rows);
      // After the rows, so that a reader of the old rows has recorded the old epoch.
      state.table.setRecoveryEpoch(header.getRecoveryEpoch());
      state.table.setRestoreRevision(header.getLayout().getRestoreRevision());
      state.table.setClaimRevision(header.getClaimRevision());
      long epoch = Math.max(header.getRecoveryEpoch(), header.getLayout().getRestoreRevision());
      state.termHistory =
          header.getTermsCount() == 0
              ? TermHistory.createWithoutTerms(epoch, header.getRevision())
              : new TermHistory(epoch, header.getRevision(), header.getTermsList());
      // A recovery may have lost the entry that dropped later tombstones.
      state.table.setDroppedThrough(header.getDroppedThrough());
      state.table.setRevision(header.getRevision());
      state.table.setClockMillis(header.getClockMs());
      state.confirmedRevision = header.getConfirmedRevision();
      state.history = history;
      state.layout = header.getLayout();
      state.holdPolicies.clear();
      state.holdPolicies.putAll(header.getHoldPoliciesMap());
    }
  }

  private final RootSnapshotHeader header;
  private final WriteHistory history;
  private final List<RecordTable.Snapshot> tables;
  private final List<FeedEntry> unstableEntries;

  RootSnapshot(RootState state, List<FeedEntry> unstableEntries) {
    this.header =
        RootSnapshotHeader.newBuilder()
            .setRevision(state.table.getRevision())
            .setDroppedThrough(state.table.getDroppedThrough())
            .setRecoveryEpoch(state.table.getRecoveryEpoch())
            .setClaimRevision(state.table.getClaimRevision())
            .setClockMs(state.table.getClockMillis())
            .setWallClockMs(state.table.getTimes().getWallClockMillis())
            .addAllClockSteps(state.table.getTimes().getSteps())
            .setConfirmedRevision(state.confirmedRevision)
            .addAllTerms(state.termHistory.terms())
            .setHasStampedRows(true)
            .setLayout(state.layout)
            .putAllHoldPolicies(state.holdPolicies)
            .build();
    this.history = state.history.copyForSnapshot();
    this.tables =
        IntStream.range(0, EvidenceRows.KIND_COUNT)
            .mapToObj(state.table.getRows()::getRecords)
            .map(table -> table.captureSnapshot(state.table.getSnapshotBudget()))
            .toList();
    this.unstableEntries = unstableEntries;
  }

  @Override
  public void writeTo(OutputStream stream) throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    header.writeDelimitedTo(output);
    history.writeTo(output);
    for (RecordTable.Snapshot table : tables) {
      output.writeInt(table.getRecordCount());
    }
    for (RecordTable.Snapshot table : tables) {
      table.writeTo(output);
    }
    output.writeInt(unstableEntries.size());
    for (FeedEntry entry : unstableEntries) {
      entry.writeDelimitedTo(output);
    }
  }

  @Override
  public long getRetainedBytes() {
    return tables.stream().mapToLong(table -> table.getRetainedSize().heapBytes()).sum();
  }

  @Override
  public long getRetainedOffHeapBytes() {
    return tables.stream().mapToLong(table -> table.getRetainedSize().offHeapBytes()).sum();
  }

  @Override
  public void close() {
    tables.forEach(RecordTable.Snapshot::close);
  }

  static Contents read(InputStream stream) throws IOException {
    return read(stream, _ -> true, Runnable::run);
  }

  /** Decodes every row, and keeps only the hashes of deleted evidence. */
  static RootBackup.Summary readSummary(InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    RootSnapshotHeader header = readHeader(input);
    WriteHistory.skipEncoding(input);
    int[] rowCounts = readRowCounts(input);
    // A row may repeat.
    LongSet deletedHashes = new LongOpenHashSet();
    for (int kind = 0; kind < EvidenceRows.KIND_COUNT; kind++) {
      RecordTable.readRecords(
          input,
          (hash, bytes) -> {
            RootRecord record =
                header.getHasStampedRows()
                    ? RootRecord.decode(bytes)
                    : RootRecord.decodeUnstamped(bytes);
            if (KeyHash.getKind(hash) == KeyHash.EVIDENCE && record.isDeleted()) {
              deletedHashes.add(hash);
            }
          });
    }
    var _ = readUnstableEntries(input);
    return new RootBackup.Summary(header, rowCounts[KeyHash.EVIDENCE] - deletedHashes.size());
  }

  /**
   * The result has no rows and no history unless {@code needsRows} accepts the snapshot's revision.
   * {@code allocator} prepares the memory of the rows.
   */
  static Contents read(InputStream stream, LongPredicate needsRows, Executor allocator)
      throws IOException {
    DataInputStream input = new DataInputStream(stream);
    RootSnapshotHeader header = readHeader(input);
    boolean keepsRows = needsRows.test(header.getRevision());
    WriteHistory history =
        keepsRows ? WriteHistory.readFrom(input) : WriteHistory.skipEncoding(input);
    int[] rowCounts = readRowCounts(input);
    EvidenceRows rows =
        keepsRows ? new EvidenceRows(rowCounts, allocator) : new EvidenceRows(0, 0, 0);
    for (int kind = 0; kind < EvidenceRows.KIND_COUNT; kind++) {
      rows.records[kind].setAllocator(allocator);
      if (!keepsRows) {
        RecordTable.readRecords(input, (_, _, _) -> {});
      } else if (header.getHasStampedRows()) {
        RecordTable.readRecords(input, rows::loadRow);
      } else {
        RecordTable.readRecords(
            input, (hash, bytes) -> rows.put(hash, RootRecord.decodeUnstamped(bytes)));
      }
      rows.records[kind].setAllocator(null);
    }
    rows.sortTombstones();
    return new Contents(header, history, rows, readUnstableEntries(input));
  }

  private static RootSnapshotHeader readHeader(DataInputStream input) throws IOException {
    RootSnapshotHeader header =
        new MessageDecoder<>(RootSnapshotHeader.parser()).decodeDelimited(input);
    if (header == null) {
      throw new EOFException("the root snapshot is empty");
    }
    return header;
  }

  private static int[] readRowCounts(DataInputStream input) throws IOException {
    return new int[] {input.readInt(), input.readInt(), input.readInt()};
  }

  private static List<FeedEntry> readUnstableEntries(DataInputStream input) throws IOException {
    List<FeedEntry> unstableEntries = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      FeedEntry entry = FeedEntry.parseDelimitedFrom(input);
      if (entry == null) {
        throw new EOFException("the root snapshot lacks " + count + " unstable entries");
      }
      unstableEntries.add(entry);
    }
    return unstableEntries;
  }
}
