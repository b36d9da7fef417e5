package dev.factd.client;

import java.util.concurrent.TimeUnit;

/**
 * The congestion window of one pipeline. It keeps excess calls in the client, where refusing them
 * costs the nodes nothing. I/O thread only.
 *
 * <p>As in TCP, an answer acknowledges all calls that were sent before its own. So calls that wait
 * for a hold or an election do not block later ones.
 */
final class SendWindow {
  /** After this time without an answer, all sent calls count as acknowledged. */
  static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A refusal shrinks the window by 1, so it settles where a tenth of the calls are refused. */
  private static final double GROWTH_PER_ANSWER = 0.1;

  private static final int MAX_SHRINK_FACTOR = 32;

  private final int maxSize;
  private double size;
  private long sentCount;
  private long acknowledgedCount;
  private long progressNanos;

  SendWindow(int maxSize) {
    this.maxSize = maxSize;
    size = maxSize;
  }

  boolean isOpen() {
    return (double) (sentCount - acknowledgedCount) < size;
  }

  /** Returns the offset that an answer to one of these calls acknowledges. */
  long recordSend(int callCount, long nowNanos) {
    if (sentCount == acknowledgedCount) {
      progressNanos = nowNanos;
    }
    sentCount += callCount;
    return sentCount;
  }

  void recordAnswer(long offset, long nowNanos) {
    size = Math.min(size + GROWTH_PER_ANSWER, maxSize);
    if (offset > acknowledgedCount) {
      acknowledgedCount = offset;
      progressNanos = nowNanos;
    }
  }

  void recordOverload() {
    size = Math.max(size - 1, (double) maxSize / MAX_SHRINK_FACTOR);
  }

  void reopenIfStalled(long nowNanos) {
    if (nowNanos - progressNanos >= STALL_NANOS) {
      acknowledgedCount = sentCount;
    }
  }
}
