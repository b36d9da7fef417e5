package dev.factd.core.admission;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the work of one kind that a node has accepted and not finished. Thread-safe. */
public final class Admission {
  private final String unit;
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  public Admission(String unit, long limit) {
    this.unit = unit;
    this.limit = limit;
  }

  /** Throws OVERLOADED at the limit. */
  public void acquire(long amount) {
    if (used.addAndGet(amount) > limit) {
      release(amount);
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED, "the node has " + limit + " " + unit + " in progress");
    }
  }

  public void release(long amount) {
    used.addAndGet(-amount);
  }
}
