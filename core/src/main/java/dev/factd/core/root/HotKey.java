package dev.factd.core.root;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long writes to one key are held, from the repairs that its last write caused. Only
 * {@link ClosureHolds} holds a write for longer than {@link #LIMIT_NANOS}.
 */
final class HotKey {
  /** Every hold is this divided by a power of two, so holds align. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_HOLD_NANOS = LIMIT_NANOS / 64;

  // Shard leaders report running repairs on every tick, so this much silence means they are done.
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  static final int FIELD_COUNT = 3;
  private static final int PUBLISHED_FIELD = 0;
  private static final int LAST_RUNNING_FIELD = 1;
  private static final int ANNOUNCED_FIELD = 2;

  private final long[] fields;
  private final int offset;

  /** Creates a view of the {@link #FIELD_COUNT} times from {@code offset} on. */
  HotKey(long[] fields, int offset) {
    this.fields = fields;
    this.offset = offset;
  }

  void reset(long now) {
    recordPublication(now);
    fields[offset + ANNOUNCED_FIELD] = 0;
  }

  void recordPublication(long now) {
    fields[offset + PUBLISHED_FIELD] = now;
    recordProgress(now);
  }

  void recordProgress(long now) {
    fields[offset + LAST_RUNNING_FIELD] = now;
  }

  /**
   * Returns false if {@code dueNanos} is the publication time that shard leaders were last told.
   */
  boolean recordAnnouncement(long dueNanos) {
    boolean isNew = fields[offset + ANNOUNCED_FIELD] != dueNanos;
    fields[offset + ANNOUNCED_FIELD] = dueNanos;
    return isNew;
  }

  private long getPublishedNanos() {
    return fields[offset + PUBLISHED_FIELD];
  }

  private long getLastRunningNanos() {
    return fields[offset + LAST_RUNNING_FIELD];
  }

  /** Whether the key is no longer hot. */
  boolean isExpired(long now) {
    return !isRepairRunning(now) && isQuiet(now);
  }

  boolean isRepairRunning(long now) {
    return now - getLastRunningNanos() < REPORT_TIMEOUT_NANOS;
  }

  /** Whether dependents have been VALID for as long as their repair took, or for the limit. */
  boolean isQuiet(long now) {
    return now - getPublishedNanos()
        >= (isRepairRunning(now) ? LIMIT_NANOS : Math.min(LIMIT_NANOS, getWindowNanos()));
  }

  /** Returns when a write that arrived at {@code arrivalNanos} is due, as far as is known now. */
  long getDueNanos(long arrivalNanos, long now) {
    long hold = isRepairRunning(now) ? LIMIT_NANOS : roundUpHold(getWindowNanos());
    long boundary = (Math.floorDiv(arrivalNanos, hold) + 1) * hold;
    // A boundary that passed while the repairs ran is not used: they would get no time as VALID.
    return hold < LIMIT_NANOS && boundary - getLastRunningNanos() < REPORT_TIMEOUT_NANOS
        ? (Math.floorDiv(getLastRunningNanos() + REPORT_TIMEOUT_NANOS, hold) + 1) * hold
        : boundary;
  }

  private long getWindowNanos() {
    return 2 * (getLastRunningNanos() - getPublishedNanos());
  }

  private static long roundUpHold(long nanos) {
    long hold = MIN_HOLD_NANOS;
    while (hold < nanos && hold < LIMIT_NANOS) {
      hold *= 2;
    }
    return hold;
  }
}
