package dev.factd.core.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable, growing buffer for the encoding that {@link ByteReader} reads. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int INITIAL_CAPACITY = 256;

  private byte[] bytes;
  private int length;
  // Each shard has several writers, which must not all keep the capacity for a large value.
  private boolean hasGrownForLargeValue;

  public ByteWriter() {
    this(INITIAL_CAPACITY);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** Returns the buffer itself, which the next write may replace or overwrite. */
  public byte[] getArray() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  int getCapacity() {
    return bytes.length;
  }

  public ByteWriter writeVarint(long value) {
    reserve(10);
    length = putVarint(bytes, length, value);
    return this;
  }

  /** Returns the offset after the varint. */
  private static int putVarint(byte[] array, int offset, long value) {
    int position = offset;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      array[position++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    array[position] = (byte) rest;
    return position + 1;
  }

  /** Starts bytes whose length precedes them. Returns the argument of {@link #endBytes}. */
  public int beginBytes() {
    return skip(1) + 1;
  }

  /** Inserts the length of what was written since {@link #beginBytes} returned {@code start}. */
  public ByteWriter endBytes(int start) {
    int count = length - start;
    int shift = CodedOutputStream.computeUInt32SizeNoTag(count) - 1;
    if (shift > 0) {
      skip(shift);
      System.arraycopy(bytes, start, bytes, start + shift, count);
    }
    putVarint(bytes, start - 1, count);
    return this;
  }

  /** Adds {@code count} bytes that the caller sets in {@link #getArray}. Returns their offset. */
  public int skip(int count) {
    reserve(count);
    length += count;
    return length - count;
  }

  /** Drops the bytes after the first {@code newLength}. */
  public void truncate(int newLength) {
    length = newLength;
  }

  /** Empties the buffer, and releases a large capacity. */
  public ByteWriter clear() {
    length = 0;
    if (bytes.length > MemorySize.HUGE_ARRAY_BYTES) {
      hasGrownForLargeValue = false;
      bytes = new byte[INITIAL_CAPACITY];
    }
    return this;
  }

  public ByteWriter writeLong(long value) {
    reserve(Long.BYTES);
    LONGS.set(bytes, length, value);
    length += Long.BYTES;
    return this;
  }

  /** Writes bytes without their length. */
  public ByteWriter writeRaw(byte[] source, int offset, int count) {
    reserve(count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
    return this;
  }

  public ByteWriter writeBytes(byte[] source) {
    return writeVarint(source.length).writeRaw(source, 0, source.length);
  }

  public ByteWriter writeBytes(ByteString source) {
    writeVarint(source.size()).reserve(source.size());
    source.copyTo(bytes, length);
    length += source.size();
    return this;
  }

  /** Returns what was written, and empties the buffer. */
  public byte[] takeBytes() {
    byte[] result = Arrays.copyOf(bytes, length);
    length = 0;
    if (hasGrownForLargeValue) {
      hasGrownForLargeValue = false;
      bytes = new byte[INITIAL_CAPACITY];
    }
    return result;
  }

  private void reserve(int count) {
    if (bytes.length - length < count) {
      grow(count);
    }
  }

  private void grow(int count) {
    hasGrownForLargeValue |= count >= MemorySize.HUGE_ARRAY_BYTES;
    // The few bytes that follow a large value should not double the capacity.
    bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, length + count + count / 64));
  }
}
