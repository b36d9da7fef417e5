package dev.factd.core.admission;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Bounds the work of one kind that a node has accepted and not finished. Thread-safe. */
public final class Admission {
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

  public void release(long amount) {
    used.addAndGet(-amount);
  }
}
