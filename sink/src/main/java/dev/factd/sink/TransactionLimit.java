package dev.factd.sink;

import java.time.Duration;

/**
 * The size at which a transaction is committed. It follows Kafka's rate, and outlasts the terms, so
 * that a transaction that has timed out is not repeated with the same size.
 */
final class TransactionLimit {
  /** A transaction should end before factd's window is full. */
  private static final long MAX_BYTES = 16 << 20;

  private static final long MIN_BYTES = 16 << 10;

  /** A sixth of Kafka's default transaction.timeout.ms. */
  private static final Duration SLOW_COMMIT = Duration.ofSeconds(10);

  private long maxBytes = MAX_BYTES;

  boolean isReached(long transactionBytes) {
    return transactionBytes >= maxBytes;
  }

  /** Call it also for a commit that has failed. */
  void recordCommit(long transactionBytes, Duration duration) {
    if (duration.compareTo(SLOW_COMMIT) > 0) {
      maxBytes = Math.clamp(transactionBytes / 4, MIN_BYTES, maxBytes);
    } else if (isReached(transactionBytes) && duration.compareTo(SLOW_COMMIT.dividedBy(4)) < 0) {
      maxBytes = Math.min(2 * maxBytes, MAX_BYTES);
    }
  }
}
