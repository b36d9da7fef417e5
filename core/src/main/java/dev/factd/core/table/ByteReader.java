package dev.factd.core.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. The array is never modified, so slices may share it. */
public final class ByteReader {
  private byte[] bytes;
  private int position;

  public ByteReader(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  /** Continues at {@code newPosition} of another array. */
  public ByteReader wrap(byte[] newBytes, int newPosition) {
    bytes = newBytes;
    position = newPosition;
    return this;
  }

  public byte[] getArray() {
    return bytes;
  }

  public static long readLongAt(byte[] bytes, int offset) {
    return (long) ByteWriter.LONGS.get(bytes, offset);
  }

  /** Unlike a reader, this costs no allocation where the compiler does not inline it. */
  public static long readVarintAt(byte[] bytes, int offset) {
    long value = 0;
    for (int shift = 0, position = offset; ; shift += 7) {
      byte next = bytes[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Returns the offset after {@code count} varints. */
  public static int skipVarintsAt(byte[] bytes, int offset, int count) {
    int position = offset;
    for (int remainingCount = count; remainingCount > 0; position++) {
      remainingCount -= ~bytes[position] >>> 31;
    }
    return position;
  }

  public int getPosition() {
    return position;
  }

  public boolean hasRemaining() {
    return position < bytes.length;
  }

  public long readVarint() {
    int offset = position;
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
  }

  public int readInt() {
    return (int) readVarint();
  }

  public long readLong() {
    return readLongAt(bytes, skip(Long.BYTES));
  }

  /** Advances by {@code count} bytes, and returns the offset of the first. */
  public int skip(int count) {
    int start = position;
    if (count < 0 || count > bytes.length - start) {
      throw createBoundsError(count, start);
    }
    position += count;
    return start;
  }

  private static IndexOutOfBoundsException createBoundsError(int count, int start) {
    return new IndexOutOfBoundsException("count " + count + " at position " + start);
  }

  public byte[] readBytes() {
    int start = skip(readInt());
    return Arrays.copyOfRange(bytes, start, position);
  }

  /** Reads {@code count} bytes that have no length, and returns them after {@code prefix}. */
  public byte[] readRawAfter(byte[] prefix, int count) {
    int start = skip(count);
    byte[] result = Arrays.copyOf(prefix, prefix.length + count);
    System.arraycopy(bytes, start, result, prefix.length, count);
    return result;
  }

  public ByteString readSlice() {
    int count = readInt();
    return UnsafeByteOperations.unsafeWrap(bytes, skip(count), count);
  }
}
