package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.WriteRequest;

/** Encodes and decodes the payloads of the root log. */
final class RootEntries {
  private static final MessageDecoder<RootEntry> DECODER = new MessageDecoder<>(RootEntry.parser());

  private RootEntries() {}

  static RootEntry decodeEntry(ByteString payload) throws InvalidProtocolBufferException {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    return DECODER.decodeStored(input);
  }

  /**
   * Returns a payload that {@link #decodeEntry} accepts, because no replica can skip a committed
   * entry. A write or layout that does not decode is left out, and its request times out.
   */
  static byte[] encodeEntry(RootEntry entry) {
    byte[] payload = entry.toByteArray();
    if ((!entry.hasLayout() && entry.getWritesList().stream().allMatch(RootEntries::isShallow))
        || isDecodable(UnsafeByteOperations.unsafeWrap(payload))) {
      return payload;
    }
    RootEntry.Builder remainder = entry.toBuilder().clearWrites();
    if (!isDecodable(remainder.build().toByteString())) {
      remainder.clearLayout();
    }
    for (LoggedWrite write : entry.getWritesList()) {
      if (isDecodable(RootEntry.newBuilder().addWrites(write).build().toByteString())) {
        remainder.addWrites(write);
      }
    }
    return remainder.build().toByteArray();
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

  private static boolean isDecodable(ByteString payload) {
    try {
      decodeEntry(payload);
      return true;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }
}
