package dev.factd.core.root;

import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_ABORTED;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_COMPLETE;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_PAUSED;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_RUNNING;

import com.google.protobuf.ByteString;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.wire.FunctionRow;
import dev.factd.core.wire.RolloutRow;
import dev.factd.protocol.BucketRange;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.RolloutState;
import dev.factd.protocol.WriteOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next row of a function, for a change at one revision. A bucket gets that revision
 * only if its version changes, so no other fact becomes stale.
 */
public final class FunctionRows {
  private final ByteString key;
  private final long revision;
  private final Deployment deployment;
  private final FunctionRow previous;
  private final FunctionRow.Builder next;
  private long rowVersion;

  FunctionRows(ByteString key, @Nullable RootRecord row, long revision) {
    this.key = key;
    this.revision = revision;
    deployment = Deployment.decodeRow(row);
    previous = FunctionHistory.decodeRow(row);
    next = previous.toBuilder();
    rowVersion = deployment.getRevision();
  }

  /** Returns the last rollout in a function's row. Its state may be NONE. */
  public static RolloutRow getRollout(@Nullable RootRecord row) {
    return FunctionHistory.decodeRow(row).getRollout();
  }

  /** Returns the revisions of all buckets of a function. */
  public static List<BucketRange> listRanges(@Nullable RootRecord row) {
    List<BucketRange> ranges = FunctionHistory.decodeRow(row).getRangesList();
    return ranges.isEmpty()
        ? List.of(
            BucketRange.newBuilder()
                .setEndBucket(FunctionBuckets.COUNT)
                .setRevision(row == null ? 0 : row.version())
                .build())
        : ranges;
  }

  /** Returns the number of buckets that {@code percent} stands for, at least 1. */
  public static int countBuckets(double percent) {
    return (int) Math.max(1, Math.round(percent / 100 * FunctionBuckets.COUNT));
  }

  /** Returns APPLIED, or the reason to refuse {@code change}. */
  static WriteOutcome checkChange(@Nullable RootRecord row, RolloutChange change) {
    RolloutRow stored = getRollout(row);
    Rollout rollout = stored.getStatus();
    boolean isUnfinished = Deployment.isUnfinished(rollout.getState());
    boolean hasVersion = change.getVersion() == 0 || change.getVersion() == rollout.getToVersion();
    if (change.getAction() == RolloutAction.ROLLOUT_ACTION_START) {
      boolean isPastTarget =
          stored.getTracksEffects()
              && change.hasPercent()
              && stored.getMovedBucketCount() > countBuckets(change.getPercent());
      return isUnfinished && (!hasVersion || isPastTarget)
          ? WriteOutcome.WRITE_OUTCOME_OTHER_ROLLOUT_UNFINISHED
          : WriteOutcome.WRITE_OUTCOME_APPLIED;
    }
    boolean isRepeatedAbort =
        change.getAction() == RolloutAction.ROLLOUT_ACTION_ABORT
            && rollout.getState() == ROLLOUT_STATE_ABORTED;
    return (isUnfinished || isRepeatedAbort) && hasVersion
        ? WriteOutcome.WRITE_OUTCOME_APPLIED
        : WriteOutcome.WRITE_OUTCOME_NO_UNFINISHED_ROLLOUT;
  }

  /**
   * Returns the closure entries that {@code row} has changed, where the function's hash stands for
   * all buckets.
   */
  static LongList collectChangedEntries(Deployment previous, RootRecord row) {
    Deployment current = Deployment.decodeRow(row);
    LongList entries = new LongArrayList();
    for (int bucket = 0; bucket < FunctionBuckets.COUNT; bucket++) {
      if (current.getRevision(bucket) == row.version()) {
        entries.add(FunctionBuckets.getBucketEntry(current.functionHash, bucket));
      }
    }
    if (entries.size() == FunctionBuckets.COUNT) {
      return LongList.of(current.functionHash);
    }
    // The first step also makes the commits of formats 1 to 3 stale, which name no bucket.
    if (previous.getRevision() < current.getRolloutRevision()) {
      entries.add(current.functionHash);
    }
    return entries;
  }

