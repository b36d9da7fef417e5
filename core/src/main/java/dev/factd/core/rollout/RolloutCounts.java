package dev.factd.core.rollout;

import dev.factd.core.wire.MoveCounts;
import dev.factd.core.wire.RolloutEffects;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutProgressOrBuilder;
import dev.factd.core.wire.RolloutRow;
import dev.factd.core.wire.RolloutRowOrBuilder;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.ValueSample;
import java.util.List;
import java.util.stream.Stream;

/** Adds up what the shards report of a rollout. */
final class RolloutCounts {
  private static final int MAX_SAMPLE_COUNT = 8;

  private RolloutCounts() {}

  /**
   * Updates the counts and samples of {@code rollout}, and returns the sum of {@code shards}.
   *
   * @param restoreRevision that of the layout; a backup lacks the shards' logged counts
   */
  static RolloutProgress addReports(
      RolloutRow.Builder rollout, List<RolloutProgress> shards, long restoreRevision) {
    RolloutProgress.Builder sum = RolloutProgress.newBuilder();
    if (shards.stream().allMatch(RolloutProgress::hasEffects)) {
      shards.stream()
          .map(RolloutProgress::getEffects)
          .reduce(RolloutCounts::addEffects)
          .ifPresent(sum::setEffects);
      acceptFailuresIfDue(rollout, shards, sum.getEffects());
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      RolloutProgress part = shards.get(shard);
      MoveCounts moves = part.getMoves();
      addMoves(
          rollout,
          shard,
          moves.getTerm() != 0 ? moves : moves.toBuilder().setTerm(restoreRevision).build());
      part.getSamplesList().forEach(sample -> addSample(rollout.getStatusBuilder(), sample));
      sum.setIsSearching(sum.getIsSearching() || part.getIsSearching())
          .setLacksWorker(sum.getLacksWorker() || part.getLacksWorker())
          .setLacksOldWorker(sum.getLacksOldWorker() || part.getLacksOldWorker())
          .setNewStaleCount(sum.getNewStaleCount() + part.getNewStaleCount())
          .setNewFailedCount(sum.getNewFailedCount() + part.getNewFailedCount())
          .setOldFailedCount(sum.getOldFailedCount() + part.getOldFailedCount())
          .setActiveCount(sum.getActiveCount() + part.getActiveCount())
          .setTotalActiveCount(sum.getTotalActiveCount() + part.getTotalActiveCount())
          .setLeaseCount(sum.getLeaseCount() + part.getLeaseCount())
          .setCommitCount(sum.getCommitCount() + part.getCommitCount())
          .setFactCount(sum.getFactCount() + part.getFactCount())
          .setStarvedCount(sum.getStarvedCount() + part.getStarvedCount());
    }
    // A fact that is stale again after its first commit must not count twice.
    long uncommittedCount =
        hasCurrentEffects(rollout, sum)
            ? Math.min(sum.getEffects().getUncommittedCount(), sum.getNewStaleCount())
            : sum.getNewStaleCount();
    Rollout.Builder status = rollout.getStatusBuilder();
    status
        .setFailedCount(sum.getNewFailedCount())
        .setStaleCount(sum.getNewStaleCount() - sum.getNewFailedCount())
        .setMovedCount(status.getChangedCount() + status.getUnchangedCount() + uncommittedCount);
    return sum.build();
  }

  /** The first report after the start or a resumption sets the accepted failures. */
  private static void acceptFailuresIfDue(
      RolloutRow.Builder rollout, List<RolloutProgress> shards, RolloutEffects sum) {
    if (rollout.getAcceptedVersionsCount() == 0) {
      if (!rollout.getTracksEffects() && rollout.hasAcceptedFailedCount()) {
        // A count from feature level 0 lacks the facts with an undefined input.
        rollout.setAcceptedFailedCount(
            rollout.getAcceptedFailedCount() + sum.getUndefinedInputCount());
      }
      rollout.setTracksEffects(true);
      for (int shard = 0; shard < shards.size(); shard++) {
        rollout.putAcceptedVersions(shard, shards.get(shard).getEffects().getAcceptedVersion());
      }
    }
  }

  /** Whether all shards have counted the effects of the last move. */
  static boolean hasCurrentEffects(RolloutRowOrBuilder rollout, RolloutProgressOrBuilder sum) {
    return sum.hasEffects()
        && sum.getEffects().getCheckedBucketCount() == rollout.getMovedBucketCount();
  }

  private static RolloutEffects addEffects(RolloutEffects first, RolloutEffects second) {
    return RolloutEffects.newBuilder()
        .setCheckedBucketCount(
            Math.min(first.getCheckedBucketCount(), second.getCheckedBucketCount()))
        .setUncommittedCount(first.getUncommittedCount() + second.getUncommittedCount())
        .setFailedCount(first.getFailedCount() + second.getFailedCount())
        .setFailedDependentCount(first.getFailedDependentCount() + second.getFailedDependentCount())
        .setRunningCount(first.getRunningCount() + second.getRunningCount())
        .setRunningDependentCount(
            first.getRunningDependentCount() + second.getRunningDependentCount())
        .setBlockedCount(first.getBlockedCount() + second.getBlockedCount())
        .setBlockedDependentCount(
            first.getBlockedDependentCount() + second.getBlockedDependentCount())
        .setUndefinedInputCount(first.getUndefinedInputCount() + second.getUndefinedInputCount())
        .setMovedUndefinedInputCount(
            first.getMovedUndefinedInputCount() + second.getMovedUndefinedInputCount())
        .addAllBlockedStates(
            Stream.concat(
                    first.getBlockedStatesList().stream(), second.getBlockedStatesList().stream())
                .distinct()
                .toList())
        .build();
  }

  /** Counts of another term start at 0. */
  private static void addMoves(RolloutRow.Builder rollout, int shard, MoveCounts reported) {
    MoveCounts counted = rollout.getCountedMovesOrDefault(shard, MoveCounts.getDefaultInstance());
    if (counted.getTerm() != reported.getTerm()) {
      counted = MoveCounts.getDefaultInstance();
    }
    long changedCount = Math.max(0, reported.getChangedCount() - counted.getChangedCount());
    long unchangedCount = Math.max(0, reported.getUnchangedCount() - counted.getUnchangedCount());
    if (changedCount + unchangedCount > 0) {
      Rollout.Builder status = rollout.putCountedMoves(shard, reported).getStatusBuilder();
      status
          .setChangedCount(status.getChangedCount() + changedCount)
          .setUnchangedCount(status.getUnchangedCount() + unchangedCount);
    }
  }

  private static void addSample(Rollout.Builder status, ValueSample sample) {
    if (status.getSamplesCount() < MAX_SAMPLE_COUNT && !status.getSamplesList().contains(sample)) {
      status.addSamples(sample);
    }
  }
}
