package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.factd.core.admission.DecodedSizes;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.table.ByteReader;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.protocol.Condition;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable {@link LoggedWrite} on its way through the node loop. A small write without
 * conditions, a stage or previous sequences stays encoded, in three cache lines. As a message it is
 * nine objects, each of which is a cache miss there. See journal/root-thread.md.
 */
public final class FlatWrite {
  /** A larger write stays a message, since a copy would cost more than its objects. */
  private static final int MAX_ENCODED_BYTES = 1024;

  // With the id, and an entry in the root leader's map of ids.
  private static final int ENCODED_OVERHEAD_BYTES = 256;
  private static final int MESSAGE_OVERHEAD_BYTES = 768;

  private static final MessageDecoder<LoggedWrite> DECODER =
      new MessageDecoder<>(LoggedWrite.parser());
  private static final byte[] NO_BYTES = {};

  private static final int VARINT = WireFormat.WIRETYPE_VARINT;
  private static final int DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int REQUEST_TAG = LoggedWrite.REQUEST_FIELD_NUMBER << 3 | DELIMITED;
  private static final int HELD_TAG = LoggedWrite.HELD_MS_FIELD_NUMBER << 3 | VARINT;
  private static final int HASHES_TAG = LoggedWrite.KEY_HASHES_FIELD_NUMBER << 3 | DELIMITED;
  private static final int CHANGES_TAG = LoggedWrite.CHANGES_FIELD_NUMBER << 3 | DELIMITED;
  private static final int ID_TAG = WriteRequest.ID_FIELD_NUMBER << 3 | DELIMITED;
  private static final int MAX_HOLD_TAG = WriteRequest.MAX_HOLD_MS_FIELD_NUMBER << 3 | VARINT;
  private static final int ABANDONED_TAG =
      WriteRequest.LAST_ABANDONED_SEQUENCE_FIELD_NUMBER << 3 | VARINT;
  private static final int CLIENT_TAG =
      WriteId.CLIENT_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;
  private static final int SEQUENCE_TAG = WriteId.SEQUENCE_FIELD_NUMBER << 3 | VARINT;
  private static final int BASE_TAG = WriteId.BASE_REVISION_FIELD_NUMBER << 3 | VARINT;
  private static final int OVERLAPS_TAG = WriteId.OVERLAPS_EARLIER_WRITE_FIELD_NUMBER << 3 | VARINT;

  // The write is either this message, or these bytes with the two offsets.
  private final @Nullable LoggedWrite message;
  private final byte[] bytes;
  private int hashesOffset;
  private int changesOffset;

  // Only the construction sets these.
  private WriteId id = WriteId.getDefaultInstance();
  private long lastAbandonedSequence;
  private int heldMillis;
  private int keyHashCount;
  private int changesSize;

  private FlatWrite(LoggedWrite message) {
    this.message = message;
    bytes = NO_BYTES;
    id = message.getRequest().getId();
    lastAbandonedSequence = message.getRequest().getLastAbandonedSequence();
    heldMillis = message.getHeldMs();
    keyHashCount = message.getKeyHashesCount();
    changesSize = message.getChanges().size();
  }

  private FlatWrite(byte[] bytes) {
    message = null;
    this.bytes = bytes;
  }

  public static FlatWrite of(LoggedWrite message) {
    FlatWrite write =
        message.getSerializedSize() <= MAX_ENCODED_BYTES
                && message.getRequest().getConditionsCount() == 0
            ? scanWrite(message.toByteArray())
            : null;
    return write != null ? write : new FlatWrite(message);
  }

  /** Reads a write that follows its length. A large one shares the memory of {@code input}. */
  static FlatWrite readWrite(CodedInputStream input) throws IOException {
    int length = input.readRawVarint32();
    if (length > MAX_ENCODED_BYTES) {
      int limit = input.pushLimit(length);
      FlatWrite write = new FlatWrite(DECODER.decodeStored(input));
      if (input.getBytesUntilLimit() != 0) {
        throw new InvalidProtocolBufferException("a write has fewer bytes than " + length);
      }
      input.popLimit(limit);
      return write;
    }
    return decodeWrite(input.readRawBytes(length));
  }

  static FlatWrite decodeWrite(ByteString encoded) throws InvalidProtocolBufferException {
    return encoded.size() > MAX_ENCODED_BYTES
        ? new FlatWrite(decodeMessage(encoded))
        : decodeWrite(encoded.toByteArray());
  }

  private static FlatWrite decodeWrite(byte[] bytes) throws InvalidProtocolBufferException {
    FlatWrite write = scanWrite(bytes);
    return write != null
        ? write
        : new FlatWrite(decodeMessage(UnsafeByteOperations.unsafeWrap(bytes)));
  }

  private static LoggedWrite decodeMessage(ByteString encoded)
      throws InvalidProtocolBufferException {
    CodedInputStream input = encoded.newCodedInput();
    input.enableAliasing(true);
    return DECODER.decodeStored(input);
  }

  /** Returns null unless {@code bytes} have only the usual fields, each once and in order. */
  private static @Nullable FlatWrite scanWrite(byte[] bytes) {
    FlatWrite write = new FlatWrite(bytes);
    try {
      return write.scanFields(new ByteReader(bytes, 0)) ? write : null;
    } catch (IndexOutOfBoundsException _) {
      return null; // The parser names the cause.
    }
  }

