package dev.factd.core.rollout;

import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_AT_TARGET;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_COMPLETE;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_PAUSED;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_RUNNING;

import dev.factd.core.root.FunctionRows;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutRow;
import dev.factd.protocol.Rollout;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a rollout moves further buckets, pauses or ends. It keeps just enough facts stale to
 * occupy the workers until its next step takes effect. See journal/rollouts.md. It has no side
 * effects, and one thread uses an instance.
 */
final class RolloutPacer {
  private static final int MAX_STEP_BUCKET_COUNT = 8;

  /** Multiplies the smallest step after each recomputation's worth of repairs. */
  private static final int STEP_GROWTH_FACTOR = 8;

  /** No step follows while the facts of this many buckets are stale, even if workers are idle. */
  private static final int MAX_STALE_BUCKET_COUNT = 4;

  /** A step whose repairs took this much longer than the cluster's reaction was too large. */
  private static final long LONG_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** Under a lasting backlog of other repairs, one bucket moves at this interval. */
  private static final long MAX_YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Steps and a wait for starved facts alternate at this interval. */
  private static final long STARVATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Covers the retries of a fact on other workers. */
  private static final long FAILURE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Covers a worker's reconnection. */
  private static final long WORKER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private int stepBucketCount = 1;
  private int minStepBucketCount = 1;
  private long stepNanos;

  /** An estimate of the commits that the rollout has caused since minStepBucketCount was set. */
  private double repairCount;

  private long polledCommitCount = Long.MAX_VALUE;

  /** The time from the last step until all shards had found its facts, or -1 until then. */
  private long reactionNanos;

  private long failureFreeNanos;
  private long workerSeenNanos;
  private long drainedNanos;
  private long rateNanos;
  private long rateCommitCount = Long.MAX_VALUE;
  private double commitsPerNano;

  RolloutPacer(long now) {
    stepNanos = now;
    failureFreeNanos = now;
    workerSeenNanos = now;
    drainedNanos = now;
    rateNanos = now;
  }

  long getStepNanos() {
    return stepNanos;
  }

  /** Updates a RUNNING {@code rollout}, whose counts already include {@code progress}. */
  void advanceRollout(RolloutRow.Builder rollout, RolloutProgress progress, long now) {
    Rollout.Builder status = rollout.getStatusBuilder();
    recordRate(progress.getCommitCount(), now);
    countRepairs(progress);
    workerSeenNanos = progress.getLacksWorker() ? workerSeenNanos : now;
    if (progress.getIsSearching()) {
      status.setDetail("a shard is searching for stale facts");
      return;
    }
    boolean isFirstReport = reactionNanos < 0;
    reactionNanos = isFirstReport ? now - stepNanos : reactionNanos;
    long failedCount = progress.getNewFailedCount() + progress.getOldFailedCount();
    if (!rollout.hasAcceptedFailedCount()) {
      rollout.setAcceptedFailedCount(failedCount);
    }
    long newFailureCount =
        Math.min(progress.getNewFailedCount(), failedCount - rollout.getAcceptedFailedCount());
    if (newFailureCount > status.getMaxFailedCount()) {
      String reason = newFailureCount + " facts fail with version " + status.getToVersion();
      waitOrPause(status, reason, now - failureFreeNanos >= FAILURE_TIMEOUT_NANOS);
      return;
    }
    failureFreeNanos = now;
    int remainingCount =
        FunctionRows.countBuckets(status.getTargetPercent()) - rollout.getMovedBucketCount();
    if (progress.getLacksWorker() && (remainingCount > 0 || status.getStaleCount() > 0)) {
      String reason = "no worker has version " + status.getToVersion();
      waitOrPause(status, reason, now - workerSeenNanos >= WORKER_TIMEOUT_NANOS);
    } else if (remainingCount <= 0) {
      finishIfRepaired(rollout, progress, now);
    } else {
      int count = Math.min(remainingCount, selectStep(rollout, progress, isFirstReport, now));
      if (count > 0) {
        rollout.setMovedBucketCount(rollout.getMovedBucketCount() + count);
        status
            .setMovedPercent(100.0 * rollout.getMovedBucketCount() / FunctionBuckets.COUNT)
            .clearDetail();
        stepNanos = now;
        reactionNanos = -1;
      }
    }
  }

