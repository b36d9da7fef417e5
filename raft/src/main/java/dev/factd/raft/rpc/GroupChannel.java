package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.factd.raft.proto.ReplicaProtos.CallQuery;
import dev.factd.raft.proto.ReplicaProtos.ChunkRequest;
import dev.factd.raft.proto.ReplicaProtos.ChunkResponse;
import dev.factd.transport.Lane;
import dev.factd.transport.PeerTransport;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls and messages of one replica. Any thread may send; callbacks run on the group thread,
 * and never inside the sending method.
 *
 * <p>Entries, snapshots and votes take as long as the peer's link and disk need, and a repeated
 * call would take as long again. So such a call fails only once its peer is silent, or answers a
 * {@link CallQuery} by saying that the request or its response was lost.
 */
public final class GroupChannel implements FollowerBatcher.Sender {
  public static final int TRANSPORT_CHANNEL = 10;

  /** A call without a fixed timeout fails after its peer has been silent for this long. */
  static final int SILENCE_TIMEOUT_MILLIS = 3_000;

  private static final int QUERY_INTERVAL_MILLIS = 500;

  /** After its start, only the group thread changes a call. */
  private static final class Call {
    final int nodeId;
    final Lane lane;
    final InvokeCallback callback;

    /** The last log index of an AppendEntriesRequest, and otherwise -1. */
    final long lastIndex;

    final int entryBytes;

    /** Null if the call has a fixed timeout. */
    final @Nullable CallQuery query;

    long deadlineNanos;
    long queryNanos = computeDeadline(QUERY_INTERVAL_MILLIS);

    Call(int nodeId, Message request, long timeoutMillis, InvokeCallback callback) {
      this.nodeId = nodeId;
      this.callback = callback;
      lane = selectLane(request);
      lastIndex =
          request instanceof AppendEntriesRequest append
              ? append.getPrevLogIndex() + append.getEntriesCount()
              : -1;
      entryBytes = request instanceof AppendEntriesRequest append ? append.getData().size() : 0;
      query =
          hasFixedTimeout(request)
              ? null
              : CallQuery.newBuilder().setHasBulkResponse(request instanceof ChunkRequest).build();
      deadlineNanos = computeDeadline(query == null ? timeoutMillis : SILENCE_TIMEOUT_MILLIS);
    }

    private static boolean hasFixedTimeout(Message request) {
      // These concern one moment. A late pre-vote would start an election that nobody needs.
      return request instanceof TimeoutNowRequest
          || (request instanceof RequestVoteRequest vote && vote.getPreVote());
    }
  }

  private final int groupId;
  private final PeerTransport transport;
  private final IntPredicate isNodeIgnored;
  private final Executor groupThread;
  private final Map<Integer, SendWindow> windows = new ConcurrentHashMap<>();
  private final Map<Long, Call> calls = new ConcurrentSkipListMap<>();

  /** The calls of other nodes that this replica is working on. */
  private final Set<Long> unansweredCallIds = ConcurrentHashMap.newKeySet();

  private volatile boolean isClosed;

