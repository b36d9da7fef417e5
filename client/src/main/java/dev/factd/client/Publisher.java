package dev.factd.client;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Timers;
import dev.factd.protocol.Change;
import dev.factd.protocol.WriteResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a feed without blocking, and keeps only the latest unsent value of each key.
 * Thread-safe.
 *
 * <p>A value for an idle key is sent at once. Further values are sent every 10 ms, without waiting
 * for acknowledgements, so a hold ends with a recent value. While the link or the cluster is
 * behind, a key's next value is sent only after the previous one is acknowledged. The values and
 * the other writes of one client to one key take effect in the order of the calls.
 */
public final class Publisher {
  private static final Duration REPLACEMENT_CHECK_INTERVAL = Duration.ofMillis(100);

  /**
   * {@code completion} completes first, so that no callback of {@code result} can block a flush.
   * {@code publishNanos} is the time of the last replacement, with which the timeout starts again.
   */
  private record PendingValue(
      CompletableFuture<WriteResponse> write,
      CompletableFuture<Void> completion,
      CompletableFuture<WriteResponse> result,
      AtomicLong publishNanos) {}

  /** {@code sequence} counts the failures of this publisher. */
  private record NumberedFailure(long sequence, @Nullable Throwable error) {}

  private final Cluster cluster;
  private final AsyncFactdClient client;
  private final PublisherSet clientPublishers;
  private final Duration timeout;

  private final Map<CompletableFuture<WriteResponse>, PendingValue> valuesByWrite =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /** The first failure since the last flush. */
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** For each running flush, the failure that it will throw. Guarded by itself. */
  private final Set<AtomicReference<@Nullable Throwable>> flushFailures = new HashSet<>();

  private volatile NumberedFailure lastFailure = new NumberedFailure(0, null);
  private volatile NumberedFailure lastUnknownOutcome = lastFailure;

  /** The sequence of {@link #lastFailure} at a thread's first value since its last flush. */
  private final ThreadLocal<@Nullable Long> startSequence = new ThreadLocal<>();

  Publisher(
      Cluster cluster, AsyncFactdClient client, PublisherSet clientPublishers, Duration timeout) {
    this.cluster = cluster;
    this.client = client;
    this.clientPublishers = clientPublishers;
    this.timeout = timeout;
    ExitFlusher.addPublisher(this);
  }

  /** Returns the response to the write of this value, or of the later value that replaced it. */
  public CompletableFuture<WriteResponse> publish(String key, ByteString value) {
    return publishPut(AsyncFactdClient.createPut(key, value));
  }

  /**
   * Publishes a value that expires; see {@link AsyncFactdClient#put(String, ByteString, Duration)}.
   */
  public CompletableFuture<WriteResponse> publish(String key, ByteString value, Duration ttl) {
    return publishPut(AsyncFactdClient.createPut(key, value, ttl));
  }

  @SuppressWarnings("UndefinedEquals") // The map compares identities.
  private CompletableFuture<WriteResponse> publishPut(Change.Builder put) {
    if (startSequence.get() == null) {
      startSequence.set(lastFailure.sequence());
    }
    CompletableFuture<WriteResponse> write = client.publish(put);
    long nowNanos = System.nanoTime();
    PendingValue pending =
        new PendingValue(
            write, new CompletableFuture<>(), new CompletableFuture<>(), new AtomicLong(nowNanos));
    PendingValue replaced = valuesByWrite.putIfAbsent(write, pending);
    if (replaced != null) {
      replaced.publishNanos().set(nowNanos);
      return replaced.result();
    }
    var unused =
        write.whenComplete(
            (response, error) -> {
              if (error != null) {
                recordFailure(error);
              }
              valuesByWrite.remove(write);
              pending.completion().complete(null);
              WriteBuffer.propagateResult(write, pending.result());
            });
    return pending.result();
  }

  private void recordFailure(Throwable error) {
    synchronized (flushFailures) {
      failure.accumulateAndGet(error, Publisher::selectFailure);
      lastFailure = new NumberedFailure(lastFailure.sequence() + 1, error);
      if (error instanceof UnknownOutcomeException) {
        lastUnknownOutcome = lastFailure;
      }
    }
  }

