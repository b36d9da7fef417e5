package dev.factd.core.admission;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * Bounds a queue by the delay of its oldest item, after CoDel. A burst may exceed the target delay
 * for {@link #BURST_NANOS}. A queue that exceeds it for longer is overloaded, and then refuses new
 * items whenever it is above the target, until it has refused none for that long. Not thread-safe.
 */
public final class DelayLimit {
  static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RequestException refusal;
  private final long minQueueSize;
  private boolean isAboveTarget;
  private long aboveTargetSinceNanos;
  private boolean hasRefused;
  private long refusalNanos;

  /**
   * @param subject the queued items, for the error message
   * @param minQueueSize a shorter queue refuses nothing: a pause or an election caused its delay
   */
  public DelayLimit(String subject, long minQueueSize) {
    this.minQueueSize = minQueueSize;
    refusal =
        new RequestException(
            ErrorCode.ERROR_CODE_OVERLOADED,
            String.format(
                Locale.ROOT,
                "%s are queued for more than %d ms",
                subject,
                TimeUnit.NANOSECONDS.toMillis(TARGET_NANOS)));
  }

  /** Throws OVERLOADED if the queue must refuse a new item. */
  public void checkQueue(long queueSize, long oldestArrivalNanos, long now) {
    if (queueSize < minQueueSize || now - oldestArrivalNanos <= TARGET_NANOS) {
      isAboveTarget = false;
      return;
    }
    if (!isAboveTarget) {
      isAboveTarget = true;
      aboveTargetSinceNanos = oldestArrivalNanos + TARGET_NANOS;
    }
    if (now - aboveTargetSinceNanos > BURST_NANOS
        || (hasRefused && now - refusalNanos < BURST_NANOS)) {
      hasRefused = true;
      refusalNanos = now;
      throw refusal;
    }
  }
}
