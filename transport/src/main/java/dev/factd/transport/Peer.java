package dev.factd.transport;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outbound lanes to one node, and their combined state. Thread-safe. */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  private final TransportContext transport;
  private final int nodeId;
  private final InetSocketAddress address;
  private final List<OutboundLink> links;
  private final GroupLinks groupLinks;
  private final BulkFailures bulkFailures = new BulkFailures();
  private volatile boolean isConnected;
  private int connectedLaneCount;
  private boolean isRefusalReportable;

  Peer(TransportContext transport, int nodeId, InetSocketAddress address) {
    this.transport = transport;
    this.nodeId = nodeId;
    this.address = address;
    this.groupLinks = new GroupLinks(transport, this);
    this.links =
        Arrays.stream(Lane.values()).map(lane -> new OutboundLink(transport, this, lane)).toList();
  }

  int getNodeId() {
    return nodeId;
  }

  InetSocketAddress getAddress() {
    return address;
  }

  GroupLinks getGroupLinks() {
    return groupLinks;
  }

  BulkFailures getBulkFailures() {
    return bulkFailures;
  }

  boolean isConnected() {
    return isConnected;
  }

  @SuppressWarnings("EnumOrdinal") // The links are in the order of Lane.values().
  OutboundLink getLink(Lane lane) {
    return links.get(lane.ordinal());
  }

  void start() {
    links.forEach(OutboundLink::start);
  }

  void reconnectNow() {
    links.forEach(OutboundLink::reconnectNow);
  }

  void close() {
    links.forEach(OutboundLink::close);
    groupLinks.close();
    reportDisconnection();
  }

  synchronized void onLaneConnected() {
    if (++connectedLaneCount == links.size()) {
      isConnected = true;
      isRefusalReportable = false;
      LOG.info("Connected to node {}", nodeId);
      notifyListeners(listener -> listener.onPeerConnected(nodeId));
    }
  }

  synchronized void onLaneDisconnected() {
    connectedLaneCount--;
    reportDisconnection();
  }

  synchronized void onLaneRefused() {
    if (isRefusalReportable) {
      isRefusalReportable = false;
      notifyListeners(listener -> listener.onPeerRefused(nodeId));
    }
  }

  private synchronized void reportDisconnection() {
    if (isConnected) {
      isConnected = false;
      isRefusalReportable = true;
      LOG.info("Disconnected from node {}", nodeId);
      notifyListeners(listener -> listener.onPeerDisconnected(nodeId));
    }
  }

  private void notifyListeners(Consumer<PeerListener> event) {
    transport.barrierLoop().execute(() -> transport.listeners().forEach(event));
  }
}
