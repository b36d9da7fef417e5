package dev.factd.core.root;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.RecordTable;
import dev.factd.protocol.Change;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the most common writes of one entry without an object for each change, with the result
 * that {@link EntryRows} would have. Such a write only gives new values to {@link PlainRow plain
 * rows} that no other change of the entry names, so it commutes with the entry's other writes. See
 * journal/evidence-path.md.
 */
final class PlainPuts {
  /** Above this, the copies of a row cost more than its objects. */
  private static final int MAX_ROW_BYTES = 512;

  /** The cache misses of this many keys overlap. */
  private static final int PREFETCH_GROUP_SIZE = 64;

  /** The keys of the rows that were published. Each has a new version. */
  final LongArrayList publishedHashes;

  private final EvidenceTable table;
  private final long revision;
  private final long clockMillis;
  private final long wallClockMillis;

  // The LoggedWrite.changes of all writes. The next six arrays have an element for each change.
  private final byte[] changeBytes;
  private final long[] hashes;
  private final int[] keyOffsets;
  private final int[] keyLengths;
  private final int[] valueOffsets;
  private final int[] valueLengths;
  private final int[] ttlMillis;

  // By write, the index of its first change, and finally the number of changes.
  private final int[] firstChangeIndexes;
  private final BitSet deleteIndexes = new BitSet();
  private final LongSet repeatedHashes = new LongOpenHashSet(0);

  private final LongArrayList prefetchGroup = new LongArrayList();
  private int prefetchEndIndex;
  private final byte[] previousBytes;
  private final PlainRow previousRow = new PlainRow();
  // The rows that the table still lacks, in order, and the offset after each.
  private final ByteWriter rowWriter = new ByteWriter();
  private final LongArrayList rowHashes = new LongArrayList();
  private final IntArrayList rowEndOffsets = new IntArrayList();

  private PlainPuts(
      EvidenceTable table, long revision, DecodedEntry entry, int changeCount, int byteCount) {
    this.table = table;
    this.revision = revision;
    clockMillis = entry.header().getClockMs();
    wallClockMillis = entry.header().getWallClockMs();
    publishedHashes = new LongArrayList(changeCount);
    changeBytes = new byte[byteCount];
    hashes = new long[changeCount];
    keyOffsets = new int[changeCount];
    keyLengths = new int[changeCount];
    valueOffsets = new int[changeCount];
    valueLengths = new int[changeCount];
    ttlMillis = new int[changeCount];
    firstChangeIndexes = new int[entry.writes().size() + 1];
    previousBytes = new byte[MAX_ROW_BYTES];
  }

  /**
   * Returns null unless all changes of {@code entry} are unconditional and unstaged puts and
   * deletes of small evidence records without system keys. It changes nothing.
   */
  static @Nullable PlainPuts scanEntry(EvidenceTable table, long revision, DecodedEntry entry) {
    int changeCount = 0;
    int byteCount = 0;
    for (FlatWrite write : entry.writes()) {
      if (write.hasStage() || write.hasRequestChanges() || !write.getConditions().isEmpty()) {
        return null;
      }
      changeCount += write.getKeyHashCount();
      byteCount += write.getChangesSize();
    }
    if (entry.header().getFormatVersion() != RootState.FORMAT_VERSION
        || entry.header().getExpiriesCount() > 0
        || changeCount == 0
        || byteCount / changeCount > MAX_ROW_BYTES) {
      return null;
    }
    PlainPuts puts = new PlainPuts(table, revision, entry, changeCount, byteCount);
    return puts.scanWrites(entry.writes()) ? puts : null;
  }

