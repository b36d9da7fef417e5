package dev.factd.server.grpc;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Headers;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.function.LongSupplier;

/**
 * Refuses a call that names another {@link Headers#RESTORE_REVISION}. A restored cluster has the
 * uid of the original, which may still run. Thread-safe.
 */
final class RestoreInterceptor implements ServerInterceptor {
  private final LongSupplier restoreRevision;

  RestoreInterceptor(LongSupplier restoreRevision) {
    this.restoreRevision = restoreRevision;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String expected = headers.get(Headers.RESTORE_REVISION);
    if (expected == null) {
      return next.startCall(call, headers);
    }
    long actual = restoreRevision.getAsLong();
    String method = call.getMethodDescriptor().getFullMethodName();
    // A new node has no layout yet, and must still describe what it waits for.
    if (expected.equals(Long.toString(actual))
        || (actual == 0 && method.equals(FactdGrpc.getGetNodeStatusMethod().getFullMethodName()))) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.UNAVAILABLE.withDescription(
            "the node has restore revision "
                + actual
                + ", and the client was connected to another copy of the cluster"),
        new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
