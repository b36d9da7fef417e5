package dev.factd.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Encodes a message between replicas as the CRC32C of the rest (4 bytes), the group id (4), the
 * type (1), and the message's components in their order, each with a fixed width.
 */
final class WireCodec {
  /** {@code message} is a {@link RaftMessage}, a {@link ChunkMessage}, or a query or its reply. */
  record GroupMessage(int groupId, Object message) {}

  private enum Type {
    APPEND_REQUEST,
    APPEND_REPLY,
    COMMIT_NOTICE,
    HEARTBEAT,
    HEARTBEAT_REPLY,
    VOTE_REQUEST,
    VOTE_REPLY,
    TIMEOUT_NOW,
    SNAPSHOT_OFFER,
    POSITION_QUERY,
    POSITION_REPLY,
    CHUNK_REQUEST,
    CHUNK_RESPONSE,
    FORWARD_ORDER,
    FORWARDED_APPEND;

    @SuppressWarnings("EnumOrdinal") // The ordinal is the type on the wire, so only append types.
    FieldWriter writeTo(FieldWriter output) {
      return output.putByte(ordinal());
    }
  }

  private static final Type[] TYPES = Type.values();
  private static final int EMPTY_APPEND_BYTES = 53;

  private WireCodec() {}

  static byte[] encodeMessage(int groupId, Object message) {
    // With the exact capacity, each payload is copied once.
    int capacity = EMPTY_APPEND_BYTES;
    if (message instanceof RaftMessage.AppendRequest request) {
      capacity += FieldWriter.countDataBytes(request.entries());
    } else if (message instanceof RaftMessage.ForwardedAppend forwarded) {
      capacity += Integer.BYTES + FieldWriter.countDataBytes(forwarded.request().entries());
    }
    FieldWriter output = new FieldWriter(capacity).putInt(0).putInt(groupId);
    if (message instanceof RaftMessage raftMessage) {
      writeRaftMessage(output, raftMessage);
    } else {
      writeOtherMessage(output, message);
    }
    byte[] bytes = output.toByteArray();
    ByteBuffer.wrap(bytes).putInt(computeChecksum(bytes));
    return bytes;
  }

