package dev.factd.client.internal;

import com.google.protobuf.Message;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bidirectional stream to one node. It is cancelled when it stops making progress, which unary
 * probes cannot tell: a load balancer may send them to another node. I/O thread only.
 */
public abstract class NodeStream<Q, R extends Message> {
  /** A message that is assembled from smaller items is sent once it reaches this size. */
  public static final int TARGET_MESSAGE_BYTES = 1 << 20;

  /** The probe's response spares the route a poll, which costs several times as much. */
  static final int PROBE_TICK_COUNT = 3;

  /** While gRPC still holds unsent requests, the stream's timeout is this many times as long. */
  private static final int UPLOAD_TIMEOUT_FACTOR = 4;

  /** A stream reads one response ahead for this much of its receive buffer. */
  private static final int BUFFER_BYTES_PER_RESPONSE = 512 << 10;

  private final NodeConnection node;
  private final Q probe;
  private final MethodDescriptor<Q, R> method;
  private StreamCall current;

  /** The call that continues the stream when {@link #current} has ended with the status OK. */
  private @Nullable StreamCall successor;

  /** The requests for {@link #successor}. Null unless the node has accepted that call. */
  private @Nullable List<Q> heldRequests;

  private boolean isMoveRefused;
  private int silentTickCount;
  private int delayTickCount;
  private int uploadTickCount;

  /** The responses that were not followed by a request for the next. */
  private int withheldCount;

  private boolean isWritable = true;
  private volatile boolean isOpen = true;
  private volatile boolean hasReceivedBytes;

  /** {@code node} must be connected. {@code probe} is a request with {@code is_probe}. */
  protected NodeStream(NodeConnection node, MethodDescriptor<Q, R> method, Q probe) {
    this.probe = probe;
    this.node = node;
    this.method = method;
    current = new StreamCall(node.addStream(this));
    startReading();
  }

  /** One gRPC call. Only {@link #current} is read. */
  private final class StreamCall extends ClientCall.Listener<R> {
    private final Endpoint endpoint;
    private final BooleanSupplier isConnectionUsable;
    private final ClientCall<Q, R> call;
    private boolean isHalfClosed;

    StreamCall(Endpoint endpoint) {
      this.endpoint = endpoint;
      isConnectionUsable = endpoint.watchConnection();
      call =
          endpoint
              .getChannelTo(node.getId())
              .newCall(method, endpoint.createCallOptions(NodeStream.this::recordReceivedBytes));
      // Callbacks are later tasks of this thread, so none runs before the subclass is constructed.
      call.start(this, new Metadata());
    }

    void halfClose() {
      if (!isHalfClosed) {
        isHalfClosed = true;
        call.halfClose();
      }
    }

    @Override
    public void onMessage(R response) {
      if (!equals(current)) {
        return;
      }
      endpoint.recordResponse();
      silentTickCount = 0;
      if (response.equals(response.getDefaultInstanceForType())) {
        onProbeResponse();
      } else {
        onResponse(response);
      }
      withheldCount++;
      resumeReading();
    }

    @Override
    public void onReady() {
      if (equals(current)) {
        onRequestsWritten();
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      StreamCall next = successor;
      if (equals(next)) {
        successor = null;
        isMoveRefused = status.getCode() != Status.Code.UNAVAILABLE;
      } else if (equals(current) && next != null && heldRequests != null && status.isOk()) {
        finishMove(next, heldRequests);
      } else if (equals(current)) {
        isOpen = false;
        isWritable = false;
        cancelSuccessor();
        node.removeStream(NodeStream.this);
        onEnd(Statuses.addContext(endpoint.getAddress(), status));
      }
    }
  }

  private void startReading() {
    withheldCount = 0;
    current.call.request(Math.max(1, node.getReceiveBufferBytes() / BUFFER_BYTES_PER_RESPONSE));
  }

  /** Returns the first request of a call that continues this stream, or null if none can. */
  protected @Nullable Q createResumeRequest() {
    return null;
  }

  /** After a GOAWAY, a proxy may close the connection, so this opens a call on {@code endpoint}. */
  final void moveIfDraining(Endpoint endpoint) {
    if (!isWritable
        || isMoveRefused
        || successor != null
        || heldRequests != null
        || current.isConnectionUsable.getAsBoolean()) {
      return;
    }
    Q request = createResumeRequest();
    if (request != null) {
      successor = new StreamCall(endpoint);
      successor.call.sendMessage(request);
    }
  }

