package dev.factd.core.inspect;

import dev.factd.protocol.DurationHistogram;
import dev.factd.protocol.LeaderStatus;
import java.util.concurrent.TimeUnit;

/** Measures the progress of a shard leader's repairs in one term. Runs on the shard loop. */
public final class RepairStatistics {
  // Bucket i counts durations up to 2^i ms. The last bucket has no upper bound.
  private static final int BUCKET_COUNT = 22;
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long[] bucketCounts = new long[BUCKET_COUNT];
  private long totalMillis;
  private long lastCommitNanos;

  // The commit rate covers the present window and the one before it.
  private long previousWindowStartNanos;
  private long previousWindowCount;
  private long windowStartNanos;
  private long windowCount;

  public RepairStatistics(long termStartNanos) {
    lastCommitNanos = termStartNanos;
    windowStartNanos = termStartNanos;
    previousWindowStartNanos = termStartNanos;
  }

  /**
   * Call for each commit.
   *
   * @param staleSinceNanos when this leader learned of the change that made the fact stale
   */
  public void recordCommit(long staleSinceNanos, long nowNanos) {
    long millis = Math.max(1, Math.ceilDiv(nowNanos - staleSinceNanos, 1_000_000));
    bucketCounts[Math.min(Long.SIZE - Long.numberOfLeadingZeros(millis - 1), BUCKET_COUNT - 1)]++;
    totalMillis += millis;
    lastCommitNanos = nowNanos;
    rotateWindows(nowNanos);
    windowCount++;
  }

  public void fillStatus(LeaderStatus.Builder status, long nowNanos) {
    rotateWindows(nowNanos);
    status
        .setLastCommitAgeMs(TimeUnit.NANOSECONDS.toMillis(nowNanos - lastCommitNanos))
        .setCommitsPerS(
            Math.ceilDiv(
                (previousWindowCount + windowCount) * 1000,
                Math.max(1, TimeUnit.NANOSECONDS.toMillis(nowNanos - previousWindowStartNanos))));
    DurationHistogram.Builder histogram =
        status.getRepairTimeBuilder().setSumMicros(1000 * totalMillis);
    for (int index = 0; index < BUCKET_COUNT; index++) {
      if (index < BUCKET_COUNT - 1) {
        histogram.addBucketLimitsMicros(1000L << index);
      }
      histogram.addBucketCounts(bucketCounts[index]);
    }
  }

  private void rotateWindows(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      boolean wasIdle = windowCount == 0 || elapsedNanos >= 2 * RATE_WINDOW_NANOS;
      previousWindowStartNanos = wasIdle ? nowNanos : windowStartNanos;
      previousWindowCount = wasIdle ? 0 : windowCount;
      windowStartNanos = nowNanos;
      windowCount = 0;
    }
  }
}
