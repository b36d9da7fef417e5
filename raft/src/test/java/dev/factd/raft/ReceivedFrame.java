package dev.factd.raft;

import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.CommitNotice;
import dev.factd.consensus.rejoin.Membership;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** A message that has reached the transport of {@code receiver}, but not yet its replica. */
record ReceivedFrame(int senderId, TestNode receiver, int groupId, Object message, int byteCount) {
  static ReceivedFrame decode(int senderId, TestNode receiver, byte[] payload) {
    try {
      WireCodec.GroupMessage decoded = WireCodec.decodeMessage(payload);
      return new ReceivedFrame(
          senderId, receiver, decoded.groupId(), decoded.message(), payload.length);
    } catch (ProtocolException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getReceiverId() {
    return receiver.transport.getNodeId();
  }

  boolean isBulk() {
    return message instanceof AppendRequest
        || message instanceof AppendReply
        || message instanceof CommitNotice
        || message instanceof ChunkMessage;
  }

  List<Entry> getEntries() {
    return message instanceof AppendRequest request ? request.entries() : List.of();
  }

  boolean hasMembership(Predicate<Membership> condition) {
    return getEntries().stream()
        .map(Entry::membership)
        .filter(Objects::nonNull)
        .anyMatch(condition);
  }

  boolean hasJointEntry() {
    return hasMembership(membership -> !membership.previousVoters().isEmpty());
  }

  void deliver() {
    deliverAs(message);
  }

  /** Delivers {@code replacement} from the sender of this frame. */
  void deliverAs(Object replacement) {
    receiver.consensus.dispatchMessage(senderId, WireCodec.encodeMessage(groupId, replacement));
  }
}
