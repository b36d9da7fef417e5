package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.FactAnnotations;
import dev.factd.core.wire.RunOutcome;
import dev.factd.protocol.Definition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a fact's encoding, which is the same in memory, in the log and in snapshots. One thread
 * uses an instance. The encoding is:
 *
 * <ol>
 *   <li>the flags: stale mark, withdrawn, annotated and unique revision;
 *   <li>the definition: key, function, parameters, revision;
 *   <li>the last commit: version, its distance from the value's version, depth, validated revision,
 *       value, listed closure, token;
 *   <li>the closure's function hashes as one {@link Dictionary} name, then their revisions;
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
public final class FactRecord {
  static final int ABSENT_INPUT = 2;
  static final int STALE_MARK_FLAG = 1;
  private static final int WITHDRAWN_FLAG = 2;
  private static final int ANNOTATED_FLAG = 4;

  /**
   * Every later change has a revision above the commit's validated revision. A commit without the
   * flag may precede a recovery under release 0.3.0, which issued lost revisions again.
   */
  static final int UNIQUE_REVISION_FLAG = 8;

  /** Receives closure entries. Returning true ends the search. */
  private interface EntryPredicate {
    boolean testEntry(long hash, long version);
  }

  final int commitOffset;
  private final long hash;
  private final byte[] bytes;
  private final Dictionary dictionary;
  private final int functionOffset;
  private final int parametersOffset;
  private final int parametersLength;
  private final long version;
  private final long valueVersion;
  private final long validatedRevision;
  private final int depth;
  private final int valueOffset;
  private final int valueLength;
  private final int closureOffset;
  private final int tokenOffset;
  private @Nullable List<InputRef> inputs;

