package dev.factd.client.internal;

import com.google.common.util.concurrent.RateLimiter;
import dev.factd.client.FactdException;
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

/** Keeps one stream open to every connected node. I/O thread only. */
public final class StreamSet<S extends NodeStream<?, ?>> implements Cluster.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamSet.class);
  private static final long CONNECT_WARNING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final double OVERLOAD_WARNINGS_PER_SECOND = 0.1;
  private static final Duration REOPEN_INTERVAL = Duration.ofMillis(100);
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Cluster cluster;
  private final Function<NodeConnection, S> streamFactory;
  private final Consumer<FactdException> failureHandler;
  private final Map<NodeConnection, S> streams = new LinkedHashMap<>();
  private final PeriodicTask reopenTask;
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private final RateLimiter overloadWarnings = RateLimiter.create(OVERLOAD_WARNINGS_PER_SECOND);
  private boolean isClosing;

  /** {@code failureHandler} receives errors that reopening a stream cannot resolve. */
  public StreamSet(
      Cluster cluster,
      Function<NodeConnection, S> streamFactory,
      Consumer<FactdException> failureHandler) {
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
      cluster.schedule(this::warnIfNeverConnected, CONNECT_WARNING_DELAY_NANOS);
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
    } else if (Failures.isPermanent(status)) {
      failureHandler.accept(Failures.createException(stream.getNode().getAddress(), status));
    } else {
      if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED && overloadWarnings.tryAcquire()) {
        LOGGER.warn(
            "Reopening a stream that ended with {}",
            Failures.describeStatus(stream.getNode().getAddress(), status));
      }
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
    FactdException rejection = cluster.findRejection();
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
    failureHandler.accept(Failures.createClosed());
  }

  private void warnIfNeverConnected() {
    if (!isClosing && !cluster.hasTopology()) {
      LOGGER.warn(
          "Still connecting. Check the endpoints, and set caFile if and only if the nodes use TLS: {}",
          cluster.createTimeout(null).getMessage());
    }
  }

  private void completeClosureIfEmpty() {
    if (streams.isEmpty()) {
      closure.complete(null);
    }
  }
}
