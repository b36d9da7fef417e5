package dev.factd.server.grpc;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.EventAcknowledgement;
import dev.factd.protocol.EventAcknowledgementResponse;
import dev.factd.protocol.GatewayGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.NodeOverview;
import dev.factd.server.metrics.LoadSampler;
import dev.factd.server.security.Caller;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** What the HTTP port of another node needs from this node. Thread-safe. */
public final class GatewayService extends GatewayGrpc.GatewayImplBase {
  private final NodeApi node;
  private final LoadSampler sampler = new LoadSampler();
  private volatile BiPredicate<EventAcknowledgement, Caller> localStreams = (_, _) -> false;

  public GatewayService(NodeApi node) {
    this.node = node;
  }

  public LoadSampler getSampler() {
    return sampler;
  }

  /** {@code streams} returns whether a stream of this node has taken an acknowledgement. */
  public void setLocalStreams(BiPredicate<EventAcknowledgement, Caller> streams) {
    localStreams = streams;
  }

  public CompletableFuture<NodeOverview> readOverview() {
    return node.getStatus()
        .thenApply(
            status ->
                NodeOverview.newBuilder()
                    .setStatus(status)
                    .addAllSamples(sampler.getSamples())
                    .build());
  }

  @Override
  public void acknowledgeEvent(
      EventAcknowledgement request, StreamObserver<EventAcknowledgementResponse> observer) {
    Caller caller = AuthorizationInterceptor.GRANT.get().getCaller();
    try {
      caller.checkSubscription(request.getSubscription());
    } catch (RequestException denial) {
      observer.onError(Errors.toStatus(denial).asRuntimeException());
      return;
    }
    observer.onNext(
        EventAcknowledgementResponse.newBuilder()
            .setIsAccepted(localStreams.test(request, caller))
            .build());
    observer.onCompleted();
  }

  @Override
  public void getNodeOverview(GetNodeStatusRequest request, StreamObserver<NodeOverview> observer) {
    var _ =
        readOverview()
            .whenComplete(
                (overview, failure) -> {
                  if (failure == null) {
                    observer.onNext(overview);
                    observer.onCompleted();
                  } else {
                    observer.onError(Errors.toStatus(failure).asRuntimeException());
                  }
                });
  }
}
