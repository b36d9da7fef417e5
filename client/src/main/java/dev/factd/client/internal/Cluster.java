package dev.factd.client.internal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Throwables;
import dev.factd.protocol.Topology;
import io.grpc.ClientInterceptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The I/O thread, the topology and the connections of one client or worker. Not a public API.
 *
 * <p>The I/O thread owns all state, here and in everything built on this class. Other threads may
 * call only {@link #execute}, {@link #executeOrRun}, {@link #isIoThread}, {@link #await}, {@link
 * #getTopology}, {@link #describeConnectivity} and {@link #close}.
 */
public final class Cluster {
  /** Receives events on the I/O thread. */
  public interface Listener {
    /** The topology, a connection or a node's health may have changed. */
    void onChange();

    /** No further timer or response will arrive. */
    void onClose();

    /** Returns whether every member needs a working route, through a relay if necessary. */
    default boolean needsEveryNode() {
      return false;
    }
  }

  static final Duration TICK_INTERVAL = Duration.ofMillis(200);

  // The topology is polled at the first interval, and at the second while calls fail or stall.
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long FAST_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** After this time a topology gives way to one with a lower revision, as after a restore. */
  private static final long TOPOLOGY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_DESCRIBED_ENDPOINT_COUNT = 5;
  private static final int MAX_PROBES_PER_TICK = 2;

  private final ConnectionSettings settings;
  private final IoLoop loop = new IoLoop();
  private final ChannelFactory channelFactory;
  private final ClusterIdentity identity;
  private final NodeSelector selector = new NodeSelector();
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();

  /** The configured endpoints and, unless the client is pinned, the members' addresses. */
  private final Map<String, Endpoint> endpointsByAddress = new LinkedHashMap<>();

  private final Map<Integer, String> addressesByMemberId = new HashMap<>();

  /** The members, and any other node that answers at an endpoint. */
  private final Map<Integer, NodeConnection> nodesById = new TreeMap<>();

  private List<NodeConnection> members = List.of();
  private volatile Topology topology = Topology.getDefaultInstance();
  private Topology memberTopology = Topology.getDefaultInstance();

  /** Every topology received since {@code olderTopologyNanos} was older than {@code topology}. */
  private boolean isReceivingOlderTopologies;

  private long olderTopologyNanos;
  private long revision;
  private long pollNanos = System.nanoTime();
  private int pollIndex;
  private volatile String connectivity;
  private boolean isProbeRateLimited;
  private boolean isChangePending;
  private boolean isClosed;

  private Cluster(ConnectionSettings settings) {
    this.settings = settings;
    identity = new ClusterIdentity(settings.minEpoch());
    connectivity = "no response from " + settings.endpoints();
    try {
      channelFactory =
          new ChannelFactory(
              settings.caFile(),
              settings.token(),
              loop,
              loop::executeOnIoThread,
              settings.receiveBufferBytes());
      // Rejects an invalid certificate or host name on the caller's thread.
      settings.endpoints().forEach(channelFactory::checkAddress);
    } catch (RuntimeException e) {
      stopIoThread();
      throw e;
    }
  }

  /** Starts connecting, and returns at once. */
  public static Cluster connect(ConnectionSettings settings) {
    Cluster cluster = new Cluster(settings);
    cluster.execute(
        () -> {
          cluster.updateEndpoints();
          cluster.schedule(cluster::tick, TICK_INTERVAL.toNanos());
        });
    return cluster;
  }

  public int getReceiveBufferBytes() {
    return settings.receiveBufferBytes();
  }

  /** Queues a task for the I/O thread. Returns false if that thread has ended. */
  public boolean execute(Runnable task) {
    try {
      loop.executeOnIoThread(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /**
   * Like {@link #execute}, but while the I/O thread is idle, the caller takes its role and runs the
   * task at once. So the task must be short, and must pass the application's code to {@link
   * #runCallback}.
   */
  public boolean executeOrRun(Runnable task) {
    return loop.tryRunTask(task) || execute(task);
  }

  /** Runs {@code callback} now, or on the I/O thread if another thread has that role. */
  public void runCallback(Runnable callback) {
    if (loop.isBorrowedByCurrentThread()) {
      execute(callback);
    } else {
      callback.run();
    }
  }

  /** Runs a task after a delay, unless the cluster is closed by then. */
  public void schedule(Runnable task, long delayNanos) {
    var unused = scheduleCancellable(task, delayNanos);
  }

  Future<?> scheduleCancellable(Runnable task, long delayNanos) {
    if (isClosed) {
      return CompletableFuture.completedFuture(null);
    }
    return loop.schedule(
        () -> {
          if (!isClosed) {
            loop.execute(task); // Unlike a scheduled future, this logs an exception.
          }
        },
        delayNanos,
        TimeUnit.NANOSECONDS);
  }

  public boolean isIoThread() {
    return loop.inEventLoop();
  }

  /** Starts a call and waits for it. Every call has a deadline, so this ignores interrupts. */
  public <T> T await(Supplier<CompletableFuture<T>> call) {
    checkState(
        !isIoThread(), "a blocking call on the client's I/O thread would deadlock; use async()");
    try {
      return call.get().join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  /** Fails unfinished calls and closes the connections. */
  public void close() {
    execute(
        () -> {
          if (!isClosed) {
            isClosed = true;
            listeners.forEach(Listener::onClose);
            getEndpoints().forEach(Endpoint::close);
            updateNodes();
            stopIoThread();
          }
        });
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Adds a listener, and lets it process the current state. */
  public void addListener(Listener listener) {
    listeners.add(listener);
    listener.onChange();
  }

  public void removeListener(Listener listener) {
    listeners.remove(listener);
  }

  public boolean hasTopology() {
    return topology.getShardsCount() > 0;
  }

  /** Returns the newest topology, which has no shards until a node has answered. */
  public Topology getTopology() {
    return topology;
  }

  /** Returns a recent evidence revision. */
  public long getRevision() {
    return revision;
  }

  public void observeRevision(long observedRevision) {
    revision = Math.max(revision, observedRevision);
  }

  /** Returns the members, in id order. */
  public List<NodeConnection> getNodes() {
    return members;
  }

  public @Nullable NodeConnection findNode(int nodeId) {
    return nodesById.get(nodeId);
  }

  /** Bounds the probes of idle streams in a large cluster, which then detects a failure later. */
  public void limitProbeRate() {
    isProbeRateLimited = true;
  }

  /** Returns the ticks that are added to each limit on the silence of a stream or route. */
  int getProbeDelayTickCount() {
    return isProbeRateLimited
        ? Math.max(0, members.size() / MAX_PROBES_PER_TICK - NodeStream.PROBE_TICK_COUNT)
        : 0;
  }

  public NodeSelector getSelector() {
    return selector;
  }

  /** Returns the status with which the nodes reject this client, as for an invalid token. */
  public @Nullable Status findRejection() {
    if (getEndpoints().stream().anyMatch(Endpoint::isConnected)) {
      return null;
    }
    return getEndpoints().stream()
        .map(Endpoint::getFailure)
        .filter(failure -> failure != null && Statuses.isPermanent(failure))
        .findFirst()
        .orElse(null);
  }

  /** Returns the likely cause of a timeout: who does not respond, or why connections fail. */
  public String describeConnectivity() {
    return connectivity;
  }

  /** Asks the next node for its topology, unless a node was just asked. */
  public void refreshTopology() {
    long nowNanos = System.nanoTime();
    if (nowNanos - pollNanos < FAST_POLL_INTERVAL_NANOS) {
      return;
    }
    pollNanos = nowNanos;
    List<Endpoint> connected = getEndpoints().stream().filter(Endpoint::isConnected).toList();
    if (!connected.isEmpty()) {
      pollIndex = (pollIndex + 1) % connected.size();
      connected.get(pollIndex).pollTopology();
    }
  }

  /** Adopts a topology that a node sent, unless a newer one is known. */
  public void acceptTopology(Topology received) {
    if (isClosed) {
      return;
    }
    if (identity.isOwnCluster(received) && received.getShardsCount() > 0 && isAdoptable(received)) {
      boolean isOlder = received.getRevision() < topology.getRevision();
      revision = isOlder ? received.getRevision() : Math.max(revision, received.getRevision());
      topology = received;
      setMembers(received);
    }
    updateNodes();
  }

  /** Connects to the members in a node's status, whose topology may be too old for routing. */
  public void acceptMembers(Topology received) {
    if (isClosed) {
      return;
    }
    if (identity.isOwnCluster(received)
        && received.getNodesCount() > 0
        && received.getRevision() >= topology.getRevision()) {
      setMembers(received);
    }
    updateNodes();
  }

  /** Returns the topology that has named the current members, or the default instance. */
  public Topology getMemberTopology() {
    return memberTopology;
  }

  /** Returns whether the first connection attempt of an endpoint has no result yet. */
  public boolean isConnecting() {
    return getEndpoints().stream()
        .anyMatch(endpoint -> !endpoint.isConnected() && endpoint.getFailure() == null);
  }

  ClientInterceptor createInterceptor(String address) {
    return identity.createInterceptor(settings.endpoints().contains(address));
  }

  ClusterIdentity getIdentity() {
    return identity;
  }

  Collection<Endpoint> getEndpoints() {
    return endpointsByAddress.values();
  }

  @Nullable Endpoint findAdvertisedEndpoint(int nodeId) {
    return endpointsByAddress.get(addressesByMemberId.get(nodeId));
  }

  /** Returns an endpoint at which the node itself answers, preferably its advertised one. */
  @Nullable Endpoint findDirectEndpoint(int nodeId) {
    Endpoint advertised = findAdvertisedEndpoint(nodeId);
    return advertised != null && advertised.isConnectedTo(nodeId)
        ? advertised
        : getEndpoints().stream()
            .filter(endpoint -> endpoint.isConnectedTo(nodeId))
            .findFirst()
            .orElse(null);
  }

  /** Derives the nodes and their routes from the topology and the state of the endpoints. */
  void updateNodes() {
    Set<Integer> nodeIds = new HashSet<>(addressesByMemberId.keySet());
    getEndpoints().stream()
        .filter(Endpoint::isConnected)
        .map(Endpoint::getNodeId)
        .forEach(nodeIds::add);
    nodeIds.forEach(id -> nodesById.computeIfAbsent(id, unused -> new NodeConnection(this, id)));
    nodesById.values().forEach(NodeConnection::updateRoute);
    nodesById.keySet().retainAll(nodeIds);
    members =
        nodesById.values().stream()
            .filter(node -> addressesByMemberId.containsKey(node.getId()))
            .toList();
    // A node that is not a member, or not yet, can still describe itself.
    boolean hasMember = members.stream().anyMatch(NodeConnection::isDirect);
    selector.setSlowNodeIds(getTopology().getSlowNodesList());
    selector.updateNodes(
        hasMember ? members : List.copyOf(nodesById.values()),
        topology.getShardsList(),
        listZoneNodeIds());
    notifyChange();
  }

  private Set<Integer> listZoneNodeIds() {
    return topology.getNodesList().stream()
        .filter(node -> !settings.zone().isEmpty() && node.getZone().equals(settings.zone()))
        .map(node -> node.getId())
        .collect(toSet());
  }

  /** Notifies the listeners in a later task, so that they are never reentered. */
  void notifyChange() {
    if (!isChangePending) {
      isChangePending = true;
      execute(
          () -> {
            isChangePending = false;
            if (!isClosed) {
              connectivity = computeConnectivity();
              listeners.forEach(Listener::onChange);
            }
          });
    }
  }

  private void setMembers(Topology source) {
    memberTopology = source;
    addressesByMemberId.clear();
    source
        .getNodesList()
        .forEach(node -> addressesByMemberId.put(node.getId(), node.getClientAddress()));
    updateEndpoints();
  }

  /** One lagging node must not replace the topology, but a restored cluster must. */
  private boolean isAdoptable(Topology received) {
    long nowNanos = System.nanoTime();
    if (!isReceivingOlderTopologies) {
      olderTopologyNanos = nowNanos;
    }
    isReceivingOlderTopologies =
        received.getRevision() < topology.getRevision()
            && nowNanos - olderTopologyNanos < TOPOLOGY_LIFETIME_NANOS
            && members.stream().anyMatch(NodeConnection::isConnected);
    return !isReceivingOlderTopologies;
  }

  /** A configured endpoint stays: it may be a load balancer, which outlives every known node. */
  private void updateEndpoints() {
    Set<String> addresses = new LinkedHashSet<>(settings.endpoints());
    if (!settings.isPinned()) {
      addresses.addAll(addressesByMemberId.values());
    }
    getEndpoints().stream()
        .filter(endpoint -> !addresses.contains(endpoint.getAddress()))
        .forEach(Endpoint::close);
    endpointsByAddress.keySet().retainAll(addresses);
    addresses.removeAll(endpointsByAddress.keySet());
    for (String address : addresses) {
      Endpoint endpoint = new Endpoint(this, channelFactory, address);
      endpointsByAddress.put(address, endpoint);
      endpoint.connect();
    }
  }

  private String computeConnectivity() {
    String failures =
        getEndpoints().stream()
            .map(Endpoint::getFailure)
            .filter(Objects::nonNull)
            .map(Status::getDescription)
            .limit(MAX_DESCRIBED_ENDPOINT_COUNT)
            .collect(joining("; "));
    return failures.isEmpty() || (hasTopology() && selector.hasNode())
        ? "no response from " + endpointsByAddress.keySet()
        : "no node available; last error: " + failures;
  }

  private void tick() {
    schedule(this::tick, TICK_INTERVAL.toNanos());
    long nowNanos = System.nanoTime();
    getEndpoints().forEach(Endpoint::tick);
    nodesById.values().forEach(NodeConnection::checkStreams);
    boolean needsEveryNode = listeners.stream().anyMatch(Listener::needsEveryNode);
    boolean isIsolated = isIsolated(needsEveryNode);
    getEndpoints()
        .forEach(endpoint -> endpoint.checkIsolation(isIsolated && isLoadBalancer(endpoint)));
    if (needsEveryNode) {
      members.forEach(NodeConnection::maintainRoute);
    }
    // A new member needs a stream before it leads a shard.
    long intervalNanos = needsEveryNode ? POLL_INTERVAL_NANOS / 2 : POLL_INTERVAL_NANOS;
    if (isReceivingOlderTopologies || !hasTopology() || nowNanos - pollNanos >= intervalNanos) {
      refreshTopology();
    }
    selector.measureNodes(nowNanos);
  }

  /** Returns whether the nodes that this client reaches seem to be cut off from the others. */
  private boolean isIsolated(boolean needsEveryNode) {
    List<Integer> voterIds = topology.getRootVotersList();
    long reachableCount =
        members.stream()
            .filter(node -> node.isReachable() && voterIds.contains(node.getId()))
            .count();
    return (needsEveryNode && !voterIds.isEmpty() && 2 * reachableCount <= voterIds.size())
        || members.stream().noneMatch(node -> node.isDirect() && node.getHealth().isResponsive());
  }

  /** Returns whether the endpoint is the only route to its node, and may lead to others too. */
  private boolean isLoadBalancer(Endpoint endpoint) {
    return !settings.isPinned()
        && hasTopology()
        && !addressesByMemberId.containsValue(endpoint.getAddress())
        && endpoint.equals(findDirectEndpoint(endpoint.getNodeId()));
  }

  /** The quiet period lets the channels finish closing. */
  private void stopIoThread() {
    var unused = loop.shutdownGracefully(200, 2000, TimeUnit.MILLISECONDS);
  }
}
