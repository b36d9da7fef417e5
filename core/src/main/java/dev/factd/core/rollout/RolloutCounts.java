package dev.factd.core.rollout;

import dev.factd.core.wire.MoveCounts;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutRow;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.ValueSample;
import java.util.List;

/** Adds up what the shards report of a rollout. */
final class RolloutCounts {
  private static final int MAX_SAMPLE_COUNT = 8;

  private RolloutCounts() {}

  /** Updates the counts and samples of {@code rollout}, and returns the sum of {@code shards}. */
  static RolloutProgress addReports(RolloutRow.Builder rollout, List<RolloutProgress> shards) {
    RolloutProgress.Builder sum = RolloutProgress.newBuilder();
    for (int shard = 0; shard < shards.size(); shard++) {
      RolloutProgress part = shards.get(shard);
      addMoves(rollout, shard, part.getMoves());
      part.getSamplesList().forEach(sample -> addSample(rollout.getStatusBuilder(), sample));
      sum.setIsSearching(sum.getIsSearching() || part.getIsSearching())
          .setLacksWorker(sum.getLacksWorker() || part.getLacksWorker())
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
    Rollout.Builder status = rollout.getStatusBuilder();
    status
        .setFailedCount(sum.getNewFailedCount())
        .setStaleCount(sum.getNewStaleCount() - sum.getNewFailedCount())
        .setMovedCount(
            status.getChangedCount() + status.getUnchangedCount() + sum.getNewStaleCount());
    return sum.build();
  }

  /** A shard's counters start at 0 in each term. */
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