  private static void waitOrPause(Rollout.Builder status, String reason, boolean isOverdue) {
    status.setDetail(reason).setState(isOverdue ? ROLLOUT_STATE_PAUSED : ROLLOUT_STATE_RUNNING);
  }

  private void finishIfRepaired(RolloutRow.Builder rollout, RolloutProgress progress, long now) {
    Rollout.Builder status = rollout.getStatusBuilder();
    if (!isDrained(progress, now)) {
      status.setDetail(describeRepairs(progress));
    } else if (rollout.getMovedBucketCount() < FunctionBuckets.COUNT) {
      status.setState(ROLLOUT_STATE_AT_TARGET).clearDetail();
    } else {
      status.setState(ROLLOUT_STATE_COMPLETE).clearDetail();
      rollout.clearCountedMoves();
    }
  }

  /** Of many accepted failures, some are always being retried. */
  private boolean isDrained(RolloutProgress progress, long now) {
    boolean mayBeRetries = now - stepNanos >= FAILURE_TIMEOUT_NANOS;
    return progress.getActiveCount() <= (mayBeRetries ? progress.getNewFailedCount() : 0);
  }

  /** Returns the number of buckets to move now. Sets the status's detail if that is 0. */
  private int selectStep(
      RolloutRow.Builder rollout, RolloutProgress progress, boolean isFirstReport, long now) {
    Rollout.Builder status = rollout.getStatusBuilder();
    boolean isDrained = isDrained(progress, now);
    boolean isOverdue = isDrained && now - stepNanos >= MAX_YIELD_NANOS;
    // A fact with inputs in many buckets can commit only between two steps.
    if (progress.getStarvedCount() == 0 || isOverdue) {
      drainedNanos = now;
    } else if (now - drainedNanos >= STARVATION_INTERVAL_NANOS) {
      status.setDetail("it waits for " + progress.getStarvedCount() + " starved repairs");
      return 0;
    }
    long staleCount = Math.min(progress.getActiveCount(), status.getStaleCount());
    if (staleCount * rollout.getMovedBucketCount()
        > status.getMovedCount() * MAX_STALE_BUCKET_COUNT) {
      status.setDetail(describeRepairs(progress));
      return 0;
    }
    long unstartedCount = progress.getTotalActiveCount() - progress.getLeaseCount();
    // The repairs that the workers finish before a step that starts now has stale facts for them.
    double neededCount = commitsPerNano * 2 * (double) Math.min(reactionNanos, RATE_WINDOW_NANOS);
    if (unstartedCount > neededCount && !isOverdue) {
      long otherCount = progress.getTotalActiveCount() - progress.getActiveCount();
      status.setDetail(
          otherCount > progress.getActiveCount()
              ? "it yields to " + otherCount + " other repairs"
              : describeRepairs(progress));
      return 0;
    }
    if (isFirstReport) {
      stepBucketCount = Math.min(stepBucketCount + 1, MAX_STEP_BUCKET_COUNT);
    } else if (now - stepNanos - reactionNanos > LONG_STEP_NANOS) {
      stepBucketCount = isOverdue ? 1 : Math.ceilDiv(stepBucketCount, 2);
    }
    return Math.max(stepBucketCount, minStepBucketCount);
  }

  /**
   * More repairs than the cluster has facts show that each step recomputes the same dependents.
   * Only fewer steps reduce that work.
   */
  private void countRepairs(RolloutProgress progress) {
    double share = (double) progress.getActiveCount() / Math.max(1, progress.getTotalActiveCount());
    repairCount += share * (double) Math.max(0, progress.getCommitCount() - polledCommitCount);
    polledCommitCount = progress.getCommitCount();
    if (repairCount > (double) progress.getFactCount()) {
      repairCount = 0;
      minStepBucketCount = Math.min(minStepBucketCount * STEP_GROWTH_FACTOR, FunctionBuckets.COUNT);
    }
  }

  private static String describeRepairs(RolloutProgress progress) {
    return "it waits for " + progress.getActiveCount() + " repairs";
  }

  /** The sum of the shards' counters may decrease at an election. */
  private void recordRate(long commitCount, long now) {
    if (now - rateNanos >= RATE_WINDOW_NANOS || commitCount < rateCommitCount) {
      if (commitCount >= rateCommitCount) {
        commitsPerNano = (double) (commitCount - rateCommitCount) / (double) (now - rateNanos);
      }
      rateNanos = now;
      rateCommitCount = commitCount;
    }
  }
}
