package dev.factd.core.root;

import dev.factd.core.wire.CauseProgress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.TimeUnit;

/** Decides how long writes to one key are held, from the repairs that its last write caused. */
final class HotKey {
  /** The default limit of a hold. Every hold is this times a power of two, so holds align. */
  static final long DEFAULT_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  static final long MAX_HOLD_NANOS = 16 * DEFAULT_LIMIT_NANOS;
  private static final long MIN_HOLD_NANOS = DEFAULT_LIMIT_NANOS / 64;

  // Shard leaders report running repairs on every tick, so this much silence means they are done.
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private long publishedNanos;
  private long lastRunningNanos;
  // By depth: the longest time in which a shard can repair a dependent. chainMillis is their sum.
  private final IntArrayList levelMillis = new IntArrayList();
  private long chainMillis;

  /** The publication time that shard leaders were last told. */
  long announcedNanos;

  HotKey(long now) {
    recordPublication(now);
  }

  void recordPublication(long now) {
    publishedNanos = now;
    lastRunningNanos = now;
    levelMillis.clear();
    chainMillis = 0;
  }

  void recordProgress(CauseProgress progress, long now) {
    lastRunningNanos = now;
    levelMillis.size(Math.max(levelMillis.size(), progress.getLevelMillisCount()));
    for (int depth = 0; depth < progress.getLevelMillisCount(); depth++) {
      int millis = Math.max(levelMillis.getInt(depth), progress.getLevelMillis(depth));
      chainMillis += millis - levelMillis.set(depth, millis);
    }
  }

  boolean isRepairRunning(long now) {
    // One late report must not cost a long chain its progress.
    return now - lastRunningNanos < Math.max(REPORT_TIMEOUT_NANOS, getChainNanos() / 16);
  }

  /** Whether dependents have been VALID for as long as their repair took, or for the limit. */
  boolean isQuiet(long now) {
    return isRepairRunning(now)
        ? now - publishedNanos >= getLimitNanos()
        : now - publishedNanos >= Math.min(DEFAULT_LIMIT_NANOS, getWindowNanos());
  }

  /** Returns when a write that arrived at {@code arrivalNanos} is due, as far as is known now. */
  long getDueNanos(long arrivalNanos, long now) {
    long hold =
        isRepairRunning(now)
            ? getLimitNanos()
            : Math.min(DEFAULT_LIMIT_NANOS, roundUpHold(getWindowNanos()));
    long chainEndNanos = publishedNanos + getChainNanos();
    boolean awaitsChain = hold > DEFAULT_LIMIT_NANOS && chainEndNanos - arrivalNanos > 0;
    long boundary = (Math.floorDiv(awaitsChain ? chainEndNanos : arrivalNanos, hold) + 1) * hold;
    // A boundary that passed while the repairs ran is not used: they would get no time as VALID.
    return hold < DEFAULT_LIMIT_NANOS && boundary - lastRunningNanos < REPORT_TIMEOUT_NANOS
        ? (Math.floorDiv(lastRunningNanos + REPORT_TIMEOUT_NANOS, hold) + 1) * hold
        : boundary;
  }

  private long getWindowNanos() {
    return 2 * (lastRunningNanos - publishedNanos);
  }

  /** The limit grows only for a chain whose own repair takes longer, and never for a backlog. */
  private long getLimitNanos() {
    return Math.max(DEFAULT_LIMIT_NANOS, roundUpHold(getChainNanos()));
  }

  /** Returns the time that the longest chain of repairs needs, with a margin of a quarter. */
  private long getChainNanos() {
    return TimeUnit.MILLISECONDS.toNanos(chainMillis) * 5 / 4;
  }

  private static long roundUpHold(long nanos) {
    long hold = MIN_HOLD_NANOS;
    while (hold < nanos && hold < MAX_HOLD_NANOS) {
      hold *= 2;
    }
    return hold;
  }
}
