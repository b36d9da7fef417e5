package dev.factd.core.repair.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.api.RequestException;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WorkRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes a {@link WorkRequest} without an object for each result. The request then has its result
 * batches as unknown fields, which only {@link #readResults} shows. Thread-safe.
 */
public final class WorkRequests {
  /** A smaller request has so few results that their objects cost less. */
  private static final int MIN_SPLIT_BYTES = 256;

  private static final int RESULTS_TAG =
      WorkRequest.RESULTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final MessageDecoder<WorkRequest> DECODER =
      new MessageDecoder<>(WorkRequest.parser());

  private WorkRequests() {}

  /** The result refers to {@code bytes}, which nobody may modify. */
  public static WorkRequest decode(byte[] bytes) throws IOException {
    if (bytes.length < MIN_SPLIT_BYTES) {
      return DECODER.decodeRequest(bytes);
    }
    UnknownFieldSet.Field.Builder batches = UnknownFieldSet.Field.newBuilder();
    ByteWriter otherFields = new ByteWriter(32);
    for (CodedInputStream input = CodedInputStream.newInstance(bytes); !input.isAtEnd(); ) {
      int start = input.getTotalBytesRead();
      int tag = input.readTag();
      if (tag == RESULTS_TAG) {
        int length = input.readRawVarint32();
        input.skipRawBytes(length);
        batches.addLengthDelimited(
            UnsafeByteOperations.unsafeWrap(bytes, input.getTotalBytesRead() - length, length));
      } else {
        input.skipField(tag);
        otherFields.writeRaw(bytes, start, input.getTotalBytesRead() - start);
      }
    }
    return DECODER.decodeRequest(otherFields.takeBytes()).toBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(WorkRequest.RESULTS_FIELD_NUMBER, batches.build())
                .build())
        .build();
  }

  /** Returns the result batches of any request. Throws INVALID_ARGUMENT for a malformed one. */
  public static List<ResultList> readResults(WorkRequest request) {
    List<ResultList> lists = new ArrayList<>();
    request.getResultsList().forEach(batch -> lists.add(ResultList.of(batch)));
    UnknownFieldSet.Field batches =
        request.getUnknownFields().getField(WorkRequest.RESULTS_FIELD_NUMBER);
    try {
      for (ByteString encoding : batches.getLengthDelimitedList()) {
        lists.add(ResultList.parse(encoding));
      }
    } catch (IOException e) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_INVALID_ARGUMENT, "malformed request: " + e.getMessage());
    }
    return lists;
  }
}
