package dev.factd.consensus.raft;

/** A replica's clock, its intervals and its next deadline. The clock starts at 0. */
final class Timers {
  static final long NEVER = Long.MAX_VALUE / 2;

  private static final int HEARTBEATS_PER_TIMEOUT = 5;
  private static final int ROUND_TRIPS_PER_TIMEOUT = 5;
  private static final int IDLE_HEARTBEATS_PER_TIMEOUT = 4;

  private final long minTimeoutNanos;
  private long hostNanos;
  private long nowNanos;
  private long nextDeadlineNanos;
  private long roundTripNanos;

  Timers(long minTimeoutNanos, long hostNanos) {
    this.minTimeoutNanos = minTimeoutNanos;
    this.hostNanos = hostNanos;
  }

  /** Skips the time long after a deadline, so that a pause of this process expires no timeout. */
  void advanceTime(long newHostNanos) {
    long limitNanos = Math.max(nowNanos, nextDeadlineNanos) + getHeartbeatNanos(false);
    nowNanos = Math.clamp(nowNanos + (newHostNanos - hostNanos), nowNanos, limitNanos);
    hostNanos = newHostNanos;
  }

  long getNanos() {
    return nowNanos;
  }

  void clearDeadline() {
    nextDeadlineNanos = nowNanos + getLeaderTimeoutNanos(true);
  }

  /** Returns whether {@code deadlineNanos} has passed, and otherwise asks for a flush then. */
  boolean pollDeadline(long deadlineNanos) {
    if (deadlineNanos <= nowNanos) {
      return true;
    }
    addDeadline(deadlineNanos);
    return false;
  }

  void addDeadline(long deadlineNanos) {
    nextDeadlineNanos = Math.min(nextDeadlineNanos, deadlineNanos);
  }

  long getFlushDelayNanos() {
    return Math.max(0, nextDeadlineNanos - nowNanos);
  }

  void setRoundTripNanos(long roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getTimeoutNanos() {
    return Math.max(minTimeoutNanos, ROUND_TRIPS_PER_TIMEOUT * roundTripNanos);
  }

  long getHeartbeatNanos(boolean isIdle) {
    return isIdle ? getTimeoutNanos() : getTimeoutNanos() / HEARTBEATS_PER_TIMEOUT;
  }

  long getLeaderTimeoutNanos(boolean isIdle) {
    return isIdle ? IDLE_HEARTBEATS_PER_TIMEOUT * getTimeoutNanos() : getTimeoutNanos();
  }
}
