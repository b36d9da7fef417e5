package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.NativeMemory;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * The inputs of one run in one array, with what its commit needs of them, but without their values.
 * One thread uses an instance. An input is encoded as:
 *
 * <ol>
 *   <li>its key as a name of the shard's {@link Dictionary}, its version and kind, and its hash;
 *   <li>the length of the rest, which is 0 unless the input has a closure, as a commit does;
 *   <li>the commit's depth, validated revision and listed closure, then the hash and version of
 *       each implied entry.
 * </ol>
 */
public final class InputList {
  private final ByteWriter writer;
  private Dictionary dictionary = Dictionary.EMPTY;
  private int count;
  private int maxDepth;

  public InputList() {
    this(0);
  }

  private InputList(int capacity) {
    writer = new ByteWriter(capacity);
  }

  /** Returns a list whose facts have no closures. */
  public static InputList of(List<InputRef> refs) {
    InputList list = new InputList();
    InputCursor cursor = new InputCursor();
    refs.forEach(ref -> list.addKey(cursor.moveTo(ref), ref.getVersion(), ref.isAbsent()));
    return list;
  }

  public int getCount() {
    return count;
  }

  public int getByteCount() {
    return writer.getLength();
  }

  /** Starts to load the first cache lines of the list. */
  public void prefetch() {
    byte[] bytes = writer.getArray();
    int last = writer.getLength() - 1;
    if (last >= 0) {
      NativeMemory.retainLoad(
          bytes[Math.min(64, last)]
              ^ bytes[Math.min(128, last)]
              ^ bytes[Math.min(192, last)]
              ^ bytes[Math.min(256, last)]);
    }
  }

  public void clear() {
    writer.clear();
    count = 0;
    maxDepth = 0;
  }

  /** Adds an evidence record, or a fact without its closure. */
  public void addKey(InputCursor input, long version, boolean isAbsent) {
    writeHeader(input, version, isAbsent).writeVarint(0);
  }

  /**
   * Adds an absent evidence record. {@code closure} has its entry, and the other keys that the read
   * depends on. None of them has a version above {@code newestRevision}.
   */
  public void addAbsentKey(InputCursor input, long version, Closure closure, long newestRevision) {
    int start = writeHeader(input, version, true).beginBytes();
    byte[] encoding = closure.toByteString().toByteArray();
    writer.writeVarint(0).writeVarint(newestRevision).writeRaw(encoding, 0, encoding.length);
    writer.endBytes(start);
  }

  /** Adds the fact {@code input}, of which {@code commit} is a current record. */
  public void addCommit(InputCursor input, RecordView commit) {
    maxDepth = Math.max(maxDepth, commit.getDepth());
    int start = writeHeader(input, commit.getVersion(), false).beginBytes();
    writer
        .writeVarint(commit.getDepth())
        .writeVarint(commit.getValidatedRevision())
        .writeRaw(commit.bytes, commit.closureOffset, commit.tokenOffset - commit.closureOffset);
    commit.findImpliedEntry(
        (hash, version) -> {
          writer.writeLong(hash).writeVarint(version);
          return false;
        });
    writer.endBytes(start);
  }

  private ByteWriter writeHeader(InputCursor input, long version, boolean isAbsent) {
    count++;
    includeWords(input.writeName(writer));
    return writer
        .writeVarint(InputCursor.packVersion(input.getKind(), version, isAbsent))
        .writeLong(input.getHash());
  }

  private void includeWords(Dictionary other) {
    if (other.getSize() > dictionary.getSize()) {
      dictionary = other;
    }
  }

  public void addAll(InputList other) {
    includeWords(other.dictionary);
    writer.writeRaw(other.writer.getArray(), 0, other.getByteCount());
    count += other.count;
    maxDepth = Math.max(maxDepth, other.maxDepth);
  }

  /** Copies the first {@code prefixCount} inputs. */
  public InputList copyPrefix(int prefixCount) {
    int byteCount = prefixCount == count ? getByteCount() : findOffsets()[prefixCount];
    InputList copy = new InputList(byteCount);
    copy.dictionary = dictionary;
    copy.writer.writeRaw(writer.getArray(), 0, byteCount);
    copy.count = prefixCount;
    copy.maxDepth = prefixCount == count ? maxDepth : copy.computeMaxDepth();
    return copy;
  }

