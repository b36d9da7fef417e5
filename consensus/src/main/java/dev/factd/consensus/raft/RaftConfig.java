package dev.factd.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The constants of one replica.
 *
 * @param preferredLeader the node that campaigns first
 * @param electionTimeoutNanos the silence after which a busy group replaces its leader. All other
 *     intervals of elections and heartbeats derive from it.
 * @param stepDownTimeoutNanos the time without a majority after which a leader steps down, if it
 *     exceeds the election timeout. No promise depends on it, which tests check with long values.
 * @param commitNoticeDelayNanos how long a busy leader waits for entries that can carry a commit
 * @param batchBytes the size at which a request or a read ends
 * @param windowBytes the unacknowledged bytes at which a follower gets no further request
 * @param cacheBytes the size above which durable entries leave the memory, although still needed
 */
public record RaftConfig(
    int groupId,
    int nodeId,
    int preferredLeader,
    long randomSeed,
    long electionTimeoutNanos,
    long stepDownTimeoutNanos,
    long commitNoticeDelayNanos,
    int batchBytes,
    long windowBytes,
    long cacheBytes) {
  /** Carries 90 MB/s over a round trip of 100 ms, whatever the size of the batches. */
  private static final long WINDOW_BYTES = 9 << 20;

  /** Returns the production values for the {@code batchBytes} of {@code BatchLimit}. */
  public static RaftConfig createDefault(
      int groupId,
      int nodeId,
      int preferredLeader,
      long randomSeed,
      boolean needsCurrentFollowers,
      int batchBytes) {
    return new RaftConfig(
        groupId,
        nodeId,
        preferredLeader,
        randomSeed,
        MILLISECONDS.toNanos(1_000),
        MILLISECONDS.toNanos(1_000),
        MILLISECONDS.toNanos(needsCurrentFollowers ? 0 : 20),
        batchBytes,
        WINDOW_BYTES,
        16L * batchBytes);
  }
}
