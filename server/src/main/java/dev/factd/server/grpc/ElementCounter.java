package dev.factd.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.factd.core.admission.DecodedSizes;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the elements of an encoded request without decoding them. It follows the descriptor of the
 * message type, so it also covers a field that is added later. Thread-safe.
 */
final class ElementCounter {
  /** The fields whose elements are requests by themselves. */
  private static final Set<String> STREAM_FIELD_NAMES =
      Set.of("requests", "results", "reads", "starts", "acknowledgements");

  /** Such an element also becomes a task and a response. */
  private static final int STREAM_ELEMENT_BYTES = 512;

  /** In a small heap, ZGC gives a longer array a page of its own, of about twice its size. */
  private static final int MAX_UNPADDED_BYTES = 1000 << 10;

  // By field number. The second has null for a field that is no message.
  private final @Nullable FieldDescriptor[] fields;
  private final @Nullable ElementCounter[] nestedCounters;
  private final int[] elementBytes;
  private final boolean hasRepeatedField;

  /** Requires that {@code type} does not contain itself. */
  ElementCounter(Descriptor type) {
    int maxNumber = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    fields =
        IntStream.rangeClosed(0, maxNumber)
            .mapToObj(type::findFieldByNumber)
            .toArray(FieldDescriptor[]::new);
    nestedCounters =
        Arrays.stream(fields)
            .map(
                field ->
                    field != null && field.getType() == FieldDescriptor.Type.MESSAGE
                        ? new ElementCounter(field.getMessageType())
                        : null)
            .toArray(ElementCounter[]::new);
    elementBytes = Arrays.stream(fields).mapToInt(ElementCounter::getElementBytes).toArray();
    hasRepeatedField = type.getFields().stream().anyMatch(FieldDescriptor::isRepeated);
  }

  private static int getElementBytes(@Nullable FieldDescriptor field) {
    if (field == null || field.getType() != FieldDescriptor.Type.MESSAGE) {
      return DecodedSizes.STRING_ELEMENT_BYTES;
    }
    return STREAM_FIELD_NAMES.contains(field.getName())
        ? STREAM_ELEMENT_BYTES
        : DecodedSizes.MESSAGE_ELEMENT_BYTES;
  }

  /**
   * Reads a message to the end of {@code input}, and returns the heap that its elements would take
   * beside their encoding. Throws INVALID_ARGUMENT if one field has more than {@link
   * Limits#MAX_ELEMENT_COUNT}. Below that, the node's own checks report the limit of the field.
   */
  long estimateElementBytes(CodedInputStream input) throws IOException {
    int[] counts = new int[hasRepeatedField ? fields.length : 0];
    long byteCount = 0;
    for (int tag; (tag = input.readTag()) != 0; ) {
      int number = WireFormat.getTagFieldNumber(tag);
      FieldDescriptor field = number < fields.length ? fields[number] : null;
      boolean isDelimited = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (field != null && field.isPackable()) {
        byteCount += DecodedSizes.NUMBER_ELEMENT_BYTES * skipNumbers(input, tag, isDelimited);
        continue;
      }
      ElementCounter nested = field != null && isDelimited ? nestedCounters[number] : null;
      if (field != null && field.isRepeated()) {
        if (++counts[number] > Limits.MAX_ELEMENT_COUNT) {
          throw createCountError(field.getName());
        }
        byteCount += elementBytes[number];
      }
      if (nested != null) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        byteCount += nested.estimateElementBytes(input);
        input.popLimit(outerLimit);
      } else if (field != null && isDelimited) {
        int length = input.readRawVarint32();
        input.skipRawBytes(length);
        byteCount += length > MAX_UNPADDED_BYTES ? length : 0;
      } else {
        skipField(input, tag);
      }
    }
    return byteCount;
  }

  /** Returns the number of values. Every repeated number of a request is a varint. */
  private static long skipNumbers(CodedInputStream input, int tag, boolean isPacked)
      throws IOException {
    if (!isPacked) {
      skipField(input, tag);
      return 1;
    }
    int outerLimit = input.pushLimit(input.readRawVarint32());
    long count = 0;
    for (; !input.isAtEnd(); count++) {
      input.readRawVarint64();
    }
    input.popLimit(outerLimit);
    return count;
  }

  static void skipField(CodedInputStream input, int tag) throws IOException {
    if (!input.skipField(tag)) {
      throw new InvalidProtocolBufferException("an end-group tag has no start-group tag");
    }
  }

  private static RequestException createCountError(String fieldName) {
    return new RequestException(
        ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
        "the number of %s is over %s; the limit is %s"
            .formatted(
                fieldName,
                Limits.MAX_ELEMENT_COUNT,
                STREAM_FIELD_NAMES.contains(fieldName)
                    ? Limits.MAX_ELEMENT_COUNT
                    : "at most " + Limits.MAX_BATCH_COUNT));
  }
}
