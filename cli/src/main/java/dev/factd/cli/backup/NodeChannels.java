package dev.factd.cli.backup;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdException;
import dev.factd.client.internal.ChannelFactory;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Headers;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Topology;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Reaches each node of one cluster at its advertised address, or else through an endpoint that
 * relays. Every call names the cluster and the node, so no other one answers. One thread uses it.
 */
final class NodeChannels implements AutoCloseable {
  private static final long PROBE_TIMEOUT_SECONDS = 5;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("backup-io", true), NioIoHandler.newFactory());
  private final List<ManagedChannel> openChannels = new ArrayList<>();
  private final Map<String, Optional<Channel>> channelsByAddress = new HashMap<>();
  private final ChannelFactory channelFactory;
  private final List<String> endpoints;
  private final long minEpoch;
  private final Topology topology;

  NodeChannels(ClientOptions options, Topology topology) {
    this.channelFactory = new ChannelFactory(options.caFile(), options.token(), loops.next());
    this.endpoints = options.endpoints();
    this.minEpoch = options.minEpoch();
    this.topology = topology;
  }

  /** Throws a {@link FactdException} if no address leads to the cluster. */
  Channel getChannel(int nodeId) {
    List<String> addresses =
        Stream.concat(
                topology.getNodesList().stream()
                    .filter(node -> node.getId() == nodeId)
                    .map(NodeInfo::getClientAddress),
                endpoints.stream())
            .distinct()
            .toList();
    Metadata headers = new Metadata();
    headers.put(Headers.CLUSTER_UID, Long.toString(topology.getClusterUid()));
    headers.put(Headers.RESTORE_REVISION, Long.toString(topology.getRestoreRevision()));
    headers.put(Headers.MIN_EPOCH, Long.toString(minEpoch));
    headers.put(Headers.NODE_ID, Integer.toString(nodeId));
    for (String address : addresses) {
      Optional<Channel> channel = channelsByAddress.computeIfAbsent(address, this::probeAddress);
      if (channel.isPresent()) {
        return ClientInterceptors.intercept(
            channel.get(), MetadataUtils.newAttachHeadersInterceptor(headers));
      }
    }
    throw FactdException.fromStatus(
        Status.UNAVAILABLE.withDescription(
            "no node of this cluster answers for node %s at %s".formatted(nodeId, addresses)));
  }

  /** Returns a channel if a node of the cluster answers at {@code address}. */
  private Optional<Channel> probeAddress(String address) {
    ManagedChannel channel = channelFactory.createChannel(address);
    openChannels.add(channel);
    try {
      Topology answer =
          FactdGrpc.newBlockingV2Stub(channel)
              .withDeadlineAfter(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .getTopology(GetTopologyRequest.getDefaultInstance());
      return answer.getClusterUid() == topology.getClusterUid()
              && answer.getRestoreRevision() == topology.getRestoreRevision()
          ? Optional.of(channel)
          : Optional.empty();
    } catch (StatusException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    openChannels.forEach(ManagedChannel::shutdownNow);
    var _ = loops.shutdownGracefully();
  }
}
