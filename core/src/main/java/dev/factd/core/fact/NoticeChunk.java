package dev.factd.core.fact;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * An encoded {@link NoticeBatch} of the outbox, with the offsets of its notices. Subscribers get
 * these bytes, so no notice becomes an object on its way.
 */
public final class NoticeChunk {
  // For each notice, the offsets of its tag and of its first field, and its end.
  private static final int STRIDE = 3;

  private final byte[] bytes;
  private final IntArrayList offsets;
  private long lastVersion;

  public NoticeChunk(byte[] bytes) {
    this.bytes = bytes;
    offsets = new IntArrayList(bytes.length / 12);
    for (ByteReader reader = new ByteReader(bytes, 0); reader.hasRemaining(); ) {
      int start = reader.getPosition();
      int tag = reader.readInt();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case NoticeBatch.NOTICES_FIELD_NUMBER -> {
          offsets.add(start);
          offsets.add(reader.skip(reader.readInt()));
          offsets.add(reader.getPosition());
        }
        case NoticeBatch.LAST_VERSION_FIELD_NUMBER -> lastVersion = reader.readVarint();
        default -> skipField(reader, tag);
      }
    }
  }

  /** Notices and their batches have only varints and length-delimited fields. */
  private static void skipField(ByteReader reader, int tag) {
    long value = reader.readVarint();
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      reader.skip((int) value);
    }
  }

  /** The caller must not modify the result. */
  public byte[] getBytes() {
    return bytes;
  }

  public long getLastVersion() {
    return lastVersion;
  }

  public NoticeBatch decode() {
    try {
      return NoticeBatch.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable notices through version " + lastVersion, e);
    }
  }

  /**
   * Appends the notices whose keys start with {@code prefix} to the {@link NoticeBatch} in {@code
   * output}. Returns whether there were any.
   */
  public boolean copyNotices(byte[] prefix, boolean includesValues, ByteWriter output) {
    int initialLength = output.getLength();
    for (int index = 0; index < offsets.size(); index += STRIDE) {
      int start = offsets.getInt(index);
      int fieldsOffset = offsets.getInt(index + 1);
      int end = offsets.getInt(index + 2);
      if (prefix.length > 0 && !hasPrefix(fieldsOffset, end, prefix)) {
        continue;
      }
      if (includesValues || findField(fieldsOffset, end, Notice.VALUE_FIELD_NUMBER) < 0) {
        output.writeRaw(bytes, start, end - start);
      } else {
        copyWithoutValue(fieldsOffset, end, output);
      }
    }
    return output.getLength() > initialLength;
  }

  private boolean hasPrefix(int fieldsOffset, int end, byte[] prefix) {
    int offset = findField(fieldsOffset, end, Notice.KEY_FIELD_NUMBER);
    if (offset < 0) {
      return false;
    }
    ByteReader reader = new ByteReader(bytes, offset);
    int keyLength = reader.readInt();
    int start = reader.getPosition();
    return keyLength >= prefix.length
        && Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length);
  }

  /** Returns the offset after the tag of a notice's field, or -1. */
  private int findField(int fieldsOffset, int end, int fieldNumber) {
    for (ByteReader reader = new ByteReader(bytes, fieldsOffset); reader.getPosition() < end; ) {
      int tag = reader.readInt();
      if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
        return reader.getPosition();
      }
      skipField(reader, tag);
    }
    return -1;
  }

  private void copyWithoutValue(int fieldsOffset, int end, ByteWriter output) {
    int noticeStart = ProtoFields.beginField(output, NoticeBatch.NOTICES_FIELD_NUMBER);
    for (ByteReader reader = new ByteReader(bytes, fieldsOffset); reader.getPosition() < end; ) {
      int start = reader.getPosition();
      int tag = reader.readInt();
      skipField(reader, tag);
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      if (fieldNumber != Notice.VALUE_FIELD_NUMBER && fieldNumber != Notice.INPUTS_FIELD_NUMBER) {
        output.writeRaw(bytes, start, reader.getPosition() - start);
      }
    }
    output.endBytes(noticeStart);
  }
}
