package dev.factd.server.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponses;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers each write in a message of StreamWrites that is not decoded. Ending the stream would
 * leave the outcome of its other writes unknown, and the client would send them all again.
 */
final class RefusedWrites {
  /** An unknown field, which no decoded request has. Its value is a WriteResponses. */
  private static final int RESPONSES_FIELD_NUMBER = 1000;

  /** The most writes in an SDK's message. No heap is reserved for their refusals. */
  private static final int MAX_WRITE_COUNT = 4096;

  private static final ElementCounter COUNTER = new ElementCounter(WriteRequest.getDescriptor());

  /** Reads a nested message, which ends at the limit of {@code input}. */
  private interface FieldReader<T> {
    T readMessage(CodedInputStream input) throws IOException;
  }

  private RefusedWrites() {}

  /**
   * Returns a message with an empty request for each write in {@code stream}, and with their
   * refusals. A write that is within the limits gets OVERLOADED. {@code stream} must have a mark at
   * its start. Returns null if it has too many writes.
   */
  static @Nullable WriteRequests refuseWrites(InputStream stream, RequestException cause)
      throws IOException {
    ErrorDetail overload =
        cause.getDetail().getCode() == ErrorCode.ERROR_CODE_OVERLOADED
            ? cause.getDetail()
            : ErrorDetail.newBuilder()
                .setCode(ErrorCode.ERROR_CODE_OVERLOADED)
                .setMessage("another write of the same message is past a limit")
                .build();
    List<Long> sequences = readWrites(stream, RefusedWrites::readSequence);
    if (sequences.size() > MAX_WRITE_COUNT) {
      return null;
    }
    List<ErrorDetail> errors = readWrites(stream, input -> findViolation(input, overload));
    WriteRequests.Builder substitute = WriteRequests.newBuilder();
    WriteResponses.Builder responses = WriteResponses.newBuilder();
    for (int index = 0; index < sequences.size(); index++) {
      substitute.addRequests(WriteRequest.getDefaultInstance());
      responses.addResponsesBuilder().setSequence(sequences.get(index)).setError(errors.get(index));
    }
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(responses.build().toByteString())
            .build();
    return substitute
        .setUnknownFields(
            UnknownFieldSet.newBuilder().addField(RESPONSES_FIELD_NUMBER, field).build())
        .build();
  }

  /** Returns the refusals in a result of {@link #refuseWrites}, or null for any other message. */
  static @Nullable WriteResponses findRefusals(WriteRequests requests, int nodeId) {
    if (requests.getUnknownFields().isEmpty()) {
      return null;
    }
    ByteString bytes =
        requests
            .getUnknownFields()
            .getField(RESPONSES_FIELD_NUMBER)
            .getLengthDelimitedList()
            .getFirst();
    try {
      WriteResponses.Builder responses = WriteResponses.newBuilder().mergeFrom(bytes);
      responses.getResponsesBuilderList().forEach(response -> response.setNodeId(nodeId));
      return responses.build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the node's own refusals do not decode", e);
    }
  }

  private static <T> List<T> readWrites(InputStream stream, FieldReader<T> reader)
      throws IOException {
    stream.reset();
    return readField(
        CodedInputStream.newInstance(stream), WriteRequests.REQUESTS_FIELD_NUMBER, reader);
  }

  private static long readSequence(CodedInputStream write) throws IOException {
    List<Long> sequences =
        readField(write, WriteRequest.ID_FIELD_NUMBER, RefusedWrites::readSequenceOfId);
    return sequences.isEmpty() ? 0 : sequences.getLast();
  }

  private static long readSequenceOfId(CodedInputStream id) throws IOException {
    long sequence = 0;
    for (int tag; (tag = id.readTag()) != 0; ) {
      if (tag == WriteId.SEQUENCE_FIELD_NUMBER << 3) {
        sequence = id.readUInt64();
      } else {
        ElementCounter.skipField(id, tag);
      }
    }
    return sequence;
  }

  private static ErrorDetail findViolation(CodedInputStream write, ErrorDetail defaultError)
      throws IOException {
    try {
      RequestDecoder.checkRequestSize(write.getBytesUntilLimit());
      COUNTER.estimateElementBytes(write);
      return defaultError;
    } catch (RequestException violation) {
      return violation.getDetail();
    }
  }

  /** Returns the result of {@code reader} for each message in one field, to just past the limit. */
  private static <T> List<T> readField(CodedInputStream input, int number, FieldReader<T> reader)
      throws IOException {
    List<T> results = new ArrayList<>();
    for (int tag; results.size() <= MAX_WRITE_COUNT && (tag = input.readTag()) != 0; ) {
      if (tag != (number << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
        ElementCounter.skipField(input, tag);
        continue;
      }
      int length = input.readRawVarint32();
      int outerLimit = input.pushLimit(length);
      int endOffset = input.getTotalBytesRead() + length;
      results.add(reader.readMessage(input));
      input.popLimit(outerLimit);
      input.skipRawBytes(endOffset - input.getTotalBytesRead());
    }
    return results;
  }
}
