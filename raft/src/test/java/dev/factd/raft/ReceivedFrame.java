package dev.factd.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.factd.raft.rpc.Frame;
import java.io.UncheckedIOException;

/** A frame that has reached the transport of {@code receiver}, but not yet its replica. */
record ReceivedFrame(int senderId, TestNode receiver, Frame frame) {
  static ReceivedFrame decode(int senderId, TestNode receiver, byte[] payload) {
    try {
      return new ReceivedFrame(senderId, receiver, Frame.decode(payload));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getReceiverId() {
    return receiver.transport.getNodeId();
  }

  Message getMessage() {
    return frame.message();
  }

  void deliver() {
    deliverAs(frame.message());
  }

  /** Delivers {@code message} with the sender and the call id of this frame. */
  void deliverAs(Message message) {
    ((RaftConsensus) receiver.consensus)
        .dispatchMessage(
            senderId,
            new Frame(frame.groupId(), frame.callId(), frame.isResponse(), message).encode());
  }
}
