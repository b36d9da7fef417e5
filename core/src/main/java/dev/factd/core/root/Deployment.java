package dev.factd.core.root;

import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.FunctionRow;
import dev.factd.protocol.BucketRange;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The version and the revision of each bucket of a function, from its row. Immutable. */
public final class Deployment {
  /** Stands for a function without a row. */
  static final Deployment INITIAL = decodeRow(null);

  final String function;
  final long functionHash;
  private final long revision;
  private final long @Nullable [] bucketRevisions;
  private final int baseVersion;
  private final int nextVersion;
  private final int movedBucketCount;
  private final long rolloutRevision;
  private final boolean tracksEffects;

  private Deployment(String function, long revision, FunctionRow row) {
    this.function = function;
    this.functionHash = KeyHash.of(KeyHash.FUNCTION, function);
    this.revision = revision;
    bucketRevisions = row.getRangesCount() == 0 ? null : expandRanges(row);
    Rollout rollout = row.getRollout().getStatus();
    boolean isMoving = isUnfinished(rollout.getState());
    baseVersion = isMoving ? rollout.getFromVersion() : row.getChanges(0).getVersion();
    nextVersion = isMoving ? rollout.getToVersion() : baseVersion;
    movedBucketCount = isMoving ? row.getRollout().getMovedBucketCount() : 0;
    rolloutRevision = isMoving ? rollout.getStartRevision() : 0;
    tracksEffects = isMoving && row.getRollout().getTracksEffects();
  }

  static Deployment decodeRow(@Nullable RootRecord row) {
    return new Deployment(
        row == null ? "" : row.key().toStringUtf8(),
        row == null ? 0 : row.version(),
        FunctionHistory.decodeRow(row));
  }

  private static long[] expandRanges(FunctionRow row) {
    long[] revisions = new long[FunctionBuckets.COUNT];
    int startBucket = 0;
    for (BucketRange range : row.getRangesList()) {
      Arrays.fill(revisions, startBucket, range.getEndBucket(), range.getRevision());
      startBucket = range.getEndBucket();
    }
    return revisions;
  }

  static boolean isUnfinished(RolloutState state) {
    return state == RolloutState.ROLLOUT_STATE_RUNNING
        || state == RolloutState.ROLLOUT_STATE_PAUSED
        || state == RolloutState.ROLLOUT_STATE_AT_TARGET;
  }

  /** Returns the version that a worker needs for the facts of {@code bucket}. */
  public int getVersion(int bucket) {
    return bucket < movedBucketCount ? nextVersion : baseVersion;
  }

  /** Returns the version of the facts that no unfinished rollout has moved. */
  public int getBaseVersion() {
    return baseVersion;
  }

  /** Returns the version of an unfinished rollout, or else {@link #getBaseVersion}. */
  public int getNextVersion() {
    return nextVersion;
  }

  /** Returns the number of buckets that an unfinished rollout has moved, or 0. */
  public int getMovedBucketCount() {
    return movedBucketCount;
  }

  /** Whether an unfinished rollout has {@code RolloutRow.tracks_effects}. */
  public boolean tracksEffects() {
    return tracksEffects;
  }

  /** Returns the start revision of an unfinished rollout, or 0. */
  public long getRolloutRevision() {
    return rolloutRevision;
  }

  /** Returns the revision that last changed the version of any bucket, or 0. */
  public long getRevision() {
    return revision;
  }

  /** Returns the revision that last changed the version of {@code bucket}, or 0. */
  public long getRevision(int bucket) {
    return bucketRevisions == null || bucket == FunctionBuckets.ALL_BUCKETS
        ? revision
        : bucketRevisions[bucket];
  }

  /** Returns the bucket of an entry of this function; see {@link FunctionBuckets}. */
  int getEntryBucket(long entryHash) {
    int bucket = FunctionBuckets.getEntryBucket(functionHash, entryHash);
    // The entry may belong to a function without a row.
    return bucket >= 0 && bucket < FunctionBuckets.COUNT ? bucket : FunctionBuckets.ALL_BUCKETS;
  }
}
