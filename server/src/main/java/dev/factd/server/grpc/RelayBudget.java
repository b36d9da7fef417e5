package dev.factd.server.grpc;

import com.google.common.util.concurrent.AtomicLongMap;
import dev.factd.protocol.Limits;

/**
 * Bounds a node's relayed requests that are unanswered and have no flow control: gRPC buffers the
 * single request of a call for as long as its target does not read. A target gets half of what the
 * others leave, so one that is stalled blocks no relay to another. Relay loop only.
 */
final class RelayBudget {
  /** The limit of one target, and half of that of all targets. One request may exceed it. */
  static final long MAX_TARGET_BYTES = Limits.MAX_MESSAGE_BYTES;

  private final AtomicLongMap<Integer> byteCountsByTargetId = AtomicLongMap.create();

  boolean hasCapacity(int targetId) {
    return byteCountsByTargetId.get(targetId) + byteCountsByTargetId.sum() < 2 * MAX_TARGET_BYTES;
  }

  void addBytes(int targetId, long byteCount) {
    byteCountsByTargetId.addAndGet(targetId, byteCount);
  }

  void releaseBytes(int targetId, long byteCount) {
    byteCountsByTargetId.addAndGet(targetId, -byteCount);
    // A client may name any id.
    byteCountsByTargetId.removeIfZero(targetId);
  }
}
