package dev.factd.client;

import dev.factd.client.internal.Timers;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The entry of all writes of one client. It holds the unsent values of all its publishers, and
 * sends such a value before any later write that changes or tests the same key. Thread-safe.
 * Futures complete outside its lock, because they run the user's callbacks.
 */
final class WriteBuffer {
  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** {@code future} is shared with the values that this one replaced. */
  private record UnsentValue(
      WriteRequest request, long timeoutNanos, CompletableFuture<WriteResponse> future) {}

  private final WritePipeline pipeline;
  private final int maxPendingCount;

  /** The keys that were published in the current interval. The timer runs unless it is empty. */
  private Set<String> activeKeys = new HashSet<>();

  private final Map<String, UnsentValue> unsentValues = new HashMap<>();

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

  /** Sends {@code request} now if {@code key} is idle, and otherwise at the end of the interval. */
  synchronized CompletableFuture<WriteResponse> publishValue(
      String key, WriteRequest request, long timeoutNanos) {
    if (activeKeys.contains(key)) {
      UnsentValue replaced = unsentValues.get(key);
      CompletableFuture<WriteResponse> future =
          replaced == null ? new CompletableFuture<>() : replaced.future();
      unsentValues.put(key, new UnsentValue(request, timeoutNanos, future));
      return future;
    }
    if (activeKeys.size() < maxPendingCount) {
      addActiveKey(key);
    }
    return pipeline.submitWrite(new PendingWrite(request, false, false), timeoutNanos);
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
      for (String key : List.copyOf(unsentValues.keySet())) {
        addActiveKey(key);
        sendValue(key, completions);
      }
    }
    completions.forEach(Runnable::run);
  }

  /** Sends the unsent value of {@code key}, if any. Run {@code completions} after unlocking. */
  private void sendValue(String key, List<Runnable> completions) {
    UnsentValue value = unsentValues.remove(key);
    if (value != null) {
      CompletableFuture<WriteResponse> response =
          pipeline.submitWrite(
              new PendingWrite(value.request(), false, false), value.timeoutNanos());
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
