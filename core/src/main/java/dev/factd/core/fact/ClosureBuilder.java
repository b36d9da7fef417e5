package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import java.util.Arrays;

/** Merges closures. Where versions of a key disagree, the oldest counts. One thread reuses it. */
public final class ClosureBuilder {
  // Up to this size, insertion keeps the entries sorted and distinct.
  private static final int INSERTION_LIMIT = 160;

  private final ByteWriter writer = new ByteWriter();
  private final LongRBTreeSet segmentIds = new LongRBTreeSet();
  private long[] hashes = new long[INSERTION_LIMIT];
  private long[] versions = new long[INSERTION_LIMIT];
  private int count;
  private boolean isSorted = true;

  public void addEntry(long hash, long version) {
    addEncodedEntry(hash, Closure.encodeVersion(version, false));
  }

  public void addEvidence(InputRef input) {
    addEncodedEntry(input.getHash(), Closure.encodeVersion(input.getVersion(), input.isAbsent()));
  }

  void addEncodedEntry(long hash, long version) {
    if (count >= INSERTION_LIMIT) {
      hashes = LongArrays.grow(hashes, count + 1);
      versions = LongArrays.grow(versions, count + 1);
      hashes[count] = hash;
      versions[count++] = version;
      isSorted = false;
      return;
    }
    // The first closure that is added arrives in order.
    int index =
        count == 0 || hashes[count - 1] < hash
            ? ~count
            : Arrays.binarySearch(hashes, 0, count, hash);
    if (index >= 0) {
      versions[index] = Math.min(versions[index], version);
      return;
    }
    index = ~index;
    System.arraycopy(hashes, index, hashes, index + 1, count - index);
    System.arraycopy(versions, index, versions, index + 1, count++ - index);
    hashes[index] = hash;
    versions[index] = version;
  }

  public void addSegment(long segmentId) {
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

  /** Returns the number of distinct entries and segments. */
  public int getSize() {
    sortEntries();
    return count + segmentIds.size();
  }

  /** Returns the number of distinct entries and segments that every check of the closure reads. */
  public int countEvidenceAndSegments() {
    sortEntries();
    int total = segmentIds.size();
    for (int index = 0; index < count; index++) {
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
  public Closure expandClosure(FactRecord record) {
    record.addClosureTo(this);
    return takeClosure();
  }

  /** Returns the encoding, and empties the builder. */
  public byte[] takeBytes() {
    sortEntries();
    writer.writeVarint(count).writeVarint(segmentIds.size());
    for (int index = 0; index < count; index++) {
      writer.writeLong(hashes[index]);
    }
    if (!segmentIds.isEmpty()) {
      segmentIds.forEach(writer::writeLong);
      segmentIds.clear();
    }
    for (int index = 0; index < count; index++) {
      writer.writeVarint(versions[index]);
    }
    count = 0;
    return writer.takeBytes();
  }

  private void sortEntries() {
    if (isSorted) {
      return;
    }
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
}
