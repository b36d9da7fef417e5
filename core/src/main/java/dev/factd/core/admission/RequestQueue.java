package dev.factd.core.admission;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the backlog of one kind of change at the node that received it, where a request costs
 * nothing and can still be refused or cancelled. Only a window of requests proceeds to the loops
 * and logs that barriers, heartbeats and commits also use.
 *
 * <p>Clients get equal shares of that {@link RequestWindow}. A <em>light</em> client, which has
 * little in it and nothing queued, does not wait for room. Only a client with at least the mean
 * backlog is refused. Thread-safe.
 */
public final class RequestQueue {
  static final int TIMEOUT_SECONDS = 10;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** All requests without a client id count as those of one client. */
  private static final long ANONYMOUS_CLIENT_ID = 0;

  /** A light client has at most the window's cost divided by this. */
  private static final int LIGHT_CLIENT_DIVISOR = 64;

  private record Request<T>(
      long clientId,
      long cost,
      long arrivalNanos,
      Cancellation cancellation,
      Supplier<CompletableFuture<T>> handler,
      CompletableFuture<T> result) {}

  private final EventLoop loop;
  private final LongSupplier windowCost;
  private final @Nullable Supplier<CompletableFuture<?>> probe;
  private final RequestException timeoutError;

  // Guarded by this.
  private final FairQueue<Request<?>> queue;
  private final RequestWindow window = new RequestWindow();
  // The handlers and refusals that are due. They run on the loop, without the lock.
  private List<Runnable> actions = new ArrayList<>();
  private final DelayLimit delayLimit;

  // Only the loop uses these.
  private final CoalescedTask startTask;
  private final CoalescedTask tickTask;
  private final ScanPacer scanPacer;
  private boolean isProbing;

  public RequestQueue(
      String subject,
      long windowCost,
      EventLoop loop,
      @Nullable Supplier<CompletableFuture<?>> probe) {
    this(subject, windowCost, () -> windowCost, loop, probe);
  }

  /**
   * @param windowCost supplies the size of the window, at least {@code minWindowCost}, on any
   *     thread
   * @param loop runs the handlers
   * @param probe starts an empty request, which frees a window of requests that are held on purpose
   */
  public RequestQueue(
      String subject,
      long minWindowCost,
      LongSupplier windowCost,
      EventLoop loop,
      @Nullable Supplier<CompletableFuture<?>> probe) {
    this.loop = loop;
    this.windowCost = windowCost;
    this.probe = probe;
    queue = new FairQueue<>(Math.ceilDiv(minWindowCost, LIGHT_CLIENT_DIVISOR), Request::cost);
    scanPacer = new ScanPacer(loop.getNanoTime());
    delayLimit = new DelayLimit(subject, 2 * minWindowCost);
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

  /** Submits a request that has no client id. */
  public <T> CompletableFuture<T> submitRequest(
      long cost, Cancellation cancellation, Supplier<CompletableFuture<T>> handler) {
    return submitRequest(ANONYMOUS_CLIENT_ID, cost, cancellation, handler);
  }

  /** Throws what {@link #checkDelay} throws. */
  public synchronized <T> CompletableFuture<T> submitRequest(
      long clientId, long cost, Cancellation cancellation, Supplier<CompletableFuture<T>> handler) {
    checkDelay(clientId, cost);
    Request<T> request =
        new Request<>(
            clientId, cost, loop.getNanoTime(), cancellation, handler, new CompletableFuture<>());
    boolean isLight =
        isWindowFull()
            && queue.getClientCost(clientId) == 0
            && window.getClientCost(clientId) + cost < getLightCost()
            && !cancellation.isCancelled()
            && window.getTotalCost() < 2 * windowCost.getAsLong();
    if (isLight ? actions.isEmpty() : queue.isEmpty()) {
      loop.execute(this::startRequests);
    }
    if (isLight) {
      addStartAction(request);
    } else {
      queue.addItem(clientId, request);
    }
    return request.result;
  }

  /**
   * Throws OVERLOADED if the queue is over its {@link DelayLimit}, and {@code cost} would give the
   * client at least the mean backlog.
   */
  public synchronized void checkDelay(long clientId, long cost) {
    if ((queue.getClientCost(clientId) + cost) * queue.getClientCount() >= queue.getTotalCost()) {
      long now = loop.getNanoTime();
      Request<?> oldest = queue.peekOldestItem(clientId);
      delayLimit.checkQueue(queue.getTotalCost(), oldest == null ? now : oldest.arrivalNanos, now);
    }
  }

  /** Whether the unfinished requests of {@code clientId} exceed those of a light client. */
  public synchronized boolean hasBacklog(long clientId) {
    return queue.getClientCost(clientId) + window.getClientCost(clientId) >= getLightCost();
  }

  private void startRequests() {
    takeActions().forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeActions() {
    while (!queue.isEmpty()) {
      Request<?> request = queue.peekItem();
      if (!failIfExpired(request)) {
        if (isWindowFull()) {
          tickTask.scheduleRun(TICK_NANOS);
          break;
        }
        addStartAction(request);
      }
      queue.removeItem();
    }
    List<Runnable> dueActions = actions;
    actions = new ArrayList<>();
    return dueActions;
  }

  private boolean failIfExpired(Request<?> request) {
    boolean isExpired =
        loop.getNanoTime() - request.arrivalNanos > TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)
            || request.cancellation.isCancelled();
    if (isExpired) {
      actions.add(() -> request.result.completeExceptionally(timeoutError));
    }
    return isExpired;
  }

  private boolean isWindowFull() {
    return window.getTotalCost() >= windowCost.getAsLong();
  }

  private long getLightCost() {
    return Math.ceilDiv(windowCost.getAsLong(), LIGHT_CLIENT_DIVISOR);
  }

  private <T> void addStartAction(Request<T> request) {
    Runnable completion = window.addRequest(request.clientId, request.cost);
    actions.add(
        () ->
            Handlers.runHandler(request.handler, () -> advanceWindow(completion), request.result));
  }

  /** The futures of handlers and probes complete on the loop. */
  private synchronized void advanceWindow(Runnable completion) {
    if (isWindowFull()) {
      startTask.queueRun();
    }
    completion.run();
  }

  private void tick() {
    Runnable completion;
    synchronized (this) {
      if (scanPacer.tryStartScan(queue.getClientCount(), loop.getNanoTime())) {
        queue.removeOldestItemsIf(this::failIfExpired);
      }
      completion =
          probe != null && !isProbing && isWindowFull() ? window.createTotalCompletion() : null;
    }
    if (probe != null && completion != null) {
      isProbing = true;
      var _ =
          probe
              .get()
              .whenComplete(
                  (_, _) -> {
                    isProbing = false;
                    advanceWindow(completion);
                  });
    }
    startRequests();
  }
}
