package dev.factd.transport;

import dev.factd.transport.incarnation.IncarnationTable;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.StreamSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends frames on the routes of a {@link RouteTable}, forwards those of other nodes, and delivers
 * those for this node. A frame passes at most one relay. Thread-safe.
 */
final class FrameRouter implements RouteTable.Links {
  private static final Logger LOG = LoggerFactory.getLogger(FrameRouter.class);
  private static final int PROBE_BYTES = 1 + Long.BYTES;
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int nodeId;
  private final IncarnationTable incarnations;
  private final ClusterUid clusterUid;
  private final PeerTable peers;
  private final RouteTable routes = new RouteTable(this);
  private final AtomicReferenceArray<MessageHandler> handlers =
      new AtomicReferenceArray<>(Frame.CHANNEL_COUNT);
  private final Map<Integer, RoundTripEstimate> roundTrips = new ConcurrentHashMap<>();
  private final AtomicLong currentTick = new AtomicLong();
  private long tickNanos = System.nanoTime();
  private volatile Set<Integer> droppedNodeIds = Set.of();
  private volatile long delayNanos;
  private volatile Set<Integer> delayedNodeIds = Set.of();
  private volatile boolean isRelayDisabled;

  FrameRouter(TransportContext transport, PeerTable peers) {
    this.nodeId = transport.config().nodeId();
    this.clusterUid = transport.clusterUid();
    this.incarnations = transport.incarnations();
    this.peers = peers;
  }

  void setHandler(int channel, MessageHandler handler) {
    handlers.set(channel, handler);
  }

  void injectFaults(Set<Integer> droppedNodeIds, long delayNanos) {
    this.droppedNodeIds = Set.copyOf(droppedNodeIds);
    this.delayNanos = delayNanos;
  }

  void limitDelayTo(Set<Integer> nodeIds) {
    delayedNodeIds = Set.copyOf(nodeIds);
  }

  void injectRelayFailure(boolean isDisabled) {
    isRelayDisabled = isDisabled;
  }

  void tick() {
    try {
      routes.tick();
      recordInterruptions();
      sampleRoundTrips(currentTick.incrementAndGet());
    } catch (RuntimeException e) {
      // The scheduler would silently end the ticks, and with them all failure detection.
      LOG.error("A tick of the route table failed", e);
    }
  }

  /** Keeps a pause of either node, or of the link, from counting as a loss of large packets. */
  private void recordInterruptions() {
    long now = System.nanoTime();
    boolean wasPaused = now - tickNanos >= MIN_PAUSE_NANOS;
    tickNanos = now;
    for (Peer peer : peers.getPeers()) {
      BulkFailures failures = peer.getBulkFailures();
      failures.recordConnection(
          !wasPaused
              && peer.getLink(Lane.CONTROL).isConnected()
              && !peers.isBulkLaneConnected(peer.getNodeId()),
          now);
      if (wasPaused || (failures.hasFailure() && routes.isSilent(peer.getNodeId()))) {
        failures.recordInterruption(now);
      }
    }
  }

  /** Sends probes with the negated {@code tick}, which no probe of the route table has. */
  private void sampleRoundTrips(long tick) {
    if (tick % RoundTripEstimate.SAMPLE_INTERVAL_TICKS == 0) {
      roundTrips.forEach(
          (targetId, estimate) -> {
            estimate.updateEstimate(tick);
            sendProbe(routes.getNextHop(targetId), targetId, new RouteTable.Probe(false, -tick));
          });
    }
  }

  /** The first call for {@code targetId} starts the measurement. */
  @Override
  public int getRoundTripTicks(int targetId) {
    return getEstimate(targetId).getTicks();
  }

  @Override
  public int getJitterTicks(int targetId) {
    return getEstimate(targetId).getJitterTicks();
  }

  private RoundTripEstimate getEstimate(int targetId) {
    return roundTrips.computeIfAbsent(targetId, _ -> new RoundTripEstimate());
  }

  /** Counts as a use of the route, because the caller may send nothing until it is connected. */
  boolean isRouteConnected(int targetId) {
    return peers.getPeer(targetId) != null && peers.isConnected(routes.selectNextHop(targetId));
  }

  List<Integer> listRelayedNodeIds() {
    return StreamSupport.stream(peers.getPeers().spliterator(), false)
        .map(Peer::getNodeId)
        .filter(routes::needsRelay)
        .sorted()
        .toList();
  }

  boolean isBulkLaneConnected(int targetId) {
    return peers.isBulkLaneConnected(routes.getNextHop(targetId));
  }

  boolean isSilent(int targetId) {
    return routes.isSilent(targetId);
  }

  void sendFrame(int targetId, Lane lane, Frame frame) {
    if (peers.getPeer(targetId) != null) {
      sendThrough(routes.selectNextHop(targetId), targetId, lane, frame);
    }
  }

