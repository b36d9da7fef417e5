package dev.factd.core.admission;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the backlog of one kind of change at the node that received it, where a request costs
 * nothing and can still be refused or cancelled. Only a window of requests proceeds to the loops
 * and logs that barriers, heartbeats and commits also use.
 *
 * <p>Those stages work in arrival order. So a request leaves the window when it or a later one
 * completes: it then waits for something other than capacity. Thread-safe.
 */
public final class RequestQueue {
  static final int TIMEOUT_SECONDS = 10;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Request<T>(
      long cost,
      long arrivalNanos,
      Cancellation cancellation,
      Supplier<CompletableFuture<T>> handler,
      CompletableFuture<T> result) {}

  private final EventLoop loop;
  private final long windowCost;
  private final @Nullable Supplier<CompletableFuture<?>> probe;
  private final RequestException timeoutError;

  // Guarded by this.
  private final ArrayDeque<Request<?>> queue = new ArrayDeque<>();
  private final DelayLimit delayLimit;
  private long queuedCost;

  // Only the loop uses these. Invariant: completedCost <= startedCost.
  private final CoalescedTask startTask;
  private final CoalescedTask tickTask;
  private long startedCost;
  private long completedCost;
  private boolean isProbing;

  /**
   * @param loop runs the handlers
   * @param probe starts an empty request, which frees a window of requests that are held on purpose
   */
  public RequestQueue(
      String subject,
      long windowCost,
      EventLoop loop,
      @Nullable Supplier<CompletableFuture<?>> probe) {
    this.loop = loop;
    this.windowCost = windowCost;
    this.probe = probe;
    delayLimit = new DelayLimit(subject, 2 * windowCost);
    timeoutError =
        new RequestException(
            ErrorCode.ERROR_CODE_OVERLOADED,
            "the request was queued behind other "
                + subject
                + " until its deadline, or for "
                + TIMEOUT_SECONDS
                + " s");
    startTask = new CoalescedTask(loop, this::startRequests);
    tickTask = new CoalescedTask(loop, this::tick);
  }

  /** Throws OVERLOADED if the queue is over its {@link DelayLimit}. */
  public synchronized <T> CompletableFuture<T> submitRequest(
      long cost, Cancellation cancellation, Supplier<CompletableFuture<T>> handler) {
    long now = loop.getNanoTime();
    Request<?> oldest = queue.peek();
    delayLimit.checkQueue(queuedCost, oldest == null ? now : oldest.arrivalNanos, now);
    Request<T> request = new Request<>(cost, now, cancellation, handler, new CompletableFuture<>());
    queue.add(request);
    queuedCost += cost;
    if (oldest == null) {
      loop.execute(this::startRequests);
    }
    return request.result;
  }

  private void startRequests() {
    takeActions().forEach(Runnable::run);
  }

  /** Returns the handlers and refusals that are due, which must run without the lock. */
  private synchronized List<Runnable> takeActions() {
    long cutoffNanos = loop.getNanoTime() - TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    List<Runnable> actions = new ArrayList<>();
    while (!queue.isEmpty()) {
      Request<?> request = queue.element();
      if (cutoffNanos - request.arrivalNanos > 0 || request.cancellation.isCancelled()) {
        actions.add(() -> request.result.completeExceptionally(timeoutError));
      } else if (isWindowFull()) {
        tickTask.scheduleRun(TICK_NANOS);
        break;
      } else {
        startedCost += request.cost;
        long endCost = startedCost;
        actions.add(() -> startRequest(request, endCost));
      }
      queuedCost -= queue.remove().cost;
    }
    return actions;
  }

  private boolean isWindowFull() {
    return startedCost - completedCost >= windowCost;
  }

  private <T> void startRequest(Request<T> request, long endCost) {
    Handlers.runHandler(request.handler, () -> advanceWindow(endCost), request.result);
  }

  /** The futures of handlers and probes complete on the loop. */
  private void advanceWindow(long endCost) {
    if (isWindowFull()) {
      startTask.queueRun();
    }
    completedCost = Math.max(completedCost, endCost);
  }

  private void tick() {
    if (probe != null && !isProbing && isWindowFull()) {
      isProbing = true;
      long endCost = startedCost;
      var _ =
          probe
              .get()
              .whenComplete(
                  (_, _) -> {
                    isProbing = false;
                    advanceWindow(endCost);
                  });
    }
    startRequests();
  }
}
