package dev.factd.server.grpc;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.GatewayGrpc;
import dev.factd.protocol.Headers;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Topology;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls the {@link GatewayService} of the members, with an HTTP client's token. Thread-safe. */
public final class GatewayClient {
  private static final long TIMEOUT_SECONDS = 3;

  private final NodeApi node;
  private final EventLoop loop;
  private final RelayChannels channels;

  /** {@code caFile} is null for plaintext. */
  public GatewayClient(NodeApi node, @Nullable Path caFile, EventLoop loop) {
    this.node = node;
    this.loop = loop;
    this.channels = new RelayChannels(caFile, loop);
  }

  /**
   * Starts {@code remoteCall} on each other member, and {@code localCall} for this node. A remote
   * result fails with UNAVAILABLE. It blocks only until the calls have started.
   */
  public <R> Map<NodeInfo, CompletableFuture<R>> callMembers(
      @Nullable String authorization,
      Supplier<CompletableFuture<R>> localCall,
      BiConsumer<GatewayGrpc.GatewayStub, StreamObserver<R>> remoteCall) {
    return node.getTopology()
        .thenApplyAsync(
            topology -> {
              Map<NodeInfo, CompletableFuture<R>> results = new LinkedHashMap<>();
              for (NodeInfo member : topology.getNodesList()) {
                if (member.getId() == topology.getNodeId()) {
                  results.put(member, localCall.get());
                } else {
                  ResultObserver<R> observer =
                      new ResultObserver<>(member.getId(), new CompletableFuture<>());
                  remoteCall.accept(createStub(member, topology, authorization), observer);
                  results.put(member, observer.result());
                }
              }
              return results;
            },
            loop)
        .join();
  }

  private GatewayGrpc.GatewayStub createStub(
      NodeInfo member, Topology topology, @Nullable String authorization) {
    Metadata headers = new Metadata();
    headers.put(Headers.RESTORE_REVISION, Long.toString(topology.getRestoreRevision()));
    if (topology.getClusterUid() != 0) {
      headers.put(Headers.CLUSTER_UID, Long.toString(topology.getClusterUid()));
    }
    if (authorization != null) {
      headers.put(Headers.AUTHORIZATION, authorization);
    }
    return GatewayGrpc.newStub(channels.getChannel(member.getId(), topology))
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private record ResultObserver<R>(int nodeId, CompletableFuture<R> result)
      implements StreamObserver<R> {
    @Override
    public void onNext(R response) {
      result.complete(response);
    }

    @Override
    public void onError(Throwable error) {
      result.completeExceptionally(
          new RequestException(
              ErrorCode.ERROR_CODE_UNAVAILABLE,
              "node %s did not answer: %s"
                  .formatted(nodeId, Status.fromThrowable(error).getCode())));
    }

    @Override
    public void onCompleted() {}
  }
}