  public FactRecord(long hash, byte[] bytes, Dictionary dictionary) {
    ByteReader reader = new ByteReader(bytes, 1);
    this.hash = hash;
    this.bytes = bytes;
    this.dictionary = dictionary;
    Dictionary.skipName(reader);
    functionOffset = reader.getPosition();
    Dictionary.skipName(reader);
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

  /**
   * Makes the commit stale whatever the evidence table says. On a fact without a commit, the mark
   * says that a run has failed, or has asked for an undefined input.
   */
  public FactRecord withStaleMark() {
    byte[] marked = bytes.clone();
    marked[0] |= STALE_MARK_FLAG;
    return new FactRecord(hash, marked, dictionary);
  }

  /** Withdraws any value, and replaces an earlier withdrawal. The result has a stale mark. */
  public FactRecord withWithdrawal(long withdrawalVersion) {
    ByteWriter writer = new ByteWriter().writeRaw(bytes, 0, getWithdrawalOffset());
    byte[] withdrawn = writer.writeLong(withdrawalVersion).takeBytes();
    withdrawn[0] |= STALE_MARK_FLAG | WITHDRAWN_FLAG;
    return new FactRecord(hash, withdrawn, dictionary);
  }

  /** Records that the fact's withdrawal is not the result of a run that read other keys. */
  FactRecord withoutFailedRun() {
    return withAnnotations(
        getAnnotations().toBuilder()
            .clearRunKeys()
            .setOutcome(RunOutcome.getDefaultInstance())
            .build());
  }

  /** Replaces the annotations. The result has a stale mark. */
  public FactRecord withAnnotations(FactAnnotations annotations) {
    byte[] encoding = annotations.toByteArray();
    ByteWriter writer = new ByteWriter().writeRaw(bytes, 0, getAnnotationsOffset());
    if (encoding.length > 0) {
      writer.writeRaw(encoding, 0, encoding.length).writeLong(encoding.length);
    }
    int withdrawalOffset = getWithdrawalOffset();
    byte[] annotated =
        writer.writeRaw(bytes, withdrawalOffset, bytes.length - withdrawalOffset).takeBytes();
    annotated[0] &= ~ANNOTATED_FLAG;
    annotated[0] |= (byte) (STALE_MARK_FLAG | (encoding.length > 0 ? ANNOTATED_FLAG : 0));
    return new FactRecord(hash, annotated, dictionary);
  }

  public FactAnnotations getAnnotations() {
    if ((bytes[0] & ANNOTATED_FLAG) == 0) {
      return FactAnnotations.getDefaultInstance();
    }
    int offset = getAnnotationsOffset();
    try {
      return FactAnnotations.parseFrom(slice(offset, getWithdrawalOffset() - Long.BYTES - offset));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("invalid annotations of fact " + getKeyText(), exception);
    }
  }

  private int getAnnotationsOffset() {
    int lengthOffset = getWithdrawalOffset() - Long.BYTES;
    return (bytes[0] & ANNOTATED_FLAG) == 0
        ? getWithdrawalOffset()
        : lengthOffset - (int) ByteReader.readLongAt(bytes, lengthOffset);
  }

  private int getWithdrawalOffset() {
    return bytes.length - (isWithdrawn() ? Long.BYTES : 0);
  }

  /** Returns a copy with an empty value, for a holder that needs only the versions. */
  public FactRecord withoutValue() {
    int lengthOffset = valueOffset - CodedOutputStream.computeUInt32SizeNoTag(valueLength);
    int endOffset = valueOffset + valueLength;
    ByteWriter writer = new ByteWriter().writeRaw(bytes, 0, lengthOffset).writeVarint(0);
    return new FactRecord(
        hash, writer.writeRaw(bytes, endOffset, bytes.length - endOffset).takeBytes(), dictionary);
  }

  public long getHash() {
    return hash;
  }

  /** The caller must not modify the result. */
  public byte[] getBytes() {
    return bytes;
  }

  public boolean isCommitted() {
    return version > 0;
  }

  public boolean hasStaleMark() {
    return (bytes[0] & STALE_MARK_FLAG) != 0;
  }

  public boolean isWithdrawn() {
    return (bytes[0] & WITHDRAWN_FLAG) != 0;
  }

  /** Whether the fact has a commit that is not withdrawn. */
  public boolean hasValue() {
    return isCommitted() && !isWithdrawn();
  }

  /** Whether a commit of {@code value} would change nothing for subscribers. */
  public boolean hasPublishedValue(ByteString value) {
    return hasValue() && getValue().equals(value);
  }

  public boolean hasKey(byte[] key) {
    return Arrays.equals(readName(1), key);
  }

  public ByteString getKey() {
    return UnsafeByteOperations.unsafeWrap(readName(1));
  }

  public String getKeyText() {
    return new String(readName(1), StandardCharsets.UTF_8);
  }

  public String getFunction() {
    return new String(readName(functionOffset), StandardCharsets.UTF_8);
  }

  public ByteString getParameters() {
    return slice(parametersOffset, parametersLength);
  }

  /** Returns the definition without its hints. */
  public Definition getDefinition() {
    return Definition.newBuilder()
        .setKey(getKeyText())
        .setFunction(getFunction())
        .setParameters(getParameters())
        .build();
  }

  public long getDefinitionRevision() {
    return new ByteReader(bytes, parametersOffset + parametersLength).readVarint();
  }

  /** Returns the version of the last commit, or of its withdrawal. */
  public long getVersion() {
    return isWithdrawn() ? ByteReader.readLongAt(bytes, getWithdrawalOffset()) : version;
  }

  public long getCommitVersion() {
    return version;
  }

  public long getValueVersion() {
    return valueVersion;
  }

  public int getDepth() {
    return depth;
  }

  public ByteString getValue() {
    return slice(valueOffset, valueLength);
  }

  public long getValidatedRevision() {
    return validatedRevision;
  }

  public long getTokenTerm() {
    return readFromToken(0).readVarint();
  }

  public long getTokenCounter() {
    return readFromToken(1).readVarint();
  }

  /** Returns the closure's evidence entries, its segments, and the keys of indirect input facts. */
  public Closure getListedClosure() {
    return new Closure(bytes, closureOffset);
  }

  /** Adds the whole closure. */
  public void addClosureTo(ClosureBuilder builder) {
    builder.addClosure(getListedClosure());
    findImpliedEntry(
        (entryHash, entryVersion) -> {
          builder.addEntry(entryHash, entryVersion);
          return false;
        });
  }

  /** Returns the hash of an entry that has a newer version, or 0. Segments are not searched. */
  public long findChangedEntry(EvidenceTable evidence) {
    // Every entry was current at validatedRevision.
    boolean checksDefinitions =
        (bytes[0] & UNIQUE_REVISION_FLAG) == 0
            || evidence.getNewestDefinitionRevision() > validatedRevision;
    long changedHash = getListedClosure().findChangedEntry(evidence, checksDefinitions);
    return changedHash != 0 || !checksDefinitions
        ? changedHash
        : findImpliedEntry((entryHash, used) -> evidence.getVersion(entryHash) > used);
  }

  /**
   * Like {@link #findChangedEntry}, but prefers {@code suspectHash}, and returns it in place of 0.
   */
  public long findCause(long suspectHash, EvidenceTable evidence) {
    if (getListedClosure().hasChangedEntry(suspectHash, evidence)) {
      return suspectHash;
    }
    long changedHash = findChangedEntry(evidence);
    return changedHash != 0 ? changedHash : suspectHash;
  }

  private long findImpliedEntry(EntryPredicate predicate) {
    ByteReader reader = readFromToken(2);
    byte[] functionHashes = dictionary.readName(reader);
    for (int offset = 0; offset < functionHashes.length; offset += Long.BYTES) {
      long functionHash = ByteReader.readLongAt(functionHashes, offset);
      if (predicate.testEntry(functionHash, reader.readVarint())) {
        return functionHash;
      }
    }
    long keyRevision = reader.readVarint();
    if (keyRevision != 0 && predicate.testEntry(hash, keyRevision - 1)) {
      return hash;
    }
    for (InputCursor input = new InputCursor(reader); input.advance(); ) {
      if (input.keyRevision != 0) {
        long inputHash = input.computeHash();
        if (predicate.testEntry(inputHash, input.keyRevision - 1)) {
          return inputHash;
        }
      }
    }
    return 0;
  }

  /** The caller must not modify the result. */
  public List<InputRef> getInputs() {
    if (inputs == null) {
      inputs = readInputs();
    }
    return inputs;
  }

  /** Returns 0 if no input is a fact. */
  public long getFirstInputFactHash() {
    for (InputCursor input = new InputCursor(readFromInputs()); input.advance(); ) {
      if (input.getKind() == KeyHash.FACT) {
        return input.computeHash();
      }
    }
    return 0;
  }

  private ByteReader readFromInputs() {
    ByteReader reader = readFromToken(2);
    // Skips the revisions of the functions, and the key revision.
    for (int count = dictionary.readName(reader).length / Long.BYTES; count >= 0; count--) {
      reader.readVarint();
    }
    return reader;
  }

  private List<InputRef> readInputs() {
    InputCursor input = new InputCursor(readFromInputs());
    List<InputRef> refs = new ArrayList<>(Math.clamp(input.remainingCount, 0, bytes.length));
    while (input.advance()) {
      refs.add(input.createRef());
    }
    return refs;
  }

  private byte[] readName(int offset) {
    return dictionary.readName(new ByteReader(bytes, offset));
  }

  private ByteReader readFromToken(int skippedCount) {
    ByteReader reader = new ByteReader(bytes, tokenOffset);
    for (int index = 0; index < skippedCount; index++) {
      reader.readVarint();
    }
    return reader;
  }

  private ByteString slice(int offset, int length) {
    return UnsafeByteOperations.unsafeWrap(bytes, offset, length);
  }

  /** Steps through the encoded inputs, and decodes a key only on request. */
  private final class InputCursor {
    private final ByteReader reader;
    private int remainingCount;
    private int keyOffset;
    private long packedVersion;

    /** 0 for evidence. */
    private long keyRevision;

    InputCursor(ByteReader reader) {
      this.reader = reader;
      remainingCount = reader.readInt();
    }

    /** Moves to the next input, and returns false if there is none. */
    boolean advance() {
      if (remainingCount <= 0) {
        return false;
      }
      remainingCount--;
      keyOffset = reader.getPosition();
      Dictionary.skipName(reader);
      packedVersion = reader.readVarint();
      keyRevision = getKind() == KeyHash.FACT ? reader.readVarint() : 0;
      return true;
    }

    int getKind() {
      return (int) packedVersion & 1;
    }

    long computeHash() {
      return KeyHash.of(getKind(), readName(keyOffset));
    }

    InputRef createRef() {
      byte[] key = readName(keyOffset);
      return new InputRef(
          key,
          KeyHash.of(getKind(), key),
          packedVersion >>> 2,
          (packedVersion & ABSENT_INPUT) != 0);
    }
  }
}
