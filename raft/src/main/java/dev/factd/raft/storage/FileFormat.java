package dev.factd.raft.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.CRC32C;

/** The preamble of every file: a magic number, the format version and a checksum of both. */
enum FileFormat {
  SEGMENT(0x46444c47),
  SNAPSHOT(0x4644534e),
  TERM(0x4644544d);

  static final int VERSION = 1;
  static final int PREAMBLE_BYTES = 12;

  private final int magic;

  FileFormat(int magic) {
    this.magic = magic;
  }

  /** Returns a buffer that holds the preamble and has room for {@code bodyBytes} more. */
  ByteBuffer allocateBuffer(int bodyBytes) {
    return appendChecksum(
        ByteBuffer.allocate(PREAMBLE_BYTES + bodyBytes).putInt(magic).putInt(VERSION));
  }

  /**
   * Checks a block that starts with the preamble and ends with the checksum of its other bytes.
   *
   * @return the bytes between the two
   */
  ByteBuffer readBlock(Path file, ByteBuffer block) throws DamagedDataException {
    if (block.limit() < PREAMBLE_BYTES + Integer.BYTES
        || !block.slice(0, PREAMBLE_BYTES).equals(allocateBuffer(0).flip())
        || !hasValidChecksum(block)) {
      throw new DamagedDataException(file, "the header fails its checksum");
    }
    return block.slice(PREAMBLE_BYTES, block.limit() - PREAMBLE_BYTES - Integer.BYTES);
  }

  /** Throws if {@code file} has an intact preamble with a version that this build cannot read. */
  static void rejectNewerVersion(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer preamble = Disk.readFully(file, channel, 0, PREAMBLE_BYTES);
      if (hasValidChecksum(preamble) && preamble.getInt(Integer.BYTES) > VERSION) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "%s has format version %d, but this build reads version %d; run a newer factd",
                file,
                preamble.getInt(Integer.BYTES),
                VERSION));
      }
    } catch (DamagedDataException _) {
      // The verification of the file reports that, if the replica needs it.
    }
  }

  /** Appends the checksum of all bytes before the buffer's position. */
  static ByteBuffer appendChecksum(ByteBuffer buffer) {
    return buffer.putInt(computeChecksum(buffer.slice(0, buffer.position())));
  }

  /** Returns the CRC32C of the remaining bytes of {@code parts}, without consuming them. */
  static int computeChecksum(ByteBuffer... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer part : parts) {
      checksum.update(part.duplicate());
    }
    return (int) checksum.getValue();
  }

  private static boolean hasValidChecksum(ByteBuffer block) {
    int checksumOffset = block.limit() - Integer.BYTES;
    return computeChecksum(block.slice(0, checksumOffset)) == block.getInt(checksumOffset);
  }
}
