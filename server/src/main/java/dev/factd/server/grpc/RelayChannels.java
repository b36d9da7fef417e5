package dev.factd.server.grpc;

import dev.factd.client.internal.ChannelFactory;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Topology;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The channels to the client ports of other nodes, opened on first use. Relay loop only. */
final class RelayChannels {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Together, these end a half-open connection. gRPC allows no shorter interval. */
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

  private static final int KEEPALIVE_TIMEOUT_SECONDS = 5;

  /** gRPC has no timeout for a peer that accepts a connection and never sends its settings. */
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final EventLoop loop;
  private final ChannelFactory channelFactory;
  private final Map<String, ManagedChannel> channelsByAddress = new HashMap<>();

  RelayChannels(@Nullable Path caFile, EventLoop loop) {
    this.loop = loop;
    channelFactory = new ChannelFactory(caFile, null, loop);
  }

  /** Throws a status exception unless the node is a member, so a client cannot name any address. */
  ManagedChannel getChannel(int nodeId, Topology topology) {
    String address =
        topology.getNodesList().stream()
            .filter(node -> node.getId() == nodeId)
            .map(NodeInfo::getClientAddress)
            .findAny()
            .orElseThrow(
                Status.UNAVAILABLE.withDescription("it is not a member")::asRuntimeException);
    // A new channel has no reconnection backoff, and sees a new IP address or certificate
    // authority.
    channelsByAddress.values().removeIf(RelayChannels::closeIfFailed);
    return channelsByAddress.computeIfAbsent(address, this::createChannel);
  }

  private static boolean closeIfFailed(ManagedChannel channel) {
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      channel.shutdown();
    }
    return channel.isShutdown();
  }

  private ManagedChannel createChannel(String address) {
    ManagedChannel channel =
        channelFactory
            .createBuilder(address)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .keepAliveTime(KEEPALIVE_INTERVAL_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(KEEPALIVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .build();
    watchHandshakes(channel);
    return channel;
  }

  /** Shuts the channel down if it stays in the state CONNECTING. That ends its waiting calls. */
  private void watchHandshakes(ManagedChannel channel) {
    ConnectivityState state = channel.getState(false);
    if (state == ConnectivityState.SHUTDOWN) {
      return;
    }
    Future<?> timer =
        state == ConnectivityState.CONNECTING
            ? loop.schedule(channel::shutdownNow, HANDSHAKE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
            : CompletableFuture.completedFuture(null);
    channel.notifyWhenStateChanged(
        state,
        () -> {
          timer.cancel(false);
          watchHandshakes(channel);
        });
  }
}