  static GroupMessage decodeMessage(byte[] bytes) throws ProtocolException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < Integer.BYTES || buffer.getInt() != computeChecksum(bytes)) {
      throw new ProtocolException("a message of " + bytes.length + " bytes fails its checksum");
    }
    try {
      return new GroupMessage(
          buffer.getInt(), readMessage(TYPES[buffer.get()], new FieldReader(buffer)));
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new ProtocolException("a message of " + bytes.length + " bytes is malformed: " + e);
    }
  }

  private static void writeRaftMessage(FieldWriter output, RaftMessage message) {
    long term = message.term();
    switch (message) {
      case RaftMessage.AppendRequest request ->
          writeAppend(Type.APPEND_REQUEST.writeTo(output), request);
      case RaftMessage.ForwardedAppend forwarded ->
          writeAppend(
              Type.FORWARDED_APPEND.writeTo(output).putInt(forwarded.leaderId()),
              forwarded.request());
      case RaftMessage.ForwardOrder order ->
          Type.FORWARD_ORDER
              .writeTo(output)
              .putLong(term)
              .putLong(order.sequence())
              .putInt(order.learnerId())
              .putPosition(order.previous())
              .putPosition(order.last());
      case RaftMessage.AppendReply reply ->
          Type.APPEND_REPLY
              .writeTo(output)
              .putLong(term)
              .putLong(reply.sequence())
              .putFlag(reply.isAccepted())
              .putPosition(reply.position());
      case RaftMessage.CommitNotice notice ->
          Type.COMMIT_NOTICE.writeTo(output).putLong(term).putPosition(notice.committed());
      case RaftMessage.Heartbeat heartbeat ->
          Type.HEARTBEAT
              .writeTo(output)
              .putLong(term)
              .putPosition(heartbeat.committed())
              .putLong(heartbeat.replicatedIndex())
              .putFlag(heartbeat.isIdle());
      case RaftMessage.HeartbeatReply reply ->
          Type.HEARTBEAT_REPLY.writeTo(output).putLong(term).putPosition(reply.lastEntry());
      case RaftMessage.VoteRequest request ->
          Type.VOTE_REQUEST
              .writeTo(output)
              .putLong(term)
              .putFlag(request.isPreVote())
              .putPosition(request.lastEntry());
      case RaftMessage.VoteReply reply ->
          Type.VOTE_REPLY
              .writeTo(output)
              .putLong(term)
              .putFlag(reply.isPreVote())
              .putFlag(reply.isGranted());
      case RaftMessage.TimeoutNow _ -> Type.TIMEOUT_NOW.writeTo(output).putLong(term);
      case RaftMessage.SnapshotOffer offer ->
          Type.SNAPSHOT_OFFER
              .writeTo(output)
              .putLong(term)
              .putLong(offer.sequence())
              .putSnapshot(offer.snapshot());
    }
  }

  private static void writeAppend(FieldWriter output, RaftMessage.AppendRequest request) {
    output
        .putLong(request.term())
        .putLong(request.sequence())
        .putPosition(request.previous())
        .putEntries(request.entries())
        .putLong(request.commitIndex());
  }

  private static RaftMessage.AppendRequest readAppend(FieldReader input) {
    return new RaftMessage.AppendRequest(
        input.getLong(), input.getLong(), input.getPosition(), input.getEntries(), input.getLong());
  }

  private static void writeOtherMessage(FieldWriter output, Object message) {
    switch (message) {
      case PositionQuery query ->
          Type.POSITION_QUERY.writeTo(output).putLong(query.id()).putNodeIds(query.nodesToFence());
      case PositionReply reply ->
          Type.POSITION_REPLY
              .writeTo(output)
              .putLong(reply.queryId())
              .putState(reply.state())
              .putFlag(reply.isEmpty())
              .putFlag(reply.isRestored())
              .putFlag(reply.isLogOlder())
              .putFlag(reply.awaitsAdmission())
              .putNodeIds(reply.fencedNodes())
              .putPosition(reply.committed());
      case ChunkMessage.Request request ->
          Type.CHUNK_REQUEST
              .writeTo(output)
              .putLong(request.callId())
              .putLong(request.snapshotIndex())
              .putLong(request.offset())
              .putInt(request.maxBytes());
      case ChunkMessage.Response response ->
          Type.CHUNK_RESPONSE
              .writeTo(output)
              .putLong(response.callId())
              .putRemainder(response.data());
      default -> throw new IllegalArgumentException(message.getClass() + " has no message type");
    }
  }

  private static Object readMessage(Type type, FieldReader input) {
    return switch (type) {
      case APPEND_REQUEST -> readAppend(input);
      case FORWARDED_APPEND -> new RaftMessage.ForwardedAppend(input.getInt(), readAppend(input));
      case FORWARD_ORDER ->
          new RaftMessage.ForwardOrder(
              input.getLong(),
              input.getLong(),
              input.getInt(),
              input.getPosition(),
              input.getPosition());
      case APPEND_REPLY ->
          new RaftMessage.AppendReply(
              input.getLong(), input.getLong(), input.getFlag(), input.getPosition());
      case COMMIT_NOTICE -> new RaftMessage.CommitNotice(input.getLong(), input.getPosition());
      case HEARTBEAT ->
          new RaftMessage.Heartbeat(
              input.getLong(), input.getPosition(), input.getLong(), input.getFlag());
      case HEARTBEAT_REPLY -> new RaftMessage.HeartbeatReply(input.getLong(), input.getPosition());
      case VOTE_REQUEST ->
          new RaftMessage.VoteRequest(input.getLong(), input.getFlag(), input.getPosition());
      case VOTE_REPLY ->
          new RaftMessage.VoteReply(input.getLong(), input.getFlag(), input.getFlag());
      case TIMEOUT_NOW -> new RaftMessage.TimeoutNow(input.getLong());
      case SNAPSHOT_OFFER ->
          new RaftMessage.SnapshotOffer(input.getLong(), input.getLong(), input.getSnapshot());
      case POSITION_QUERY -> new PositionQuery(input.getLong(), Set.copyOf(input.getNodeIds()));
      case POSITION_REPLY ->
          new PositionReply(
              input.getLong(),
              input.getState(),
              input.getFlag(),
              input.getFlag(),
              input.getFlag(),
              input.getFlag(),
              Set.copyOf(input.getNodeIds()),
              // Release 0.6.0 neither writes nor reads this field.
              input.hasRemainder() ? input.getPosition() : LogPosition.EMPTY);
      case CHUNK_REQUEST ->
          new ChunkMessage.Request(
              input.getLong(), input.getLong(), input.getLong(), input.getInt());
      case CHUNK_RESPONSE -> new ChunkMessage.Response(input.getLong(), input.getRemainder());
    };
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