  /** Starts at random, so that a response to a call from before a restart matches no call. */
  private final AtomicLong nextCallId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2));

  public GroupChannel(
      int groupId, PeerTransport transport, IntPredicate isNodeIgnored, Executor groupThread) {
    this.groupId = groupId;
    this.transport = transport;
    this.isNodeIgnored = isNodeIgnored;
    this.groupThread = groupThread;
  }

  public boolean isConnected(int nodeId) {
    return transport.isConnected(nodeId);
  }

  public boolean isSilent(int nodeId) {
    return transport.isSilent(nodeId);
  }

  /** Returns the longest round trip to one of {@code nodeIds}. */
  public int getRoundTripMillis(Set<Integer> nodeIds) {
    return nodeIds.stream()
        .filter(nodeId -> nodeId != transport.getNodeId())
        .mapToInt(transport::getRoundTripMillis)
        .max()
        .orElse(0);
  }

  public int getNodeCount() {
    return transport.getNodeCount();
  }

  @Override
  public void sendMessage(int nodeId, Message message) {
    sendFrame(nodeId, new Frame(groupId, 0, false, message));
  }

  /** The caller later passes {@code callId} to {@link #sendResponse}, unless it is 0. */
  void recordRequest(long callId) {
    if (callId != 0) {
      unansweredCallIds.add(callId);
    }
  }

  void sendResponse(int nodeId, long callId, Message response) {
    sendFrame(nodeId, new Frame(groupId, callId, true, response));
    unansweredCallIds.remove(callId);
  }

  /** The query has followed its request, and the answer follows any response on the same lane. */
  public void answerQuery(int nodeId, long callId, CallQuery query) {
    if (!unansweredCallIds.contains(callId)) {
      ErrorResponse error =
          ErrorResponse.newBuilder()
              .setErrorCode(RaftError.ETIMEDOUT.getNumber())
              .setErrorMsg("the request or its response was lost")
              .build();
      Lane lane = query.getHasBulkResponse() ? Lane.BULK : Lane.CONTROL;
      sendFrame(nodeId, lane, new Frame(groupId, callId, true, error));
    }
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
    window.submit(
        bytes, () -> startCall(nodeId, request, SILENCE_TIMEOUT_MILLIS, releasingCallback));
  }

  void startCall(int nodeId, Message request, long timeoutMillis, InvokeCallback callback) {
    long callId = nextCallId.getAndIncrement();
    calls.put(callId, new Call(nodeId, request, timeoutMillis, callback));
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
        SILENCE_TIMEOUT_MILLIS,
        (result, error) -> {
          if (result instanceof ChunkResponse response) {
            chunk.complete(response.getData().asReadOnlyByteBuffer());
          } else {
            chunk.completeExceptionally(
                error != null ? error : new RemotingException(String.valueOf(result)));
          }
        });

    if (isClosed) {
      close();
    }
    return chunk;
  }

  /** Fails the downloads, whose calls would never end once the group thread has stopped. */
  public void close() {
    isClosed = true;
    calls.forEach(
        (callId, call) -> {
          if (call.query != null && call.query.getHasBulkResponse()) {
            failCall(callId, new RemotingException("the replica has stopped"));
          }
        });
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
    if (call != null) {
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
   * Queries the slow calls, and fails those whose deadline has passed. Runs on the group thread.
   */
  public void expireCalls() {
    long nowNanos = System.nanoTime();
    calls.forEach(
        (callId, call) -> {
          if (call.query != null && nowNanos - call.queryNanos >= 0) {
            call.queryNanos = computeDeadline(QUERY_INTERVAL_MILLIS);
            if (isConnected(call.nodeId) && !isSilent(call.nodeId)) {
              call.deadlineNanos = computeDeadline(SILENCE_TIMEOUT_MILLIS);
            }
            sendFrame(call.nodeId, call.lane, new Frame(groupId, callId, false, call.query));
          }
          if (nowNanos - call.deadlineNanos >= 0) {
            failCall(
                callId,
                new InvokeTimeoutException(
                    "node " + call.nodeId + " did not answer before the timeout of the call"));
          }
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

  private static Lane selectLane(Message message) {
    return isBulk(message) ? Lane.BULK : Lane.CONTROL;
  }

  private void sendFrame(int nodeId, Frame frame) {
    sendFrame(nodeId, selectLane(frame.message()), frame);
  }

  private void sendFrame(int nodeId, Lane lane, Frame frame) {
    if (!isNodeIgnored.test(nodeId)) {
      transport.send(nodeId, lane, TRANSPORT_CHANNEL, frame.encode());
    }
  }

  private static long computeDeadline(long timeoutMillis) {
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  private static RemotingException createDisconnectedException(int nodeId) {
    return new RemotingException("node " + nodeId + " is disconnected");
  }
}
