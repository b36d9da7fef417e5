package dev.factd.transport;

import dev.factd.transport.incarnation.Incarnation;
import dev.factd.transport.incarnation.IncarnationTable;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The nodes to connect to: those with a configured address, and those that have an inbound
 * connection, at the address that they advertised. Thread-safe.
 */
final class PeerTable {
  private final TransportContext transport;
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> inboundConnectionCounts = new HashMap<>();
  private final Map<Integer, InetSocketAddress> configuredAddresses = new HashMap<>();
  private final AtomicInteger groupConnectionCount = new AtomicInteger();
  private final Map<Integer, Integer> inboundBulkCounts = new ConcurrentHashMap<>();
  private boolean isClosed;
  private volatile Set<Integer> configuredIds = Set.of();

  PeerTable(TransportContext transport) {
    this.transport = transport;
  }

  @Nullable Peer getPeer(int nodeId) {
    return peers.get(nodeId);
  }

  Iterable<Peer> getPeers() {
    return peers.values();
  }

  boolean isConnected(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer != null && peer.isConnected();
  }

  /** Each node sends on a lane only while the connection that it has opened for that is up. */
  boolean isBulkLaneConnected(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer != null
        && peer.getLink(Lane.BULK).isConnected()
        && inboundBulkCounts.getOrDefault(nodeId, 0) > 0;
  }

  /** Counts the configured nodes whose control lane works, and whose bulk lane does not. */
  long countBulkFailures(long nowNanos) {
    return peers.values().stream()
        .filter(peer -> isConfigured(peer.getNodeId()) && peer.getLink(Lane.CONTROL).isConnected())
        .filter(peer -> peer.getBulkFailures().isFailing(nowNanos))
        .count();
  }

  void countBulkConnection(int nodeId, Channel acceptedChannel) {
    inboundBulkCounts.merge(nodeId, 1, Integer::sum);
    var _ =
        acceptedChannel
            .closeFuture()
            .addListener(_ -> inboundBulkCounts.merge(nodeId, -1, Integer::sum));
  }

  /** Throws if the sender of {@code hello} is not recorded, and another process has its address. */
  void verifyProcess(Hello hello) throws ProtocolException {
    Incarnation sender = hello.getIncarnation();
    Peer peer = peers.get(hello.senderId());
    if (peer == null || transport.incarnations().isRecorded(hello.senderId(), sender)) {
      return;
    }
    OutboundLink link = peer.getLink(hello.lane());
    if (link.isConnectedToProcess(sender.processId())) {
      // It has raised its generation since the handshake.
      transport.incarnations().recordProcess(hello.senderId(), sender);
    } else if (link.isConnectedToOtherProcess(sender.processId())) {
      throw new ProtocolException(
          "another process runs as node "
              + hello.senderId()
              + " at "
              + peer.getAddress().getHostString()
              + ":"
              + peer.getAddress().getPort()
              + "; stop one of the two");
    }
  }

  /** Applies the rules of a handshake to the origin of a relayed frame. */
  boolean admitRelayedProcess(Envelope envelope, Lane lane) {
    IncarnationTable incarnations = transport.incarnations();
    incarnations.mergeAnnouncement(envelope.originId(), envelope.announcement());
    Incarnation origin = envelope.announcement().sender();
    Peer peer = peers.get(envelope.originId());
    return peer != null
        && incarnations.isAdmitted(envelope.originId(), origin)
        && (incarnations.isRecorded(envelope.originId(), origin)
            || !peer.getLink(lane).isConnectedToOtherProcess(origin.processId()));
  }

  boolean isConfigured(int nodeId) {
    return configuredIds.contains(nodeId);
  }

  /** Returns the configured nodes to which all lanes are connected. */
  List<Integer> listConnectedIds() {
    return configuredIds.stream().filter(this::isConnected).toList();
  }

  int getConfiguredCount() {
    return configuredIds.size();
  }

  void countGroupConnection(Channel acceptedChannel) {
    groupConnectionCount.incrementAndGet();
    var _ = acceptedChannel.closeFuture().addListener(_ -> groupConnectionCount.decrementAndGet());
  }

  int getGroupConnectionCount() {
    return groupConnectionCount.get();
  }

  synchronized void setAddresses(Map<Integer, String> addresses) {
    configuredAddresses.clear();
    addresses.forEach(
        (id, address) -> configuredAddresses.put(id, Addresses.parseAddress(address)));
    configuredAddresses.remove(transport.config().nodeId());
    configuredIds = Set.copyOf(configuredAddresses.keySet());
    configuredAddresses.forEach(this::connectPeer);
    peers.keySet().forEach(this::removeIfUnused);
  }

  synchronized void addInboundConnection(int nodeId, String advertisedAddress) {
    inboundConnectionCounts.merge(nodeId, 1, Integer::sum);
    connectPeer(
        nodeId,
        configuredAddresses.getOrDefault(nodeId, Addresses.parseAddress(advertisedAddress)));
    Peer peer = peers.get(nodeId);
    if (peer != null) {
      peer.reconnectNow();
    }
  }

  synchronized void removeInboundConnection(int nodeId) {
    inboundConnectionCounts.computeIfPresent(nodeId, (_, count) -> count == 1 ? null : count - 1);
    removeIfUnused(nodeId);
  }

  synchronized void close() {
    isClosed = true;
    peers.keySet().forEach(this::removePeer);
  }

  private void connectPeer(int nodeId, InetSocketAddress address) {
    Peer current = peers.get(nodeId);
    if (isClosed || (current != null && current.getAddress().equals(address))) {
      return;
    }
    removePeer(nodeId);
    Peer peer = new Peer(transport, nodeId, address);
    peers.put(nodeId, peer);
    peer.start();
  }

  private void removeIfUnused(int nodeId) {
    if (!configuredAddresses.containsKey(nodeId) && !inboundConnectionCounts.containsKey(nodeId)) {
      removePeer(nodeId);
    }
  }

  private void removePeer(int nodeId) {
    Peer peer = peers.remove(nodeId);
    if (peer != null) {
      peer.close();
    }
  }
}
