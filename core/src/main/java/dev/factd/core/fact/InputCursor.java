package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.Slots;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the inputs of a record, or through a list of them. It decodes a key only on
 * request, into a buffer that the next input reuses. One thread uses an instance.
 */
public final class InputCursor {
  private static final byte[] NO_BYTES = {};

  private final ByteReader reader = new ByteReader(NO_BYTES, 0);
  private final ByteWriter key = new ByteWriter(32);
  private Dictionary dictionary = Dictionary.EMPTY;
  private @Nullable List<InputRef> refs;
  private int remainingCount;

  // The present input, if the cursor is in a list.
  private @Nullable InputRef ref;
  private int nameOffset;
  private int nameEnd;
  private long packedVersion;
  // 0 until the key is decoded.
  private long hash;

  /** 0 for evidence. See {@link RecordView}. */
  long keyRevision;

  /** Moves before the first input of {@code record}. */
  public InputCursor wrap(RecordView record) {
    dictionary = record.dictionary;
    refs = null;
    ref = null;
    remainingCount = reader.wrap(record.bytes, record.getInputsOffset()).readInt();
    return this;
  }

  /** Moves before the first element of {@code inputs}. */
  public InputCursor wrap(List<InputRef> inputs) {
    refs = inputs;
    remainingCount = inputs.size();
    return this;
  }

  /** Moves to {@code input}, which is then the last one. */
  public InputCursor moveTo(InputRef input) {
    remainingCount = 0;
    setRef(input);
    return this;
  }

  /** Moves to the next input, and returns false if there is none. */
  public boolean advance() {
    if (remainingCount <= 0) {
      release();
      return false;
    }
    if (refs != null) {
      setRef(refs.get(refs.size() - remainingCount--));
      return true;
    }
    remainingCount--;
    nameOffset = reader.getPosition();
    Dictionary.skipName(reader);
    nameEnd = reader.getPosition();
    packedVersion = reader.readVarint();
    keyRevision = isFact() ? reader.readVarint() : 0;
    hash = 0;
    return true;
  }

  /** Lets go of the record or list, which may be large. */
  void release() {
    reader.wrap(NO_BYTES, 0);
    refs = null;
  }

  private void setRef(InputRef input) {
    ref = input;
    hash = input.getHash();
    packedVersion = packVersion(input.getKind(), input.getVersion(), input.isAbsent());
  }

  static long packVersion(int kind, long version, boolean isAbsent) {
    return version << 2 | kind | (isAbsent ? RecordView.ABSENT_INPUT : 0);
  }

  static InputRef createRef(byte[] key, long hash, long packedVersion) {
    return new InputRef(
        key, hash, packedVersion >>> 2, (packedVersion & RecordView.ABSENT_INPUT) != 0);
  }

  public int getKind() {
    return (int) packedVersion & 1;
  }

  public boolean isFact() {
    return getKind() == KeyHash.FACT;
  }

  /** See {@link InputRef#getVersion}. */
  public long getVersion() {
    return packedVersion >>> 2;
  }

  /** See {@link InputRef#getPublicVersion}. */
  public long getPublicVersion() {
    return (packedVersion & RecordView.ABSENT_INPUT) != 0 ? 0 : getVersion();
  }

  public long getHash() {
    decodeKey();
    return hash;
  }

  /** The key is the first {@link #getKeyLength} bytes. The caller must not modify them. */
  public byte[] getKeyArray() {
    decodeKey();
    return ref != null ? ref.getKey() : key.getArray();
  }

  public int getKeyLength() {
    decodeKey();
    return ref != null ? ref.getKey().length : key.getLength();
  }

  /** Returns the shard of a fact. */
  public int getShard(ShardMap map) {
    return map.getSlotShard(Slots.getSlot(getKeyArray(), 0, getKeyLength()));
  }

  private void decodeKey() {
    if (hash == 0) {
      dictionary.decodeName(reader.getArray(), nameOffset, key.clear());
      hash = KeyHash.of(getKind(), key.getArray(), 0, key.getLength());
    }
  }

  public InputRef toRef() {
    return ref != null
        ? ref
        : createRef(Arrays.copyOf(getKeyArray(), getKeyLength()), hash, packedVersion);
  }

  /** Both cursors must be in records of one shard. */
  boolean hasSameName(InputCursor other) {
    return getKind() == other.getKind()
        && Arrays.equals(
            reader.getArray(),
            nameOffset,
            nameEnd,
            other.reader.getArray(),
            other.nameOffset,
            other.nameEnd);
  }

  /** Appends the key as a name, and returns the dictionary that reads it. */
  Dictionary writeName(ByteWriter writer) {
    if (ref != null) {
      NameEncoder.writeFullName(ref.getKey(), ref.getKey().length, writer);
      return Dictionary.EMPTY;
    }
    writer.writeRaw(reader.getArray(), nameOffset, nameEnd - nameOffset);
    return dictionary;
  }
}
