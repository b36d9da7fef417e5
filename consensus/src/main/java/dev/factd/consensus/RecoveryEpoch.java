package dev.factd.consensus;

import java.util.concurrent.TimeUnit;

/**
 * Separates a group's history before an operator's recovery from the history after it.
 *
 * <p>A replica with a recovery flag raises its term far above every log index. Whichever replica
 * next becomes the leader sees that distance, and replaces its log with a snapshot whose index
 * equals its term. That number is the epoch. Every other replica must then install the snapshot,
 * whatever it has applied, and no index or term of a lost entry is used again.
 */
public final class RecoveryEpoch {
  /** Failed elections never raise a term this far above the log index. */
  private static final long MAX_TERM_EXCESS = 100_000;

  /** A clock that is further behind the last epoch is wrong, and must not block a recovery. */
  private static final long MAX_CLOCK_WAIT_MICROS = TimeUnit.MINUTES.toMicros(1);

  private RecoveryEpoch() {}

  /**
   * Returns a term that makes the next leader start an epoch. Only a clock can exceed the indexes
   * of entries that no surviving disk has.
   *
   * @param clockMicros the microseconds since 1970
   */
  public static long chooseTerm(long clockMicros, long storedTerm, long lastIndex) {
    return Math.max(clockMicros, Math.max(storedTerm, lastIndex) + 10 * MAX_TERM_EXCESS);
  }

  /**
   * Returns the microseconds that must pass before a result of {@link #chooseTerm} is stored. A
   * restore takes its first version from the clock, so quick recoveries must not get ahead of that.
   */
  public static long computeClockWaitMicros(long term, long clockMicros) {
    return term - clockMicros < MAX_CLOCK_WAIT_MICROS ? term - clockMicros : 0;
  }

  /**
   * Returns whether an epoch started between two values of a counter that an epoch raises to its
   * own number, and that otherwise grows by single steps. A wrong true must be harmless.
   */
  public static boolean isBetween(long earlierValue, long laterValue) {
    return laterValue - earlierValue > MAX_TERM_EXCESS;
  }

  /** Returns whether an epoch must start before the state at {@code position} may be served. */
  public static boolean isDue(LogPosition position) {
    return position.term() - position.index() > MAX_TERM_EXCESS;
  }
}
