package dev.factd.server.grpc;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Limits;
import io.grpc.ServerCall;
import java.util.function.LongSupplier;

/**
 * Sizes the off-heap buffers of requests that no admission has seen yet: those that have arrived in
 * part, those that wait unread, and those that are relayed. Each kind gets a part of the free
 * memory, since a table that cannot allocate stops the node.
 *
 * @param headroomBytes returns the off-heap memory that is free now
 */
public record BufferLimits(LongSupplier headroomBytes) {
  private static final int HEADROOM_DIVISOR = 4;
  // Above the size of the largest write.
  private static final long MIN_BYTES = 9 << 20;
  private static final long MAX_BYTES = 1 << 30;
  private static final long LOW_HEADROOM_BYTES = 64 << 20;

  static boolean isWorkStream(ServerCall<?, ?> call) {
    return call.getMethodDescriptor()
        .getFullMethodName()
        .equals(FactdGrpc.getWorkMethod().getFullMethodName());
  }

  /**
   * Returns the limit of one kind of buffer for clients and workers together. It falls as the
   * buffers grow, so they take at most half of the memory that was free. Only this limit applies to
   * workers, since the end of a worker's stream repeats its runs.
   */
  long getMaxTotalBytes() {
    return Math.max(headroomBytes.getAsLong(), 2 * MIN_BYTES);
  }

  boolean isMemoryLow() {
    return headroomBytes.getAsLong() < LOW_HEADROOM_BYTES;
  }

  /** Returns the limit of the unread requests. */
  long getHardLimitBytes() {
    return Math.clamp(headroomBytes.getAsLong() / HEADROOM_DIVISOR, MIN_BYTES, MAX_BYTES);
  }

  /** Returns the limit of the incomplete messages of clients. */
  long getMaxUploadBytes() {
    return Math.min(getHardLimitBytes(), Limits.MAX_MESSAGE_BYTES);
  }

  /** Returns the limit of the relayed requests for all targets. */
  long getMaxRelayedBytes() {
    return Math.min(getHardLimitBytes(), 2 * RelayBudget.MAX_TARGET_BYTES);
  }
}
