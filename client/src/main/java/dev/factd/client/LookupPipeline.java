package dev.factd.client;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Failures;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.PeriodicTask;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Slots;
import dev.factd.protocol.Topology;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes, hedges, retries and expires lookups. Any thread may call {@link #submitLookup}; the I/O
 * thread owns the rest. A batch is whatever was submitted while that thread was busy.
 */
final class LookupPipeline implements Cluster.Listener {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(2);
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Later attempts wait for a sweep, which bounds the load on a cluster that refuses them. */
  private static final int PROMPT_ATTEMPT_COUNT = 3;

  /** This many submissions may end a delay of {@link LookupPacing}. */
  private static final int UNDELAYED_COUNT = 1024;

  private final Cluster cluster;
  private final int maxPendingCount;
  private final AtomicReference<@Nullable PendingLookup> submissionStack = new AtomicReference<>();
  private final Map<NodeConnection, LookupStream> streams = new HashMap<>();
  private final LookupPacing pacing = new LookupPacing();
  private final PeriodicTask tickTask;
  private List<PendingLookup> retries = new ArrayList<>();

  /** By shard; one element if every shard has the same node; empty if no node is available. */
  private NodeConnection[] routes = {};

  /** The node in its slow start that has the smallest share, and the routes that avoid it. */
  private @Nullable NodeConnection startingNode;

  private NodeConnection[] fallbackRoutes = {};

  private int pendingCount;
  private volatile int publishedPendingCount;
  private long sweepNanos = System.nanoTime();
  private @Nullable FactdException lastRefusal;

  LookupPipeline(Cluster cluster, int maxPendingCount) {
    this.cluster = cluster;
    this.maxPendingCount = maxPendingCount;
    tickTask = new PeriodicTask(cluster, TICK_INTERVAL, this::tick);
  }

  CompletableFuture<LookupResult> submitLookup(
      String key, LookupOptions options, long timeoutNanos) {
    PermanentException keyError = Failures.validateKey(key);
    if (keyError != null) {
      return CompletableFuture.failedFuture(keyError);
    }
    PendingLookup lookup = new PendingLookup(key, options, timeoutNanos);
    PendingLookup top;
    do {
      top = submissionStack.get();
      lookup.next = top;
      lookup.stackDepth = top == null ? 1 : top.stackDepth + 1;
      if (lookup.stackDepth + publishedPendingCount > maxPendingCount) {
        return CompletableFuture.failedFuture(Failures.createQueueFull(maxPendingCount));
      }
    } while (!submissionStack.compareAndSet(top, lookup));
    if ((top == null || lookup.stackDepth == UNDELAYED_COUNT)
        && !cluster.execute(this::drainSubmissionsWhenDue)) {
      failSubmissions();
    }
    return lookup;
  }

  void completeLookup(PendingLookup lookup, LookupResult result) {
    if (markFinished(lookup)) {
      lookup.complete(result);
    }
  }

  void handleRefusal(PendingLookup lookup, NodeConnection node, LookupResult result) {
    // A node refuses many keys for one reason, and stack traces are expensive.
    String message = node.getAddress() + ": " + result.getMessage();
    if (lastRefusal == null
        || lastRefusal.getCode() != result.getErrorCode()
        || !message.equals(lastRefusal.getMessage())) {
      lastRefusal = Failures.createException(result.getErrorCode(), message);
    }
    handleFailure(lookup, node, lastRefusal);
  }

  void handleStreamEnd(LookupStream stream, FactdException error) {
    streams.remove(stream.getNode());
    stream.forEachUnfinished(lookup -> handleFailure(lookup, stream.getNode(), error));
    stream.getNode().getHealth().sendProbe();
  }

  void recordLatency(long latencyNanos) {
    pacing.recordLatency(latencyNanos);
  }

  void publishPendingCount() {
    publishedPendingCount = pendingCount;
  }

  @Override
  public void onChange() {
    if (cluster.chooseNode(List.of(), null) == null || !cluster.hasTopology()) {
      routes = new NodeConnection[0];
      startingNode = null;
      return;
    }
    long nowNanos = System.nanoTime();
    routes = computeRoutes(null);
    startingNode =
        Arrays.stream(routes)
            .filter(node -> node.getHealth().getLookupShare(nowNanos) < 1)
            .min(Comparator.comparingDouble(node -> node.getHealth().getLookupShare(nowNanos)))
            .orElse(null);
    fallbackRoutes = startingNode == null ? routes : computeRoutes(startingNode);
    if (routes[0].isHealthy()) {
      streams.values().stream()
          .filter(stream -> !stream.getNode().isHealthy())
          .forEach(this::hedgeLookups);
    }
    sendRetries(nowNanos, PROMPT_ATTEMPT_COUNT);
  }

  @Override
  public void onClose() {
    FactdException error = Failures.createClosed();
    failSubmissions();
    forEachUnfinished(lookup -> failLookup(lookup, error));
    publishPendingCount();
  }

  private NodeConnection[] computeRoutes(@Nullable NodeConnection avoidedNode) {
    NodeConnection[] nodes =
        cluster.getTopology().getShardsList().stream()
            .map(shard -> cluster.chooseNode(shard.getReplicasList(), avoidedNode))
            .toArray(NodeConnection[]::new);
    return Arrays.stream(nodes).allMatch(nodes[0]::equals)
        ? new NodeConnection[] {nodes[0]}
        : nodes;
  }

  /** Chooses for a whole batch, so that a slow start does not split batches. */
  private NodeConnection[] chooseRoutes(long nowNanos) {
    return startingNode == null
            || ThreadLocalRandom.current().nextDouble()
                < startingNode.getHealth().getLookupShare(nowNanos)
        ? routes
        : fallbackRoutes;
  }

  /** The first attempts stay outstanding, and the first answer wins. */
  private void hedgeLookups(LookupStream stream) {
    stream.forEachUnfinished(
        lookup -> {
          lookup.addHedgedNode(stream.getNode());
          queueRetry(lookup, stream.getNode());
        });
  }

  private void handleFailure(PendingLookup lookup, NodeConnection node, FactdException error) {
    lookup.removeHedgedNode(node);
    if (error instanceof PermanentException) {
      failLookup(lookup, error);
    } else {
      lookup.lastError = error;
      queueRetry(lookup, node);
    }
  }

  private void queueRetry(PendingLookup lookup, NodeConnection failedNode) {
    if (failedNode.equals(lookup.node)) {
      lookup.node = null;
      lookup.failedNode = failedNode;
      retries.add(lookup);
    }
  }

  private void drainSubmissionsWhenDue() {
    PendingLookup top = submissionStack.get();
    long delayNanos =
        top == null || pendingCount == 0 || cluster.isClosed()
            ? 0
            : pacing.getDelayNanos(top.stackDepth, pendingCount, streams.size(), System.nanoTime());
    if (delayNanos > 0) {
      cluster.schedule(this::drainSubmissions, delayNanos);
    } else {
      drainSubmissions();
    }
  }

  private void drainSubmissions() {
    if (cluster.isClosed()) {
      failSubmissions();
      return;
    }
    long nowNanos = System.nanoTime();
    pacing.recordSend(nowNanos);
    NodeConnection[] batchRoutes = chooseRoutes(nowNanos);
    PendingLookup lookup = takeSubmissions();
    while (lookup != null) {
      PendingLookup next = lookup.next;
      lookup.next = null;
      lookup.startNanos = nowNanos;
      pendingCount++;
      sendLookup(lookup, chooseNode(lookup, batchRoutes), nowNanos);
      lookup = next;
    }
    flushStreams(nowNanos);
    publishPendingCount();
    tickTask.start();
  }

  /** Returns the submitted lookups as a list, oldest first. */
  private @Nullable PendingLookup takeSubmissions() {
    PendingLookup oldest = null;
    PendingLookup lookup = submissionStack.getAndSet(null);
    while (lookup != null) {
      PendingLookup older = lookup.next;
      lookup.next = oldest;
      oldest = lookup;
      lookup = older;
    }
    return oldest;
  }

  private void failSubmissions() {
    for (PendingLookup lookup = takeSubmissions(); lookup != null; lookup = lookup.next) {
      lookup.completeExceptionally(Failures.createClosed());
    }
  }

  private @Nullable NodeConnection chooseNode(PendingLookup lookup, NodeConnection[] routes) {
    if (routes.length == 0) {
      return null;
    }
    if (lookup.failedNode == null && routes.length == 1) {
      return routes[0];
    }
    Topology topology = cluster.getTopology();
    int shard =
        Slots.getShard(lookup.key.getBytes(StandardCharsets.UTF_8), topology.getShardsCount());
    if (lookup.failedNode == null) {
      return shard < routes.length ? routes[shard] : routes[0];
    }
    // Two replicas that both refuse must not keep a lookup from reaching a third node.
    return lookup.attemptCount < PROMPT_ATTEMPT_COUNT - 1
        ? cluster.chooseNode(topology.getShards(shard).getReplicasList(), lookup.failedNode)
        : cluster.chooseRandomNode(lookup.failedNode);
  }

  private void sendLookup(PendingLookup lookup, @Nullable NodeConnection node, long nowNanos) {
    if (node == null) {
      retries.add(lookup);
      return;
    }
    lookup.node = node;
    lookup.attemptCount++;
    // At most one outstanding attempt for each node. Otherwise every change of health adds a copy
    // of each waiting lookup, and the load of the copies causes further changes.
    if (lookup.removeHedgedNode(node)) {
      return;
    }
    LookupStream stream = streams.get(node);
    if (stream == null) {
      stream = new LookupStream(this, node);
      streams.put(node, stream);
    }
    stream.addLookup(lookup, nowNanos);
  }

  private void sendRetries(long nowNanos, int maxAttemptCount) {
    if (retries.isEmpty() || routes.length == 0) {
      return;
    }
    List<PendingLookup> lookups = retries;
    retries = new ArrayList<>();
    for (PendingLookup lookup : lookups) {
      if (!lookup.isFinished) {
        sendLookup(
            lookup,
            lookup.attemptCount < maxAttemptCount ? chooseNode(lookup, routes) : null,
            nowNanos);
      }
    }
    flushStreams(nowNanos);
  }

  private void flushStreams(long nowNanos) {
    for (LookupStream stream : streams.values()) {
      stream.flush(nowNanos);
    }
  }

  private boolean tick() {
    long nowNanos = System.nanoTime();
    boolean isSweepDue = nowNanos - sweepNanos >= SWEEP_INTERVAL_NANOS;
    if (isSweepDue) {
      sweepNanos = nowNanos;
      boolean isRejected = cluster.findRejection() != null;
      forEachUnfinished(
          lookup -> {
            if (isRejected || lookup.isExpired(nowNanos)) {
              failLookup(lookup, cluster.createTimeout(lookup.lastError));
            }
          });
    }
    sendRetries(nowNanos, isSweepDue ? Integer.MAX_VALUE : PROMPT_ATTEMPT_COUNT);
    streams.values().forEach(stream -> stream.checkProgress(nowNanos));
    publishPendingCount();
    return pendingCount > 0;
  }

  private void forEachUnfinished(Consumer<PendingLookup> visitor) {
    streams.values().forEach(stream -> stream.forEachUnfinished(visitor));
    retries.removeIf(lookup -> lookup.isFinished);
    retries.forEach(visitor);
  }

  private void failLookup(PendingLookup lookup, FactdException error) {
    if (markFinished(lookup)) {
      lookup.completeExceptionally(error);
    }
  }

  private boolean markFinished(PendingLookup lookup) {
    if (lookup.isFinished) {
      return false;
    }
    lookup.isFinished = true;
    // A caller that reacts to this completion must see the freed capacity.
    if (--pendingCount < publishedPendingCount - maxPendingCount / 1024) {
      publishPendingCount();
    }
    return true;
  }
}
