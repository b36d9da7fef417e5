package dev.factd.server.grpc;

import dev.factd.protocol.FactdGrpc;
import dev.factd.server.metrics.HealthProbe;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.stub.StreamObserver;

/** The standard health check. A node is SERVING while it is ready. */
final class HealthService extends HealthGrpc.HealthImplBase {
  private final HealthProbe probe;

  HealthService(HealthProbe probe) {
    this.probe = probe;
  }

  @Override
  public void check(HealthCheckRequest request, StreamObserver<HealthCheckResponse> observer) {
    if (!request.getService().isEmpty() && !request.getService().equals(FactdGrpc.SERVICE_NAME)) {
      observer.onError(Status.NOT_FOUND.withDescription("unknown service").asRuntimeException());
      return;
    }
    var _ =
        probe
            .getHealth()
            .thenAccept(
                health -> {
                  ServingStatus status =
                      health == HealthProbe.Health.READY
                          ? ServingStatus.SERVING
                          : ServingStatus.NOT_SERVING;
                  observer.onNext(HealthCheckResponse.newBuilder().setStatus(status).build());
                  observer.onCompleted();
                });
  }
}
