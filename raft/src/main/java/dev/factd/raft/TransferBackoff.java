package dev.factd.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Delays leadership transfers to a voter, twice as long after each one that has failed. */
final class TransferBackoff {
  static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);

  private record Failure(long timeNanos, long delayNanos) {}

  private final Map<Integer, Failure> failuresByVoter = new HashMap<>();

  void recordFailure(int voter, long nowNanos) {
    Failure previous = failuresByVoter.get(voter);
    long delayNanos =
        previous == null || nowNanos - previous.timeNanos > 2 * MAX_DELAY_NANOS
            ? MIN_DELAY_NANOS
            : Math.min(2 * previous.delayNanos, MAX_DELAY_NANOS);
    failuresByVoter.put(voter, new Failure(nowNanos, delayNanos));
  }

  boolean allowsTransfer(int voter, long nowNanos) {
    Failure failure = failuresByVoter.get(voter);
    return failure == null || nowNanos - failure.timeNanos >= failure.delayNanos;
  }
}
