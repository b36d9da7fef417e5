package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.ProtoFields;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a fact's encoding, which is the same in memory, in the log and in snapshots. One thread
 * uses an instance. The encoding is:
 *
 * <ol>
 *   <li>the flags: stale mark, withdrawn, annotated, unique revision and timed;
 *   <li>the definition: key, function, parameters, revision;
 *   <li>the last commit: version, its distance from the value's version, depth, validated revision,
 *       value, listed closure, token;
 *   <li>if timed, the commit's wall-clock time and function version;
 *   <li>the closure's function hashes as one {@link Dictionary} name, then their revisions. If
 *       timed, the {@link FunctionBuckets#BUCKET_MASK} bits of each hash precede its revision
 *       instead;
 *   <li>the key revision of the fact;
 *   <li>the inputs: key, version and kind, and for a fact its key revision;
 *   <li>if annotated, the {@link FactAnnotations}, then their length in 8 bytes;
 *   <li>if the value is withdrawn, the version of the withdrawal, in 8 bytes.
 * </ol>
 *
 * <p>A <em>key revision</em> is 1 more than the version of that key's closure entry, or 0 if the
 * entry is in a segment. The <em>listed closure</em> has the entries that the other fields do not
 * imply. Before the first commit the version is 0 and the inputs are the definition's hints.
 */
public abstract sealed class RecordView permits FactRecord, RecordBuffer {
  static final int ABSENT_INPUT = 2;
  static final int STALE_MARK_FLAG = 1;
  static final int WITHDRAWN_FLAG = 2;
  static final int ANNOTATED_FLAG = 4;

  /**
   * Every later change has a revision above the commit's validated revision. A commit without the
   * flag may precede a recovery under release 0.3.0, which issued lost revisions again.
   */
  static final int UNIQUE_REVISION_FLAG = 8;

  /** Every commit since format 4 has it. */
  static final int TIMED_FLAG = 16;

  private static final int KEY_OFFSET = 1;

  /** Receives closure entries. Returning true ends the search. */
  interface EntryPredicate {
    boolean testEntry(long hash, long version);
  }

  byte[] bytes;
  int length;
  Dictionary dictionary;
  int commitOffset;
  int valueOffset;
  int valueLength;
  int closureOffset;
  int tokenOffset;
  int functionOffset;
  int parametersOffset;
  int parametersLength;
  private long hash;
  private long version;
  private long valueVersion;
  private long validatedRevision;
  private int depth;
  // These are 0 until their first use. Every thread computes the same values.
  private int functionsOffset;
  private int inputsOffset;

  RecordView(byte[] bytes, Dictionary dictionary) {
    this.bytes = bytes;
    this.dictionary = dictionary;
  }

  /** Finds the fields in the first {@code byteCount} elements of {@link #bytes}. */
  final void parseFields(long factHash, int byteCount) {
    hash = factHash;
    length = byteCount;
    functionsOffset = 0;
    inputsOffset = 0;
    functionOffset = Dictionary.findNameEnd(bytes, KEY_OFFSET);
    ByteReader reader = new ByteReader(bytes, Dictionary.findNameEnd(bytes, functionOffset));
    parametersLength = reader.readInt();
    parametersOffset = reader.skip(parametersLength);
    reader.readVarint();
    commitOffset = reader.getPosition();
    version = reader.readVarint();
    valueVersion = version - reader.readVarint();
    depth = reader.readInt();
    validatedRevision = reader.readVarint();
    valueLength = reader.readInt();
    valueOffset = reader.skip(valueLength);
    closureOffset = reader.skip(reader.readInt());
    tokenOffset = reader.getPosition();
  }

  /** Returns the closure's evidence entries, its segments, and the keys of indirect input facts. */
  public abstract Closure getListedClosure();

  /** Returns a cursor before the first input, which is valid until the next call. */
  abstract InputCursor readInputs();

  /** Returns a record that no later read changes. */
  public abstract FactRecord toRecord();

  /** Returns a value that no later read changes. */
  public abstract ByteString getValue();

  public final long getHash() {
    return hash;
  }

  public final int getLength() {
    return length;
  }

  public final Dictionary getDictionary() {
    return dictionary;
  }

  final boolean hasFlag(int flag) {
    return (bytes[0] & flag) != 0;
  }

  public final boolean isCommitted() {
    return version > 0;
  }

  public final boolean hasStaleMark() {
    return hasFlag(STALE_MARK_FLAG);
  }

  public final boolean isWithdrawn() {
    return hasFlag(WITHDRAWN_FLAG);
  }

  /** Whether the fact has a commit that is not withdrawn. */
  public final boolean hasValue() {
    return isCommitted() && !isWithdrawn();
  }

  /** Whether a commit of {@code value} would change nothing for subscribers. */
  public final boolean hasPublishedValue(ByteString value) {
    return hasValue()
        && value.size() == valueLength
        && (valueLength == 0 || value.byteAt(valueLength - 1) == bytes[getValueEnd() - 1])
        && UnsafeByteOperations.unsafeWrap(bytes, valueOffset, valueLength).equals(value);
  }

  public final boolean hasSameValue(RecordView other) {
    return Arrays.equals(
        bytes, valueOffset, getValueEnd(), other.bytes, other.valueOffset, other.getValueEnd());
  }

  public final boolean hasKey(byte[] key) {
    return hasKey(key, key.length);
  }

  /** Whether the key is {@code key[0, keyLength)}. */
  public final boolean hasKey(byte[] key, int keyLength) {
    return dictionary.isNameEqual(bytes, KEY_OFFSET, key, keyLength);
  }

  public final ByteString getKey() {
    return UnsafeByteOperations.unsafeWrap(readName(KEY_OFFSET));
  }

  public final String getKeyText() {
    return new String(readName(KEY_OFFSET), StandardCharsets.UTF_8);
  }

  public final String getFunction() {
    return new String(readName(functionOffset), StandardCharsets.UTF_8);
  }

  public final void writeKeyField(ByteWriter writer, int fieldNumber) {
    int start = ProtoFields.beginField(writer, fieldNumber);
    dictionary.decodeName(bytes, KEY_OFFSET, writer);
    writer.endBytes(start);
  }

  public final void writeParametersField(ByteWriter writer, int fieldNumber) {
    if (parametersLength > 0) {
      ProtoFields.writeBytes(writer, fieldNumber, bytes, parametersOffset, parametersLength);
    }
  }

  public final void writeValueField(ByteWriter writer, int fieldNumber) {
    ProtoFields.writeBytes(writer, fieldNumber, bytes, valueOffset, valueLength);
  }

  /** Appends the encoding with {@code source}'s value in place of this record's. */
  final void writeWithValueOf(@Nullable RecordView source, ByteWriter writer) {
    writer.writeRaw(bytes, 0, valueOffset - CodedOutputStream.computeUInt32SizeNoTag(valueLength));
    if (source == null) {
      writer.writeVarint(0);
    } else {
      writer
          .writeVarint(source.valueLength)
          .writeRaw(source.bytes, source.valueOffset, source.valueLength);
    }
    writer.writeRaw(bytes, getValueEnd(), length - getValueEnd());
  }

  /** Returns a copy that has the value of {@code source}. */
  public final FactRecord withValueOf(RecordView source) {
    ByteWriter writer = new ByteWriter(length + source.valueLength + 16);
    writeWithValueOf(source, writer);
    return new FactRecord(hash, writer.takeBytes(), dictionary);
  }

  public final int getParametersLength() {
    return parametersLength;
  }

  public final int getValueLength() {
    return valueLength;
  }

  private int getValueEnd() {
    return valueOffset + valueLength;
  }

  /** Returns the length of the encoding without its annotations and withdrawal. */
  public final int getAnnotationsOffset() {
    int lengthOffset = getWithdrawalOffset() - Long.BYTES;
    return hasFlag(ANNOTATED_FLAG)
        ? lengthOffset - (int) ByteReader.readLongAt(bytes, lengthOffset)
        : getWithdrawalOffset();
  }

  final int getWithdrawalOffset() {
    return length - (isWithdrawn() ? Long.BYTES : 0);
  }

  public final long getDefinitionRevision() {
    return ByteReader.readVarintAt(bytes, parametersOffset + parametersLength);
  }

  /** Returns the version of the last commit, or of its withdrawal. */
  public final long getVersion() {
    return isWithdrawn() ? ByteReader.readLongAt(bytes, getWithdrawalOffset()) : version;
  }

  public final long getCommitVersion() {
    return version;
  }

  public final long getValueVersion() {
    return valueVersion;
  }

  public final int getDepth() {
    return depth;
  }

  public final long getValidatedRevision() {
    return validatedRevision;
  }

  public final long getTokenTerm() {
    return readVarintAfter(tokenOffset, 0);
  }

  public final long getTokenCounter() {
    return readVarintAfter(tokenOffset, 1);
  }

  /** Returns the leader's wall-clock time at the last commit, or 0 if that precedes format 4. */
  public final long getCommitTimeMillis() {
    return hasFlag(TIMED_FLAG) ? readVarintAfter(tokenOffset, 2) : 0;
  }

  /** Returns the function version of the last commit, or 0 if that precedes format 4. */
  public final int getFunctionVersion() {
    return hasFlag(TIMED_FLAG) ? (int) readVarintAfter(tokenOffset, 3) : 0;
  }

  /** Adds the whole closure. */
  public final void addClosureTo(ClosureBuilder builder) {
    builder.addEncoding(bytes, closureOffset);
    findImpliedEntry(
        (entryHash, entryVersion) -> {
          builder.addEntry(entryHash, entryVersion);
          return false;
        });
  }

  /**
   * Adds the distinct hashes of the whole closure's entries. Those of functions are in order. It is
   * faster than {@link #addClosureTo}.
   */
  public final void collectEntryHashes(LongArrayList output) {
    Closure listed = getListedClosure();
    for (int index = 0; index < listed.getEntryCount(); index++) {
      output.add(listed.getHash(index));
    }
    findImpliedEntry(
        (entryHash, _) -> {
          // An input may be listed twice.
          if (KeyHash.getKind(entryHash) != KeyHash.FACT || !output.contains(entryHash)) {
            output.add(entryHash);
          }
          return false;
        });
  }

  /** Returns a revision that every change of the closure exceeds. */
  public final long getUniqueRevision() {
    return hasFlag(UNIQUE_REVISION_FLAG) ? validatedRevision : 0;
  }

  /** Starts to load what {@link #findChangedEntry} reads into the cache. */
  public final void prefetchVersions(EvidenceTable evidence) {
    getListedClosure().prefetchVersions(evidence, getUniqueRevision());
  }

  /** Returns the hash of an entry that has a newer version, or 0. Segments are not searched. */
  public final long findChangedEntry(EvidenceTable evidence) {
    // Every entry was current at validatedRevision.
    boolean checksDefinitions =
        !hasFlag(UNIQUE_REVISION_FLAG)
            || evidence.getNewestDefinitionRevision() > validatedRevision;
    long changedHash =
        getListedClosure().findChangedEntry(evidence, checksDefinitions, getUniqueRevision());
    return changedHash != 0 || !checksDefinitions
        ? changedHash
        : findImpliedEntry((entryHash, used) -> evidence.getVersion(entryHash) > used);
  }

  /**
   * Like {@link #findChangedEntry}, but prefers {@code changedKeyHint}, and returns it in place of
   * 0.
   */
  public final long findCause(long changedKeyHint, EvidenceTable evidence) {
    if (getListedClosure().hasChangedEntry(changedKeyHint, evidence)) {
      return changedKeyHint;
    }
    long changedHash = findChangedEntry(evidence);
    return changedHash != 0 ? changedHash : changedKeyHint;
  }

  /** Searches the entries that the listed closure lacks. Returns the match, or 0. */
  final long findImpliedEntry(EntryPredicate predicate) {
    byte[] functionHashes = readName(getFunctionsOffset());
    ByteReader reader = new ByteReader(bytes, Dictionary.findNameEnd(bytes, getFunctionsOffset()));
    for (int offset = 0; offset < functionHashes.length; offset += Long.BYTES) {
      long bucketBits =
          hasFlag(TIMED_FLAG) ? reader.readVarint() << FunctionBuckets.BUCKET_SHIFT : 0;
      long functionHash = ByteReader.readLongAt(functionHashes, offset) | bucketBits;
      if (predicate.testEntry(functionHash, reader.readVarint())) {
        return functionHash;
      }
    }
    long keyRevision = reader.readVarint();
    inputsOffset = reader.getPosition();
    if (keyRevision != 0 && predicate.testEntry(hash, keyRevision - 1)) {
      return hash;
    }
    for (InputCursor input = readInputs(); input.advance(); ) {
      if (input.keyRevision != 0 && predicate.testEntry(input.getHash(), input.keyRevision - 1)) {
        return input.getHash();
      }
    }
    return 0;
  }

  /** Returns 0 if no input is a fact. */
  public final long getFirstInputFactHash() {
    for (InputCursor input = readInputs(); input.advance(); ) {
      if (input.isFact()) {
        return input.getHash();
      }
    }
    return 0;
  }

  /** Whether both are commits of one shard whose closures have the same keys. */
  public final boolean hasSameDependencies(RecordView other) {
    if (!isCommitted()
        || !other.isCommitted()
        || !getListedClosure().hasSameHashes(other.getListedClosure())
        || !hasSameFunctions(other)) {
      return false;
    }
    InputCursor input = readInputs();
    InputCursor otherInput = other.readInputs();
    while (input.advance()) {
      if (!otherInput.advance() || !input.hasSameName(otherInput)) {
        return false;
      }
    }
    return !otherInput.advance();
  }

  /** A commit of an older format counts as different. */
  private boolean hasSameFunctions(RecordView other) {
    byte[] functionHashes = readName(getFunctionsOffset());
    if (!hasFlag(TIMED_FLAG)
        || !other.hasFlag(TIMED_FLAG)
        || !Arrays.equals(functionHashes, other.readName(other.getFunctionsOffset()))) {
      return false;
    }
    ByteReader reader = new ByteReader(bytes, Dictionary.findNameEnd(bytes, getFunctionsOffset()));
    ByteReader otherReader =
        new ByteReader(
            other.bytes, Dictionary.findNameEnd(other.bytes, other.getFunctionsOffset()));
    for (int count = functionHashes.length / Long.BYTES; count > 0; count--) {
      if (reader.readVarint() != otherReader.readVarint()) {
        return false;
      }
      reader.readVarint();
      otherReader.readVarint();
    }
    return true;
  }

  /** Returns the offset of the number of inputs. */
  final int getInputsOffset() {
    int offset = inputsOffset;
    if (offset == 0) {
      int functionCount = readName(getFunctionsOffset()).length / Long.BYTES;
      // Skips the fields of each function, and the key revision.
      offset =
          ByteReader.skipVarintsAt(
              bytes,
              Dictionary.findNameEnd(bytes, getFunctionsOffset()),
              functionCount * (hasFlag(TIMED_FLAG) ? 2 : 1) + 1);
      inputsOffset = offset;
    }
    return offset;
  }

  private int getFunctionsOffset() {
    int offset = functionsOffset;
    if (offset == 0) {
      offset = ByteReader.skipVarintsAt(bytes, tokenOffset, hasFlag(TIMED_FLAG) ? 4 : 2);
      functionsOffset = offset;
    }
    return offset;
  }

  private long readVarintAfter(int offset, int skippedCount) {
    return ByteReader.readVarintAt(bytes, ByteReader.skipVarintsAt(bytes, offset, skippedCount));
  }

  private byte[] readName(int offset) {
    return dictionary.readNameAt(bytes, offset);
  }
}
