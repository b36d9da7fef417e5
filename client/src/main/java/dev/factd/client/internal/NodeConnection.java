package dev.factd.client.internal;

import static java.util.Objects.requireNonNull;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetTopologyRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The route to one node: an endpoint at which the node itself answers, or else one whose node
 * relays the calls. I/O thread only.
 */
public final class NodeConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeConnection.class);
  private static final long RELAY_PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  // A route that is silent for the first count of ticks is polled. At the second, others are
  // probed.
  private static final int POLL_TICK_COUNT = NodeStream.PROBE_TICK_COUNT + 1;
  private static final int SUSPECT_TICK_COUNT = POLL_TICK_COUNT + 2;

  /**
   * The route changes this long after a relay has answered. A node that has just resumed or
   * restarted answers directly by then, and keeps its streams.
   */
  private static final int SWITCH_TICK_COUNT = 3;

  /** A direct connection replaces a working relay once it has lasted this long. */
  private static final int RETURN_TICK_COUNT = 25;

  private final Cluster cluster;
  private final int id;
  private final NodeHealth health;
  private final Set<NodeStream<?, ?>> streams = new HashSet<>();
  private final TickTimeout streamTimeout = new TickTimeout();
  private @Nullable Endpoint route;
  private int silentTickCount;
  private boolean hasConnected;

  /** An endpoint that has reached the node since the route fell silent. */
  private @Nullable Endpoint alternative;

  private int alternativeTickCount;
  private boolean isProbingRelay;
  private int relayIndex = ThreadLocalRandom.current().nextInt(1 << 20);
  private @Nullable Status relayFailure;

  NodeConnection(Cluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    health = new NodeHealth(System.nanoTime(), this::sendHealthProbe, cluster::notifyChange);
  }

  int getReceiveBufferBytes() {
    return cluster.getReceiveBufferBytes();
  }

  public int getId() {
    return id;
  }

  public boolean isConnected() {
    return route != null;
  }

  /** Returns whether calls reach the node without a relay. */
  public boolean isDirect() {
    return route != null && route.isConnectedTo(id);
  }

  /** A relay that fails stays the route until another works. Valid with {@link #maintainRoute}. */
  boolean isReachable() {
    return isDirect() || (route != null && silentTickCount < getSuspectTickCount());
  }

  private int getPollTickCount() {
    return POLL_TICK_COUNT + cluster.getProbeDelayTickCount();
  }

  private int getSuspectTickCount() {
    return SUSPECT_TICK_COUNT + cluster.getProbeDelayTickCount();
  }

  public NodeHealth getHealth() {
    return health;
  }

  /**
   * Makes one attempt of a unary call, while the node is connected. The callback's response is null
   * if the call failed.
   */
  public <Q, R> void callOnce(
      MethodDescriptor<Q, R> method,
      Q request,
      long timeoutNanos,
      BiConsumer<@Nullable R, Status> callback) {
    requireNonNull(route).callOnce(id, method, request, timeoutNanos, callback);
  }

  /**
   * Like {@link #callOnce}, for a read from a node that may not be connected. The read then goes to
   * the node's address and to a relay. The callback gets the first response or the last failure.
   */
  public <Q, R> void readOnAnyRoute(
      MethodDescriptor<Q, R> method,
      Q request,
      long timeoutNanos,
      BiConsumer<@Nullable R, Status> callback) {
    Set<Endpoint> pendingRoutes = new HashSet<>();
    (route != null
            ? Stream.of(route)
            : Stream.of(cluster.findAdvertisedEndpoint(id), chooseRelay()))
        .filter(Objects::nonNull)
        .forEach(pendingRoutes::add);
    if (pendingRoutes.isEmpty()) {
      callback.accept(null, Status.UNAVAILABLE.withDescription(describeFailure()));
    }
    for (Endpoint endpoint : pendingRoutes) {
      endpoint.callOnce(
          id,
          method,
          request,
          timeoutNanos,
          (response, status) -> {
            if (pendingRoutes.remove(endpoint) && (response != null || pendingRoutes.isEmpty())) {
              pendingRoutes.clear();
              callback.accept(response, status);
            }
          });
    }
  }

  /** Returns why the node is not connected. */
  String describeFailure() {
    Endpoint advertised = cluster.findAdvertisedEndpoint(id);
    Status failure = advertised == null ? relayFailure : advertised.getFailure();
    return failure == null ? "no response" : String.valueOf(failure.getDescription());
  }

  /** Returns the endpoint for a new stream, which ends when the route changes. */
  Endpoint addStream(NodeStream<?, ?> stream) {
    streams.add(stream);
    return requireNonNull(route);
  }

  void removeStream(NodeStream<?, ?> stream) {
    streams.remove(stream);
  }

  /** Cancels the streams that have stopped making progress. Call it at each tick. */
  void checkStreams() {
    streamTimeout.tick();
    moveStreams();
    boolean hasExpired = false;
    for (NodeStream<?, ?> stream : streams) {
      hasExpired |=
          stream.checkProgress(cluster.getProbeDelayTickCount(), streamTimeout.getTickCount());
    }
    if (hasExpired) {
      streamTimeout.recordExpiry();
    }
  }

  /** Replaces a missing, disconnected or refusing route with the best direct one. */
  void updateRoute() {
    if (route == null || !route.isConnected() || (isDirect() && route.isRefusingPolls())) {
      setRoute(cluster.findDirectEndpoint(id));
    }
  }

  /** Monitors the route, and replaces it if it is silent while another reaches the node. */
  void maintainRoute() {
    Endpoint direct = cluster.findDirectEndpoint(id);
    if (!isDirect()
        && direct != null
        && direct.getConnectedTickCount() >= RETURN_TICK_COUNT
        && direct.getSilentTickCount() < getPollTickCount()) {
      setRoute(direct);
    }
    if (direct != null && direct.getSilentTickCount() >= getPollTickCount()) {
      direct.pollTopology();
    }
    silentTickCount =
        route != null && isDirect() ? route.getSilentTickCount() : silentTickCount + 1;
    if (route != null && silentTickCount < getSuspectTickCount()) {
      alternative = null;
      if (silentTickCount >= getPollTickCount()) {
        pollRoute();
      }
    } else if (alternative == null || !alternative.isConnected()) {
      probeRelay(chooseRelay());
    } else if (++alternativeTickCount >= SWITCH_TICK_COUNT) {
      switchRoute(alternative);
    }
  }

  /** Sends a request that a working route answers. A half-open connection then times out. */
  void pollRoute() {
    if (isDirect()) {
      requireNonNull(route).pollTopology();
    } else {
      probeRelay(route);
    }
  }

  /** Takes turns among the connected endpoints, except a direct route, which has its own polls. */
  private @Nullable Endpoint chooseRelay() {
    List<Endpoint> relays =
        cluster.getEndpoints().stream()
            .filter(endpoint -> endpoint.isConnected() && !(endpoint.equals(route) && isDirect()))
            .toList();
    return relays.isEmpty() ? null : relays.get(Math.floorMod(relayIndex++, relays.size()));
  }

  private void probeRelay(@Nullable Endpoint relay) {
    if (relay == null || isProbingRelay) {
      return;
    }
    isProbingRelay = true;
    relay.callOnce(
        id,
        FactdGrpc.getGetTopologyMethod(),
        GetTopologyRequest.getDefaultInstance(),
        RELAY_PROBE_TIMEOUT_NANOS,
        (topology, status) -> {
          isProbingRelay = false;
          if (topology == null) {
            relayFailure = status;
          } else if (topology.getNodeId() == id && cluster.getIdentity().isOwnCluster(topology)) {
            acceptRelay(relay);
          }
        });
  }

  private void acceptRelay(Endpoint relay) {
    Endpoint advertised = cluster.findAdvertisedEndpoint(id);
    if (relay.equals(route)) {
      silentTickCount = 0;
    } else if (route == null && advertised == null && relay.isConnected()) {
      setRoute(relay); // A pinned client has no direct connection to wait for.
    } else {
      alternative = relay;
      alternativeTickCount = 0;
    }
  }

  private void switchRoute(Endpoint relay) {
    Endpoint silentEndpoint = isDirect() ? route : null;
    LOGGER.info("Reaching node {} through {}: {}", id, relay.getAddress(), describeFailure());
    setRoute(relay);
    if (silentEndpoint != null) {
      silentEndpoint.disconnect(
          Status.UNAVAILABLE.withDescription("the node responds only through a relay"));
    }
  }

  private void setRoute(@Nullable Endpoint newRoute) {
    if (Objects.equals(route, newRoute)) {
      return;
    }
    // The streams of a lost connection end by themselves, with its status.
    if (route != null && route.isConnected()) {
      streams.forEach(NodeStream::cancel);
    }
    route = newRoute;
    alternative = null;
    silentTickCount = 0;
    if (newRoute != null && hasConnected) {
      health.recordReconnection(System.nanoTime());
    }
    hasConnected = true;
    moveStreams();
    cluster.notifyChange();
  }

  private void moveStreams() {
    Endpoint endpoint = route;
    if (endpoint != null && endpoint.isConnected()) {
      streams.forEach(stream -> stream.moveIfDraining(endpoint));
    }
  }

  private boolean sendHealthProbe() {
    if (route == null) {
      return false;
    }
    callOnce(
        FactdGrpc.getGetMethod(),
        NodeHealth.PROBE,
        NodeHealth.PROBE_TIMEOUT_NANOS,
        (response, status) -> {
          if (response != null && route != null) {
            route.recordBarrier();
          }
          // A rejection, as of a revoked token, is an answer too.
          health.recordProbeResult(
              System.nanoTime(), response != null || Statuses.isPermanent(status));
        });
    return true;
  }
}
