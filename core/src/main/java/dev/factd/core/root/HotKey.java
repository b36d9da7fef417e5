package dev.factd.core.root;

import dev.factd.core.wire.CauseProgress;
import java.util.concurrent.TimeUnit;

/** Decides how long writes to one key are held, from the repairs that its last write caused. */
final class HotKey {
  /** The default limit of a hold. Every hold is this times a power of two, so holds align. */
  static final long DEFAULT_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  static final long MAX_HOLD_NANOS = 16 * DEFAULT_LIMIT_NANOS;
  private static final long MIN_HOLD_NANOS = DEFAULT_LIMIT_NANOS / 64;

  // Shard leaders report running repairs on every tick, so this much silence means they are done.
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  // Between two steps of a chain no repair runs, while the commit is logged and sent on.
  private static final long CHAIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private long publishedNanos;
  private long lastRunningNanos;
  private long requiredNanos;
  private int staleDepth;
  private int committedDepth;

  /** A shard that did not finish the previous repairs has dependents that wait. */
  private boolean hasWaitingRepairs;

  /** The publication time that shard leaders were last told. */
  long announcedNanos;

  HotKey(long now) {
    recordPublication(now);
  }

  void recordPublication(long now) {
    publishedNanos = now;
    lastRunningNanos = now;
    requiredNanos = 0;
    staleDepth = 0;
    committedDepth = 0;
    hasWaitingRepairs = false;
  }

  void recordProgress(CauseProgress progress, long now) {
    if (progress.getIsRunning()) {
      lastRunningNanos = now;
    }
    requiredNanos = Math.max(requiredNanos, progress.getRequiredNanos());
    // An early report may describe the time before the publication.
    if (now - publishedNanos > SILENCE_NANOS) {
      staleDepth = Math.max(staleDepth, progress.getStaleDepth());
      committedDepth = Math.max(committedDepth, progress.getCommittedDepth());
      hasWaitingRepairs |= !progress.getIsRunning();
    }
  }

  boolean isRepairRunning(long now) {
    return now - lastRunningNanos < (hasWaitingRepairs ? CHAIN_SILENCE_NANOS : SILENCE_NANOS);
  }

  /** Whether dependents have been VALID for as long as their repair took, or for the limit. */
  boolean isQuiet(long now) {
    return isRepairRunning(now)
        ? now - publishedNanos >= getLimitNanos(now)
        : now - publishedNanos >= Math.min(DEFAULT_LIMIT_NANOS, getWindowNanos());
  }

  /** Returns when a write that arrived at {@code arrivalNanos} is due, as far as is known now. */
  long getDueNanos(long arrivalNanos, long now) {
    long hold =
        isRepairRunning(now)
            ? getLimitNanos(now)
            : Math.min(DEFAULT_LIMIT_NANOS, roundUpHold(getWindowNanos()));
    long boundary = (Math.floorDiv(arrivalNanos, hold) + 1) * hold;
    // A boundary that passed while the repairs ran is not used: they would get no time as VALID.
    return hold < DEFAULT_LIMIT_NANOS && boundary - lastRunningNanos < SILENCE_NANOS
        ? (Math.floorDiv(lastRunningNanos + SILENCE_NANOS, hold) + 1) * hold
        : boundary;
  }

  private long getWindowNanos() {
    return 2 * (lastRunningNanos - publishedNanos);
  }

  /** The limit grows only for a dependency chain that would otherwise never finish. */
  private long getLimitNanos(long now) {
    boolean isChainUnfinished =
        committedDepth < staleDepth && now - publishedNanos > DEFAULT_LIMIT_NANOS * 3 / 4;
    return isChainUnfinished
        ? MAX_HOLD_NANOS
        : Math.max(DEFAULT_LIMIT_NANOS, roundUpHold(requiredNanos));
  }

  private static long roundUpHold(long nanos) {
    long hold = MIN_HOLD_NANOS;
    while (hold < nanos && hold < MAX_HOLD_NANOS) {
      hold *= 2;
    }
    return hold;
  }
}
