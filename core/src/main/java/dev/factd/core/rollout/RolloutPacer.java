package dev.factd.core.rollout;

import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_AT_TARGET;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_COMPLETE;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_PAUSED;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_RUNNING;

import dev.factd.core.root.FunctionRows;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.wire.RolloutEffects;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutRow;
import dev.factd.core.wire.RolloutRowOrBuilder;
import dev.factd.protocol.Rollout;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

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

  /** No step follows while the shards have yet to count the effects of this many buckets. */
  private static final int MAX_UNCHECKED_BUCKET_COUNT = 2 * MAX_STEP_BUCKET_COUNT;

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
    RolloutEffects effects = progress.getEffects();
    long movedFailureCount = countMovedFailures(rollout, progress);
    long failureCount = movedFailureCount + effects.getFailedDependentCount();
    if (failureCount > status.getMaxFailedCount()) {
      String reason =
          describeFailures(movedFailureCount, effects.getFailedDependentCount())
              + " fail with version "
              + status.getToVersion();
      waitOrPause(status, reason, now - failureFreeNanos >= FAILURE_TIMEOUT_NANOS);
      return;
    }
    failureFreeNanos = now;
    int remainingCount = countRemainingBuckets(rollout);
    // Without a worker of the old version, only further moves unblock the readers of its facts.
    boolean isBlocked =
        (effects.getBlockedCount() > 0
                || failureCount + effects.getBlockedDependentCount() > status.getMaxFailedCount())
            && !(progress.getLacksOldWorker() && remainingCount > 0);
    if (progress.getLacksWorker() && (remainingCount > 0 || status.getStaleCount() > 0)) {
      String reason = "no worker has version " + status.getToVersion();
      waitOrPause(status, reason, now - workerSeenNanos >= WORKER_TIMEOUT_NANOS);
    } else if (isBlocked) {
      status.setDetail(describeBlockedRepairs(effects));
    } else if (progress.hasEffects()
        && rollout.getMovedBucketCount() - effects.getCheckedBucketCount()
            > (remainingCount > 0 ? MAX_UNCHECKED_BUCKET_COUNT : 0)) {
      status.setDetail("a shard is counting the repairs");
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

  static int countRemainingBuckets(RolloutRowOrBuilder rollout) {
    return FunctionRows.countBuckets(rollout.getStatus().getTargetPercent())
        - rollout.getMovedBucketCount();
  }

  /**
   * Returns the moved facts that newly fail, or newly need an undefined fact. A fact without a
   * value has no withdrawal that dates its failure, so for such facts only a rise of the total
   * counts.
   */
  private static long countMovedFailures(RolloutRow.Builder rollout, RolloutProgress progress) {
    RolloutEffects effects = progress.getEffects();
    long movedCount = progress.getNewFailedCount() + effects.getMovedUndefinedInputCount();
    long totalCount =
        progress.getNewFailedCount()
            + progress.getOldFailedCount()
            + effects.getUndefinedInputCount();
    if (!rollout.hasAcceptedFailedCount()) {
      rollout.setAcceptedFailedCount(totalCount);
    }
    return Math.max(
        effects.getFailedCount(),
        Math.min(movedCount, totalCount - rollout.getAcceptedFailedCount()));
  }

  private static String describeFailures(long movedCount, long dependentCount) {
    if (dependentCount == 0) {
      return movedCount + " facts";
    }
    return (movedCount == 0 ? "" : movedCount + " facts and ") + dependentCount + " dependents";
  }

  private static String describeBlockedRepairs(RolloutEffects effects) {
    return "it waits for "
        + (effects.getBlockedCount() + effects.getBlockedDependentCount())
        + " blocked repairs: "
        + effects.getBlockedStatesList().stream()
            .sorted()
            .map(state -> state.name().replace("REPAIR_STATE_", ""))
            .collect(Collectors.joining(", "));
  }

  private static void waitOrPause(Rollout.Builder status, String reason, boolean isOverdue) {
    status.setDetail(reason).setState(isOverdue ? ROLLOUT_STATE_PAUSED : ROLLOUT_STATE_RUNNING);
  }

  private void finishIfRepaired(RolloutRow.Builder rollout, RolloutProgress progress, long now) {
    Rollout.Builder status = rollout.getStatusBuilder();
    if (progress.hasEffects() ? countUnrepairedFacts(progress) > 0 : !isDrained(progress, now)) {
      status.setDetail(describeRepairs(progress));
    } else if (rollout.getMovedBucketCount() < FunctionBuckets.COUNT) {
      status.setState(ROLLOUT_STATE_AT_TARGET).clearDetail();
    } else {
      status.setState(ROLLOUT_STATE_COMPLETE).clearDetail();
      rollout.clearCountedMoves().clearAcceptedVersions();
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
    // A fact that was stale before its move is not among the active repairs of the rollout.
    long staleCount =
        Math.min(
            Math.max(progress.getActiveCount(), progress.getEffects().getRunningCount()),
            status.getStaleCount());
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
    return "it waits for "
        + Math.max(progress.getActiveCount(), countUnrepairedFacts(progress))
        + " repairs";
  }

  private static long countUnrepairedFacts(RolloutProgress progress) {
    return progress.getEffects().getRunningCount()
        + progress.getEffects().getRunningDependentCount();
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
