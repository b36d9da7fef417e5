package dev.factd.core.node;

import com.google.common.util.concurrent.AtomicLongMap;
import dev.factd.core.admission.Admission;
import dev.factd.core.admission.Handlers;
import dev.factd.core.admission.RequestQueue;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Admits reads of evidence by their keys and bytes. A read is one task of the node loop, because it
 * sees one revision, so each turn of that loop runs only a window of them. Thread-safe.
 */
final class EvidenceReadQueue {
  // Costs are in keys.
  private static final int WINDOW_COST = 8192;
  private static final int MAX_UNQUEUED_COST = 16;
  private static final int REQUEST_BYTES_PER_COST = 256;

  private final ClusterCalls calls;
  private final Admission admission;
  private final RequestQueue queue;
  // By size class. Unlike the queue, it includes the reads that wait for their barrier.
  private final AtomicLongMap<Long> unfinishedCosts = AtomicLongMap.create();

  EvidenceReadQueue(EventLoop loop, ClusterCalls calls, Admission admission) {
    this.calls = calls;
    this.admission = admission;
    queue = new RequestQueue("reads of evidence", WINDOW_COST, loop, null);
  }

  /** Runs {@code reader} on the node loop after a barrier. May throw OVERLOADED. */
  <T> CompletableFuture<T> submitRead(
      int keyCount, int requestBytes, Cancellation cancellation, Supplier<T> reader) {
    long cost = keyCount + (long) requestBytes / REQUEST_BYTES_PER_COST;
    if (cost <= MAX_UNQUEUED_COST) {
      return calls.readAfterBarrier(reader);
    }
    // A read has no client id. The reads of each magnitude share the capacity like one client.
    long sizeClass = Long.numberOfLeadingZeros(cost);
    queue.checkDelay(sizeClass, cost);
    if (unfinishedCosts.get(sizeClass) > 0 && unfinishedCosts.sum() >= WINDOW_COST) {
      admission.checkReserve();
    }
    unfinishedCosts.addAndGet(sizeClass, cost);
    CompletableFuture<T> result = new CompletableFuture<>();
    Handlers.runHandler(
        // The barrier comes first, so that the window need not cover its round trip.
        () ->
            calls.startAfterBarrier(
                () ->
                    queue.submitRequest(
                        sizeClass,
                        cost,
                        cancellation,
                        () -> CompletableFuture.completedFuture(reader.get()))),
        () -> unfinishedCosts.addAndGet(sizeClass, -cost),
        result);
    return result;
  }
}
