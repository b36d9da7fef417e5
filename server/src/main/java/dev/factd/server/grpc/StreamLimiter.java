package dev.factd.server.grpc;

import io.grpc.Attributes;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/**
 * Refuses a streaming call past the limit of its connection. HTTP/2's own limit makes the client
 * queue a call, which suits only unary calls: a stream may never end. Thread-safe.
 */
final class StreamLimiter extends ServerTransportFilter implements ServerInterceptor {
  /** Above the limit of subscriptions, since the SDK opens one stream for each consumer. */
  static final int MAX_STREAM_COUNT = 4096;

  private static final Attributes.Key<Semaphore> PERMITS = Attributes.Key.create("stream-permits");

  @Override
  public Attributes transportReady(Attributes attributes) {
    return attributes.toBuilder().set(PERMITS, new Semaphore(MAX_STREAM_COUNT)).build();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (call.getMethodDescriptor().getType() == MethodDescriptor.MethodType.UNARY) {
      return next.startCall(call, headers);
    }
    Semaphore permits = Objects.requireNonNull(call.getAttributes().get(PERMITS));
    if (!permits.tryAcquire()) {
      call.close(
          Status.RESOURCE_EXHAUSTED.withDescription(
              "the connection has reached its limit of " + MAX_STREAM_COUNT + " open streams"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onComplete() {
        permits.release();
        super.onComplete();
      }

      @Override
      public void onCancel() {
        permits.release();
        super.onCancel();
      }
    };
  }
}
