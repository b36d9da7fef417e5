package dev.factd.server.grpc;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import dev.factd.protocol.Headers;
import dev.factd.protocol.Topology;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Relays a call whose {@link Headers#NODE_ID} names another node to that node's client port. The
 * call keeps the client's token, so the relay adds no permission. Thread-safe.
 */
public final class RelayInterceptor implements ServerInterceptor {
  /** Marks a relayed call, which no node relays again. */
  private static final Metadata.Key<String> RELAYED =
      Metadata.Key.of("factd-relayed", Metadata.ASCII_STRING_MARSHALLER);

  private static final int MAX_QUOTED_LENGTH = 32;

  /** Its thread starts with the first relayed call. */
  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("relay", true), NioIoHandler.newFactory())
          .next();

  private final int nodeId;
  private final Supplier<CompletableFuture<Topology>> topologySupplier;
  private final IntPredicate isLinkCut;
  private final RelayChannels channels;
  private final RelayBudget budget;

  /**
   * @param caFile null if the nodes use no TLS
   * @param isLinkCut whether fault injection separates this node from the given one
   */
  public RelayInterceptor(
      int nodeId,
      Supplier<CompletableFuture<Topology>> topologySupplier,
      @Nullable Path caFile,
      IntPredicate isLinkCut,
      BufferLimits bufferLimits) {
    this.nodeId = nodeId;
    this.topologySupplier = topologySupplier;
    this.isLinkCut = isLinkCut;
    budget = new RelayBudget(bufferLimits);
    channels = new RelayChannels(caFile, loop);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String header = headers.get(Headers.NODE_ID);
    Integer targetId = header == null ? Integer.valueOf(nodeId) : Ints.tryParse(header);
    if (targetId == null) {
      return refuseCall(
          call,
          Status.INVALID_ARGUMENT.withDescription(
              "factd-node-id must be a node id in decimal, got '%s'"
                  .formatted(Ascii.truncate(String.valueOf(header), MAX_QUOTED_LENGTH, "..."))));
    }
    if (targetId == nodeId) {
      return next.startCall(call, headers);
    }
    if (headers.containsKey(RELAYED)) {
      return refuseCall(
          call, Status.UNAVAILABLE.withDescription("node " + nodeId + " has its address"));
    }
    if (AuthorizationInterceptor.GRANT.get() == null) {
      // All relayed streams to a node share the stream limit of one connection.
      return refuseCall(
          call,
          Status.INVALID_ARGUMENT.withDescription(
              "a health check needs no token, so it cannot be relayed with factd-node-id"));
    }
    return startRelay(call, headers, targetId);
  }

  private <Q, R> ServerCall.Listener<Q> startRelay(
      ServerCall<Q, R> call, Metadata headers, int targetId) {
    Metadata relayedHeaders = new Metadata();
    relayedHeaders.merge(
        headers,
        Set.of(Headers.AUTHORIZATION, Headers.CLUSTER_UID, Headers.MIN_EPOCH, Headers.POSITION));
    relayedHeaders.put(Headers.NODE_ID, Integer.toString(targetId));
    relayedHeaders.put(RELAYED, Integer.toString(nodeId));
    RelayedCall<Q, R> relayedCall = new RelayedCall<>(call, targetId, loop, isLinkCut, budget);
    var _ =
        topologySupplier
            .get()
            .thenApplyAsync(
                topology -> {
                  // A restored copy of this cluster may run at the target's address.
                  relayedHeaders.put(
                      Headers.RESTORE_REVISION, Long.toString(topology.getRestoreRevision()));
                  return channels.getChannel(targetId, topology);
                },
                loop)
            .whenCompleteAsync(
                (channel, failure) -> {
                  if (failure == null) {
                    relayedCall.start(channel, relayedHeaders);
                  } else {
                    relayedCall.close(
                        Status.UNAVAILABLE.withDescription("cannot connect").withCause(failure));
                  }
                },
                loop);
    return relayedCall;
  }

  private static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, Status status) {
    call.close(status, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
