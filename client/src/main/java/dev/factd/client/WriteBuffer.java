package dev.factd.client;

import dev.factd.client.internal.Timers;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The entry of all writes of one client. It holds the unsent values of all its publishers, and
 * sends such a value before any later write that changes or tests the same key. Thread-safe.
 * Futures complete outside its lock, because they run the user's callbacks.
 *
 * <p>While the {@link WriteBacklog} is full, a value stays here until the previous value of its key
 * has finished, so that a newer one can replace it. A submitted write is never replaced.
 */
final class WriteBuffer {
  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Only writes with equal timeouts share a batch, so a value's timeout shrinks in steps. */
  private static final int TIMEOUT_STEP_COUNT = 16;

  /** {@code future} is shared with the values that this one replaced. */
  private record UnsentValue(
      WriteRequest request,
      long startNanos,
      long timeoutNanos,
      CompletableFuture<WriteResponse> future) {
    long getRemainingNanos(long nowNanos) {
      long stepNanos = Math.max(1, timeoutNanos / TIMEOUT_STEP_COUNT);
      return Math.max(0, timeoutNanos - (nowNanos - startNanos) / stepNanos * stepNanos);
    }
  }

  private final WritePipeline pipeline;
  private final int maxPendingCount;

  /** The keys that were sent in the current interval or wait. The timer runs unless it is empty. */
  private Set<String> activeKeys = new HashSet<>();

  /** The key that has waited longest is first. */
  private final Map<String, UnsentValue> unsentValues = new LinkedHashMap<>();

  /** The last published write of each key, until it has finished. Removals need no lock. */
  private final Map<String, PendingWrite> lastWrites = new ConcurrentHashMap<>();

  /**
   * The queue positions of values that have failed unsent. The key's next value takes it over, so
   * every key has its turn even if the queue is longer than the timeout.
   */
  private final Map<String, Long> vacantOffsets = new ConcurrentHashMap<>();

  WriteBuffer(WritePipeline pipeline, int maxPendingCount) {
    this.pipeline = pipeline;
    this.maxPendingCount = maxPendingCount;
  }

  CompletableFuture<WriteResponse> submitWrite(
      WriteRequest request, boolean isBlocking, long timeoutNanos) {
    PendingWrite write = new PendingWrite(request, true, isBlocking);
    CompletableFuture<WriteResponse> response;
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      if (!unsentValues.isEmpty()) {
        write.keys.forEach(key -> sendValue(key, completions));
        write.conditionKeys.forEach(key -> sendValue(key, completions));
      }
      response = pipeline.submitWrite(write, timeoutNanos);
    }
    completions.forEach(Runnable::run);
    return response;
  }

  /** Sends the unsent values of {@code keys}, and completes when all their writes have ended. */
  CompletableFuture<Void> finishWrites(Set<String> keys) {
    List<Runnable> completions = new ArrayList<>();
    List<PendingWrite> writes;
    synchronized (this) {
      List.copyOf(unsentValues.keySet()).stream()
          .filter(keys::contains)
          .forEach(key -> sendValue(key, completions));
      writes = pipeline.pendingCalls.listUnfinishedCalls();
    }
    completions.forEach(Runnable::run);
    return CompletableFuture.allOf(
        writes.stream()
            .filter(
                write ->
                    write.keys.stream().anyMatch(keys::contains)
                        || write.conditionKeys.stream().anyMatch(keys::contains))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Sends {@code request} now if {@code key} is idle, and otherwise at the end of an interval. */
  synchronized CompletableFuture<WriteResponse> publishValue(
      String key, WriteRequest request, long timeoutNanos) {
    if (activeKeys.contains(key) || mustWait(key)) {
      addActiveKey(key);
      UnsentValue replaced = unsentValues.get(key);
      CompletableFuture<WriteResponse> future =
          replaced == null ? new CompletableFuture<>() : replaced.future();
      unsentValues.put(key, new UnsentValue(request, System.nanoTime(), timeoutNanos, future));
      return future;
    }
    if (activeKeys.size() < maxPendingCount) {
      addActiveKey(key);
    }
    return submitValue(key, request, timeoutNanos);
  }

  private boolean mustWait(String key) {
    PendingWrite lastWrite = lastWrites.get(key);
    return lastWrite != null && !lastWrite.isDone() && pipeline.backlog.isFull();
  }

  private CompletableFuture<WriteResponse> submitValue(
      String key, WriteRequest request, long timeoutNanos) {
    PendingWrite lastWrite = lastWrites.get(key);
    if (lastWrite != null && lastWrite.isDone()) {
      removeLastWrite(key, lastWrite); // Its callback may not have run yet.
    }
    if (!vacantOffsets.isEmpty() && !pipeline.backlog.isFull()) {
      vacantOffsets.clear();
    }
    PendingWrite write = new PendingWrite(request, false, false);
    write.endOffset = Objects.requireNonNullElse(vacantOffsets.remove(key), 0L);
    CompletableFuture<WriteResponse> response = pipeline.submitWrite(write, timeoutNanos);
    if (!response.isDone()) {
      lastWrites.put(key, write);
      var unused = write.whenComplete((result, error) -> removeLastWrite(key, write));
    }
    return response;
  }

  private void removeLastWrite(String key, PendingWrite write) {
    if (write.hasFailedUnsent() && vacantOffsets.size() < maxPendingCount) {
      vacantOffsets.put(key, write.endOffset);
    }
    lastWrites.remove(key, write);
  }

  private void addActiveKey(String key) {
    if (activeKeys.isEmpty()) {
      // This timer outlives the client, so a value that close() leaves unsent still fails.
      var unused = Timers.schedule(this::endInterval, SEND_INTERVAL_NANOS);
    }
    activeKeys.add(key);
  }

  private void endInterval() {
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      activeKeys = new HashSet<>();
      long nowNanos = System.nanoTime();
      for (var entry : List.copyOf(unsentValues.entrySet())) {
        addActiveKey(entry.getKey());
        if (!mustWait(entry.getKey()) || entry.getValue().getRemainingNanos(nowNanos) == 0) {
          sendValue(entry.getKey(), completions);
        }
      }
    }
    completions.forEach(Runnable::run);
  }

  /** Sends the unsent value of {@code key}, if any. Run {@code completions} after unlocking. */
  private void sendValue(String key, List<Runnable> completions) {
    UnsentValue value = unsentValues.remove(key);
    if (value != null) {
      CompletableFuture<WriteResponse> response =
          submitValue(key, value.request(), value.getRemainingNanos(System.nanoTime()));
      completions.add(() -> propagateResult(response, value.future()));
    }
  }

  static <T> void propagateResult(CompletableFuture<T> source, CompletableFuture<T> target) {
    var unused =
        source.handle(
            (result, error) ->
                error == null ? target.complete(result) : target.completeExceptionally(error));
  }
}
