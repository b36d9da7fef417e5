package dev.factd.client;

import java.util.concurrent.TimeUnit;

/**
 * Tells a lasting overload from a burst, by the delay of the queue of unsent calls. Not
 * thread-safe.
 *
 * <p>Only a caller that does not wait for answers can make that delay grow without bound. So an
 * overload starts at a long delay, and from then on the queue is kept short. Time in which the
 * cluster answers nothing does not count: calls wait for the end of an outage.
 */
final class OverloadDetector {
  /** The delay that starts an overload, and the time without a standing queue that ends it. */
  static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private volatile long answerNanos;
  private long dequeueNanos;
  private long overloadEndNanos;

  /** How long the queue has been moving with a delay above the target. */
  private long congestedNanos;

  OverloadDetector(long nowNanos) {
    answerNanos = nowNanos - SendWindow.STALL_NANOS;
    dequeueNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  /** Unlike the other methods, it needs no lock. */
  void recordAnswer(long nowNanos) {
    if (answerNanos != nowNanos) {
      answerNanos = nowNanos;
    }
  }

  /** The queue also moves during an outage, whenever the send window reopens. */
  private boolean isClusterAnswering(long nowNanos) {
    return nowNanos - answerNanos < SendWindow.STALL_NANOS;
  }

  void recordDequeue(long delayNanos, long nowNanos) {
    long gapNanos = nowNanos - dequeueNanos;
    dequeueNanos = nowNanos;
    if (delayNanos <= TARGET_DELAY_NANOS) {
      congestedNanos = 0;
      return;
    }
    congestedNanos +=
        gapNanos < SendWindow.STALL_NANOS && isClusterAnswering(nowNanos) ? gapNanos : 0;
    if (Math.min(delayNanos, congestedNanos) > MAX_BURST_NANOS) {
      overloadEndNanos = nowNanos + MAX_BURST_NANOS;
    }
  }

  /** The limit of unfinished calls has refused one, so the delay cannot grow any further. */
  void recordFullQueue(long nowNanos) {
    if (congestedNanos > MAX_BURST_NANOS) {
      overloadEndNanos = nowNanos + MAX_BURST_NANOS;
    }
  }

  /** Returns whether to refuse a new call while the oldest unsent one has {@code delayNanos}. */
  boolean shedCall(long delayNanos, long nowNanos) {
    boolean isExcess =
        nowNanos - overloadEndNanos < 0
            && delayNanos > TARGET_DELAY_NANOS
            && isClusterAnswering(nowNanos);
    if (isExcess) {
      overloadEndNanos = nowNanos + MAX_BURST_NANOS;
    }
    return isExcess;
  }
}
