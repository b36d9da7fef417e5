package dev.factd.server.grpc;

import dev.factd.protocol.WorkRequest;
import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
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
 * Ends a call with a large incomplete message while too many messages have arrived in part. HTTP/2
 * interleaves the calls of a connection, and gRPC buffers each message off-heap until it is
 * complete. Thread-safe.
 */
final class UploadLimiter extends ServerStreamTracer.Factory implements ServerInterceptor {
  /** A message up to this size is neither counted nor refused. */
  static final int MAX_EXEMPT_BYTES = 64 << 10;

  /** The last request of a worker's stream that a node has ended for lack of memory. */
  static final WorkRequest INTERRUPTION = WorkRequest.newBuilder().setIsInterrupted(true).build();

  private static final Context.Key<Upload> UPLOAD = Context.key("upload");

  private final BufferLimits limits;
  private final AtomicLong clientBytes = new AtomicLong();
  private final AtomicLong workerBytes = new AtomicLong();

  UploadLimiter(BufferLimits limits) {
    this.limits = limits;
  }

  /** Ignores its handler after a refusal, which the connection's thread makes at any time. */
  private static final class RefusableCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private boolean isClosed;
    private volatile boolean isRefused;

    RefusableCall(ServerCall<Q, R> call) {
      super(call);
    }

    synchronized void refuse(Status status) {
      close(status, new Metadata());
      isRefused = true;
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!isRefused) {
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(R response) {
      if (!isRefused) {
        super.sendMessage(response);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (!isClosed) {
        isClosed = true;
        super.close(status, trailers);
      }
    }
  }

  private final class Upload extends ServerStreamTracer {
    // Null once the call has ended or was refused.
    private @Nullable RefusableCall<?, ?> call;
    // The bytes of the incomplete message, and those of them that are counted.
    private long byteCount;
    private long countedBytes;
    private boolean isWorker;
    private volatile boolean isResetByNode;
    // Null once the call has ended.
    private @Nullable List<Runnable> completionActions;

    synchronized void startCounting(RefusableCall<?, ?> countedCall) {
      call = countedCall;
      isWorker = BufferLimits.isWorkStream(countedCall);
    }

    private AtomicLong getUsedBytes() {
      return isWorker ? workerBytes : clientBytes;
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
      byteCount += addedBytes;
      RefusableCall<?, ?> counted = call;
      if (counted == null || byteCount <= MAX_EXEMPT_BYTES) {
        return;
      }
      long usedBytes = getUsedBytes().addAndGet(byteCount - countedBytes);
      // Half of the workers' limit is left to the messages that are under way, so that some finish.
      long limitBytes =
          isWorker
              ? limits.getMaxTotalBytes() / (countedBytes == 0 ? 2 : 1)
              : limits.getMaxUploadBytes();
      countedBytes = byteCount;
      long totalBytes = isWorker ? usedBytes + clientBytes.get() : usedBytes;
      // A message above the limit succeeds while it is almost the only one.
      if (totalBytes > limitBytes && usedBytes - byteCount > limitBytes / 4) {
        stopCounting();
        counted.refuse(
            Status.RESOURCE_EXHAUSTED.withDescription(
                "the node is receiving over " + limitBytes + " bytes of incomplete requests"));
      }
    }

    @Override
    public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
      releaseBytes();
    }

    @Override
    public void streamClosed(Status status) {
      isResetByNode = WindowLimiter.hasCaused(status);
      stopCounting();
      completeUpload();
    }

    private synchronized void stopCounting() {
      releaseBytes();
      call = null;
    }

    private synchronized void releaseBytes() {
      if (countedBytes > 0) {
        getUsedBytes().addAndGet(-countedBytes);
      }
      byteCount = 0;
      countedBytes = 0;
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
    RefusableCall<Q, R> refusable = new RefusableCall<>(call);
    upload.startCounting(refusable);
    boolean isUnary = call.getMethodDescriptor().getType() == MethodDescriptor.MethodType.UNARY;
    return new SimpleForwardingServerCallListener<>(next.startCall(refusable, headers)) {
      // The last part of a refused message may have arrived together with the excess.
      @Override
      public void onMessage(Q message) {
        if (!refusable.isRefused) {
          super.onMessage(message);
        }
        if (!isUnary) {
          upload.runActions();
        }
      }

      @Override
      public void onHalfClose() {
        if (!refusable.isRefused) {
          super.onHalfClose();
        }
        upload.completeUpload();
      }

      @Override
      @SuppressWarnings("unchecked") // Q is WorkRequest on a worker's stream.
      public void onCancel() {
        if ((refusable.isRefused || upload.isResetByNode) && BufferLimits.isWorkStream(call)) {
          super.onMessage((Q) INTERRUPTION);
        }
        super.onCancel();
      }

      // The handler has not ended a refused call, so it frees its resources as after a
      // cancellation.
      @Override
      public void onComplete() {
        if (refusable.isRefused) {
          onCancel();
        } else {
          super.onComplete();
        }
      }
    };
  }
}
