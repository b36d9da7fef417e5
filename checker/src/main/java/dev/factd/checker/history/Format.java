package dev.factd.checker.history;

/**
 * The layout of a history file: a header (magic number, clock id, creation time; 8 bytes each),
 * then blocks (payload length and CRC-32C; 4 bytes each; then the payload). A payload is a sequence
 * of whole events: a tag byte, then the fields. Digests take 8 bytes. Other fields are zigzag
 * varints, with times relative to the creation time. Everything is little-endian.
 */
final class Format {
  static final String FILE_SUFFIX = ".history";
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
  static final byte LEADERSHIP = 10;

  private Format() {}
}
