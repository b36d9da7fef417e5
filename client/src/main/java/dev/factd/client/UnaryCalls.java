package dev.factd.client;

import com.google.protobuf.Message;
import dev.factd.client.internal.Statuses;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.WriteRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Sends idempotent unary calls. Any thread may submit one. */
final class UnaryCalls {
  private static final int MAX_WINDOW_SIZE = 256;
  private static final Pipeline.Policy READ_POLICY =
      new Pipeline.Policy(1, MAX_WINDOW_SIZE, Duration.ofMillis(50), false);

  /** A bulk definition stalls a node briefly and is expensive to repeat, so it is hedged late. */
  private static final Pipeline.Policy CHANGE_POLICY =
      new Pipeline.Policy(1, MAX_WINDOW_SIZE, Duration.ofSeconds(1), true);

  /** Makes one attempt. The callback's response is null if the attempt failed. */
  private interface Sender {
    void send(
        UnaryCall call, Attempt<UnaryCall> attempt, BiConsumer<@Nullable Object, Status> callback);
  }

  private static final class UnaryCall extends Call<Object> {
    final Sender sender;

    UnaryCall(boolean isSheddable, Sender sender) {
      super(isSheddable);
      this.sender = sender;
    }
  }

  private static final class UnaryPipeline extends Pipeline<Object, UnaryCall> {
    UnaryPipeline(Context context, Policy policy) {
      super(context, policy);
    }

    @SuppressWarnings("unchecked") // The sender supplies only responses of type R.
    <R> CompletableFuture<R> submitCall(Message request, UnaryCall call, long timeoutNanos) {
      FactdException error =
          Failures.validateSize("request", request.getSerializedSize(), MAX_UNARY_REQUEST_BYTES);
      // BulkCalls has checked the texts of definitions.
      if (error == null && !(request instanceof DefineRequest)) {
        error = Failures.validateTexts(request);
      }
      if (error != null) {
        call.releaseLocks();
        return CompletableFuture.failedFuture(error);
      }
      pendingCalls.addCall(call, UnaryCall.class, timeoutNanos);
      return (CompletableFuture<R>) call;
    }

    @Override
    void sendAttempt(Attempt<UnaryCall> attempt, List<UnaryCall> calls) {
      UnaryCall call = calls.get(0);
      call.sender.send(
          call,
          attempt,
          (response, status) -> {
            if (response != null) {
              handleAnswer(attempt, 0, response, System.nanoTime());
            } else {
              handleFailure(attempt, 0, FactdException.fromStatus(status), System.nanoTime());
            }
          });
    }
  }

  /** Leaves room for a base revision or request id. */
  private static final int MAX_UNARY_REQUEST_BYTES = Limits.MAX_MESSAGE_BYTES - 16;

  private final UnaryPipeline reads;
  private final UnaryPipeline changes;
  private final AbandonedWrites abandonedWrites;

  UnaryCalls(Pipeline.Context context, AbandonedWrites abandonedWrites) {
    this.abandonedWrites = abandonedWrites;
    reads = new UnaryPipeline(context, READ_POLICY);
    changes = new UnaryPipeline(context, CHANGE_POLICY);
  }

  /** Call it once, on the I/O thread. */
  void start() {
    reads.start();
    changes.start();
  }

  <Q extends Message, R> CompletableFuture<R> submitRead(
      MethodDescriptor<Q, R> method, Q request, long timeoutNanos) {
    return submitRead(method, request, UnaryOperator.identity(), timeoutNanos);
  }

  /** {@code requestUpdater} derives the request of each attempt from {@code request}. */
  <Q extends Message, R> CompletableFuture<R> submitRead(
      MethodDescriptor<Q, R> method,
      Q request,
      UnaryOperator<Q> requestUpdater,
      long timeoutNanos) {
    Sender sender =
        (call, attempt, callback) ->
            sendRequest(attempt, method, requestUpdater.apply(request), callback::accept);
    return reads.submitCall(request, new UnaryCall(true, sender), timeoutNanos);
  }

  <Q extends Message, R> CompletableFuture<R> submitChange(
      MethodDescriptor<Q, R> method, Q request, long timeoutNanos) {
    Sender sender =
        (call, attempt, callback) -> sendChange(call, attempt, method, request, callback);
    return changes.submitCall(request, new UnaryCall(true, sender), timeoutNanos);
  }

