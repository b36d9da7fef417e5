package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** Answers one request. Any thread may call it. */
public final class Responder extends RpcRequestClosure {
  private final GroupChannel channel;
  private final int callerId;
  private final long callId;
  private volatile boolean hasResponded;

  public Responder(GroupChannel channel, int callerId, long callId) {
    super(null);
    this.channel = channel;
    this.callerId = callerId;
    this.callId = callId;
    channel.recordRequest(callId);
  }

  @Override
  public void sendResponse(Message response) {
    hasResponded = true;
    channel.sendResponse(callerId, callId, response);
  }

  /** Sends the result of a SOFAJRaft handler, which is null if the handler responds later. */
  public void sendIfPresent(@Nullable Message response) {
    if (response != null) {
      sendResponse(response);
    }
  }

  /** Makes the caller retry later. The response counts as neither a vote nor a sign of life. */
  public void refuse(String reason) {
    run(new Status(RaftError.EBUSY, reason));
  }

  public boolean hasResponded() {
    return hasResponded;
  }
}
