package dev.factd.client;

import com.google.protobuf.ByteString;
import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Failures;
import dev.factd.protocol.WriteResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a feed without blocking, and keeps only the latest unsent value of each key.
 * Thread-safe.
 *
 * <p>A value for an idle key is sent at once. Further values are sent at most every 10 ms, without
 * waiting for acknowledgements, so a hold always ends with a recent value. An older value never
 * overwrites a newer one.
 */
public final class Publisher {
  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final class KeyState {
    @Nullable ByteString unsentValue;
    PendingValue unsentFuture = new PendingValue();
  }

  /** Shared by a value and the values that it replaced. */
  private static final class PendingValue extends CompletableFuture<WriteResponse> {}

  private final Cluster cluster;
  private final AsyncFactdClient client;
  private final int maxPendingCount;

  /** Keys that were sent within the last interval. */
  private final Map<String, KeyState> activeKeys = new HashMap<>();

  private final Set<PendingValue> unfinishedFutures = new HashSet<>();

  /** The first failure since the last flush. */
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  Publisher(Cluster cluster, AsyncFactdClient client, int maxPendingCount) {
    this.cluster = cluster;
    this.client = client;
    this.maxPendingCount = maxPendingCount;
  }

  /** Returns the response to the write of this value, or of the later value that replaced it. */
  public synchronized CompletableFuture<WriteResponse> publish(String key, ByteString value) {
    KeyState state = activeKeys.get(key);
    boolean isIdle = state == null;
    if (state == null) {
      if (activeKeys.size() >= maxPendingCount) {
        FactdException error = Failures.createQueueFull(maxPendingCount);
        failure.compareAndSet(null, error);
        return CompletableFuture.failedFuture(error);
      }
      state = new KeyState();
      activeKeys.put(key, state);
    }
    state.unsentValue = value;
    PendingValue future = state.unsentFuture;
    unfinishedFutures.add(future);
    if (isIdle) {
      sendValue(key, state);
    }
    return future;
  }

  /** Waits for every published value, then throws the first failure since the last flush. */
  public void flush() {
    cluster.await(
        () ->
            collectUnfinished()
                .exceptionally(error -> null)
                .thenCompose(
                    unused -> {
                      Throwable error = failure.getAndSet(null);
                      return error == null
                          ? CompletableFuture.completedFuture(true)
                          : CompletableFuture.failedFuture(error);
                    }));
  }

  private synchronized CompletableFuture<Void> collectUnfinished() {
    return CompletableFuture.allOf(unfinishedFutures.toArray(new CompletableFuture<?>[0]));
  }

  private synchronized void sendValue(String key, KeyState state) {
    ByteString value = state.unsentValue;
    if (value == null) {
      activeKeys.remove(key);
      return;
    }
    PendingValue future = state.unsentFuture;
    state.unsentValue = null;
    state.unsentFuture = new PendingValue();
    var unused =
        client
            .put(key, value)
            .whenComplete(
                (response, error) -> {
                  synchronized (this) {
                    failure.compareAndSet(null, error);
                    unfinishedFutures.remove(future);
                  }
                  if (error == null) {
                    future.complete(response);
                  } else {
                    future.completeExceptionally(error);
                  }
                });
    // The JDK's timer outlives the client, so a value that close() leaves unsent still fails.
    CompletableFuture.delayedExecutor(SEND_INTERVAL_NANOS, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(() -> sendValue(key, state));
  }
}
