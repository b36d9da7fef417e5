package dev.factd.core.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.InputStream;

/**
 * Parses messages without their unknown fields. A node nests requests in its own messages, where an
 * unknown field could exceed the parser's recursion limit. Thread-safe.
 */
public final class MessageDecoder<T extends Message> {
  /** Formats 1 and 2 stored unknown fields of requests, which were up to 100 levels deep. */
  public static final int STORED_RECURSION_LIMIT = 110;

  private final Parser<T> parser;

  public MessageDecoder(Parser<T> parser) {
    this.parser = DiscardUnknownFieldsParser.wrap(parser);
  }

  public T decodeRequest(InputStream input) throws InvalidProtocolBufferException {
    return parser.parseFrom(input);
  }

  public T decodeRequest(byte[] bytes) throws InvalidProtocolBufferException {
    return parser.parseFrom(bytes);
  }

  /** Reads what {@link Message#writeDelimitedTo} wrote. */
  public T decodeDelimited(InputStream input) throws InvalidProtocolBufferException {
    return parser.parseDelimitedFrom(input);
  }

  /** Parses a message that a node has written, in any format version. */
  public T decodeStored(CodedInputStream input) throws InvalidProtocolBufferException {
    input.setRecursionLimit(STORED_RECURSION_LIMIT);
    T message = parser.parseFrom(input);
    input.checkLastTagWas(0);
    return message;
  }
}
