package dev.factd.core.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;

/**
 * A response that has one element of one repeated field, which its sender has encoded. A sink that
 * writes to a socket passes those bytes on, so that no object exists for each lease or notice.
 */
public final class EncodedResponse<R> {
  private final Message prototype;
  private final int fieldNumber;
  private final ByteString element;

  private EncodedResponse(Message prototype, int fieldNumber, ByteString element) {
    this.prototype = prototype;
    this.fieldNumber = fieldNumber;
    this.element = element;
  }

  /** Nobody may modify {@code element}. {@code prototype} is the default instance. */
  public static <R extends Message> EncodedResponse<R> of(
      R prototype, int fieldNumber, byte[] element) {
    return new EncodedResponse<>(prototype, fieldNumber, UnsafeByteOperations.unsafeWrap(element));
  }

  public int getFieldNumber() {
    return fieldNumber;
  }

  public int getSerializedSize() {
    return CodedOutputStream.computeBytesSize(fieldNumber, element);
  }

  /** Returns a message that serializes as the response, but whose getters do not show the field. */
  @SuppressWarnings("unchecked") // The prototype is an R.
  public R toOpaqueMessage() {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(element).build();
    return (R)
        prototype
            .newBuilderForType()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(fieldNumber, field).build())
            .build();
  }

  @SuppressWarnings("unchecked") // The prototype is an R.
  public R decode() {
    try {
      return (R)
          prototype.getParserForType().parseFrom(((Message) toOpaqueMessage()).toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable element of field " + fieldNumber, e);
    }
  }
}
