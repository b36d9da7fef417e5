package dev.factd.client.internal;

import com.google.protobuf.Message;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;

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
  private final String address;
  private final ClientCall<Q, R> call;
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
    Endpoint endpoint = node.addStream(this);
    address = endpoint.getAddress();
    call =
        endpoint
            .getChannelTo(node.getId())
            .newCall(method, endpoint.createCallOptions(this::recordReceivedBytes));
    // Callbacks are later tasks of this thread, so none runs before the subclass is constructed.
    call.start(
        new ClientCall.Listener<R>() {
          @Override
          public void onMessage(R response) {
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
            onRequestsWritten();
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            isOpen = false;
            isWritable = false;
            node.removeStream(NodeStream.this);
            onEnd(Statuses.addContext(endpoint.getAddress(), status));
          }
        },
        new Metadata());
    call.request(Math.max(1, node.getReceiveBufferBytes() / BUFFER_BYTES_PER_RESPONSE));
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
    return !call.isReady();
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
      call.request(withheldCount);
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
      call.cancel("the stream has no response to a probe", null);
      return true;
    }
    return false;
  }

  public final NodeConnection getNode() {
    return node;
  }

  /** Returns the address of the connection that carries the stream. */
  public final String getAddress() {
    return address;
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
    if (isWritable) {
      call.sendMessage(request);
    }
  }

  /** Tells the node that no request follows. The node then ends the stream. */
  public final void halfClose() {
    if (isWritable) {
      isWritable = false;
      call.halfClose();
    }
  }

  public final void cancel() {
    isWritable = false;
    call.cancel("closed by the client", null);
    if (withheldCount > 0) {
      // Once the connection is lost, gRPC releases unread responses only by delivering them.
      call.request(Integer.MAX_VALUE);
    }
  }
}
