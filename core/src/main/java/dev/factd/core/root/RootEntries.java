package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes and decodes the payloads of the root log. */
final class RootEntries {
  private static final MessageDecoder<RootEntry> DECODER = new MessageDecoder<>(RootEntry.parser());

  private static final int WRITES_TAG =
      RootEntry.WRITES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private RootEntries() {}

  /** The writes are the first fields of a payload, so the parser gets only the rest. */
  static DecodedEntry decodeEntry(ByteString payload) throws IOException {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    List<FlatWrite> writes = new ArrayList<>();
    int headerOffset = 0;
    while (input.readTag() == WRITES_TAG) {
      writes.add(FlatWrite.readWrite(input));
      headerOffset = input.getTotalBytesRead();
    }
    RootEntry header = parseEntry(payload.substring(headerOffset));
    return header.getWritesCount() == 0
        ? new DecodedEntry(header, writes)
        : DecodedEntry.of(parseEntry(payload));
  }

  private static RootEntry parseEntry(ByteString payload) throws InvalidProtocolBufferException {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    return DECODER.decodeStored(input);
  }

  /**
   * Returns a payload that {@link #decodeEntry} accepts, because no replica can skip a committed
   * entry. A write or layout that does not decode is left out, and its request times out.
   */
  static byte[] encodeEntry(RootEntry header, List<FlatWrite> writes) {
    RootEntry validHeader =
        !header.hasLayout() || isDecodable(header)
            ? header
            : header.toBuilder().clearLayout().build();
    List<FlatWrite> validWrites = new ArrayList<>(writes.size());
    int byteCount = validHeader.getSerializedSize();
    for (FlatWrite write : writes) {
      if (write.isEncoded()
          || isShallow(write.toMessage())
          || isDecodable(RootEntry.newBuilder().addWrites(write.toMessage()).build())) {
        validWrites.add(write);
        int size = write.getSerializedSize();
        byteCount += 1 + CodedOutputStream.computeUInt32SizeNoTag(size) + size;
      }
    }
    byte[] payload = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(payload);
    try {
      for (FlatWrite write : validWrites) {
        write.writeField(RootEntry.WRITES_FIELD_NUMBER, output);
      }
      validHeader.writeTo(output);
    } catch (IOException e) {
      throw new IllegalStateException("an entry has more bytes than " + byteCount, e);
    }
    output.checkNoSpaceLeft();
    return payload;
  }

  /** Only unknown fields can nest beyond the decoder's limit. */
  private static boolean isShallow(LoggedWrite write) {
    WriteRequest request = write.getRequest();
    boolean isShallow =
        request.getUnknownFields().isEmpty()
            && request.getId().getUnknownFields().isEmpty()
            && request.getStage().getUnknownFields().isEmpty();
    for (int index = 0; index < request.getConditionsCount(); index++) {
      isShallow &= request.getConditions(index).getUnknownFields().isEmpty();
    }
    return isShallow;
  }

  private static boolean isDecodable(RootEntry entry) {
    try {
      parseEntry(entry.toByteString());
      return true;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }
}
