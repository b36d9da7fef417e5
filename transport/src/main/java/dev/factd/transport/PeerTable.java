package dev.factd.transport;

import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /**
   * Throws if another process than the sender of {@code hello} has its node's address, or took it
   * since.
   */
  void verifyProcess(Hello hello) throws ProtocolException {
    Peer peer = peers.get(hello.senderId());
    if (peer == null) {
      return;
    }
    peer.getProcesses().verifyIsNotReplaced(hello);
    if (peer.getLink(hello.lane()).isConnectedToOtherProcess(hello.processId())) {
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

  /**
   * Applies the rules of {@link #verifyProcess} to the origin of a relayed frame. The relay may not
   * know which process is the newest, and this node may hear a new one only through the relay.
   */
  boolean admitRelayedProcess(Envelope envelope, Lane lane) {
    Peer peer = peers.get(envelope.originId());
    return peer != null
        && !peer.getLink(lane).isConnectedToOtherProcess(envelope.originProcessId())
        && peer.getProcesses().admitProcess(envelope.originProcessId(), System.nanoTime());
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
