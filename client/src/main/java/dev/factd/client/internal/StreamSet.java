package dev.factd.client.internal;

import io.grpc.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one stream open to every member, and logs why if it cannot. I/O thread only. */
public final class StreamSet<S extends NodeStream<?, ?>> implements Cluster.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamSet.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  // A problem is logged when it has lasted for the first count of checks, then at the second.
  private static final int WARNING_DELAY_CHECK_COUNT = 5;
  private static final int WARNING_INTERVAL_CHECK_COUNT = 60;

  private static final Duration REOPEN_INTERVAL = Duration.ofMillis(100);
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Cluster cluster;
  private final Function<NodeConnection, S> streamFactory;
  private final Consumer<Status> failureHandler;
  private final Map<NodeConnection, S> streams = new LinkedHashMap<>();
  private final PeriodicTask reopenTask;
  private final CompletableFuture<Void> closure = new CompletableFuture<>();

  /** The status of a stream that ended since the last check. */
  private @Nullable Status streamFailure;

  private int failedCheckCount;
  private boolean isClosing;

  /** {@code failureHandler} receives errors that reopening a stream cannot resolve. */
  public StreamSet(
      Cluster cluster, Function<NodeConnection, S> streamFactory, Consumer<Status> failureHandler) {
    this.cluster = cluster;
    this.streamFactory = streamFactory;
    this.failureHandler = failureHandler;
    reopenTask =
        new PeriodicTask(
            cluster,
            REOPEN_INTERVAL,
            () -> {
              onChange();
              return false;
            });
  }

  public void start() {
    if (cluster.isClosed()) {
      onClose();
    } else {
      cluster.addListener(this);
      cluster.schedule(this::checkConnections, CHECK_INTERVAL_NANOS);
    }
  }

  public Collection<S> getStreams() {
    return streams.values();
  }

  public @Nullable S findStream(@Nullable NodeConnection node) {
    return streams.get(node);
  }

  /** Each stream must call this when it ends. */
  public void removeStream(S stream, Status status) {
    streams.remove(stream.getNode());
    if (isClosing) {
      completeClosureIfEmpty();
    } else if (Statuses.isPermanent(status)) {
      failureHandler.accept(status);
    } else {
      streamFailure = status;
      reopenTask.start();
    }
  }

  /** Ends the streams after their requests are delivered, or after a timeout, then runs a task. */
  public void close(Runnable onClosed) {
    isClosing = true;
    var unused =
        closure.thenRun(
            () -> {
              cluster.removeListener(this);
              streams.values().forEach(NodeStream::cancel);
              onClosed.run();
            });
    streams.values().forEach(NodeStream::halfClose);
    cluster.schedule(() -> closure.complete(null), CLOSE_TIMEOUT_NANOS);
    completeClosureIfEmpty();
  }

  @Override
  public void onChange() {
    Status rejection = cluster.findRejection();
    if (rejection != null) {
      failureHandler.accept(rejection);
    } else if (!isClosing && cluster.hasTopology()) {
      for (NodeConnection node : cluster.getNodes()) {
        if (node.isConnected()) {
          streams.computeIfAbsent(node, streamFactory);
        }
      }
    }
  }

  @Override
  public void onClose() {
    closure.complete(null);
    failureHandler.accept(Statuses.CLOSED);
  }

  @Override
  public boolean needsEveryNode() {
    return true;
  }

  private void checkConnections() {
    if (isClosing) {
      return;
    }
    cluster.schedule(this::checkConnections, CHECK_INTERVAL_NANOS);
    String problem = findProblem();
    streamFailure = null;
    if (problem == null) {
      if (failedCheckCount >= WARNING_DELAY_CHECK_COUNT) {
        LOGGER.info("Connected to every node again");
      }
      failedCheckCount = 0;
    } else if (++failedCheckCount % WARNING_INTERVAL_CHECK_COUNT == WARNING_DELAY_CHECK_COUNT) {
      LOGGER.warn("Still connecting after {} s. {}", failedCheckCount, problem);
    }
  }

  private @Nullable String findProblem() {
    if (cluster.getNodes().stream().noneMatch(NodeConnection::isConnected)) {
      return "Check the endpoints, and set caFile if and only if the nodes use TLS: "
          + cluster.describeConnectivity();
    }
    for (NodeConnection node : cluster.getNodes()) {
      if (!node.isConnected()) {
        return "Node " + node.getId() + " is unreachable: " + node.describeFailure();
      }
    }
    return streamFailure == null ? null : "Streams end with " + streamFailure.getDescription();
  }

  private void completeClosureIfEmpty() {
    if (streams.isEmpty()) {
      closure.complete(null);
    }
  }
}
