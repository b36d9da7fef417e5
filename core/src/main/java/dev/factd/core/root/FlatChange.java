package dev.factd.core.root;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.util.List;

/**
 * A change in the form of {@code LoggedWrite.changes}. The thread that receives a write hashes and
 * encodes it, so no later stage builds a message or a string for an evidence record.
 *
 * @param value the value of a put, nothing for a delete of evidence, or else the encoded Change
 * @param ttlMillis unsigned, and 0 unless this is a put that expires
 */
public record FlatChange(
    long hash, Change.ChangeCase kind, ByteString key, ByteString value, int ttlMillis) {
  /** Hold policies have no rows, so they take the namespace that the evidence table lacks. */
  static final int HOLD_POLICY = KeyHash.SEGMENT;

  private static final MessageDecoder<Change> DECODER = new MessageDecoder<>(Change.parser());

  static FlatChange of(Change change) {
    byte[] key = ChangeKeys.getKey(change).getBytes(UTF_8);
    int keyKind = change.hasSetHoldPolicy() ? HOLD_POLICY : ChangeKeys.getKind(change).getNumber();
    return new FlatChange(
        KeyHash.of(keyKind, key),
        change.getChangeCase(),
        UnsafeByteOperations.unsafeWrap(key),
        keyKind == KeyHash.EVIDENCE ? change.getPut().getValue() : change.toByteString(),
        change.getPut().getTtlMs());
  }

  /** In format 1, hold policies share the keys of functions. */
  FlatChange withFormatOneHash() {
    return kind == Change.ChangeCase.SET_HOLD_POLICY
        ? new FlatChange(KeyHash.of(KeyHash.FUNCTION, key.toByteArray()), kind, key, value, 0)
        : this;
  }

  /** Moves the changes of {@code request} to the flat fields of the result. */
  public static LoggedWrite encodeWrite(WriteRequest request) {
    LoggedWrite.Builder write = LoggedWrite.newBuilder();
    ByteWriter writer = new ByteWriter(request.getSerializedSize() + 16);
    for (int index = 0; index < request.getChangesCount(); index++) {
      FlatChange change = of(request.getChanges(index));
      write.addKeyHashes(change.hash);
      writer
          .writeVarint(change.kind.getNumber())
          .writeBytes(change.key)
          .writeBytes(change.value)
          .writeVarint(Integer.toUnsignedLong(change.ttlMillis));
    }
    return write
        .setRequest(request.toBuilder().clearChanges())
        .setChanges(UnsafeByteOperations.unsafeWrap(writer.getArray(), 0, writer.getLength()))
        .build();
  }

  /** Adds the changes of a write in any format to {@code output}. They share its memory. */
  static void decodeChanges(LoggedWrite write, List<FlatChange> output) {
    for (int index = 0; index < write.getRequest().getChangesCount(); index++) {
      output.add(of(write.getRequest().getChanges(index)));
    }
    int count = write.getKeyHashesCount();
    CodedInputStream input = write.getChanges().newCodedInput();
    input.enableAliasing(true);
    try {
      for (int index = 0; index < count; index++) {
        Change.ChangeCase kind = Change.ChangeCase.forNumber(input.readUInt32());
        output.add(
            new FlatChange(
                write.getKeyHashes(index),
                kind == null ? Change.ChangeCase.CHANGE_NOT_SET : kind,
                input.readBytes(),
                input.readBytes(),
                input.readUInt32()));
      }
    } catch (IOException e) {
      throw new IllegalStateException("a write has fewer changes than " + count, e);
    }
  }

  boolean isPut() {
    return kind == Change.ChangeCase.PUT;
  }

  boolean isInvalidation() {
    return kind == Change.ChangeCase.INVALIDATE_FACT;
  }

  /** Requires that this is no change of evidence. */
  Change decodeMessage() {
    try {
      return DECODER.decodeStored(value.newCodedInput());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable change of kind " + kind, e);
    }
  }
}
