package dev.factd.server.grpc;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Headers;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Refuses the calls of a client that was connected to another cluster at this address. Thread-safe.
 */
final class ClusterUidInterceptor implements ServerInterceptor {
  /** These describe the node, and return no data. */
  private static final Set<String> EXEMPT_METHODS =
      Set.of(
          FactdGrpc.getGetTopologyMethod().getFullMethodName(),
          FactdGrpc.getGetNodeStatusMethod().getFullMethodName());

  private final LongSupplier clusterUid;

  /** {@code clusterUid} supplies 0 until the node has learned it. */
  ClusterUidInterceptor(LongSupplier clusterUid) {
    this.clusterUid = clusterUid;
  }

  static boolean describesNode(MethodDescriptor<?, ?> method) {
    return EXEMPT_METHODS.contains(method.getFullMethodName());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String expected = headers.get(Headers.CLUSTER_UID);
    long actual = clusterUid.getAsLong();
    if (expected == null
        || expected.equals(Long.toString(actual))
        || describesNode(call.getMethodDescriptor())) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.UNAVAILABLE.withDescription(
            actual == 0
                ? "the node has not joined its cluster yet"
                : "the node has cluster uid "
                    + actual
                    + ", and the client was connected to another cluster"),
        new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
