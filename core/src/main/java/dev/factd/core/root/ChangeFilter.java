package dev.factd.core.root;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Bounds the version of every evidence key from above, in an array that stays in the CPU cache. A
 * recent commit thus passes its check without a search of the table. One thread writes, and any
 * thread may read.
 */
final class ChangeFilter {
  private static final int BUCKET_BIT_COUNT = 14;

  private final AtomicLongArray newestVersions = new AtomicLongArray(1 << BUCKET_BIT_COUNT);

  /** Call before the change is visible in the table. */
  void recordChange(long hash, long version) {
    if (version > getMaxVersion(hash)) {
      newestVersions.setRelease(getBucket(hash), version);
    }
  }

  long getMaxVersion(long hash) {
    return newestVersions.getAcquire(getBucket(hash));
  }

  private static int getBucket(long hash) {
    return (int) (hash >>> (Long.SIZE - BUCKET_BIT_COUNT));
  }
}