  private boolean scanWrites(List<FlatWrite> writes) {
    LongSet seenHashes = new LongOpenHashSet(hashes.length);
    ByteReader reader = new ByteReader(changeBytes, 0);
    int changeIndex = 0;
    for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
      FlatWrite write = writes.get(writeIndex);
      write.copyChanges(changeBytes, reader.getPosition());
      int endOffset = reader.getPosition() + write.getChangesSize();
      for (int index = 0; index < write.getKeyHashCount(); index++) {
        long hash = write.getKeyHash(index);
        if (!seenHashes.add(hash)) {
          repeatedHashes.add(hash);
        }
        if (!scanChange(changeIndex++, hash, reader)) {
          return false;
        }
      }
      if (reader.getPosition() != endOffset) {
        return false;
      }
      firstChangeIndexes[writeIndex + 1] = changeIndex;
    }
    return true;
  }

  /** Reads what {@link FlatChange#encodeWrite} wrote. */
  private boolean scanChange(int index, long hash, ByteReader reader) {
    int kind = reader.readInt();
    hashes[index] = hash;
    keyLengths[index] = reader.readInt();
    keyOffsets[index] = reader.skip(keyLengths[index]);
    valueLengths[index] = reader.readInt();
    valueOffsets[index] = reader.skip(valueLengths[index]);
    ttlMillis[index] = reader.readInt();
    if (kind != Change.PUT_FIELD_NUMBER) {
      deleteIndexes.set(index);
    }
    return (kind == Change.PUT_FIELD_NUMBER || kind == Change.DELETE_EVIDENCE_FIELD_NUMBER)
        && KeyHash.getKind(hash) == KeyHash.EVIDENCE
        && !SystemRecordIndex.hasSystemPrefix(
            changeBytes, keyOffsets[index], keyOffsets[index] + keyLengths[index]);
  }

  /**
   * Takes all rows of a write, or returns false and changes nothing. The table has them after
   * {@link #flushRows} at the latest.
   */
  boolean tryPublishWrite(int writeIndex) {
    int firstIndex = firstChangeIndexes[writeIndex];
    int endIndex = firstChangeIndexes[writeIndex + 1];
    if (firstIndex >= prefetchEndIndex) {
      flushRows();
    }
    int rowCount = rowHashes.size();
    int byteCount = rowWriter.getLength();
    for (int index = firstIndex; index < endIndex; index++) {
      if (index >= prefetchEndIndex) {
        prefetchRecords(index);
      }
      if (!tryEncodeRow(index)) {
        rowHashes.size(rowCount);
        rowEndOffsets.size(rowCount);
        rowWriter.truncate(byteCount);
        return false;
      }
    }
    DeadlineTable deadlines = table.getRows().deadlines;
    for (int index = firstIndex; index < endIndex; index++) {
      deadlines.put(hashes[index], DeadlineTable.computeDeadline(clockMillis, ttlMillis[index]));
    }
    return true;
  }

  void flushRows() {
    table.putPlainRows(revision, rowHashes, rowWriter.getArray(), rowEndOffsets);
    publishedHashes.addAll(rowHashes);
    rowHashes.clear();
    rowEndOffsets.clear();
    rowWriter.truncate(0);
  }

  private void prefetchRecords(int firstIndex) {
    prefetchEndIndex = Math.min(hashes.length, firstIndex + PREFETCH_GROUP_SIZE);
    prefetchGroup.clear();
    prefetchGroup.addElements(0, hashes, firstIndex, prefetchEndIndex - firstIndex);
    table.prefetchRecords(prefetchGroup);
    DeadlineTable deadlines = table.getRows().deadlines;
    for (int index = firstIndex; index < prefetchEndIndex && !deadlines.isEmpty(); index++) {
      deadlines.prefetch(hashes[index]);
    }
  }

  private boolean hasOwner(int index) {
    SystemRecordIndex records = table.getSystemRecords();
    return records.hasOwner()
        && !records
            .listOwners(new String(changeBytes, keyOffsets[index], keyLengths[index], UTF_8))
            .isEmpty();
  }

  private boolean tryEncodeRow(int index) {
    if (deleteIndexes.get(index) || repeatedHashes.contains(hashes[index]) || hasOwner(index)) {
      return false;
    }
    RecordTable records = table.getRows().getRecords(KeyHash.EVIDENCE);
    int previousLength = records.read(hashes[index], previousBytes);
    ChangeTimes times = null;
    if (previousLength > 0) {
      if (previousLength > previousBytes.length
          || !previousRow.wrapRow(previousBytes, previousLength)
          || (previousRow.getDeadlineMillis() != 0 && previousRow.getDeadlineMillis() < clockMillis)
          || !previousRow.hasKey(changeBytes, keyOffsets[index], keyLengths[index])
          || previousRow.hasValue(changeBytes, valueOffsets[index], valueLengths[index])) {
        return false;
      }
      if (wallClockMillis > 0) {
        times =
            ChangeTimes.recordChange(
                previousRow.getVersion(), previousRow.getChangeTimes(), wallClockMillis);
      }
    }
    PlainRow.writeHeader(
        rowWriter,
        revision,
        DeadlineTable.computeDeadline(clockMillis, ttlMillis[index]),
        times,
        keyLengths[index]);
    rowWriter
        .writeRaw(changeBytes, keyOffsets[index], keyLengths[index])
        .writeRaw(changeBytes, valueOffsets[index], valueLengths[index]);
    rowHashes.add(hashes[index]);
    rowEndOffsets.add(rowWriter.getLength());
    return true;
  }
}