  /** Call it when the node has accepted the request of {@link #createResumeRequest}. */
  protected final void drainCurrentCall() {
    heldRequests = new ArrayList<>();
    if (isWritable) {
      current.halfClose();
    }
  }

  /** The status OK proves that both sides have received every message of the previous call. */
  private void finishMove(StreamCall next, List<Q> requests) {
    current = next;
    successor = null;
    heldRequests = null;
    startReading();
    requests.forEach(next.call::sendMessage);
    if (!isWritable) {
      next.halfClose();
    }
  }

  private void cancelSuccessor() {
    StreamCall next = successor;
    if (next != null) {
      successor = null;
      next.call.cancel("the stream that it would continue has ended", null);
      next.call.request(Integer.MAX_VALUE);
    }
  }

  private void recordReceivedBytes() {
    silentTickCount = 0;
    hasReceivedBytes = true;
  }

  protected abstract void onResponse(R response);

  /** Not called for a probe whose response the node has merged with another. */
  protected void onProbeResponse() {}

  /** Called when {@link #hasBufferedRequests} becomes false. */
  protected void onRequestsWritten() {}

  protected void sendProbe() {
    sendRequest(probe);
  }

  /** gRPC buffers, without a limit, the requests that the connection cannot take yet. */
  protected final boolean hasBufferedRequests() {
    return !current.call.isReady();
  }

  /** Called once, after the last response. */
  protected abstract void onEnd(Status status);

  /** Returns whether the stream is in use, and so must show progress. */
  protected boolean isInUse() {
    return true;
  }

  /** While this is false, flow control pauses the node. Then call {@link #resumeReading}. */
  protected boolean hasCapacity() {
    return true;
  }

  public final void resumeReading() {
    if (withheldCount > 0 && hasCapacity()) {
      current.call.request(withheldCount);
      withheldCount = 0;
    }
  }

  /**
   * Probes a silent stream. Returns true if it was cancelled after {@code timeoutTickCount}. Both
   * happen {@code nextDelayTickCount} later.
   */
  final boolean checkProgress(int nextDelayTickCount, int timeoutTickCount) {
    // A delay that changed during a silence could skip its probe.
    delayTickCount = silentTickCount == 0 ? nextDelayTickCount : delayTickCount;
    if (!isWritable || withheldCount > 0) {
      silentTickCount = 0;
      return false;
    }
    boolean isProbing = silentTickCount >= PROBE_TICK_COUNT + delayTickCount;
    if ((!isProbing && !isInUse())
        || (hasBufferedRequests() && ++uploadTickCount % UPLOAD_TIMEOUT_FACTOR != 0)) {
      return false;
    }
    if (++silentTickCount == PROBE_TICK_COUNT + delayTickCount) {
      sendProbe();
    } else if (silentTickCount > timeoutTickCount + delayTickCount) {
      isWritable = false;
      cancelSuccessor();
      current.call.cancel("the stream has no response to a probe", null);
      return true;
    }
    return false;
  }

  public final NodeConnection getNode() {
    return node;
  }

  /** Returns the address of the connection that carries the stream. */
  public final String getAddress() {
    return current.endpoint.getAddress();
  }

  /** Becomes false before {@link #onEnd} runs. Any thread may call it. */
  public final boolean isOpen() {
    return isOpen;
  }

  /** Returns whether any part of a response has arrived. Any thread may call it. */
  public final boolean hasReceivedBytes() {
    return hasReceivedBytes;
  }

  /** Sends a request, or discards it if the stream is closed. */
  public final void sendRequest(Q request) {
    if (isWritable && heldRequests != null) {
      heldRequests.add(request);
    } else if (isWritable) {
      current.call.sendMessage(request);
    }
  }

  /** Tells the node that no request follows. The node then ends the stream. */
  public final void halfClose() {
    if (isWritable) {
      isWritable = false;
      current.halfClose();
    }
  }

  public final void cancel() {
    isWritable = false;
    cancelSuccessor();
    current.call.cancel("closed by the client", null);
    if (withheldCount > 0) {
      // Once the connection is lost, gRPC releases unread responses only by delivering them.
      current.call.request(Integer.MAX_VALUE);
    }
  }
}
