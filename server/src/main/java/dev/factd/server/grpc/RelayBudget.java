package dev.factd.server.grpc;

import com.google.common.util.concurrent.AtomicLongMap;
import dev.factd.protocol.Limits;
import io.grpc.ServerCall;

/**
 * Bounds a node's relayed requests: the single request of a call until it is answered, and a
 * stream's message until it is sent. gRPC buffers them for as long as their target does not read. A
 * target gets half of what the others leave, so one that is stalled blocks no relay to another.
 * Thread-safe.
 */
final class RelayBudget {
  /**
   * The highest limit of one target, and half of that of all targets. One request may exceed it.
   */
  static final long MAX_TARGET_BYTES = Limits.MAX_MESSAGE_BYTES;

  /** A status request must not fail because of other clients' large requests. */
  static final int MAX_EXEMPT_UNARY_BYTES = 1 << 10;

  private final BufferLimits limits;
  private final AtomicLongMap<Integer> byteCountsByTargetId = AtomicLongMap.create();

  RelayBudget(BufferLimits limits) {
    this.limits = limits;
  }

  /** Returns the size up to which a message of {@code call} is never refused. */
  int getMaxExemptBytes(ServerCall<?, ?> call) {
    if (call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      return MAX_EXEMPT_UNARY_BYTES;
    }
    return BufferLimits.isWorkStream(call) && byteCountsByTargetId.sum() < limits.getMaxTotalBytes()
        ? Integer.MAX_VALUE
        : UploadLimiter.MAX_EXEMPT_BYTES;
  }

  /** A request of up to {@code maxExemptBytes} is always added. */
  synchronized boolean tryAddBytes(int targetId, long byteCount, int maxExemptBytes) {
    if (byteCount > maxExemptBytes
        && byteCountsByTargetId.get(targetId) + byteCountsByTargetId.sum()
            >= limits.getMaxRelayedBytes()) {
      return false;
    }
    byteCountsByTargetId.addAndGet(targetId, byteCount);
    return true;
  }

  void releaseBytes(int targetId, long byteCount) {
    byteCountsByTargetId.addAndGet(targetId, -byteCount);
    // A client may name any id.
    byteCountsByTargetId.removeIfZero(targetId);
  }
}
