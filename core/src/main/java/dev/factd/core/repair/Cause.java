package dev.factd.core.repair;

import dev.factd.core.repair.worker.FunctionState;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.concurrent.TimeUnit;

/** A changed key or a group of small changes, and the repairs that it has caused in one shard. */
final class Cause {
  /** A key that changes again within this time is churning. It exceeds the default hold. */
  static final long CHURN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A slower function starts at any time: its rejected results show that it is starved. */
  private static final long MAX_DEFERRED_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long after its deadline a publication is still expected. */
  private static final long PUBLICATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A slower function gets a flow of its own, so that the rest of a change can overtake it. */
  private static final long SLOW_FUNCTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A cause that has had more stale facts at once is a storm, until it has none. */
  static final int MAX_SMALL_TASK_COUNT = 64;

  static final int MAX_GROUP_SIZE = 32;

  private static final int MAX_STORM_WEIGHT = 8;

  final long keyHash;

  /** The causes of tasks that depend on this key too. */
  final ReferenceLinkedOpenHashSet<Cause> linkedCauses = new ReferenceLinkedOpenHashSet<>(0);

  long version;
  long changedNanos;

  /** When {@link CauseTable} next checks whether it can drop this cause. */
  long expiryNanos;

  boolean isChurning;

  /** Whether the cause stands for several keys, which have few stale facts each. */
  boolean isGroup;

  /** The highest taskCount since it was last 0. */
  int peakTaskCount;

  // Invariant: blockedCount <= activeCount <= taskCount.
  int taskCount;
  int activeCount;
  // See Task.wasBlocked.
  int blockedCount;
  private long deadlineNanos;
  private boolean hasDeadline;

  Cause(long keyHash, long version, long now) {
    this.keyHash = keyHash;
    this.version = version;
    this.changedNanos = now;
    this.expiryNanos = now + CHURN_INTERVAL_NANOS;
  }

  /** Whether a repair is making progress, and can be expected to commit. */
  boolean needsHold() {
    return activeCount > blockedCount;
  }

  boolean isStorm() {
    return peakTaskCount > MAX_SMALL_TASK_COUNT;
  }

  /** The share of a storm grows toward its end, so that a later storm delays it little. */
  int getWeight() {
    if (isGroup) {
      return MAX_GROUP_SIZE;
    }
    return isStorm() && !isChurning ? Math.min(peakTaskCount / taskCount, MAX_STORM_WEIGHT) : 1;
  }

  long computeFlowId(FunctionState function, boolean needsOwnFlow) {
    boolean isSlow = function.getMeanComputeNanos() >= SLOW_FUNCTION_NANOS;
    return isSlow || needsOwnFlow ? 31 * keyHash + function.getHash() : keyHash;
  }

  void recordChange(long newVersion, long now) {
    isChurning = activeCount > 0 || now - changedNanos < CHURN_INTERVAL_NANOS;
    version = newVersion;
    changedNanos = now;
    hasDeadline = false;
  }

  /** The root leader will publish the key's next change at {@code nanos}. */
  void setDeadline(long nanos) {
    hasDeadline = true;
    deadlineNanos = nanos;
  }

  /** Whether a run that takes {@code runNanos} would end before the key changes again. */
  boolean canFinish(long runNanos, long now) {
    long remainingNanos = deadlineNanos - now;
    return !hasDeadline
        || remainingNanos > Math.min(runNanos, MAX_DEFERRED_RUN_NANOS)
        || remainingNanos < -PUBLICATION_DELAY_NANOS;
  }
}
