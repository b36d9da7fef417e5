package dev.factd.server.grpc;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Counts responses that a node holds for its clients. Thread-safe. */
public final class ResponseBudget {
  static final long MAX_BYTES = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 4);

  /** A response of this size costs about as much as its call, and is never refused. */
  private static final int MAX_EXEMPT_BYTES = 16 << 10;

  /** The limit of {@link #pacedBytes}, and of {@link #unflushedBytes}. */
  static final long MAX_PACED_BYTES = MAX_BYTES / 4;

  private final AtomicLong usedBytes = new AtomicLong();

  /** The exact size of the responses that paced streams have not yet passed to gRPC. */
  final AtomicLong pacedBytes = new AtomicLong();

  /** The part of {@link #pacedBytes} that waits for a connection's loop, and not for a client. */
  final AtomicLong unflushedBytes = new AtomicLong();

  /** The bytes of one response. Thread-safe. */
  public final class Reservation {
    private long byteCount;
    private boolean isReleased;

    private Reservation() {}

    /**
     * Throws OVERLOADED past half of {@link #MAX_BYTES}, or INVALID_ARGUMENT if this response alone
     * exceeds that, since no retry could succeed.
     */
    public synchronized void addBytes(long addedBytes) {
      if (isReleased) {
        return;
      }
      byteCount += addedBytes;
      if (usedBytes.addAndGet(addedBytes) > MAX_BYTES / 2 && byteCount > MAX_EXEMPT_BYTES) {
        boolean isTooLarge = byteCount > MAX_BYTES / 2;
        release();
        throw isTooLarge
            ? new RequestException(
                ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                "the response exceeds the node's limit of "
                    + MAX_BYTES / 2
                    + " bytes; request fewer keys")
            : new RequestException(
                ErrorCode.ERROR_CODE_OVERLOADED,
                "unread responses exceed " + MAX_BYTES / 2 + " bytes on the node");
      }
    }

    /** Later calls of either method have no effect. */
    public synchronized void release() {
      usedBytes.addAndGet(-byteCount);
      byteCount = 0;
      isReleased = true;
    }
  }

  public Reservation createReservation() {
    return new Reservation();
  }

  void addUsedBytes(long delta) {
    usedBytes.addAndGet(delta);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