  RootRecord setVersion(int version) {
    Rollout rollout = previous.getRollout().getStatus();
    if (!Deployment.isUnfinished(rollout.getState())) {
      if (version != deployment.getBaseVersion()) {
        next.clearRollout();
      }
    } else if (version == rollout.getToVersion()) {
      setState(ROLLOUT_STATE_COMPLETE, "set-version has moved the remaining facts")
          .setMovedPercent(100);
    } else {
      setState(ROLLOUT_STATE_ABORTED, "the function was set to version " + version);
    }
    deployToAllBuckets(version);
    return buildRow();
  }

  /** Requires that {@link #checkChange} has accepted it. */
  RootRecord changeRollout(RolloutChange change) {
    switch (change.getAction()) {
      case ROLLOUT_ACTION_START -> startRollout(change);
      case ROLLOUT_ACTION_PAUSE -> setState(ROLLOUT_STATE_PAUSED, "paused on request");
      case ROLLOUT_ACTION_RESUME -> resumeRollout(true);
      case ROLLOUT_ACTION_ABORT -> {
        if (deployment.getRolloutRevision() != 0) {
          setState(ROLLOUT_STATE_ABORTED, "aborted on request");
        }
        deployToAllBuckets(deployment.getBaseVersion());
      }
      case UNRECOGNIZED -> throw new IllegalStateException("unknown action in " + change);
    }
    return buildRow();
  }

  RootRecord applyStep(RolloutRow rollout) {
    next.setRollout(rollout);
    assignVersion(rollout.getStatus().getToVersion(), rollout.getMovedBucketCount());
    return buildRow();
  }

  private void startRollout(RolloutChange change) {
    Rollout last = previous.getRollout().getStatus();
    boolean isDeployed =
        deployment.getRolloutRevision() == 0 && change.getVersion() == deployment.getBaseVersion();
    if (isDeployed && last.getState() == ROLLOUT_STATE_COMPLETE) {
      return;
    }
    if (deployment.getRolloutRevision() == 0) {
      next.clearRollout()
          .getRolloutBuilder()
          .getStatusBuilder()
          .setFunctionBytes(key)
          .setFromVersion(deployment.getBaseVersion())
          .setToVersion(change.getVersion())
          .setStartRevision(revision);
    }
    if (isDeployed) {
      setState(ROLLOUT_STATE_COMPLETE, "the function had this version already")
          .setTargetPercent(100)
          .setMovedPercent(100);
    } else {
      resumeRollout(!previous.getRollout().getTracksEffects())
          .setTargetPercent(change.hasPercent() ? change.getPercent() : 100)
          .setMaxFailedCount(change.getMaxFailedCount());
    }
  }

  private Rollout.Builder resumeRollout(boolean acceptsFailures) {
    if (acceptsFailures && previous.getRollout().getStatus().getState() == ROLLOUT_STATE_PAUSED) {
      next.getRolloutBuilder().clearAcceptedFailedCount().clearAcceptedVersions();
    }
    return setState(ROLLOUT_STATE_RUNNING, "");
  }

  private Rollout.Builder setState(RolloutState state, String detail) {
    return next.getRolloutBuilder().getStatusBuilder().setState(state).setDetail(detail);
  }

  private void deployToAllBuckets(int version) {
    if (version == previous.getChanges(0).getVersion()) {
      FunctionHistory.addRepeat(next, revision);
    }
    assignVersion(version, FunctionBuckets.COUNT);
  }

  /** Gives {@code version} to the buckets below {@code endBucket}. */
  private void assignVersion(int version, int endBucket) {
    List<BucketRange.Builder> ranges = new ArrayList<>();
    for (int bucket = 0; bucket < FunctionBuckets.COUNT; bucket++) {
      boolean isChanged = bucket < endBucket && deployment.getVersion(bucket) != version;
      long bucketRevision = isChanged ? revision : deployment.getRevision(bucket);
      rowVersion = Math.max(rowVersion, bucketRevision);
      if (ranges.isEmpty() || ranges.getLast().getRevision() != bucketRevision) {
        ranges.add(BucketRange.newBuilder().setRevision(bucketRevision));
      }
      ranges.getLast().setEndBucket(bucket + 1);
    }
    next.clearRanges();
    if (ranges.size() > 1) {
      ranges.forEach(next::addRanges);
    }
    if (rowVersion == revision && version != previous.getChanges(0).getVersion()) {
      FunctionHistory.addChange(next, version, revision);
    }
  }

  private RootRecord buildRow() {
    return new RootRecord(
        key, rowVersion, rowVersion, false, next.build().toByteString(), revision, 0, 0);
  }
}
