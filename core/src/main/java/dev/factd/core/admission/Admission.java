package dev.factd.core.admission;

import com.google.protobuf.Message;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Bounds the work of one kind that a node has accepted and not finished. Thread-safe. */
public final class Admission {
  // Counted for each request beside its decoded size.
  private static final long REQUEST_OVERHEAD_BYTES = 1024;

  private final String unit;
  private final LongSupplier limit;
  private final AtomicLong used = new AtomicLong();

  public Admission(String unit, long limit) {
    this(unit, () -> limit);
  }

  public Admission(String unit, LongSupplier limit) {
    this.unit = unit;
    this.limit = limit;
  }

  /** Throws OVERLOADED at the limit. */
  public void acquire(long amount) {
    long maxAmount = limit.getAsLong();
    if (used.addAndGet(amount) > maxAmount) {
      release(amount);
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the node has " + maxAmount + " " + unit + " in progress");
    }
  }

  /** Throws OVERLOADED within the last quarter of the limit, which is left to other clients. */
  public void checkReserve() {
    long maxAmount = limit.getAsLong() / 4 * 3;
    if (used.get() > maxAmount) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the client has a backlog, and the node has " + maxAmount + " " + unit + " in progress");
    }
  }

  /** Acquires the bytes that a request takes, and returns their number. */
  public long acquireRequest(Message request) {
    long byteCount = DecodedSizes.estimateBytes(request) + REQUEST_OVERHEAD_BYTES;
    acquire(byteCount);
    return byteCount;
  }

  public void release(long amount) {
    used.addAndGet(-amount);
  }
}
