package dev.factd.server.grpc;

import dev.factd.protocol.Limits;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Refuses large unary calls while too many requests have arrived in part. HTTP/2 interleaves the
 * calls of a connection, and gRPC buffers each request off-heap until it is complete. Thread-safe.
 */
final class UploadLimiter extends ServerStreamTracer.Factory implements ServerInterceptor {
  static final long MAX_BYTES = Limits.MAX_MESSAGE_BYTES;

  private static final int MAX_EXEMPT_BYTES = 64 << 10;
  private static final Context.Key<Upload> UPLOAD = Context.key("upload");

  private final AtomicLong usedBytes = new AtomicLong();

  private final class Upload extends ServerStreamTracer {
    // Set only for a unary call, until its request is complete or refused.
    private @Nullable ServerCall<?, ?> call;
    private long byteCount;
    private volatile boolean isRefused;
    // Null for a call that has ended, or that this node only relays.
    private @Nullable List<Runnable> completionActions;

    synchronized void startCounting(ServerCall<?, ?> unaryCall) {
      call = unaryCall;
    }

    synchronized void deferActions() {
      completionActions = new ArrayList<>();
    }

    synchronized void runAfterCompletion(Runnable action) {
      if (completionActions == null) {
        action.run();
      } else {
        completionActions.add(action);
      }
    }

    synchronized void runActions() {
      if (completionActions != null && !completionActions.isEmpty()) {
        completionActions.forEach(Runnable::run);
        completionActions.clear();
      }
    }

    synchronized void completeUpload() {
      runActions();
      completionActions = null;
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(UPLOAD, this);
    }

    @Override
    public synchronized void inboundWireSize(long addedBytes) {
      ServerCall<?, ?> counted = call;
      if (counted == null) {
        return;
      }
      byteCount += addedBytes;
      if (usedBytes.addAndGet(addedBytes) > MAX_BYTES && byteCount > MAX_EXEMPT_BYTES) {
        isRefused = true;
        stopCounting();
        counted.close(
            Status.RESOURCE_EXHAUSTED.withDescription(
                "the node is receiving over " + MAX_BYTES + " bytes of incomplete requests"),
            new Metadata());
      }
    }

    @Override
    public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
      stopCounting();
    }

    @Override
    public void streamClosed(Status status) {
      stopCounting();
      completeUpload();
    }

    private synchronized void stopCounting() {
      usedBytes.addAndGet(-byteCount);
      byteCount = 0;
      call = null;
    }
  }

  /**
   * Runs {@code action} once the service has handled the request of the current call. gRPC holds
   * that of a unary call until the client half-closes it.
   */
  static void runAfterUpload(Runnable action) {
    Objects.requireNonNull(UPLOAD.get()).runAfterCompletion(action);
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new Upload();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Upload upload = Objects.requireNonNull(UPLOAD.get());
    upload.deferActions();
    if (call.getMethodDescriptor().getType() != MethodDescriptor.MethodType.UNARY) {
      return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
        @Override
        public void onMessage(Q message) {
          super.onMessage(message);
          upload.runActions();
        }
      };
    }
    upload.startCounting(call);
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      // The last part of a refused request may have arrived together with the excess.
      @Override
      public void onMessage(Q message) {
        if (!upload.isRefused) {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!upload.isRefused) {
          super.onHalfClose();
        }
        upload.completeUpload();
      }
    };
  }
}
