package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.WorkCounter;
import java.util.Arrays;

/**
 * An encoded set of key hashes with the versions that were read, and of references to shared
 * segments, which are closures too. The encoding is: entry count, segment count, the sorted hashes,
 * the segment ids, then the versions.
 */
public final class Closure implements ClosureView {
  /** No key ever has a later version, so an entry with this one stays current. */
  public static final long MAX_VERSION = 1L << 61;

  public static final Closure EMPTY = new Closure(new byte[] {0, 0}, 0);

  private byte[] bytes;
  private int offset;
  private int entryCount;
  private int segmentCount;
  private int hashesOffset;

  public Closure(byte[] bytes, int offset) {
    this.bytes = bytes;
    wrap(bytes, offset);
  }

  /** Moves the closure of a {@link RecordBuffer}. No other instance ever changes. */
  Closure wrap(byte[] newBytes, int newOffset) {
    ByteReader reader = new ByteReader(newBytes, newOffset);
    bytes = newBytes;
    offset = newOffset;
    entryCount = reader.readInt();
    segmentCount = reader.readInt();
    hashesOffset = reader.getPosition();
    return this;
  }

  /** An empty {@code encoding} is the empty closure. */
  public static Closure of(ByteString encoding) {
    return encoding.isEmpty() ? EMPTY : new Closure(encoding.toByteArray(), 0);
  }

  public ByteString toByteString() {
    ByteReader reader = readVersions();
    for (int index = 0; index < entryCount; index++) {
      reader.readVarint();
    }
    return isEmpty()
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(bytes, offset, reader.getPosition() - offset);
  }

  public boolean isEmpty() {
    return entryCount + segmentCount == 0;
  }

  @Override
  public int getEntryCount() {
    return entryCount;
  }

  @Override
  public int getSegmentCount() {
    return segmentCount;
  }

  /** Indexes from {@link #getEntryCount} on return the segment ids. */
  public long getHash(int index) {
    WorkCounter.addSteps(1);
    return ByteReader.readLongAt(bytes, hashesOffset + index * Long.BYTES);
  }

  @Override
  public long getSegmentId(int index) {
    return getHash(entryCount + index);
  }

  /**
   * Returns a reader of one varint for each entry, for {@link #decodeVersion} and {@link
   * #isAbsent}.
   */
  public ByteReader readVersions() {
    return new ByteReader(bytes, hashesOffset + (entryCount + segmentCount) * Long.BYTES);
  }

  /** An absent record has the version of its tombstone, or of the last dropped ones. */
  static long encodeVersion(long version, boolean isAbsent) {
    return version << 1 | (isAbsent ? 1 : 0);
  }

  public static long decodeVersion(long encodedVersion) {
    return encodedVersion >>> 1;
  }

  public static boolean isAbsent(long encodedVersion) {
    return (encodedVersion & 1) != 0;
  }

  @Override
  public int findEntry(long hash) {
    int low = 0;
    int high = entryCount - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long stored = getHash(middle);
      if (stored == hash) {
        return middle;
      } else if (stored < hash) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  /** Starts to load what a check of the first entries reads into the cache. */
  void prefetchVersions(EvidenceTable evidence, long currentRevision) {
    for (int index = 0; index < Math.min(entryCount, 64); index++) {
      long hash = getHash(index);
      if (evidence.mayHaveChangedAfter(hash, currentRevision)
          && KeyHash.getKind(hash) == KeyHash.EVIDENCE) {
        evidence.prefetchVersion(hash);
      }
    }
  }

  /** Whether both have the same entries and segments, whatever their versions. */
  public boolean hasSameHashes(Closure other) {
    int end = hashesOffset + (entryCount + segmentCount) * Long.BYTES;
    int otherEnd = other.hashesOffset + (other.entryCount + other.segmentCount) * Long.BYTES;
    return Arrays.equals(bytes, hashesOffset, end, other.bytes, other.hashesOffset, otherEnd);
  }

  @Override
  public long findChangedEntry(EvidenceTable evidence) {
    prefetchVersions(evidence, 0);
    return findChangedEntry(evidence, true, 0);
  }

  /**
   * Skips the entries of facts and functions unless {@code checksDefinitions}. Every entry was
   * current at {@code currentRevision}, which is 0 if none is known.
   */
  long findChangedEntry(EvidenceTable evidence, boolean checksDefinitions, long currentRevision) {
    ByteReader versions = readVersions();
    for (int index = 0; index < entryCount; index++) {
      long hash = getHash(index);
      long version = decodeVersion(versions.readVarint());
      // The rare conditions come first, since the kinds of the entries are unpredictable.
      boolean needsCheck =
          (evidence.mayHaveChangedAfter(hash, currentRevision)
                  && KeyHash.getKind(hash) == KeyHash.EVIDENCE)
              || (checksDefinitions && KeyHash.getKind(hash) != KeyHash.EVIDENCE);
      if (needsCheck && evidence.getVersion(hash) > version) {
        return hash;
      }
    }
    return 0;
  }

  /** Whether there is an entry for {@code hash}, and the table has a newer version. */
  public boolean hasChangedEntry(long hash, EvidenceTable evidence) {
    int index = findEntry(hash);
    ByteReader versions = readVersions();
    for (int skipped = 0; skipped < index; skipped++) {
      versions.readVarint();
    }
    return index >= 0 && evidence.getVersion(hash) > decodeVersion(versions.readVarint());
  }
}
