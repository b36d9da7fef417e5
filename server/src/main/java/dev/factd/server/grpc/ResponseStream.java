package dev.factd.server.grpc;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.factd.core.api.EncodedResponse;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.server.security.AccessDeniedException;
import dev.factd.server.security.Authorizer;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Connects a bidirectional call to a {@link Session}. Any thread may call the sink; all else runs
 * on the connection's loop.
 *
 * <p>Responses have only repeated fields, so those that are queued together are merged into one
 * message. While the client does not read, no request is read either. The stream ends if the
 * responses to requests that were already read exceed {@link #MAX_UNSENT_BYTES}, or {@link
 * #MAX_MERGED_BYTES} while the node's {@link ResponseBudget} is exhausted.
 *
 * <p>The senders of a <em>paced</em> stream wait for {@link #hasCapacity}. Such a stream does not
 * end because of the node's budget, and its requests, which renew leases, are read until it is
 * congested.
 */
final class ResponseStream<Q, R extends Message> implements Session.Sink<R> {
  static final long MAX_UNSENT_BYTES = 128 << 20;
  static final int MAX_MERGED_BYTES = 1 << 20;

  /** Above the node's limit, this still lets many small responses share one flush. */
  private static final int MAX_PACED_BACKLOG_BYTES = 16 << 10;

  private static final long NO_TIMER = Long.MAX_VALUE;

  private final ServerCallStreamObserver<R> call;
  private final ScheduledExecutorService loop;
  private final ResponseBudget budget;
  private final Authorizer.Grant grant = AuthorizationInterceptor.GRANT.get();
  private final ToIntFunction<Q> countExpectedResults;
  private final ToIntFunction<R> countResults;
  private final Queue<R> submittedResponses = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final AtomicLong timerDueNanos = new AtomicLong(NO_TIMER);
  private final AtomicLong unsentByteCount = new AtomicLong();
  private final Runnable flushTask = this::flushResponses;
  private final Queue<R> unsentResponses = new ArrayDeque<>();
  private @Nullable Session<Q> session;

  private long outstandingResultCount;
  private long budgetedBytes;
  private boolean carriesChanges;
  private boolean isPaced;
  private boolean isReadPending;
  private boolean isHalfClosed;
  private boolean isClosed;

  /** Once a response has been dropped, so are all later ones, and the stream ends. */
  private volatile boolean isOverflowed;

  /** Whether gRPC would take a response at once. */
  private volatile boolean isWritable = true;

  /** After the client's last request, the call completes when all expected results are sent. */
  ResponseStream(
      StreamObserver<R> observer,
      ScheduledExecutorService loop,
      ResponseBudget budget,
      ToIntFunction<Q> countExpectedResults,
      ToIntFunction<R> countResults) {
    this.call = (ServerCallStreamObserver<R>) observer;
    this.loop = loop;
    this.budget = budget;
    this.countExpectedResults = countExpectedResults;
    this.countResults = countResults;
  }

  /** The call completes right after the client's last request. */
  ResponseStream(StreamObserver<R> observer, ScheduledExecutorService loop, ResponseBudget budget) {
    this(observer, loop, budget, _ -> 0, _ -> 0);
  }

  /** A revocation then ends the call with UNKNOWN while a request has no result. */
  ResponseStream<Q, R> markRequestsAsChanges() {
    carriesChanges = true;
    return this;
  }

  /** Call before {@link #open}. */
  ResponseStream<Q, R> markAsPaced() {
    isPaced = true;
    return this;
  }

  /** Opens the session, and returns the observer of the call's requests. */
  StreamObserver<Q> open(Function<Session.Sink<R>, Session<Q>> sessionFactory) {
    call.disableAutoRequest();
    call.setOnReadyThreshold(MAX_MERGED_BYTES);
    call.setOnReadyHandler(this::sendUnsentResponses);
    call.setOnCancelHandler(this::closeSession);
    // An interceptor closes the call after a malformed request.
    call.setOnCloseHandler(this::closeSession);

    Session<Q> openedSession = sessionFactory.apply(this);
    session = openedSession;
    readNextRequest();
    return new StreamObserver<>() {
      @Override
      public void onNext(Q request) {
        isReadPending = false;
        closeIfRevoked();
        if (!isClosed) {
          outstandingResultCount += countExpectedResults.applyAsInt(request);
          openedSession.receiveRequest(request);
          sendUnsentResponses();
        }
      }

      @Override
      public void onError(Throwable error) {
        closeSession();
      }

      @Override
      public void onCompleted() {
        isHalfClosed = true;
        // As a task, this follows a failure that the last request has caused.
        loop.execute(flushTask);
      }
    };
  }

  @Override
  public void sendResponse(R response) {
    submitResponse(response);
    if (isFlushScheduled.compareAndSet(false, true)) {
      loop.execute(flushTask);
    }
  }

  @Override
  public void sendDeferrableResponse(R response, long maxDelayNanos) {
    if (maxDelayNanos == 0) {
      sendResponse(response);
      return;
    }
    submitResponse(response);
    long dueNanos = System.nanoTime() + maxDelayNanos;
    // An earlier timer replaces a later one.
    if (timerDueNanos.getAndAccumulate(dueNanos, Math::min) > dueNanos) {
      var _ =
          loop.schedule(
              () -> {
                if (timerDueNanos.compareAndSet(dueNanos, NO_TIMER)) {
                  flushResponses();
                }
              },
              maxDelayNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void sendEncodedResponse(EncodedResponse<R> response, long maxDelayNanos) {
    sendDeferrableResponse(response.toOpaqueMessage(), maxDelayNanos);
  }

  private void submitResponse(R response) {
    long previousByteCount = unsentByteCount.getAndAdd(response.getSerializedSize());
    if (isPaced ? previousByteCount > MAX_UNSENT_BYTES : exceedsShare(previousByteCount, 1)) {
      isOverflowed = true;
    }
    if (!isOverflowed) {
      addIfPaced(budget.pacedBytes, response.getSerializedSize());
      addIfPaced(budget.unflushedBytes, response.getSerializedSize());
      submittedResponses.add(response);
    }
  }

  private void addIfPaced(AtomicLong counter, long byteCount) {
    if (isPaced) {
      counter.addAndGet(byteCount);
    }
  }

  /**
   * Above the node's limit, a stream takes only responses that will leave the heap at the next
   * flush. Clients that do not read therefore cannot block the other streams.
   */
  @Override
  public boolean hasCapacity() {
    long byteCount = unsentByteCount.get();
    return budget.pacedBytes.get() < ResponseBudget.MAX_PACED_BYTES
        ? byteCount < MAX_MERGED_BYTES
        : byteCount < MAX_PACED_BACKLOG_BYTES
            && isWritable
            && budget.unflushedBytes.get() < ResponseBudget.MAX_PACED_BYTES;
  }

  @Override
  public void fail(RequestException error) {
    loop.execute(() -> closeWithStatus(Errors.toStatus(error)));
  }

  /** Returns whether half of either limit is in use. Any thread may call this. */
  boolean isCongested() {
    return exceedsShare(unsentByteCount.get(), 2);
  }

  private boolean exceedsShare(long byteCount, int divisor) {
    return byteCount > MAX_UNSENT_BYTES / divisor
        || (byteCount > MAX_MERGED_BYTES
            && budget.getUsedBytes() > ResponseBudget.MAX_BYTES / divisor);
  }

  /** Rounds down to whole messages, so that a stream that keeps up writes no shared counter. */
  private void updateBudget() {
    long byteCount = isClosed ? 0 : unsentByteCount.get() / MAX_MERGED_BYTES * MAX_MERGED_BYTES;
    if (byteCount != budgetedBytes) {
      budget.addUsedBytes(byteCount - budgetedBytes);
      budgetedBytes = byteCount;
    }
  }

  private void flushResponses() {
    isFlushScheduled.set(false);
    for (R response; (response = submittedResponses.poll()) != null; ) {
      addIfPaced(budget.unflushedBytes, -response.getSerializedSize());
      if (isClosed) {
        addIfPaced(budget.pacedBytes, -response.getSerializedSize());
      } else {
        unsentResponses.add(response);
      }
    }
    sendUnsentResponses();
    if (isOverflowed) {
      closeWithStatus(
          Status.RESOURCE_EXHAUSTED.withDescription(
              String.format(
                  Locale.ROOT,
                  "unread responses exceed %d bytes on the stream, or %d bytes on the node",
                  MAX_UNSENT_BYTES,
                  ResponseBudget.MAX_BYTES)));
    }
  }

  private void closeIfRevoked() {
    try {
      grant.checkNotRevoked();
    } catch (AccessDeniedException e) {
      // To a client, a denial means that nothing has changed.
      closeWithStatus(
          carriesChanges && outstandingResultCount > 0
              ? Status.UNKNOWN.withDescription(e.getMessage())
              : AuthorizationInterceptor.toStatus(e));
    }
  }

  private void sendUnsentResponses() {
    closeIfRevoked(); // A worker or consumer receives data without sending a request.
    while (!unsentResponses.isEmpty() && call.isReady()) {
      isWritable = false;
      R response = mergeUnsentResponses();
      outstandingResultCount -= countResults.applyAsInt(response);
      call.onNext(response);
    }
    isWritable = call.isReady();
    updateBudget();
    boolean readsWhileSending = isPaced && !isHalfClosed && !isCongested();
    if (isClosed || (!unsentResponses.isEmpty() && !readsWhileSending)) {
      return;
    }
    if (!isHalfClosed) {
      readNextRequest();
    } else if (outstandingResultCount == 0) {
      closeSession();
      call.onCompleted();
    }
  }

  @SuppressWarnings("unchecked") // A message's builder builds messages of the same type.
  private R mergeUnsentResponses() {
    R first = unsentResponses.remove();
    int byteCount = first.getSerializedSize();
    Message.Builder merged = null;
    R opaque = first;
    while (!unsentResponses.isEmpty()
        && unsentResponses.element().getSerializedSize() <= MAX_MERGED_BYTES - byteCount
        && !wouldOvertake(unsentResponses.element(), opaque)) {
      R next = unsentResponses.remove();
      opaque = next.getUnknownFields().isEmpty() ? opaque : next;
      byteCount += next.getSerializedSize();
      merged = (merged == null ? first.toBuilder() : merged).mergeFrom(next);
    }
    unsentByteCount.addAndGet(-byteCount);
    addIfPaced(budget.pacedBytes, -byteCount);
    return merged == null ? first : (R) merged.build();
  }

  /** A message serializes the fields of an {@link EncodedResponse} after all others. */
  private boolean wouldOvertake(R next, R opaque) {
    UnknownFieldSet opaqueFields = opaque.getUnknownFields();
    if (!opaqueFields.isEmpty() && next.getUnknownFields().isEmpty()) {
      for (FieldDescriptor field : next.getDescriptorForType().getFields()) {
        if (opaqueFields.hasField(field.getNumber()) && next.getRepeatedFieldCount(field) > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private void readNextRequest() {
    if (!isReadPending) {
      isReadPending = true;
      call.request(1);
    }
  }

  private void closeWithStatus(Status status) {
    if (!isClosed) {
      closeSession();
      call.onError(status.asRuntimeException());
    }
  }

  private void closeSession() {
    isClosed = true;
    unsentResponses.forEach(
        response -> addIfPaced(budget.pacedBytes, -response.getSerializedSize()));
    unsentResponses.clear();
    updateBudget();
    if (session != null) {
      session.close();
      session = null;
    }
  }
}
