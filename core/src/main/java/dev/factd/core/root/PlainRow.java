package dev.factd.core.root;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of an encoded {@link RootRecord}. An evidence row is <em>plain</em> if it has a
 * value and no system key, so that only its table, the {@link ChangeFilter} and the {@link
 * DeadlineTable} record it.
 */
final class PlainRow {
  private static final int OPTIONAL_REVISION_FLAGS =
      RootRecord.HAS_VALUE_VERSION
          | RootRecord.HAS_WRITTEN_REVISION
          | RootRecord.HAS_DELETED_REVISION;

  private final ByteReader reader = new ByteReader(new byte[0], 0);
  private long version;
  private long deadlineMillis;
  private @Nullable ChangeTimes changeTimes;
  private int keyOffset;
  private int valueOffset;
  private int endOffset;

  /**
   * Returns whether the row at the start of {@code bytes} is plain. If not, the view is invalid.
   */
  boolean wrapRow(byte[] bytes, int length) {
    version = reader.wrap(bytes, 0).readLong() >>> 1;
    int flags = reader.readInt();
    if ((flags & RootRecord.IS_DELETED) != 0) {
      return false;
    }
    for (int count = Integer.bitCount(flags & OPTIONAL_REVISION_FLAGS); count > 0; count--) {
      reader.readVarint();
    }
    deadlineMillis = (flags & RootRecord.HAS_DEADLINE) == 0 ? 0 : reader.readVarint();
    changeTimes =
        (flags & RootRecord.HAS_CHANGE_TIMES) == 0 ? null : ChangeTimes.decode(reader, version);
    keyOffset = reader.skip(reader.readInt());
    valueOffset = reader.getPosition();
    endOffset = length;
    return valueOffset <= length
        && !SystemRecordIndex.hasSystemPrefix(bytes, keyOffset, valueOffset);
  }

  long getVersion() {
    return version;
  }

  /** Returns 0 if the record does not expire. */
  long getDeadlineMillis() {
    return deadlineMillis;
  }

  @Nullable ChangeTimes getChangeTimes() {
    return changeTimes;
  }

  boolean hasKey(byte[] bytes, int offset, int length) {
    return Arrays.equals(reader.getArray(), keyOffset, valueOffset, bytes, offset, offset + length);
  }

  boolean hasValue(byte[] bytes, int offset, int length) {
    return Arrays.equals(reader.getArray(), valueOffset, endOffset, bytes, offset, offset + length);
  }

  /** Starts a row that got its value at {@code revision}. The key and the value must follow. */
  static void writeHeader(
      ByteWriter writer,
      long revision,
      long deadlineMillis,
      @Nullable ChangeTimes times,
      int keyLength) {
    writer
        .writeLong(revision << 1)
        .writeVarint(
            (deadlineMillis == 0 ? 0 : RootRecord.HAS_DEADLINE)
                | (times == null ? 0 : RootRecord.HAS_CHANGE_TIMES));
    if (deadlineMillis != 0) {
      writer.writeVarint(deadlineMillis);
    }
    if (times != null) {
      times.encode(writer, revision);
    }
    writer.writeVarint(keyLength);
  }
}
