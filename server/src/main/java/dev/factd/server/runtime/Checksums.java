package dev.factd.server.runtime;

import dev.factd.raft.storage.DamagedDataException;
import dev.factd.raft.storage.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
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

  /** Returns null if {@code file} is unreadable, or its checksum is wrong. */
  static byte @Nullable [] readPayload(Path file) throws IOException {
    byte[] contents;
    try {
      contents = Disk.readFile(file);
    } catch (DamagedDataException _) {
      return null;
    }
    byte[] payload = Arrays.copyOf(contents, Math.max(0, contents.length - Integer.BYTES));
    return Arrays.equals(contents, appendChecksum(payload)) ? payload : null;
  }
}
