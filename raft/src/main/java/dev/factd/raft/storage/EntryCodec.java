package dev.factd.raft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import java.nio.ByteBuffer;

/** A log record: checksum (4 bytes), body length (4), index (8), term (8), type (1) and body. */
final class EntryCodec {
  static final int HEADER_BYTES = 25;
  private static final int LENGTH_OFFSET = 4;
  private static final int INDEX_OFFSET = 8;
  private static final int TERM_OFFSET = 16;
  private static final int TYPE_OFFSET = 24;

  private EntryCodec() {}

  /** Returns a data entry's payload, or any other entry in SOFAJRaft's encoding. */
  static ByteBuffer encodeBody(LogEntry entry) {
    return entry.getType() == EntryType.ENTRY_TYPE_DATA
        ? entry.getData().slice()
        : ByteBuffer.wrap(LogEntryV2CodecFactory.getInstance().encoder().encode(entry));
  }

  static ByteBuffer encodeHeader(LogEntry entry, ByteBuffer body) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(LENGTH_OFFSET, body.remaining())
            .putLong(INDEX_OFFSET, entry.getId().getIndex())
            .putLong(TERM_OFFSET, entry.getId().getTerm())
            .put(TYPE_OFFSET, (byte) entry.getType().getNumber());
    return header.putInt(0, computeChecksum(header, body));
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

  static boolean isConfiguration(ByteBuffer header) {
    return header.get(TYPE_OFFSET) == EntryType.ENTRY_TYPE_CONFIGURATION_VALUE;
  }

  /** Decodes an intact record. {@code body} spans its whole array. */
  static LogEntry decodeEntry(ByteBuffer header, ByteBuffer body) {
    if (header.get(TYPE_OFFSET) != EntryType.ENTRY_TYPE_DATA_VALUE) {
      byte[] encodedEntry = new byte[body.remaining()];
      body.get(encodedEntry);
      return LogEntryV2CodecFactory.getInstance().decoder().decode(encodedEntry);
    }
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(header.getLong(INDEX_OFFSET), header.getLong(TERM_OFFSET)));
    entry.setData(body);
    return entry;
  }

  private static int computeChecksum(ByteBuffer header, ByteBuffer body) {
    return FileFormat.computeChecksum(
        header.slice(LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET), body);
  }
}