  /**
   * Returns a failure that may concern this thread's values, even if another flush has thrown it.
   */
  private @Nullable Throwable takeThreadFailure() {
    Long sequence = startSequence.get();
    startSequence.remove();
    if (sequence == null || lastFailure.sequence() == sequence) {
      return null;
    }
    return (lastUnknownOutcome.sequence() > sequence ? lastUnknownOutcome : lastFailure).error();
  }

  /** Any other failure would tell the caller that nothing has changed. */
  static @Nullable Throwable selectFailure(@Nullable Throwable first, @Nullable Throwable next) {
    boolean isFirstUnknownOutcome =
        next instanceof UnknownOutcomeException && !(first instanceof UnknownOutcomeException);
    return first == null || isFirstUnknownOutcome ? next : first;
  }

  /**
   * Waits for every published value, then throws the first failure since the last flush. An unknown
   * outcome takes precedence over other failures. Every flush that is running then throws too, and
   * so does the next flush of each thread that had published. A value that is replaced during the
   * wait or by another publisher, and is unfinished at the timeout, has an unknown outcome.
   */
  public void flush() {
    AtomicReference<@Nullable Throwable> flushFailure = new AtomicReference<>();
    synchronized (flushFailures) {
      flushFailures.add(flushFailure);
    }
    try {
      boolean isFinished = waitForValues();
      moveFailureToFlushes();
      flushFailure.accumulateAndGet(takeThreadFailure(), Publisher::selectFailure);
      if (!isFinished) {
        flushFailure.accumulateAndGet(
            new UnknownOutcomeException(
                "flush timed out, and the newer values of a key may still be applied"),
            Publisher::selectFailure);
      }
    } finally {
      synchronized (flushFailures) {
        flushFailures.remove(flushFailure);
      }
    }
    Throwable error = flushFailure.get();
    if (error != null) {
      Throwables.throwIfUnchecked(error);
    }
  }

  /** Flushes if a value is unfinished, or has a failure that this thread must learn of. */
  void flushIfNeeded() {
    Long sequence = startSequence.get();
    if (valuesByWrite.isEmpty()
        && failure.get() == null
        && (sequence == null || sequence == lastFailure.sequence())) {
      return;
    }
    if (cluster.isIoThread()) {
      throw new UnknownOutcomeException(
          "published values may be lost, because the client's I/O thread cannot flush them");
    }
    flush();
  }

  /** Returns false if a replacement has kept a value unfinished beyond the timeout. */
  private boolean waitForValues() {
    List<PendingValue> values = List.copyOf(valuesByWrite.values());
    long startNanos = System.nanoTime();
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(
            values.stream().map(PendingValue::completion).toArray(CompletableFuture<?>[]::new));
    cluster.await(() -> Timers.completeAtTimeout(completion, timeout));
    while (!completion.isDone()) {
      for (PendingValue value : values) {
        if (!value.completion().isDone() && isReplaced(value, startNanos)) {
          return false;
        }
      }
      // The other values are at their own timeouts, and may have a definite outcome.
      cluster.await(() -> Timers.completeAtTimeout(completion, REPLACEMENT_CHECK_INTERVAL));
    }
    return true;
  }

  /** Another publisher's replacement has that publisher's timeout, whenever it was made. */
  private boolean isReplaced(PendingValue value, long startNanos) {
    long publishNanos = value.publishNanos().get();
    return publishNanos - startNanos > 0
        || clientPublishers.hasPublishedAfter(value.write(), publishNanos);
  }

  @SuppressWarnings("UndefinedEquals") // The map compares identities.
  boolean hasPublishedAfter(CompletableFuture<WriteResponse> write, long nanos) {
    PendingValue value = valuesByWrite.get(write);
    return value != null && value.publishNanos().get() - nanos > 0;
  }

  private void moveFailureToFlushes() {
    synchronized (flushFailures) {
      Throwable error = failure.getAndSet(null);
      flushFailures.forEach(target -> target.accumulateAndGet(error, Publisher::selectFailure));
    }
  }
}
