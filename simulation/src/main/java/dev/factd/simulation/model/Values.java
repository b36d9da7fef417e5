package dev.factd.simulation.model;

import com.google.protobuf.ByteString;

/** Simulated evidence and facts hold non-negative integers, encoded in decimal. */
public final class Values {
  /** What a function reads for an evidence record that does not exist. */
  public static final long ABSENT = -1;

  private Values() {}

  public static ByteString encodeValue(long value) {
    return ByteString.copyFromUtf8(Long.toString(value));
  }

  public static long decodeValue(ByteString bytes) {
    return Long.parseLong(bytes.toStringUtf8());
  }

  /** Decodes a record, which is absent if {@code version} is 0. */
  public static long decodeRecord(long version, ByteString bytes) {
    return version == 0 ? ABSENT : decodeValue(bytes);
  }
}
