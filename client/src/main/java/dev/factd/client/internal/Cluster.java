package dev.factd.client.internal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdException;
import dev.factd.client.PermanentException;
import dev.factd.client.RetryableException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Topology;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The I/O thread, the topology and the connections of one client or worker. Not a public API.
 *
 * <p>The I/O thread owns all state, here and in everything built on this class. Other threads may
 * call only {@link #execute}, {@link #isIoThread}, {@link #await} and {@link #close}.
 */
public final class Cluster {
  /** Receives events on the I/O thread. */
  public interface Listener {
    /** The topology, a connection or a node's health has changed. */
    void onChange();

    /** No further timer or response will arrive. */
    void onClose();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Cluster.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long FAST_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** After this time a topology gives way to one with a lower revision, as after a restore. */
  private static final long TOPOLOGY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Gives the clients of one process different preferred nodes. */
  private static final AtomicInteger NEXT_ROTATION =
      new AtomicInteger(new SecureRandom().nextInt(1 << 20));

  private final ClientOptions options;
  private final EventLoopGroup loopGroup;
  private final EventLoop loop;
  private final ChannelFactory channelFactory;
  private final int rotation = NEXT_ROTATION.getAndIncrement();
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final Map<Integer, NodeConnection> nodesById = new HashMap<>();

  /** In this client's order of preference. */
  private List<NodeConnection> nodes = List.of();

  private Topology topology = Topology.getDefaultInstance();
  private long topologyNanos;
  private long clusterUid;
  private long reportedUid;
  private long revision;
  private long pollNanos = System.nanoTime();
  private int pollIndex;
  private @Nullable FactdException lastError;
  private boolean isChangePending;
  private boolean isClosed;

  private Cluster(ClientOptions options) {
    this.options = options;
    loopGroup =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("factd-io", true), NioIoHandler.newFactory());
    loop = loopGroup.next();
    try {
      channelFactory = new ChannelFactory(options, loop);
      // Rejects an invalid certificate or host name on the caller's thread.
      options.endpoints().forEach(address -> channelFactory.createChannel(address).shutdownNow());
    } catch (RuntimeException e) {
      stopIoThread();
      throw e;
    }
  }

  /** Starts connecting, and returns at once. */
  public static Cluster connect(ClientOptions options) {
    Cluster cluster = new Cluster(options);
    cluster.execute(
        () -> {
          cluster.updateNodes(options.endpoints());
          cluster.pollPeriodically();
        });
    return cluster;
  }

  /** Queues a task for the I/O thread. Returns false if that thread has ended. */
  public boolean execute(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Runs a task after a delay, unless the cluster is closed by then. */
  public void schedule(Runnable task, long delayNanos) {
    if (!isClosed) {
      var unused =
          loop.schedule(
              () -> {
                if (!isClosed) {
                  loop.execute(task); // Unlike a scheduled future, this logs an exception.
                }
              },
              delayNanos,
              TimeUnit.NANOSECONDS);
    }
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
            nodes.forEach(NodeConnection::close);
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

  /** Returns all nodes, in this client's order of preference. */
  public List<NodeConnection> getNodes() {
    return nodes;
  }

  public @Nullable NodeConnection findNode(int nodeId) {
    return nodesById.get(nodeId);
  }

  /**
   * Returns the best connected node, or null if there is none. Health counts most, then differing
   * from {@code failedNode}, then being among {@code preferredIds}.
   */
  public @Nullable NodeConnection chooseNode(
      List<Integer> preferredIds, @Nullable NodeConnection failedNode) {
    NodeConnection bestNode = null;
    int bestScore = -1;
    for (NodeConnection node : nodes) {
      int score = (node.isHealthy() ? 4 : 0) + (node.equals(failedNode) ? 0 : 2);
      for (Integer nodeId : preferredIds) {
        score |= node.equals(nodesById.get(nodeId)) ? 1 : 0;
      }
      if (node.isConnected() && score > bestScore) {
        bestNode = node;
        bestScore = score;
      }
    }
    return bestNode;
  }

  /** Like {@link #chooseNode} with a random preference, so that retries reach every node. */
  public @Nullable NodeConnection chooseRandomNode(NodeConnection failedNode) {
    if (!hasTopology()) {
      return chooseNode(List.of(), failedNode);
    }
    NodeInfo info =
        topology.getNodes(ThreadLocalRandom.current().nextInt(topology.getNodesCount()));
    return chooseNode(List.of(info.getId()), failedNode);
  }

  /** Returns the error if the nodes reject this client altogether, as for an invalid token. */
  public @Nullable FactdException findRejection() {
    return !hasTopology() && lastError instanceof PermanentException ? lastError : null;
  }

  /** Returns the exception for a call that reached its deadline and changed nothing. */
  public FactdException createTimeout(@Nullable FactdException lastCallError) {
    FactdException rejection = findRejection();
    if (rejection != null) {
      return rejection;
    }
    if (lastCallError != null) {
      return new RetryableException(
          lastCallError.getCode(), "timed out; last error: " + lastCallError.getMessage());
    }
    boolean isConnected = hasTopology() && nodes.stream().anyMatch(NodeConnection::isConnected);
    return new RetryableException(
        ErrorCode.ERROR_CODE_UNAVAILABLE,
        isConnected || lastError == null
            ? "timed out with no response from "
                + nodes.stream().map(NodeConnection::getAddress).toList()
            : "timed out with no node available; last error: " + lastError.getMessage());
  }

  /** Asks the next node for its topology, unless a node was just asked. */
  public void refreshTopology() {
    long nowNanos = System.nanoTime();
    if (nowNanos - pollNanos < FAST_POLL_INTERVAL_NANOS) {
      return;
    }
    pollNanos = nowNanos;
    for (int count = 0; count < nodes.size(); count++) {
      pollIndex = (pollIndex + 1) % nodes.size();
      if (nodes.get(pollIndex).isConnected()) {
        nodes.get(pollIndex).pollTopology();
        return;
      }
    }
  }

  /** Adopts a topology that a node sent, unless a newer one is known. */
  public void acceptTopology(Topology received) {
    if (!verifyClusterUid(received.getClusterUid())) {
      return;
    }
    long nowNanos = System.nanoTime();
    boolean isOlder = received.getRevision() < topology.getRevision();
    if (isClosed
        || received.getShardsCount() == 0
        || (isOlder && nowNanos - topologyNanos < TOPOLOGY_LIFETIME_NANOS)) {
      return;
    }
    revision = isOlder ? received.getRevision() : Math.max(revision, received.getRevision());
    topology = received;
    topologyNanos = nowNanos;
    nodesById.clear();
    if (options.isPinned()) {
      nodesById.put(received.getNodeId(), nodes.get(0));
    } else {
      Map<String, NodeConnection> nodesByAddress =
          updateNodes(received.getNodesList().stream().map(NodeInfo::getClientAddress).toList());
      for (NodeInfo info : received.getNodesList()) {
        nodesById.put(info.getId(), nodesByAddress.get(info.getClientAddress()));
      }
    }
    notifyChange();
  }

  /** Binds this client to the first cluster that answers, and returns false for any other. */
  private boolean verifyClusterUid(long receivedUid) {
    if (clusterUid == 0 && receivedUid != 0) {
      clusterUid = receivedUid;
      channelFactory.setClusterUid(receivedUid);
    }
    if (receivedUid != clusterUid && receivedUid != 0 && receivedUid != reportedUid) {
      reportedUid = receivedUid;
      LOGGER.warn(
          "A node has cluster uid {}, expected {}. If the cluster was founded again, restore a backup or create a new client",
          receivedUid,
          clusterUid);
    }
    return receivedUid == clusterUid;
  }

  void recordError(FactdException error) {
    // Keeps a rejection visible while other endpoints are merely unreachable.
    if (findRejection() == null) {
      lastError = error;
      notifyChange();
    }
  }

  /** Notifies the listeners in a later task, so that they are never reentered. */
  void notifyChange() {
    if (!isChangePending) {
      isChangePending = true;
      execute(
          () -> {
            isChangePending = false;
            if (!isClosed) {
              listeners.forEach(Listener::onChange);
            }
          });
    }
  }

  private Map<String, NodeConnection> updateNodes(List<String> addresses) {
    Map<String, NodeConnection> nodesByAddress = new LinkedHashMap<>();
    for (NodeConnection node : nodes) {
      if (addresses.contains(node.getAddress())) {
        nodesByAddress.put(node.getAddress(), node);
      } else {
        node.close();
      }
    }
    for (String address : addresses) {
      if (!nodesByAddress.containsKey(address)) {
        NodeConnection node = new NodeConnection(this, channelFactory, address);
        nodesByAddress.put(address, node);
        node.connect();
      }
    }
    List<NodeConnection> orderedNodes = new ArrayList<>(nodesByAddress.values());
    orderedNodes.sort(Comparator.comparing(NodeConnection::getAddress));
    Collections.rotate(orderedNodes, rotation);
    nodes = orderedNodes;
    return nodesByAddress;
  }

  private void pollPeriodically() {
    if (nodes.stream().noneMatch(NodeConnection::isConnected)) {
      // An endpoint may be a DNS name or a load balancer, which outlives every known node.
      updateNodes(
          Stream.concat(
                  nodes.stream().map(NodeConnection::getAddress), options.endpoints().stream())
              .toList());
    }
    refreshTopology();
    for (NodeConnection node : nodes) {
      if (!node.isHealthy()) {
        node.getHealth().sendProbe();
      }
    }
    schedule(this::pollPeriodically, POLL_INTERVAL_NANOS);
  }

  /** The quiet period lets the channels finish closing. */
  private void stopIoThread() {
    var unused = loopGroup.shutdownGracefully(200, 2000, TimeUnit.MILLISECONDS);
  }
}
