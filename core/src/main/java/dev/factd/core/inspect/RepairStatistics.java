package dev.factd.core.inspect;

import dev.factd.protocol.LeaderStatus;
import java.util.concurrent.TimeUnit;

/** Measures the progress of a shard leader's repairs in one term. Runs on the shard loop. */
public final class RepairStatistics {
  // Bucket i counts durations up to 2^i ms. The last bucket has no upper bound.
  private static final int BUCKET_COUNT = 22;

  private final long[] bucketCounts = new long[BUCKET_COUNT];
  private long totalMillis;
  private long lastCommitNanos;

  public RepairStatistics(long termStartNanos) {
    lastCommitNanos = termStartNanos;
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
  }

  public void fillStatus(LeaderStatus.Builder status, long nowNanos) {
    status
        .setLastCommitAgeMs(TimeUnit.NANOSECONDS.toMillis(nowNanos - lastCommitNanos))
        .setTotalRepairMs(totalMillis);
    for (long count : bucketCounts) {
      status.addRepairTimeCounts(count);
    }
  }
}
