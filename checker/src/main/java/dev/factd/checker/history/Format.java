package dev.factd.checker.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The layout of a history file: a header (magic number, clock id, creation time; 8 bytes each),
 * then blocks (payload length and CRC-32C; 4 bytes each; then the payload). A payload is a sequence
 * of whole events: a tag byte, then the fields. Digests take 8 bytes. Other fields are zigzag
 * varints, with times relative to the creation time. Everything is little-endian.
 */
final class Format {
  static final long MAGIC = 0x3130_5453_4948_4446L;
  static final int FILE_HEADER_BYTES = 24;
  static final int BLOCK_HEADER_BYTES = 8;

  static final byte WRITE = 1;
  static final byte EVIDENCE_READ = 2;
  static final byte LOOKUP = 3;
  static final byte ATTEMPT = 4;
  static final byte SUBSCRIPTION = 5;
  static final byte NOTICE = 6;
  static final byte FAULT = 7;
  static final byte FINAL_FACT = 8;
  static final byte FINAL_EVIDENCE = 9;

  static final byte LOAD = 11;
  static final byte DELETION = 12;

  private Format() {}

  /** Fills in the header of the block that starts at {@code offset} and ends at {@code end}. */
  static void putBlockHeader(byte[] bytes, int offset, int end) {
    int payloadBytes = end - offset - BLOCK_HEADER_BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset + BLOCK_HEADER_BYTES, payloadBytes);
    ByteBuffer.wrap(bytes, offset, BLOCK_HEADER_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(payloadBytes)
        .putInt((int) checksum.getValue());
  }
}
