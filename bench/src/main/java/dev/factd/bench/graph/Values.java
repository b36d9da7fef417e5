package dev.factd.bench.graph;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/**
 * Converts between values and their 64-bit digests. A value is the bytes of its digest followed by
 * padding derived from it, so equal digests imply equal values.
 */
final class Values {
  private Values() {}

  /** Truncates a hash to the digest of a value with {@code byteCount} bytes. */
  static long toDigest(long hash, int byteCount) {
    return byteCount >= Long.BYTES ? hash : hash & ((1L << (Byte.SIZE * byteCount)) - 1);
  }

  static ByteString encodeValue(long digest, int byteCount) {
    byte[] bytes = new byte[byteCount];
    long word = digest;
    for (int index = 0; index < byteCount; index++) {
      if (index > 0 && index % Long.BYTES == 0) {
        word = Hashes.combine(digest, index);
      }
      bytes[index] = (byte) (word >>> (Byte.SIZE * index));
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns an unrelated hash if the length or the padding of {@code value} is wrong. */
  static long decodeDigest(ByteString value, int byteCount) {
    long digest = 0;
    for (int index = 0; index < Math.min(value.size(), Long.BYTES); index++) {
      digest |= Byte.toUnsignedLong(value.byteAt(index)) << (Byte.SIZE * index);
    }
    return value.equals(encodeValue(digest, byteCount))
        ? digest
        : Hashes.combine(digest, value.hashCode());
  }
}
