package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.raft.proto.ReplicaProtos;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A message between replicas: CRC32C of the rest (4 bytes), group id (4), call id (8), response
 * flag (1), message type (1) and the message.
 *
 * @param callId pairs a response with its request; 0 if no response is expected
 */
public record Frame(int groupId, long callId, boolean isResponse, Message message) {
  private static final int HEADER_BYTES = 18;

  /** The index in this list is the message type on the wire. Only append to it. */
  private static final List<Message> PROTOTYPES =
      List.of(
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          ReplicaProtos.CommitNotice.getDefaultInstance(),
          RpcRequests.ErrorResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          ReplicaProtos.Query.getDefaultInstance(),
          ReplicaProtos.Reply.getDefaultInstance(),
          ReplicaProtos.ChunkRequest.getDefaultInstance(),
          ReplicaProtos.ChunkResponse.getDefaultInstance(),
          ReplicaProtos.CallQuery.getDefaultInstance(),
          ReplicaProtos.ReplicationNotice.getDefaultInstance());

  private static final List<Class<?>> TYPES =
      PROTOTYPES.stream().<Class<?>>map(Message::getClass).toList();

  public byte[] encode() {
    int type = TYPES.indexOf(message.getClass());
    if (type < 0) {
      throw new IllegalArgumentException(message.getClass() + " has no message type");
    }
    byte[] bytes = new byte[HEADER_BYTES + message.getSerializedSize()];
    ByteBuffer header = ByteBuffer.wrap(bytes).position(Integer.BYTES);
    header.putInt(groupId).putLong(callId).put((byte) (isResponse ? 1 : 0)).put((byte) type);
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, header.remaining()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    header.putInt(0, computeChecksum(bytes));
    return bytes;
  }

  /** Decodes a frame whose message refers to {@code bytes}, which nobody may modify. */
  public static Frame decode(byte[] bytes) throws InvalidProtocolBufferException {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || header.getInt() != computeChecksum(bytes)) {
      throw new InvalidProtocolBufferException(
          "a frame of " + bytes.length + " bytes fails its checksum");
    }
    int groupId = header.getInt();
    long callId = header.getLong();
    boolean isResponse = header.get() != 0;
    int type = Byte.toUnsignedInt(header.get());
    if (type >= PROTOTYPES.size()) {
      throw new InvalidProtocolBufferException("message type " + type + " is unknown");
    }
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(bytes, HEADER_BYTES, header.remaining()).newCodedInput();
    input.enableAliasing(true);
    return new Frame(
        groupId, callId, isResponse, PROTOTYPES.get(type).getParserForType().parseFrom(input));
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
