package dev.factd.raft.storage;

import java.nio.ByteBuffer;

/** A log record: checksum (4 bytes), body length (4), index (8), term (8), type (1) and body. */
final class EntryCodec {
  static final int HEADER_BYTES = 25;
  private static final int LENGTH_OFFSET = 4;
  private static final int INDEX_OFFSET = 8;
  private static final int TERM_OFFSET = 16;
  private static final int TYPE_OFFSET = 24;

  private EntryCodec() {}

  static ByteBuffer encodeHeader(LogRecord record) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(LENGTH_OFFSET, record.body().remaining())
            .putLong(INDEX_OFFSET, record.index())
            .putLong(TERM_OFFSET, record.term())
            .put(TYPE_OFFSET, record.type());
    return header.putInt(0, computeChecksum(header, record.body()));
  }

  /** Returns the body length, or -1 unless it is the header of {@code index} and the body fits. */
  static int readBodyLength(ByteBuffer header, long index, long availableBytes) {
    int length = header.getInt(LENGTH_OFFSET);
    return header.getLong(INDEX_OFFSET) == index && length >= 0 && length <= availableBytes
        ? length
        : -1;
  }

  static boolean isIntact(ByteBuffer header, ByteBuffer body) {
    return header.getInt(0) == computeChecksum(header, body);
  }

  static LogRecord decodeRecord(ByteBuffer header, ByteBuffer body) {
    return new LogRecord(
        header.getLong(INDEX_OFFSET), header.getLong(TERM_OFFSET), header.get(TYPE_OFFSET), body);
  }

  private static int computeChecksum(ByteBuffer header, ByteBuffer body) {
    return FileFormat.computeChecksum(
        header.slice(LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET), body);
  }
}