  /**
   * Sends a change that no abandoned attempt can repeat over a later one. {@code requestFactory}
   * adds a base revision or request id to {@code request}, from the response to {@code baseMethod}.
   * That method is called again only if the base has expired, and no attempt may have applied.
   */
  <P, B, Q extends Message, R> CompletableFuture<R> submitOrderedChange(
      MethodDescriptor<P, B> baseMethod,
      P baseRequest,
      MethodDescriptor<Q, R> method,
      Q request,
      Function<B, Q> requestFactory,
      KeyLocks.LockSet locks,
      boolean isSheddable,
      long timeoutNanos) {
    AtomicReference<@Nullable Q> orderedRequest = new AtomicReference<>();
    Sender sender =
        (call, attempt, callback) -> {
          Q currentRequest = orderedRequest.get();
          if (currentRequest != null) {
            sendChange(
                call,
                attempt,
                method,
                currentRequest,
                (response, status) -> {
                  if (status.getCode() == Status.Code.ABORTED) {
                    call.recordChangeRefused();
                    if (call.mayBeApplied()) {
                      // With a new base, the change could apply a second time, over a later one.
                      changes.pendingCalls.failCall(
                          attempt.batch, call, FactdException.fromStatus(status));
                    } else {
                      orderedRequest.compareAndSet(currentRequest, null);
                    }
                  }
                  callback.accept(response, status);
                });
            return;
          }
          if (cancelAbandonedWrites(getDefinitions(request), call, attempt, callback)) {
            return;
          }
          sendRequest(
              attempt,
              baseMethod,
              baseRequest,
              (base, status) -> {
                if (base == null) {
                  callback.accept(null, status);
                } else if (!attempt.node.isConnected()) {
                  callback.accept(
                      null, Status.UNAVAILABLE.withDescription("the connection was lost"));
                } else {
                  orderedRequest.compareAndSet(null, requestFactory.apply(base));
                  call.sender.send(call, attempt, callback);
                }
              });
        };
    UnaryCall call = new UnaryCall(isSheddable, sender);
    call.locks = locks;
    return changes.submitCall(request, call, timeoutNanos);
  }

  private static List<Definition> getDefinitions(Message request) {
    if (request instanceof DefineRequest define) {
      return define.getDefinitionsList();
    }
    return request instanceof LookupRequest lookup ? lookup.getDefinitionsList() : List.of();
  }

  /** Returns false if there are none. Otherwise it continues {@code attempt} afterwards. */
  private boolean cancelAbandonedWrites(
      List<Definition> definitions,
      UnaryCall call,
      Attempt<UnaryCall> attempt,
      BiConsumer<@Nullable Object, Status> callback) {
    List<WriteRequest> cancellations = abandonedWrites.listCancellations(definitions);
    List<Status> statuses = new ArrayList<>();
    for (WriteRequest cancellation : cancellations) {
      sendRequest(
          attempt,
          FactdGrpc.getWriteMethod(),
          cancellation,
          (response, status) -> {
            if (response != null) {
              abandonedWrites.confirmCancellation(cancellation);
            }
            statuses.add(response != null ? Status.OK : status);
            if (statuses.size() < cancellations.size() || call.isFinished()) {
              return;
            }
            if (!attempt.node.isConnected()) {
              statuses.add(Status.UNAVAILABLE.withDescription("the connection was lost"));
            }
            statuses.stream()
                .filter(other -> !other.isOk())
                .findFirst()
                .ifPresentOrElse(
                    failure -> callback.accept(null, failure),
                    () -> call.sender.send(call, attempt, callback));
          });
    }
    return !cancellations.isEmpty();
  }

  private static <Q, R> void sendRequest(
      Attempt<?> attempt,
      MethodDescriptor<Q, R> method,
      Q request,
      BiConsumer<@Nullable R, Status> callback) {
    attempt.node.callOnce(
        method, request, attempt.batch.getRemainingNanos(System.nanoTime()), callback);
  }

  private static <Q, R> void sendChange(
      UnaryCall call,
      Attempt<?> attempt,
      MethodDescriptor<Q, R> method,
      Q request,
      BiConsumer<@Nullable Object, Status> callback) {
    if (!call.recordChangeSent()) {
      return;
    }
    sendRequest(
        attempt,
        method,
        request,
        (response, status) -> {
          // UNAVAILABLE is no refusal: a connection that breaks after the change also gives it.
          if (Statuses.isPermanent(status) || status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
            call.recordChangeRefused();
          }
          callback.accept(response, status);
        });
  }
}
