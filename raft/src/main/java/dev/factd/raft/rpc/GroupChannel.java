package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import dev.factd.raft.proto.ReplicaProtos.ChunkRequest;
import dev.factd.raft.proto.ReplicaProtos.ChunkResponse;
import dev.factd.raft.proto.ReplicaProtos.KeepAlive;
import dev.factd.transport.Lane;
import dev.factd.transport.PeerTransport;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The calls and messages of one replica. Any thread may send; callbacks run on the group thread,
 * and never inside the sending method.
 */
public final class GroupChannel implements FollowerBatcher.Sender {
  public static final int TRANSPORT_CHANNEL = 10;

  /** The timeout of entries, snapshot chunks, and a snapshot installation between keep-alives. */
  public static final int BULK_TIMEOUT_MILLIS = 3_000;

  /** Each this many bytes of a request add a millisecond to its timeout. */
  private static final int MIN_BYTES_PER_MILLISECOND = 5_000;

  /** {@code lastIndex} is the last log index of an AppendEntriesRequest, and otherwise -1. */
  private record Call(
      int nodeId,
      Class<?> requestType,
      long lastIndex,
      int entryBytes,
      long deadlineNanos,
      InvokeCallback callback) {}

  private final int groupId;
  private final PeerTransport transport;
  private final Executor groupThread;
  private final Map<Integer, SendWindow> windows = new ConcurrentHashMap<>();
  private final Map<Long, Call> calls = new ConcurrentSkipListMap<>();

  /** Starts at random, so that a response to a call from before a restart matches no call. */
  private final AtomicLong nextCallId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2));

  public GroupChannel(int groupId, PeerTransport transport, Executor groupThread) {
    this.groupId = groupId;
    this.transport = transport;
    this.groupThread = groupThread;
  }

  public boolean isConnected(int nodeId) {
    return transport.isConnected(nodeId);
  }

  public boolean isSilent(int nodeId) {
    return transport.isSilent(nodeId);
  }

  public int getNodeCount() {
    return transport.getNodeCount();
  }

  @Override
  public void sendMessage(int nodeId, Message message) {
    sendFrame(nodeId, new Frame(groupId, 0, false, message));
  }

  public void sendResponse(int nodeId, long callId, Message response) {
    sendFrame(nodeId, new Frame(groupId, callId, true, response));
  }

  @Override
  public void sendEntries(int nodeId, AppendEntriesRequest request, InvokeCallback callback) {
    SendWindow window = windows.computeIfAbsent(nodeId, _ -> new SendWindow());
    int bytes = request.getSerializedSize();
    InvokeCallback releasingCallback =
        (result, error) -> {
          window.release(bytes);
          callback.complete(result, error);
        };
    window.submit(bytes, () -> startCall(nodeId, request, BULK_TIMEOUT_MILLIS, releasingCallback));
  }

  void startCall(int nodeId, Message request, long timeoutMillis, InvokeCallback callback) {
    long callId = nextCallId.getAndIncrement();
    long deadlineNanos =
        computeDeadline(timeoutMillis + request.getSerializedSize() / MIN_BYTES_PER_MILLISECOND);
    long lastIndex =
        request instanceof AppendEntriesRequest append
            ? append.getPrevLogIndex() + append.getEntriesCount()
            : -1;
    int entryBytes = request instanceof AppendEntriesRequest append ? append.getData().size() : 0;
    calls.put(
        callId,
        new Call(nodeId, request.getClass(), lastIndex, entryBytes, deadlineNanos, callback));
    if (transport.isConnected(nodeId)) {
      sendFrame(nodeId, new Frame(groupId, callId, false, request));
    } else {
      groupThread.execute(() -> failCall(callId, createDisconnectedException(nodeId)));
    }
  }

  /** Reads a part of a snapshot file on another node. */
  public CompletableFuture<ByteBuffer> fetchChunk(
      int nodeId, long index, long offset, int maxBytes) {
    CompletableFuture<ByteBuffer> chunk = new CompletableFuture<>();
    startCall(
        nodeId,
        ChunkRequest.newBuilder()
            .setSnapshotIndex(index)
            .setOffset(offset)
            .setMaxBytes(maxBytes)
            .build(),
        BULK_TIMEOUT_MILLIS,
        (result, error) -> {
          if (result instanceof ChunkResponse response) {
            chunk.complete(response.getData().asReadOnlyByteBuffer());
          } else {
            chunk.completeExceptionally(
                error != null ? error : new RemotingException(String.valueOf(result)));
          }
        });
    // The group thread may have stopped, and with it the timeouts of calls.
    return chunk.orTimeout(BULK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the last log index that an outstanding call carries or follows, or -1. */
  public long getLastIndexOfCall(long callId) {
    Call call = calls.get(callId);
    return call == null ? -1 : call.lastIndex;
  }

  /** Returns the size of the payloads that an outstanding call carries, or 0. */
  public int getEntryBytesOfCall(long callId) {
    Call call = calls.get(callId);
    return call == null ? 0 : call.entryBytes;
  }

  /** Runs on the group thread. */
  public void handleResponse(Frame frame) {
    Call call = calls.remove(frame.callId());
    if (call == null) {
      return;
    }
    if (frame.message() instanceof KeepAlive) {
      long deadlineNanos = computeDeadline(BULK_TIMEOUT_MILLIS);
      calls.put(
          frame.callId(),
          new Call(
              call.nodeId,
              call.requestType,
              call.lastIndex,
              call.entryBytes,
              deadlineNanos,
              call.callback));
    } else {
      call.callback.complete(frame.message(), null);
    }
  }

  /** Fails every outstanding call to {@code nodeId}. Runs on the group thread. */
  public void failCallsTo(int nodeId) {
    calls.forEach(
        (callId, call) -> {
          if (call.nodeId == nodeId) {
            failCall(callId, createDisconnectedException(nodeId));
          }
        });
  }

  /**
   * Fails the calls whose deadline has passed. If a heartbeat is lost, the entries sent before it
   * probably are too, so they do not wait for their longer timeout. Runs on the group thread.
   */
  public void expireCalls() {
    long nowNanos = System.nanoTime();
    calls.forEach(
        (expiredId, expired) -> {
          if (nowNanos - expired.deadlineNanos < 0) {
            return;
          }
          calls.forEach(
              (callId, call) -> {
                if (callId <= expiredId
                    && call.nodeId == expired.nodeId
                    && call.requestType == expired.requestType) {
                  failCall(
                      callId,
                      new InvokeTimeoutException(
                          "node "
                              + call.nodeId
                              + " did not answer before the timeout of the call"));
                }
              });
        });
  }

  private void failCall(long callId, RemotingException error) {
    Call call = calls.remove(callId);
    if (call != null) {
      call.callback.complete(null, error);
    }
  }

  public static boolean isBulk(Message message) {
    // A probe has empty data and must stay in order with the entries. A heartbeat has none.
    return message instanceof ChunkResponse
        || (message instanceof AppendEntriesRequest request
            && (request.hasData() || request.getEntriesCount() > 0));
  }

  private void sendFrame(int nodeId, Frame frame) {
    Lane lane = isBulk(frame.message()) ? Lane.BULK : Lane.CONTROL;
    transport.send(nodeId, lane, TRANSPORT_CHANNEL, frame.encode());
  }

  private static long computeDeadline(long timeoutMillis) {
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  private static RemotingException createDisconnectedException(int nodeId) {
    return new RemotingException("node " + nodeId + " is disconnected");
  }
}