  /** Copies the inputs at {@code indexes}, in that order. */
  public InputList select(IntList indexes) {
    int[] offsets = findOffsets();
    InputList copy = new InputList(getByteCount());
    copy.dictionary = dictionary;
    copy.count = indexes.size();
    indexes.forEach(
        index ->
            copy.writer.writeRaw(
                writer.getArray(), offsets[index], offsets[index + 1] - offsets[index]));
    copy.maxDepth = copy.computeMaxDepth();
    return copy;
  }

  /** Returns the offset of each input, and then the end. */
  private int[] findOffsets() {
    int[] offsets = new int[count + 1];
    Entry entry = new Entry();
    for (int index = 1; entry.advance(); index++) {
      offsets[index] = entry.end;
    }
    return offsets;
  }

  /** Adds the evidence, and the closures of the facts. */
  public void addClosuresTo(ClosureBuilder closure) {
    for (Entry entry = new Entry(); entry.advance(); ) {
      if (entry.hasCommit()) {
        addCommitClosure(entry.commitOffset, entry.end, closure);
      } else {
        boolean isAbsent = (entry.packedVersion & RecordView.ABSENT_INPUT) != 0;
        closure.addEncodedEntry(
            entry.hash, Closure.encodeVersion(entry.packedVersion >>> 2, isAbsent));
      }
    }
  }

  private void addCommitClosure(int commitOffset, int end, ClosureBuilder closure) {
    byte[] bytes = writer.getArray();
    ByteReader reader = new ByteReader(bytes, commitOffset);
    reader.readVarint();
    reader.readVarint();
    reader.wrap(bytes, closure.addEncoding(bytes, reader.getPosition()));
    while (reader.getPosition() < end) {
      closure.addEntry(reader.readLong(), reader.readVarint());
    }
  }

  /** Returns the greatest depth of an input fact, or 0. */
  public int getMaxDepth() {
    return maxDepth;
  }

  private int computeMaxDepth() {
    int depth = 0;
    for (Entry entry = new Entry(); entry.advance(); ) {
      if (entry.hasCommit()) {
        depth = Math.max(depth, new ByteReader(writer.getArray(), entry.commitOffset).readInt());
      }
    }
    return depth;
  }

  /** Returns the first revision at which all inputs are known to exist. */
  public long getNewestRevision() {
    long revision = 0;
    for (Entry entry = new Entry(); entry.advance(); ) {
      long inputRevision = entry.packedVersion >>> 2;
      if (entry.hasCommit()) {
        ByteReader reader = new ByteReader(writer.getArray(), entry.commitOffset);
        reader.readVarint();
        inputRevision = reader.readVarint();
      }
      revision = Math.max(revision, inputRevision);
    }
    return revision;
  }

  public List<InputRef> toRefs() {
    List<InputRef> refs = new ArrayList<>(count);
    for (Entry entry = new Entry(); entry.advance(); ) {
      byte[] key = dictionary.readName(new ByteReader(writer.getArray(), entry.nameOffset));
      refs.add(InputCursor.createRef(key, entry.hash, entry.packedVersion));
    }
    return refs;
  }

  /** A position in the list. */
  final class Entry {
    int nameOffset;
    int nameEnd;
    long packedVersion;
    long hash;
    private int commitOffset;
    private int end;

    /** Moves to the next input, and returns false if there is none. */
    boolean advance() {
      if (end == writer.getLength()) {
        return false;
      }
      ByteReader reader = new ByteReader(writer.getArray(), end);
      nameOffset = end;
      Dictionary.skipName(reader);
      nameEnd = reader.getPosition();
      packedVersion = reader.readVarint();
      hash = reader.readLong();
      commitOffset = reader.skip(reader.readInt());
      end = reader.getPosition();
      return true;
    }

    byte[] getArray() {
      return writer.getArray();
    }

    private boolean hasCommit() {
      return end > commitOffset;
    }
  }
}
