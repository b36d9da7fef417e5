package dev.factd.protocol;

/**
 * The pacing rule of every stage and thread: a flush needs no delay while a token bucket has
 * credit, and otherwise follows the previous one by an interval. So an idle node adds no latency,
 * and a busy one forms batches. See journal/pacing.md. Any thread may call it: a race only changes
 * a delay. Not a public API.
 */
public final class Pacer {
  /** The flushes that a full bucket permits. A chain of dependents needs a few for each level. */
  static final int BURST_COUNT = 64;

  private final long refillNanos;

  /** The bucket has one token for each {@code refillNanos} since this time. */
  private volatile long emptyNanos;

  private volatile long flushedNanos;
  private volatile boolean hasFlushed;

  public Pacer(long refillNanos) {
    this.refillNanos = refillNanos;
  }

  /** Returns the time until the next flush, which is 0 or at most {@code intervalNanos}. */
  public long getDelayNanos(long intervalNanos, long nowNanos) {
    return getCreditNanos(nowNanos) >= refillNanos
        ? 0
        : Math.max(0, Math.min(flushedNanos + intervalNanos - nowNanos, intervalNanos));
  }

  /** Like {@link #getDelayNanos}, and records that flush. Calls before it is due share it. */
  public long reserveFlush(long intervalNanos, long nowNanos) {
    long delayNanos = flushedNanos - nowNanos;
    if (delayNanos <= 0 || !hasFlushed) {
      delayNanos = getDelayNanos(intervalNanos, nowNanos);
      recordFlush(nowNanos + delayNanos);
    }
    return delayNanos;
  }

  public void recordFlush(long nowNanos) {
    emptyNanos = nowNanos - Math.max(0, getCreditNanos(nowNanos) - refillNanos);
    flushedNanos = nowNanos;
    hasFlushed = true;
  }

  private long getCreditNanos(long nowNanos) {
    long maxNanos = BURST_COUNT * refillNanos;
    return hasFlushed ? Math.min(nowNanos - emptyNanos, maxNanos) : maxNanos;
  }
}
