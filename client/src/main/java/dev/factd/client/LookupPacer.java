package dev.factd.client;

import com.google.common.primitives.Longs;
import java.util.concurrent.TimeUnit;

/**
 * The congestion control of one client's lookup messages. A message costs both ends as much as many
 * keys do, so the interval between sends grows faster than the nodes' queueing delay. It has no
 * thread or clock. See journal/saturation.md.
 */
final class LookupPacer {
  /** A smaller queueing delay is jitter, and causes no interval. */
  static final long TOLERATED_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The sends without an interval after a hold that has collected no further lookup. */
  static final int UNPACED_SEND_COUNT = 16;

  /** The keys of a message with this many cost more than the message itself. */
  static final int TARGET_KEY_COUNT = 64;

  private static final int INTERVAL_PER_QUEUEING = 6;

  /** The interval is at most the lookups' timeout divided by this. */
  private static final int TIMEOUT_DIVISOR = 16;

  private long sentNanos;
  private long previousSentNanos;
  private int messageCount;
  private int keyCount;
  private long queueingNanos;
  private boolean isHolding;
  private long holdStartNanos;
  private int remainingUnpacedCount;

  LookupPacer(long nowNanos) {
    sentNanos = nowNanos;
  }

  /** Returns how long the unsent lookups must still wait, which may be negative. */
  long computeDelayNanos(long timeoutNanos, long nowNanos) {
    if (keyCount == 0 || remainingUnpacedCount > 0) {
      return 0;
    }
    double fillNanos =
        (double) (sentNanos - previousSentNanos) * TARGET_KEY_COUNT * messageCount / keyCount;
    long intervalNanos =
        Longs.min(
            INTERVAL_PER_QUEUEING * (queueingNanos - TOLERATED_QUEUEING_NANOS),
            (long) fillNanos,
            timeoutNanos / TIMEOUT_DIVISOR,
            MAX_INTERVAL_NANOS);
    long delayNanos = sentNanos + intervalNanos - nowNanos;
    if (delayNanos > 0 && !isHolding) {
      isHolding = true;
      holdStartNanos = nowNanos;
    }
    return delayNanos;
  }

  /**
   * Call before the messages of a send. Callers that wait for their answers submit nothing during a
   * hold, which then only delays them.
   *
   * @param submittedNanos when the newest lookup was submitted
   */
  void recordSend(long submittedNanos, long nowNanos) {
    long heldNanos = nowNanos - holdStartNanos;
    boolean wasUseless =
        isHolding
            && heldNanos > (nowNanos - sentNanos) / 2
            && submittedNanos - holdStartNanos < heldNanos / 8;
    remainingUnpacedCount =
        wasUseless ? UNPACED_SEND_COUNT : Math.max(0, remainingUnpacedCount - 1);
    isHolding = false;
    previousSentNanos = sentNanos;
    sentNanos = nowNanos;
    messageCount = 0;
    keyCount = 0;
    queueingNanos = 0;
  }

  void recordMessage(int messageKeyCount, long nodeQueueingNanos) {
    messageCount++;
    keyCount += messageKeyCount;
    queueingNanos += (nodeQueueingNanos - queueingNanos) / messageCount;
  }
}
