package dev.factd.server.grpc;

import static java.util.Map.entry;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GatewayGrpc;
import dev.factd.protocol.Headers;
import dev.factd.server.security.AccessDeniedException;
import dev.factd.server.security.Authorizer;
import dev.factd.server.security.Role;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import java.util.Map;
import java.util.function.LongSupplier;

/** Checks the token of every call but the health check, before any request is read. */
final class AuthorizationInterceptor implements ServerInterceptor {
  /** The permission of the current call. */
  static final Context.Key<Authorizer.Grant> GRANT = Context.key("grant");

  /** A method that is not listed requires {@link Role#ADMIN}. */
  private static final Map<String, Role> ROLES =
      Map.ofEntries(
          mapMethod(FactdGrpc.getGetMethod(), Role.READER),
          mapMethod(FactdGrpc.getLookupMethod(), Role.READER),
          mapMethod(FactdGrpc.getStreamLookupsMethod(), Role.READER),
          mapMethod(FactdGrpc.getExplainMethod(), Role.READER),
          mapMethod(FactdGrpc.getScanFactsMethod(), Role.READER),
          mapMethod(FactdGrpc.getListFactsMethod(), Role.READER),
          mapMethod(FactdGrpc.getWaitForRepairsMethod(), Role.READER),
          mapMethod(FactdGrpc.getGetRolloutMethod(), Role.READER),
          mapMethod(FactdGrpc.getListFunctionsMethod(), Role.READER),
          mapMethod(FactdGrpc.getListWorkersMethod(), Role.READER),
          mapMethod(FactdGrpc.getScanEvidenceMethod(), Role.READER),
          mapMethod(FactdGrpc.getGetTopologyMethod(), Role.READER),
          mapMethod(FactdGrpc.getGetNodeStatusMethod(), Role.READER),
          mapMethod(FactdGrpc.getWriteMethod(), Role.WRITER),
          mapMethod(FactdGrpc.getStreamWritesMethod(), Role.WRITER),
          mapMethod(FactdGrpc.getDefineMethod(), Role.WRITER),
          mapMethod(FactdGrpc.getWorkMethod(), Role.WORKER),
          mapMethod(FactdGrpc.getSubscribeMethod(), Role.SUBSCRIBER),
          mapMethod(FactdGrpc.getUnsubscribeMethod(), Role.SUBSCRIBER),
          mapMethod(FactdGrpc.getCreateRequestIdMethod(), Role.SUBSCRIBER),
          mapMethod(FactdGrpc.getConsumeMethod(), Role.SUBSCRIBER),
          mapMethod(GatewayGrpc.getAcknowledgeEventMethod(), Role.SUBSCRIBER),
          mapMethod(GatewayGrpc.getGetNodeOverviewMethod(), Role.READER),
          mapMethod(ServerReflectionGrpc.getServerReflectionInfoMethod(), Role.READER));

  private final Authorizer authorizer;
  private final LongSupplier clusterUid;

  AuthorizationInterceptor(Authorizer authorizer, LongSupplier clusterUid) {
    this.clusterUid = clusterUid;
    this.authorizer = authorizer;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    MethodDescriptor<Q, R> method = call.getMethodDescriptor();
    if (HealthGrpc.SERVICE_NAME.equals(method.getServiceName())) {
      return next.startCall(call, headers);
    }
    try {
      Authorizer.Grant grant =
          authorizer.authorize(
              headers.get(Headers.AUTHORIZATION),
              ROLES.getOrDefault(method.getFullMethodName(), Role.ADMIN));
      ServerCall.Listener<Q> listener =
          Contexts.interceptCall(Context.current().withValue(GRANT, grant), call, headers, next);
      // The other streaming services check the grant themselves.
      return ServerReflectionGrpc.SERVICE_NAME.equals(method.getServiceName())
          ? checkEachRequest(call, grant, listener)
          : listener;
    } catch (AccessDeniedException e) {
      // A denial is permanent, but a client of another cluster must try its other nodes.
      call.close(
          expectsAnotherCluster(headers)
              ? Status.UNAVAILABLE.withDescription("the node belongs to another cluster")
              : toStatus(e),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }

  private boolean expectsAnotherCluster(Metadata headers) {
    String expected = headers.get(Headers.CLUSTER_UID);
    long actual = clusterUid.getAsLong();
    return expected != null && actual != 0 && !expected.equals(Long.toString(actual));
  }

  private static <Q> ServerCall.Listener<Q> checkEachRequest(
      ServerCall<Q, ?> call, Authorizer.Grant grant, ServerCall.Listener<Q> listener) {
    return new ForwardingServerCallListener<>() {
      private ServerCall.Listener<Q> target = listener;

      @Override
      protected ServerCall.Listener<Q> delegate() {
        return target;
      }

      @Override
      public void onMessage(Q message) {
        try {
          grant.checkNotRevoked();
          super.onMessage(message);
        } catch (AccessDeniedException e) {
          // The service has requested only this message, and must not close the call again.
          target = new ServerCall.Listener<>() {};
          call.close(toStatus(e), new Metadata());
        }
      }
    };
  }

  static Status toStatus(AccessDeniedException denial) {
    return (denial.isAuthenticated() ? Status.PERMISSION_DENIED : Status.UNAUTHENTICATED)
        .withDescription(denial.getMessage());
  }

  private static Map.Entry<String, Role> mapMethod(MethodDescriptor<?, ?> method, Role role) {
    return entry(method.getFullMethodName(), role);
  }
}
