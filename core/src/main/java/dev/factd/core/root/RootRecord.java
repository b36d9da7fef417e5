package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Put;
import org.jspecify.annotations.Nullable;

/**
 * A row of the evidence table.
 *
 * @param version the revision that last made the key's dependents stale
 * @param valueVersion the revision that last changed {@code value} or {@code isDeleted}; 0 for a
 *     fact that was only invalidated
 * @param value an evidence value, a fact's encoded Definition, or a function's encoded FunctionRow
 * @param writtenRevision the revision that last wrote the key; it exceeds {@code version} after an
 *     unconditional put of the same value
 * @param deletedRevision for a redefined fact, the last delete before the redefinition, or 0
 * @param deadlineMillis the {@link LogClock} time at which an evidence record expires, or 0
 * @param changeTimes null for an evidence record's first version, and if they are unknown
 */
public record RootRecord(
    ByteString key,
    long version,
    long valueVersion,
    boolean isDeleted,
    ByteString value,
    long writtenRevision,
    long deletedRevision,
    long deadlineMillis,
    @Nullable ChangeTimes changeTimes) {
  // A row has its stamp, these flags, the fields that they name, its key and its value.
  static final int IS_DELETED = 1;
  static final int HAS_VALUE_VERSION = 1 << 1;
  static final int HAS_WRITTEN_REVISION = 1 << 2;
  static final int HAS_DELETED_REVISION = 1 << 3;
  static final int HAS_DEADLINE = 1 << 4;
  static final int HAS_CHANGE_TIMES = 1 << 5;
  private static final int DEADLINE_BYTES = 6;

  RootRecord(
      ByteString key,
      long version,
      long valueVersion,
      boolean isDeleted,
      ByteString value,
      long writtenRevision,
      long deletedRevision,
      long deadlineMillis) {
    this(
        key,
        version,
        valueVersion,
        isDeleted,
        value,
        writtenRevision,
        deletedRevision,
        deadlineMillis,
        null);
  }

  public RootRecord(
      ByteString key, long version, long valueVersion, boolean isDeleted, ByteString value) {
    this(key, version, valueVersion, isDeleted, value, version, 0, 0);
  }

  static RootRecord decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 0);
    long version = reader.readLong() >>> 1;
    int flags = reader.readInt();
    long valueVersion = (flags & HAS_VALUE_VERSION) == 0 ? version : reader.readVarint();
    long writtenRevision = (flags & HAS_WRITTEN_REVISION) == 0 ? version : reader.readVarint();
    long deletedRevision = (flags & HAS_DELETED_REVISION) == 0 ? 0 : reader.readVarint();
    long deadlineMillis = (flags & HAS_DEADLINE) == 0 ? 0 : reader.readVarint();
    ChangeTimes times =
        (flags & HAS_CHANGE_TIMES) == 0 ? null : ChangeTimes.decode(reader, version);
    ByteString key = reader.readSlice();
    ByteString value =
        UnsafeByteOperations.unsafeWrap(
            bytes, reader.getPosition(), bytes.length - reader.getPosition());
    return new RootRecord(
        key,
        version,
        valueVersion,
        (flags & IS_DELETED) != 0,
        value,
        writtenRevision,
        deletedRevision,
        deadlineMillis,
        times);
  }

  /** Reads a row of a snapshot of formats 1 to 3. */
  static RootRecord decodeUnstamped(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 0);
    ByteString key = reader.readSlice();
    long version = reader.readVarint();
    long valueVersion = reader.readVarint();
    long deletion = reader.readVarint();
    ByteString value = reader.readSlice();
    long writtenRevision = reader.hasRemaining() ? reader.readVarint() : 0;
    return new RootRecord(
        key,
        version,
        valueVersion,
        (deletion & 1) != 0,
        value,
        writtenRevision == 0 ? version : writtenRevision,
        deletion >>> 1,
        0);
  }

  RootRecord withChangeTimes(@Nullable ChangeTimes times) {
    return new RootRecord(
        key,
        version,
        valueVersion,
        isDeleted,
        value,
        writtenRevision,
        deletedRevision,
        deadlineMillis,
        times);
  }

  /** Returns the version times 2, plus 1 for a tombstone. */
  long getStamp(long hash) {
    return version << 1 | (isTombstone(hash) ? 1 : 0);
  }

  void encode(long hash, ByteWriter writer) {
    int flagsOffset = writer.writeLong(getStamp(hash)).skip(1);
    int flags =
        (isDeleted ? IS_DELETED : 0)
            | writeField(writer, valueVersion, version, HAS_VALUE_VERSION)
            | writeField(writer, writtenRevision, version, HAS_WRITTEN_REVISION)
            | writeField(writer, deletedRevision, 0, HAS_DELETED_REVISION)
            | writeField(writer, deadlineMillis, 0, HAS_DEADLINE);
    if (changeTimes != null) {
      changeTimes.encode(writer, version);
      flags |= HAS_CHANGE_TIMES;
    }
    int valueOffset = writer.writeBytes(key).skip(value.size());
    value.copyTo(writer.getArray(), valueOffset);
    writer.getArray()[flagsOffset] = (byte) flags;
  }

  /** Returns {@code flag} if it has written the value. */
  private static int writeField(ByteWriter writer, long value, long defaultValue, int flag) {
    if (value == defaultValue) {
      return 0;
    }
    writer.writeVarint(value);
    return flag;
  }

  /** Estimates the bytes that {@code put} adds to this row beside its value. */
  public int estimateHeaderGrowth(Put put) {
    int deadlineBytes = deadlineMillis == 0 && put.getTtlMs() > 0 ? DEADLINE_BYTES : 0;
    if (!hasValue(put.getValue())) {
      return deadlineBytes + (changeTimes == null ? ChangeTimes.ENCODED_BYTES : 0);
    }
    // The row gets a written revision, or, if the put is conditional, times and a value version.
    return writtenRevision != version || valueVersion != version
        ? deadlineBytes
        : deadlineBytes
            + CodedOutputStream.computeUInt64SizeNoTag(version)
            + (changeTimes == null ? ChangeTimes.ENCODED_BYTES : 0);
  }

  boolean hasValue(ByteString other) {
    return !isDeleted && value.equals(other);
  }

  /** Whether the row is dropped after a sweep. A fact's shard keeps what its row said. */
  boolean isTombstone(long hash) {
    return isDeleted || KeyHash.getKind(hash) == KeyHash.FACT;
  }
}
