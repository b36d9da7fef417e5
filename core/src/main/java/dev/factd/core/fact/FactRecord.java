package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable view of a fact's encoding, which is the same in memory, in the log, in snapshots and
 * between nodes: a mark, the definition, then the last commit. Before the first commit the version
 * is 0 and the inputs are the definition's hints.
 */
public final class FactRecord {
  private static final int ABSENT_INPUT = 2;
  private static final byte[] EMPTY_CLOSURE = {0, 0};

  /**
   * The part of a record that a commit replaces.
   *
   * @param valueVersion the version that last changed the value
   * @param depth 1 more than the greatest depth of an input fact
   */
  @SuppressWarnings("ArrayRecordComponent") // Only carries arguments; it is never compared.
  public record Commit(
      long version,
      long valueVersion,
      int depth,
      long validatedRevision,
      long term,
      long counter,
      ByteString value,
      byte[] closure,
      List<InputRef> inputs) {}

  private final byte[] bytes;
  private final int keyOffset;
  private final int keyLength;
  private final int functionOffset;
  private final int functionLength;
  private final int parametersOffset;
  private final int parametersLength;
  private final long definitionRevision;
  private final int commitOffset;
  private final long version;
  private final long valueVersion;
  private final int depth;
  private final int valueOffset;
  private final int valueLength;
  private final int closureOffset;
  private final int detailsOffset;

  public FactRecord(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 1);
    this.bytes = bytes;
    keyLength = reader.readInt();
    keyOffset = reader.skip(keyLength);
    functionLength = reader.readInt();
    functionOffset = reader.skip(functionLength);
    parametersLength = reader.readInt();
    parametersOffset = reader.skip(parametersLength);
    definitionRevision = reader.readVarint();
    commitOffset = reader.getPosition();
    version = reader.readVarint();
    valueVersion = version - reader.readVarint();
    depth = reader.readInt();
    valueLength = reader.readInt();
    valueOffset = reader.skip(valueLength);
    closureOffset = reader.skip(reader.readInt());
    detailsOffset = reader.getPosition();
  }

  /** Creates a fact that has no commit. It reflects root entries up to {@code revision}. */
  public static FactRecord create(Definition definition, long revision, ByteWriter writer) {
    List<InputRef> hints = definition.getInputHintsList().stream().map(InputRef::of).toList();
    writeDefinition(writer.writeVarint(0), definition, revision);
    return writeCommit(
        writer, new Commit(0, 0, 0, 0, 0, 0, ByteString.EMPTY, EMPTY_CLOSURE, hints));
  }

  /** Replaces the definition. The last commit is kept, and is stale. */
  public FactRecord withDefinition(Definition definition, long revision, ByteWriter writer) {
    if (!isCommitted()) {
      return create(definition, revision, writer);
    }
    writeDefinition(writer.writeVarint(1), definition, revision);
    return new FactRecord(
        writer.writeRaw(bytes, commitOffset, bytes.length - commitOffset).takeBytes());
  }

  public FactRecord withCommit(Commit commit, ByteWriter writer) {
    return writeCommit(writer.writeVarint(0).writeRaw(bytes, 1, commitOffset - 1), commit);
  }

  /** Makes the commit stale whatever the evidence table says. */
  public FactRecord withStaleMark() {
    byte[] marked = bytes.clone();
    marked[0] = 1;
    return new FactRecord(marked);
  }

  private static void writeDefinition(ByteWriter writer, Definition definition, long revision) {
    writer
        .writeBytes(definition.getKeyBytes())
        .writeBytes(definition.getFunctionBytes())
        .writeBytes(definition.getParameters())
        .writeVarint(revision);
  }

  private static FactRecord writeCommit(ByteWriter writer, Commit commit) {
    writer
        .writeVarint(commit.version())
        .writeVarint(commit.version() - commit.valueVersion())
        .writeVarint(commit.depth())
        .writeBytes(commit.value())
        .writeBytes(commit.closure())
        .writeVarint(commit.validatedRevision())
        .writeVarint(commit.term())
        .writeVarint(commit.counter())
        .writeVarint(commit.inputs().size());
    for (InputRef input : commit.inputs()) {
      writer
          .writeBytes(input.getKey())
          .writeVarint(
              input.getVersion() << 2 | input.getKind() | (input.isAbsent() ? ABSENT_INPUT : 0));
    }
    return new FactRecord(writer.takeBytes());
  }

  /** The caller must not modify the result. */
  public byte[] getBytes() {
    return bytes;
  }

  public boolean isCommitted() {
    return version > 0;
  }

  public boolean hasStaleMark() {
    return bytes[0] != 0;
  }

  public boolean hasKey(byte[] key) {
    return Arrays.equals(bytes, keyOffset, keyOffset + keyLength, key, 0, key.length);
  }

  public ByteString getKey() {
    return slice(keyOffset, keyLength);
  }

  public String getKeyText() {
    return new String(bytes, keyOffset, keyLength, StandardCharsets.UTF_8);
  }

  public String getFunction() {
    return new String(bytes, functionOffset, functionLength, StandardCharsets.UTF_8);
  }

  public long getFunctionHash() {
    return KeyHash.of(KeyHash.FUNCTION, bytes, functionOffset, functionLength);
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
    return definitionRevision;
  }

  public long getVersion() {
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

  public Closure getClosure() {
    return new Closure(bytes, closureOffset);
  }

  public long getValidatedRevision() {
    return readDetails(0).readVarint();
  }

  public long getTokenTerm() {
    return readDetails(1).readVarint();
  }

  public long getTokenCounter() {
    return readDetails(2).readVarint();
  }

  public List<InputRef> getInputs() {
    ByteReader reader = readDetails(3);
    int count = reader.readInt();
    List<InputRef> inputs = new ArrayList<>(Math.clamp(count, 0, bytes.length));
    for (int index = 0; index < count; index++) {
      byte[] key = reader.readBytes();
      long packed = reader.readVarint();
      long hash = KeyHash.of((int) packed & 1, key);
      inputs.add(new InputRef(key, hash, packed >>> 2, (packed & ABSENT_INPUT) != 0));
    }
    return inputs;
  }

  private ByteReader readDetails(int skippedCount) {
    ByteReader reader = new ByteReader(bytes, detailsOffset);
    for (int index = 0; index < skippedCount; index++) {
      reader.readVarint();
    }
    return reader;
  }

  private ByteString slice(int offset, int length) {
    return UnsafeByteOperations.unsafeWrap(bytes, offset, length);
  }
}
