package dev.factd.bench.graph;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Converts between values and their 64-bit digests. A value is the bytes of its digest followed by
 * padding derived from it, so equal digests imply equal values.
 */
final class Values {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Values() {}

  /** Truncates a hash to the digest of a value with {@code byteCount} bytes. */
  static long toDigest(long hash, int byteCount) {
    return byteCount >= Long.BYTES ? hash : hash & ((1L << (Byte.SIZE * byteCount)) - 1);
  }

  static ByteString encodeValue(long digest, int byteCount) {
    byte[] bytes = new byte[byteCount];
    int index = 0;
    for (; index + Long.BYTES <= byteCount; index += Long.BYTES) {
      WORDS.set(bytes, index, computeWord(digest, index));
    }
    for (long word = computeWord(digest, index); index < byteCount; word >>>= Byte.SIZE) {
      bytes[index++] = (byte) word;
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static long computeWord(long digest, int offset) {
    return offset == 0 ? digest : Hashes.combine(digest, offset);
  }

  /** Returns an unrelated hash if the length or the padding of {@code value} is wrong. */
  static long decodeDigest(ByteString value, int byteCount) {
    byte[] bytes = value.toByteArray();
    long digest =
        (long) WORDS.get(bytes.length < Long.BYTES ? Arrays.copyOf(bytes, Long.BYTES) : bytes, 0);
    return value.equals(encodeValue(digest, byteCount))
        ? digest
        : Hashes.combine(digest, value.hashCode());
  }
}
