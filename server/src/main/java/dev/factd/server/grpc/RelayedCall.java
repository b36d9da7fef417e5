package dev.factd.server.grpc;

import com.google.common.base.Throwables;
import com.google.protobuf.MessageLite;
import dev.factd.protocol.Headers;
import dev.factd.protocol.WorkRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies the messages of one call between the client and the target node. It reads a message from
 * one side only when the other can take it, so flow control works from end to end. The relay loop
 * owns the state.
 */
final class RelayedCall<Q, R> extends ServerCall.Listener<Q> {
  private final ServerCall<Q, R> inbound;
  private final int targetId;
  private final Executor loop;
  private final IntPredicate isLinkCut;
  private final RelayBudget budget;

  private final CallOptions options =
      CallOptions.DEFAULT.withDeadline(Context.current().getDeadline());
  private @Nullable Channel channel;
  private @Nullable ClientCall<Q, R> outbound;
  private boolean needsRequest = true;
  private boolean needsResponse = true;
  private boolean needsHalfClose;
  private boolean isHalfClosed;
  private boolean isClosed;
  private boolean isInterrupted;
  private int countedBytes;

  /** Call it in the context of {@code inbound}, which has the deadline. */
  RelayedCall(
      ServerCall<Q, R> inbound,
      int targetId,
      Executor loop,
      IntPredicate isLinkCut,
      RelayBudget budget) {
    this.inbound = inbound;
    this.targetId = targetId;
    this.loop = loop;
    this.isLinkCut = isLinkCut;
    this.budget = budget;
  }

  void start(Channel channel, Metadata headers) {
    runStep(
        () -> {
          this.channel = channel;
          outbound = channel.newCall(inbound.getMethodDescriptor(), options);
          outbound.start(new ResponseListener(), headers);
        });
  }

  /** Ends both sides of the call. */
  void close(Status status) {
    close(status, new Metadata());
  }

  private void close(Status status, Metadata trailers) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (outbound != null) {
      if (!isInterrupted) {
        outbound.cancel("the relayed call has ended", null);
      }
      // Once the connection is lost, gRPC releases unread responses only by delivering them.
      outbound.request(Integer.MAX_VALUE);
    }
    if (!isInterrupted) {
      releaseBytes(status);
    }
    Throwable cause = status.getCause();
    String description =
        ("relayed to node " + targetId + ": " + status.getDescription())
            + (cause == null ? "" : " (" + Throwables.getRootCause(cause).getMessage() + ")");
    inbound.close(status.isOk() ? status : status.withDescription(description), trailers);
  }

  /**
   * Ends a call for lack of memory. A cancellation would look like a worker's crash to the target,
   * so a worker's stream is half-closed instead. Its bytes count until the target has ended it.
   */
  @SuppressWarnings("unchecked") // Q is WorkRequest on a worker's stream.
  private void interruptCall(String description) {
    if (outbound != null && !isHalfClosed && BufferLimits.isWorkStream(inbound)) {
      isInterrupted = true;
      outbound.sendMessage((Q) UploadLimiter.INTERRUPTION);
      outbound.halfClose();
    }
    close(Status.RESOURCE_EXHAUSTED.withDescription(description));
  }

  /**
   * The transport keeps an abandoned request until it has written the stream's reset, which a
   * blocked socket delays. A later call on the channel ends only after that, or with the
   * connection.
   */
  private void releaseBytes(Status status) {
    boolean isAbandoned =
        status.getCode() == Status.Code.CANCELLED
            || status.getCode() == Status.Code.DEADLINE_EXCEEDED;
    if (isAbandoned && channel != null && countedBytes > RelayBudget.MAX_EXEMPT_UNARY_BYTES) {
      HealthGrpc.newFutureStub(channel)
          .check(HealthCheckRequest.getDefaultInstance())
          .addListener(() -> budget.releaseBytes(targetId, countedBytes), loop);
    } else {
      budget.releaseBytes(targetId, countedBytes);
    }
  }

  private static Metadata selectRelayedHeaders(Metadata targetHeaders) {
    Metadata headers = new Metadata();
    headers.merge(targetHeaders, Set.of(Headers.RECOVERY_EPOCH, Headers.POSITION));
    return headers;
  }

  @Override
  public void onMessage(Q request) {
    if (request instanceof RequestDecoder.Refusal refusal) {
      queueStep(() -> close(refusal.status()));
      return;
    }
    if (request instanceof WorkRequest work && work.getIsInterrupted()) {
      queueStep(() -> interruptCall("the relay lacks the memory for this stream's requests"));
      return;
    }
    // It counts from here on, since it takes heap while it waits for the relay loop.
    int byteCount = ((MessageLite) request).getSerializedSize();
    if (budget.tryAddBytes(targetId, byteCount, budget.getMaxExemptBytes(inbound))) {
      loop.execute(() -> relayRequest(request, byteCount));
    } else {
      queueStep(
          () ->
              interruptCall(
                  "the unanswered relayed requests for that node exceed its share of at most "
                      + RelayBudget.MAX_TARGET_BYTES
                      + " bytes"));
    }
  }

  private void relayRequest(Q request, int byteCount) {
    if (isClosed) {
      budget.releaseBytes(targetId, byteCount);
      return;
    }
    countedBytes += byteCount;
    runStep(
        () -> {
          Objects.requireNonNull(outbound).sendMessage(request);
          needsRequest = true;
        });
  }

  private boolean isStream() {
    return !inbound.getMethodDescriptor().getType().clientSendsOneMessage();
  }

  @Override
  public void onHalfClose() {
    queueStep(() -> needsHalfClose = true);
  }

  @Override
  public void onCancel() {
    queueStep(() -> close(Status.CANCELLED));
  }

  @Override
  public void onReady() {
    queueStep(() -> {});
  }

  private void queueStep(Runnable step) {
    loop.execute(() -> runStep(step));
  }

  /** Runs {@code step} unless the call has ended, then asks for the messages that can be copied. */
  private void runStep(Runnable step) {
    if (isLinkCut.test(targetId)) {
      close(Status.UNAVAILABLE.withDescription("an injected fault has cut the link"));
    }
    if (!isClosed) {
      step.run();
    }
    if (isClosed || outbound == null) {
      return;
    }
    if (needsHalfClose) {
      needsHalfClose = false;
      isHalfClosed = true;
      outbound.halfClose();
    }
    // gRPC never signals readiness for a call with a single request.
    if (needsRequest && (outbound.isReady() || !isStream())) {
      if (isStream()) {
        budget.releaseBytes(targetId, countedBytes);
        countedBytes = 0;
      }
      needsRequest = false;
      inbound.request(1);
    }
    if (needsResponse
        && (inbound.isReady() || inbound.getMethodDescriptor().getType().serverSendsOneMessage())) {
      needsResponse = false;
      outbound.request(1);
    }
  }

  private final class ResponseListener extends ClientCall.Listener<R> {
    @Override
    public void onHeaders(Metadata headers) {
      runStep(() -> inbound.sendHeaders(selectRelayedHeaders(headers)));
    }

    @Override
    public void onMessage(R response) {
      runStep(
          () -> {
            inbound.sendMessage(response);
            needsResponse = true;
          });
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (isInterrupted) {
        budget.releaseBytes(targetId, countedBytes);
      }
      close(status, selectRelayedHeaders(trailers));
    }

    @Override
    public void onReady() {
      runStep(() -> {});
    }
  }
}
