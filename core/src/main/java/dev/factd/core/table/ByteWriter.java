package dev.factd.core.table;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable, growing buffer for the encoding that {@link ByteReader} reads. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int INITIAL_CAPACITY = 256;

  private byte[] bytes = new byte[INITIAL_CAPACITY];
  private int length;
  // Each shard has several writers, which must not all keep the capacity for a large value.
  private boolean hasGrownForLargeValue;

  public int getLength() {
    return length;
  }

  int getCapacity() {
    return bytes.length;
  }

  public ByteWriter writeVarint(long value) {
    reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[length++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[length++] = (byte) rest;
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
      hasGrownForLargeValue |= count >= MemorySize.HUGE_ARRAY_BYTES;
      // The few bytes that follow a large value should not double the capacity.
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, length + count + count / 64));
    }
  }
}
