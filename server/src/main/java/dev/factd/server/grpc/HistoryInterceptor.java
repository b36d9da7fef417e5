package dev.factd.server.grpc;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.Headers;
import dev.factd.protocol.HistoryPosition;
import dev.factd.protocol.StreamPositions;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a call unless the node satisfies its {@link HistoryRequirement}, and reports the position
 * of each response. A history only grows while its process runs, so one check covers a whole
 * stream. Thread-safe.
 */
final class HistoryInterceptor implements ServerInterceptor {
  private final NodeApi node;
  private final Supplier<TermHistory> history;
  private final Supplier<Executor> connectionLoop;

  /** {@code connectionLoop} supplies the I/O loop of the calling thread. */
  HistoryInterceptor(
      NodeApi node, Supplier<TermHistory> history, Supplier<Executor> connectionLoop) {
    this.node = node;
    this.history = history;
    this.connectionLoop = connectionLoop;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    HistoryRequirement requirement;
    try {
      requirement = HistoryRequirement.parseHeaders(headers::get);
    } catch (RequestException e) {
      call.close(Errors.toStatus(e), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    ServerCall<Q, R> reportingCall =
        headers.containsKey(Headers.POSITION) ? new PositionReporter<>(call) : call;
    if (requirement.isSatisfiedBy(history.get())) {
      return next.startCall(reportingCall, headers);
    }
    if (ClusterUidInterceptor.describesNode(call.getMethodDescriptor())) {
      // It must answer without a barrier. Its position may belong to another history.
      return next.startCall(call, headers);
    }
    SuspendedCall<Q, R> suspendedCall = new SuspendedCall<>(reportingCall);
    var _ =
        requirement
            .checkAfterBarrier(node, history)
            .whenCompleteAsync(
                (_, failure) -> suspendedCall.finishCheck(failure), connectionLoop.get());
    return next.startCall(suspendedCall, headers);
  }

  /** Reads the position after a response was computed, so that it covers the response. */
  private final class PositionReporter<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final boolean isStream;
    private HistoryPosition sentPosition = HistoryPosition.START;

    PositionReporter(ServerCall<Q, R> call) {
      super(call);
      isStream = !call.getMethodDescriptor().getType().serverSendsOneMessage();
    }

    @Override
    public void sendHeaders(Metadata headers) {
      sentPosition = history.get().getPosition();
      headers.put(Headers.POSITION, sentPosition.toString());
      super.sendHeaders(headers);
    }

    @Override
    public void sendMessage(R response) {
      HistoryPosition position = history.get().getPosition();
      if (isStream && position.isAfter(sentPosition) && StreamPositions.acceptsPosition(response)) {
        sentPosition = position;
        super.sendMessage(StreamPositions.withPosition(response, position));
      } else {
        super.sendMessage(response);
      }
    }
  }

  /** Reads no request until the check has passed. Runs on the connection's loop. */
  private static final class SuspendedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private boolean isResumed;
    private int requestedCount;

    SuspendedCall(ServerCall<Q, R> call) {
      super(call);
    }

    @Override
    public void request(int count) {
      if (isResumed) {
        super.request(count);
      } else {
        requestedCount += count;
      }
    }

    void finishCheck(@Nullable Throwable failure) {
      if (failure != null) {
        close(Errors.toStatus(failure), new Metadata());
        return;
      }
      isResumed = true;
      if (requestedCount > 0) {
        super.request(requestedCount);
      }
    }
  }
}
