package dev.factd.client;

import java.util.concurrent.TimeUnit;

/**
 * The time that a call in a backlog must have left to be sent. I/O thread only.
 *
 * <p>Backlogs are served oldest first. Once their delay has reached the timeout, each call is sent
 * too late for an answer, and only answers open the send window and fill the retry budget. See
 * journal/bugs/backlog-sent-too-late.md.
 */
final class DeadlineMargin {
  private static final long INCREMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** 0 until a late attempt times out. */
  private long marginNanos;

  private long expiryNanos;

  /** A responsive node has not answered {@code attempt} by its deadline. */
  void recordTimeout(Attempt<?> attempt, long nowNanos) {
    long availableNanos = attempt.batch.getRemainingNanos(attempt.sentNanos);
    if (availableNanos < attempt.batch.timeoutNanos / 2) {
      marginNanos = Math.max(getMarginNanos(nowNanos), 2 * availableNanos + INCREMENT_NANOS);
      expiryNanos = nowNanos + attempt.batch.timeoutNanos;
    }
  }

  /** It is never true in the first half of the timeout. */
  boolean isTooLate(Batch<?> batch, long nowNanos) {
    long requiredNanos = Math.min(getMarginNanos(nowNanos), batch.timeoutNanos / 2);
    return requiredNanos > 0 && batch.getRemainingNanos(nowNanos) < requiredNanos;
  }

  private long getMarginNanos(long nowNanos) {
    return nowNanos - expiryNanos < 0 ? marginNanos : 0;
  }
}
