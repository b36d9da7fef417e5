package dev.factd.core.root;

import com.google.protobuf.ByteString;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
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
        reader.hasRemaining() ? reader.readVarint() : 0,
        reader.hasRemaining() ? ChangeTimes.decode(reader, version) : null);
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

  byte[] encode(ByteWriter writer) {
    writer
        .writeBytes(key)
        .writeVarint(version)
        .writeVarint(valueVersion)
        .writeVarint(deletedRevision << 1 | (isDeleted ? 1 : 0))
        .writeBytes(value);
    boolean hasLaterField = deadlineMillis != 0 || changeTimes != null;
    if (writtenRevision != version || hasLaterField) {
      writer.writeVarint(writtenRevision == version ? 0 : writtenRevision);
    }
    if (hasLaterField) {
      writer.writeVarint(deadlineMillis);
    }
    if (changeTimes != null) {
      changeTimes.encode(writer, version);
    }
    return writer.takeBytes();
  }

  boolean hasValue(ByteString other) {
    return !isDeleted && value.equals(other);
  }

  /** Whether the row is dropped after a sweep. A fact's shard keeps what its row said. */
  boolean isTombstone(long hash) {
    return isDeleted || KeyHash.getKind(hash) == KeyHash.FACT;
  }
}
