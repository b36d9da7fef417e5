package dev.factd.server.grpc;

import dev.factd.protocol.Headers;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.function.LongSupplier;

/**
 * Adds {@link Headers#RECOVERY_EPOCH} to the headers and trailers of every response. A stream has
 * only one set of headers, so it ends when the node's epoch changes. Thread-safe.
 */
final class RecoveryEpochInterceptor implements ServerInterceptor {
  private final LongSupplier recoveryEpoch;

  RecoveryEpochInterceptor(LongSupplier recoveryEpoch) {
    this.recoveryEpoch = recoveryEpoch;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata requestHeaders, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          private long sentEpoch;
          private boolean isClosed;

          @Override
          public void sendHeaders(Metadata headers) {
            sentEpoch = addEpoch(headers);
            super.sendHeaders(headers);
          }

          @Override
          public void sendMessage(R response) {
            if (recoveryEpoch.getAsLong() != sentEpoch) {
              close(
                  Status.UNAVAILABLE.withDescription("the node has started a new recovery epoch"),
                  new Metadata());
            }
            if (!isClosed) {
              super.sendMessage(response);
            }
          }

          @Override
          public void close(Status status, Metadata trailers) {
            if (!isClosed) {
              isClosed = true;
              addEpoch(trailers);
              super.close(status, trailers);
            }
          }
        },
        requestHeaders);
  }

  private long addEpoch(Metadata metadata) {
    long epoch = recoveryEpoch.getAsLong();
    metadata.put(Headers.RECOVERY_EPOCH, Long.toString(epoch));
    return epoch;
  }
}
