package dev.factd.core.fact;

import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.WorkCounter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Merges closures. Where versions of a key disagree, the oldest counts. One thread reuses it. */
public final class ClosureBuilder implements ClosureView {
  // Up to this size, insertion keeps the entries sorted and distinct.
  private static final int INSERTION_LIMIT = 160;
  private static final int COUNTING_LIMIT = 16;

  private final ByteWriter writer = new ByteWriter();
  private final LongArrayList segmentIds = new LongArrayList();
  private long[] hashes = new long[INSERTION_LIMIT];
  private long[] versions = new long[INSERTION_LIMIT];
  private int count;
  // The index after the last inserted entry.
  private int nextIndex = 1;
  private boolean isSorted = true;
  private boolean areSegmentsSorted = true;

  public void addEntry(long hash, long version) {
    addEncodedEntry(hash, Closure.encodeVersion(version, false));
  }

  public void addAbsentEntry(long hash, long version) {
    addEncodedEntry(hash, Closure.encodeVersion(version, true));
  }

  public void addEvidence(InputRef input) {
    addEncodedEntry(input.getHash(), Closure.encodeVersion(input.getVersion(), input.isAbsent()));
  }

  void addEncodedEntry(long hash, long version) {
    if (count >= INSERTION_LIMIT) {
      appendUnsorted(hash, version);
      return;
    }
    int index = findInsertionIndex(hash);
    nextIndex = index + 1;
    if (index < count && hashes[index] == hash) {
      versions[index] = Math.min(versions[index], version);
      return;
    }
    System.arraycopy(hashes, index, hashes, index + 1, count - index);
    System.arraycopy(versions, index, versions, index + 1, count++ - index);
    hashes[index] = hash;
    versions[index] = version;
  }

  private int findInsertionIndex(long hash) {
    int index = 0;
    if (count <= COUNTING_LIMIT) {
      // Counts without a branch on the hashes, which no predictor could follow.
      for (int other = 0; other < count; other++) {
        index += hashes[other] < hash ? 1 : 0;
      }
      return index;
    }
    // The entries of a closure arrive in order, so its merge passes the array once.
    index = nextIndex <= count && hashes[nextIndex - 1] < hash ? nextIndex : 0;
    while (index < count && hashes[index] < hash) {
      index++;
    }
    return index;
  }

  private void appendUnsorted(long hash, long version) {
    hashes = LongArrays.grow(hashes, count + 1);
    versions = LongArrays.grow(versions, count + 1);
    hashes[count] = hash;
    versions[count++] = version;
    isSorted = false;
  }

  public void addSegment(long segmentId) {
    areSegmentsSorted = segmentIds.isEmpty();
    segmentIds.add(segmentId);
  }

  public void addClosure(Closure closure) {
    ByteReader reader = closure.readVersions();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      addEncodedEntry(closure.getHash(index), reader.readVarint());
    }
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      addSegment(closure.getSegmentId(index));
    }
  }

  /** Adds the closure that is encoded at {@code offset}, and returns the offset after it. */
  int addEncoding(byte[] bytes, int offset) {
    ByteReader reader = new ByteReader(bytes, offset);
    int entryCount = reader.readInt();
    int segmentCount = reader.readInt();
    int hashesOffset = reader.skip(entryCount * Long.BYTES);
    for (int index = 0; index < segmentCount; index++) {
      addSegment(reader.readLong());
    }
    for (int index = 0; index < entryCount; index++) {
      long hash = ByteReader.readLongAt(bytes, hashesOffset + index * Long.BYTES);
      addEncodedEntry(hash, reader.readVarint());
    }
    return reader.getPosition();
  }

  @Override
  public int getEntryCount() {
    sortEntries();
    return count;
  }

  @Override
  public int getSegmentCount() {
    sortSegments();
    return segmentIds.size();
  }

  /** Call {@link #getEntryCount} after the last addition. */
  long getHash(int index) {
    return hashes[index];
  }

  long getEncodedVersion(int index) {
    return versions[index];
  }

  @Override
  public long getSegmentId(int index) {
    sortSegments();
    return segmentIds.getLong(index);
  }

  @Override
  public int findEntry(long hash) {
    return Arrays.binarySearch(hashes, 0, getEntryCount(), hash);
  }

  @Override
  public long findChangedEntry(EvidenceTable evidence) {
    for (int index = 0; index < Math.min(getEntryCount(), 64); index++) {
      evidence.prefetchVersion(hashes[index]);
    }
    for (int index = 0; index < count; index++) {
      if (evidence.getVersion(hashes[index]) > Closure.decodeVersion(versions[index])) {
        return hashes[index];
      }
    }
    return 0;
  }

  /** Returns the number of distinct entries and segments. */
  public int getSize() {
    return getEntryCount() + getSegmentCount();
  }

  /** Returns the number of distinct entries and segments that every check of the closure reads. */
  public int countEvidenceAndSegments() {
    int total = getSegmentCount();
    for (int index = 0; index < getEntryCount(); index++) {
      total += KeyHash.getKind(hashes[index]) == KeyHash.EVIDENCE ? 1 : 0;
    }
    return total;
  }

  public void clear() {
    count = 0;
    isSorted = true;
    segmentIds.clear();
  }

  /** Returns the closure, and empties the builder. */
  public Closure takeClosure() {
    return new Closure(takeBytes(), 0);
  }

  /** Returns the record's whole closure. The builder must be empty. */
  public Closure expandClosure(RecordView record) {
    record.addClosureTo(this);
    return takeClosure();
  }

  /** Returns the encoding, and empties the builder. */
  public byte[] takeBytes() {
    drainTo(writer);
    return writer.takeBytes();
  }

  /** Drops the entries at whose indexes {@code isRemoved} is set. */
  void removeEntries(boolean[] isRemoved) {
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      hashes[keptCount] = hashes[index];
      versions[keptCount] = versions[index];
      keptCount += isRemoved[index] ? 0 : 1;
    }
    count = keptCount;
  }

  /** Appends the encoding to {@code output}, and empties the builder. */
  void drainTo(ByteWriter output) {
    output.writeVarint(getEntryCount()).writeVarint(getSegmentCount());
    for (int index = 0; index < count; index++) {
      output.writeLong(hashes[index]);
    }
    for (int index = 0; index < segmentIds.size(); index++) {
      output.writeLong(segmentIds.getLong(index));
    }
    for (int index = 0; index < count; index++) {
      output.writeVarint(versions[index]);
    }
    clear();
  }

  private void sortEntries() {
    if (isSorted) {
      return;
    }
    WorkCounter.addSteps((long) count * (Integer.SIZE - Integer.numberOfLeadingZeros(count)));
    LongArrays.quickSort(hashes, versions, 0, count);
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      if (distinctCount == 0 || hashes[index] != hashes[distinctCount - 1]) {
        hashes[distinctCount] = hashes[index];
        versions[distinctCount++] = versions[index];
      }
    }
    count = distinctCount;
    isSorted = true;
  }

  private void sortSegments() {
    if (!areSegmentsSorted) {
      long[] distinctIds = segmentIds.longStream().sorted().distinct().toArray();
      segmentIds.setElements(0, distinctIds);
      segmentIds.size(distinctIds.length);
      areSegmentsSorted = true;
    }
  }
}