  private boolean scanFields(ByteReader reader) {
    if (!skipTag(reader, REQUEST_TAG, bytes.length) || !scanRequest(reader)) {
      return false;
    }
    heldMillis = (int) readOptionalVarint(reader, HELD_TAG, bytes.length);
    int hashesSize = (int) readOptionalVarint(reader, HASHES_TAG, bytes.length);
    hashesOffset = reader.skip(hashesSize);
    keyHashCount = hashesSize / Long.BYTES;
    changesSize = (int) readOptionalVarint(reader, CHANGES_TAG, bytes.length);
    changesOffset = reader.skip(changesSize);
    return hashesSize % Long.BYTES == 0 && !reader.hasRemaining();
  }

  private boolean scanRequest(ByteReader reader) {
    int end = (int) readVarint(reader) + reader.getPosition();
    if (!skipTag(reader, ID_TAG, end)) {
      return false;
    }
    int idEnd = (int) readVarint(reader) + reader.getPosition();
    id =
        WriteId.newBuilder()
            .setClientId(skipTag(reader, CLIENT_TAG, idEnd) ? reader.readLong() : 0)
            .setSequence(readOptionalVarint(reader, SEQUENCE_TAG, idEnd))
            .setBaseRevision(readOptionalVarint(reader, BASE_TAG, idEnd))
            .setOverlapsEarlierWrite(readOptionalVarint(reader, OVERLAPS_TAG, idEnd) != 0)
            .build();
    if (reader.getPosition() != idEnd) {
      return false;
    }
    var _ = readOptionalVarint(reader, MAX_HOLD_TAG, end);
    lastAbandonedSequence = readOptionalVarint(reader, ABANDONED_TAG, end);
    return reader.getPosition() == end;
  }

  /** Consumes the one byte of {@code tag} if that is next, and before {@code end}. */
  private static boolean skipTag(ByteReader reader, int tag, int end) {
    boolean isNext = reader.getPosition() < end && reader.getArray()[reader.getPosition()] == tag;
    reader.skip(isNext ? 1 : 0);
    return isNext;
  }

  private static long readOptionalVarint(ByteReader reader, int tag, int end) {
    return skipTag(reader, tag, end) ? readVarint(reader) : 0;
  }

  /** Leaves a varint of ten or more bytes to the parser, which refuses some of them. */
  private static long readVarint(ByteReader reader) {
    int start = reader.getPosition();
    long value = reader.readVarint();
    Objects.checkIndex(reader.getPosition() - start, 10);
    return value;
  }

  /** Parses an encoded write at each call. */
  public LoggedWrite toMessage() {
    try {
      return message != null ? message : decodeMessage(toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the parser refuses a scanned write", e);
    }
  }

  ByteString toByteString() {
    return message != null ? message.toByteString() : UnsafeByteOperations.unsafeWrap(bytes);
  }

  void writeField(int fieldNumber, CodedOutputStream output) throws IOException {
    if (message != null) {
      output.writeMessage(fieldNumber, message);
    } else {
      output.writeByteArray(fieldNumber, bytes);
    }
  }

  /** If so, it has no unknown field, and {@link #toMessage} parses it. */
  boolean isEncoded() {
    return message == null;
  }

  int getSerializedSize() {
    return message != null ? message.getSerializedSize() : bytes.length;
  }

  long estimateHeapBytes() {
    return message == null
        ? ENCODED_OVERHEAD_BYTES + bytes.length
        : MESSAGE_OVERHEAD_BYTES
            + message.getSerializedSize()
            + (long) DecodedSizes.MESSAGE_ELEMENT_BYTES * getConditions().size()
            + (long) Long.BYTES * keyHashCount;
  }

  public WriteId getId() {
    return id;
  }

  public boolean hasId() {
    return message == null || message.getRequest().hasId();
  }

  long getLastAbandonedSequence() {
    return lastAbandonedSequence;
  }

  int getHeldMillis() {
    return heldMillis;
  }

  boolean hasStage() {
    return message != null && message.getRequest().hasStage();
  }

  /** Whether the request has its own changes, as before format 4. */
  boolean hasRequestChanges() {
    return message != null && message.getRequest().getChangesCount() > 0;
  }

  List<Condition> getConditions() {
    return message != null ? message.getRequest().getConditionsList() : List.of();
  }

  List<Long> getPreviousSequences() {
    return message != null ? message.getRequest().getPreviousSequencesList() : List.of();
  }

  int getKeyHashCount() {
    return keyHashCount;
  }

  long getKeyHash(int index) {
    return message != null
        ? message.getKeyHashes(index)
        : ByteReader.readLongAt(bytes, hashesOffset + index * Long.BYTES);
  }

  int getChangesSize() {
    return changesSize;
  }

  /** Copies {@code LoggedWrite.changes}. */
  void copyChanges(byte[] destination, int offset) {
    if (message != null) {
      message.getChanges().copyTo(destination, offset);
    } else {
      System.arraycopy(bytes, changesOffset, destination, offset, changesSize);
    }
  }
}
