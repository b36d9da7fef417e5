package dev.factd.server.runtime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The format of a small file: a payload, followed by its CRC-32C. */
final class Checksums {
  private Checksums() {}

  static byte[] appendChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return ByteBuffer.allocate(payload.length + Integer.BYTES)
        .put(payload)
        .putInt((int) checksum.getValue())
        .array();
  }

  /** Returns null if the checksum of {@code contents} is wrong. */
  static byte @Nullable [] extractPayload(byte[] contents) {
    byte[] payload = Arrays.copyOf(contents, Math.max(0, contents.length - Integer.BYTES));
    return Arrays.equals(contents, appendChecksum(payload)) ? payload : null;
  }
}