  /** Returns false if the direct link to the thread of {@code groupId} is not usable. */
  boolean trySendToGroup(int targetId, int groupId, Frame frame) {
    Peer peer = peers.getPeer(targetId);
    return peer != null
        && peer.isConnected()
        && routes.selectNextHop(targetId) == targetId
        && !droppedNodeIds.contains(targetId)
        && peer.getGroupLinks().trySendFrame(groupId, frame, getDelayNanos(targetId));
  }

  private long getDelayNanos(int peerId) {
    return delayedNodeIds.isEmpty() || delayedNodeIds.contains(peerId) ? delayNanos : 0;
  }

  private void sendThrough(int nextHopId, int targetId, Lane lane, Frame frame) {
    sendOnLink(
        nextHopId,
        lane,
        nextHopId == targetId
            ? frame
            : new Envelope(
                    nodeId, clusterUid.getValue(), incarnations.getAnnouncement(), targetId, frame)
                .encode());
  }

  private void sendOnLink(int peerId, Lane lane, Frame frame) {
    Peer peer = peers.getPeer(peerId);
    if (peer != null && !droppedNodeIds.contains(peerId)) {
      peer.getLink(lane).sendFrame(frame, getDelayNanos(peerId));
    }
  }

  /** Handles a frame from the connection that began with {@code hello}. */
  void receiveFrame(Hello hello, Frame frame) throws ProtocolException {
    peers.verifyProcess(hello);
    int senderId = hello.senderId();
    routes.recordDirectMessage(senderId);
    if (frame.channel() != Frame.RELAY_CHANNEL) {
      deliverFrame(senderId, senderId, frame);
      return;
    }
    Envelope envelope = Envelope.decode(frame);
    // A removed node may still have a valid certificate, and must not name a member as the origin.
    if (!peers.isConfigured(senderId) || !peers.isConfigured(envelope.originId())) {
      return;
    }
    if (envelope.targetId() != nodeId) {
      // A forwarded probe would select a route that carries no entries.
      boolean isUsable =
          envelope.frame().channel() != Frame.PROBE_CHANNEL
              || peers.isBulkLaneConnected(envelope.targetId());
      if (envelope.originId() == senderId && !isRelayDisabled && isUsable) {
        sendOnLink(envelope.targetId(), hello.lane(), frame);
      }
    } else if (clusterUid.isAdmitted(envelope.originId(), envelope.originClusterUid())
        && peers.admitRelayedProcess(envelope, hello.lane())) {
      deliverFrame(envelope.originId(), senderId, envelope.frame());
    }
  }

  private void deliverFrame(int originId, int previousHopId, Frame frame) throws ProtocolException {
    if (frame.channel() == Frame.PROBE_CHANNEL) {
      RouteTable.Probe probe = decodeProbe(frame.payload());
      RoundTripEstimate estimate = roundTrips.get(originId);
      if (!probe.isReply() || probe.tick() >= 0) {
        routes.receiveProbe(originId, previousHopId, probe);
      } else if (estimate != null) {
        estimate.recordReply(-probe.tick(), currentTick.get());
      }
      return;
    }
    if (frame.channel() == Frame.THREAD_INDEX_CHANNEL) {
      Peer peer = peers.getPeer(originId);
      if (peer != null) {
        peer.getGroupLinks().receiveIndexes(frame.payload());
      }
      return;
    }
    MessageHandler handler = handlers.get(frame.channel());
    if (handler != null) {
      handler.onMessage(originId, frame.payload());
    }
  }

  private static RouteTable.Probe decodeProbe(byte[] payload) throws ProtocolException {
    if (payload.length != PROBE_BYTES) {
      throw new ProtocolException(
          "a probe has " + payload.length + " bytes, expected " + PROBE_BYTES);
    }
    ByteBuffer input = ByteBuffer.wrap(payload);
    return new RouteTable.Probe(input.get() != 0, input.getLong());
  }

  /** A link on which one lane is disconnected carries no probe, and so counts as broken. */
  @Override
  public void sendProbe(int nextHopId, int targetId, RouteTable.Probe probe) {
    if (peers.isConnected(nextHopId)) {
      ByteBuffer output = ByteBuffer.allocate(PROBE_BYTES);
      output.put((byte) (probe.isReply() ? 1 : 0)).putLong(probe.tick());
      sendThrough(
          nextHopId, targetId, Lane.CONTROL, new Frame(Frame.PROBE_CHANNEL, output.array()));
    }
  }

  @Override
  public List<Integer> listRelayIds() {
    return peers.listConnectedIds().stream().filter(id -> !isPartlyBroken(id)).toList();
  }

  @Override
  public boolean isPartlyBroken(int targetId) {
    Peer peer = peers.getPeer(targetId);
    return peer != null
        && (!peer.isConnected() || peer.getBulkFailures().isFailing(System.nanoTime()));
  }

  @Override
  public void onRouteChange(int targetId, int nextHopId) {
    if (nextHopId == targetId) {
      LOG.info("Messages to node {} use the direct link again", targetId);
    } else {
      LOG.warn(
          "The link to node {} does not answer; relaying through node {}", targetId, nextHopId);
    }
  }
}
