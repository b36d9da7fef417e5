package dev.factd.client;

import static java.util.Objects.requireNonNull;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Failures;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.PeriodicTask;
import dev.factd.protocol.ErrorCode;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent unary calls with retries and failover. Any thread may call {@link #submitRead}
 * and {@link #submitChange}; the I/O thread owns the rest.
 */
final class UnaryCalls implements Cluster.Listener {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  /** A read is repeated on a healthy node after its node has been unresponsive for this time. */
  private static final long READ_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Longer, because a bulk definition stalls a node briefly and is expensive to repeat. */
  private static final long CHANGE_HEDGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node learns the backlogs of the others at this interval, and a request may be large. */
  private static final long OVERLOAD_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Cluster cluster;
  private final int maxPendingCount;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final Set<Call<?, ?>> calls = new LinkedHashSet<>();
  private final PeriodicTask tickTask;

  UnaryCalls(Cluster cluster, int maxPendingCount) {
    this.cluster = cluster;
    this.maxPendingCount = maxPendingCount;
    tickTask = new PeriodicTask(cluster, TICK_INTERVAL, this::tick);
  }

  <Q, R> CompletableFuture<R> submitRead(
      MethodDescriptor<Q, R> method, Q request, long timeoutNanos) {
    return submitCall(new Call<>(method, request, null, false, timeoutNanos));
  }

  <Q, R> CompletableFuture<R> submitChange(
      MethodDescriptor<Q, R> method, Q request, long timeoutNanos) {
    return submitCall(new Call<>(method, request, null, true, timeoutNanos));
  }

  /**
   * Sends a change that no abandoned attempt can repeat over a later one. {@code requestFactory}
   * builds it from the response to a call of {@code baseMethod}, which supplies a base revision or
   * request id, and is repeated only if that has expired.
   */
  <P, B, Q, R> CompletableFuture<R> submitOrderedChange(
      MethodDescriptor<P, B> baseMethod,
      P baseRequest,
      MethodDescriptor<Q, R> method,
      Function<B, Q> requestFactory,
      long timeoutNanos) {
    LongFunction<CompletableFuture<Q>> requestLoader =
        remainingNanos -> {
          Call<P, B> baseCall = new Call<>(baseMethod, baseRequest, null, false, remainingNanos);
          pendingCount.incrementAndGet(); // The limit has already admitted the change.
          return queueCall(baseCall).thenApply(requestFactory);
        };
    return submitCall(new Call<>(method, null, requestLoader, true, timeoutNanos));
  }

  @Override
  public void onChange() {
    calls.stream()
        .filter(call -> call.node == null && call.failedNode == null)
        .forEach(Call::sendAttempt);
  }

  @Override
  public void onClose() {
    List.copyOf(calls).forEach(call -> call.failCall(Failures.createClosed()));
  }

  private <R> CompletableFuture<R> submitCall(Call<?, R> call) {
    if (pendingCount.incrementAndGet() > maxPendingCount) {
      pendingCount.decrementAndGet();
      return CompletableFuture.failedFuture(Failures.createQueueFull(maxPendingCount));
    }
    return queueCall(call);
  }

  private <R> CompletableFuture<R> queueCall(Call<?, R> call) {
    return cluster.execute(() -> startCall(call))
        ? call.future
        : CompletableFuture.failedFuture(Failures.createClosed());
  }

  private void startCall(Call<?, ?> call) {
    calls.add(call);
    if (cluster.isClosed()) {
      call.failCall(Failures.createClosed());
    } else {
      call.sendAttempt();
      tickTask.start();
    }
  }

  private boolean tick() {
    long nowNanos = System.nanoTime();
    List.copyOf(calls).forEach(call -> call.checkProgress(nowNanos));
    return !calls.isEmpty();
  }

  private final class Call<Q, R> {
    final CompletableFuture<R> future = new CompletableFuture<>();
    final MethodDescriptor<Q, R> method;
    final @Nullable LongFunction<CompletableFuture<Q>> requestLoader;
    final boolean isChange;
    final long deadlineNanos;

    /** Null until {@link #requestLoader} has supplied it. */
    @Nullable Q request;

    boolean isLoadingRequest;
    int unresolvedAttemptCount;
    long sentNanos;

    /** The node of the newest attempt. Null while the call waits for an attempt. */
    @Nullable NodeConnection node;

    @Nullable NodeConnection failedNode;
    @Nullable FactdException lastError;

    Call(
        MethodDescriptor<Q, R> method,
        @Nullable Q request,
        @Nullable LongFunction<CompletableFuture<Q>> requestLoader,
        boolean isChange,
        long timeoutNanos) {
      this.method = method;
      this.request = request;
      this.requestLoader = requestLoader;
      this.isChange = isChange;
      this.deadlineNanos = System.nanoTime() + timeoutNanos;
    }

    void loadRequest() {
      if (isLoadingRequest) {
        return;
      }
      isLoadingRequest = true;
      var unused =
          requireNonNull(requestLoader)
              .apply(deadlineNanos - System.nanoTime())
              .whenCompleteAsync(this::acceptRequest, cluster::execute);
    }

    void acceptRequest(@Nullable Q created, @Nullable Throwable error) {
      isLoadingRequest = false;
      request = created;
      if (error != null) {
        failCall((FactdException) requireNonNull(error.getCause()));
      } else if (!future.isDone()) {
        sendAttempt();
      }
    }

    void sendAttempt() {
      if (request == null) {
        loadRequest();
        return;
      }
      // Until the topology is known, the connection to a seed endpoint may be replaced.
      if (isChange && !cluster.hasTopology()) {
        return;
      }
      NodeConnection target =
          failedNode == null
              ? cluster.chooseNode(List.of(), null)
              : cluster.chooseRandomNode(failedNode);
      if (target == null) {
        return;
      }
      node = target;
      sentNanos = System.nanoTime();
      unresolvedAttemptCount++;
      target.callOnce(
          method,
          request,
          deadlineNanos - sentNanos,
          (response, status) -> handleResponse(target, response, status));
    }

    void checkProgress(long nowNanos) {
      if (isLoadingRequest) {
        return; // That call has the same deadline, and knows the cause of a timeout.
      }
      if (nowNanos - deadlineNanos >= 0 || cluster.findRejection() != null) {
        failCall(cluster.createTimeout(lastError));
      } else if (node == null) {
        boolean isOverloaded =
            lastError != null && lastError.getCode() == ErrorCode.ERROR_CODE_OVERLOADED;
        if (!isChange || !isOverloaded || nowNanos - sentNanos >= OVERLOAD_RETRY_NANOS) {
          sendAttempt();
        }
      } else {
        node.getHealth().checkProgress(nowNanos, sentNanos);
        if (node.getHealth()
                .isUnresponsiveFor(isChange ? CHANGE_HEDGE_NANOS : READ_HEDGE_NANOS, nowNanos)
            && cluster.getNodes().stream().anyMatch(NodeConnection::isHealthy)) {
          failedNode = node;
          sendAttempt();
        }
      }
    }

    void handleResponse(NodeConnection target, @Nullable R response, Status status) {
      if (response != null) {
        if (markFinished()) {
          future.complete(response);
        }
        return;
      }
      FactdException error = Failures.createException(target.getAddress(), status);
      // UNAVAILABLE stays unresolved: a connection that breaks after the change also gives it.
      if (error instanceof PermanentException
          || status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
        unresolvedAttemptCount--;
      }
      if (error instanceof PermanentException) {
        failCall(error);
      } else if (target.equals(node) && status.getCode() != Status.Code.DEADLINE_EXCEEDED) {
        lastError = error;
        failedNode = target;
        node = null;
        if (error.getCode() == ErrorCode.ERROR_CODE_REQUEST_EXPIRED && requestLoader != null) {
          request = null;
        }
        target.getHealth().sendProbe();
      }
    }

    void failCall(FactdException error) {
      if (markFinished()) {
        future.completeExceptionally(
            isChange && unresolvedAttemptCount > 0
                ? new UnknownOutcomeException(
                    method.getBareMethodName() + " may have been applied: " + error.getMessage())
                : error);
      }
    }

    private boolean markFinished() {
      boolean wasPending = calls.remove(this);
      if (wasPending) {
        pendingCount.decrementAndGet();
      }
      return wasPending;
    }
  }
}
