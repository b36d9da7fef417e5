package dev.factd.core.root;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Bounds the revision of each fact's last delete in constant memory, beyond the life of its
 * tombstone. Facts share buckets, so a bound may be too high. The node loop writes, and any thread
 * reads.
 */
final class FactDeletes {
  private static final int BUCKET_BITS = 13;

  private final AtomicLongArray revisions = new AtomicLongArray(1 << BUCKET_BITS);
  private volatile long skippedRevision;

  void recordDelete(long factHash, long revision) {
    revisions.set(getBucket(factHash), revision);
  }

  /** The deletes up to {@code revision} are unknown, as after a snapshot. */
  void skipThrough(long revision) {
    skippedRevision = revision;
  }

  long getMaxRevision(long factHash) {
    return Math.max(skippedRevision, revisions.get(getBucket(factHash)));
  }

  private static int getBucket(long factHash) {
    return (int) (factHash >>> (Long.SIZE - BUCKET_BITS));
  }
}
