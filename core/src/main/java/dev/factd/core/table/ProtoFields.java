package dev.factd.core.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;

/**
 * Writes the fields of Protocol Buffers messages, for those that are too frequent to be built as
 * objects.
 */
public final class ProtoFields {
  private ProtoFields() {}

  /** Omits a {@code value} of 0, which is the default. */
  public static void writeVarint(ByteWriter writer, int fieldNumber, long value) {
    if (value != 0) {
      writeTag(writer, fieldNumber, WireFormat.WIRETYPE_VARINT).writeVarint(value);
    }
  }

  public static void writeBoolean(ByteWriter writer, int fieldNumber, boolean value) {
    writeVarint(writer, fieldNumber, value ? 1 : 0);
  }

  public static void writeFixed64(ByteWriter writer, int fieldNumber, long value) {
    writeTag(writer, fieldNumber, WireFormat.WIRETYPE_FIXED64).writeLong(value);
  }

  public static void writeBytes(
      ByteWriter writer, int fieldNumber, byte[] source, int offset, int length) {
    writeTag(writer, fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED)
        .writeVarint(length)
        .writeRaw(source, offset, length);
  }

  public static void writeBytes(ByteWriter writer, int fieldNumber, ByteString value) {
    writeTag(writer, fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED).writeBytes(value);
  }

  /** Starts a message or string, and returns the argument of {@link ByteWriter#endBytes}. */
  public static int beginField(ByteWriter writer, int fieldNumber) {
    return writeTag(writer, fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED).beginBytes();
  }

  private static ByteWriter writeTag(ByteWriter writer, int fieldNumber, int wireType) {
    return writer.writeVarint(fieldNumber << 3 | wireType);
  }
}
