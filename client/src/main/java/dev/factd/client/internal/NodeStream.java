package dev.factd.client.internal;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;

/** A bidirectional stream to one node. I/O thread only. */
public abstract class NodeStream<Q, R> {
  /** A message that is assembled from smaller items is sent once it reaches this size. */
  public static final int TARGET_MESSAGE_BYTES = 1 << 20;

  private final NodeConnection node;
  private final String address;
  private final ClientCall<Q, R> call;
  private boolean isWritable = true;
  private volatile boolean isOpen = true;

  /** {@code node} must be connected. */
  protected NodeStream(NodeConnection node, MethodDescriptor<Q, R> method) {
    this.node = node;
    Endpoint endpoint = node.addStream(this);
    address = endpoint.getAddress();
    call = endpoint.getChannelTo(node.getId()).newCall(method, CallOptions.DEFAULT);
    // Callbacks are later tasks of this thread, so none runs before the subclass is constructed.
    call.start(
        new ClientCall.Listener<R>() {
          @Override
          public void onMessage(R response) {
            endpoint.recordResponse();
            onResponse(response);
            call.request(1);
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
    call.request(16);
  }

  protected abstract void onResponse(R response);

  /** Called once, after the last response. */
  protected abstract void onEnd(Status status);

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
  }
}
