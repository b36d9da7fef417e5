package dev.factd.core.root;

import dev.factd.core.table.LongTable;
import dev.factd.core.table.MemorySize;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The {@link LogClock} deadlines of the evidence records that expire, by key hash. Equal ranges of
 * hashes form buckets, and a tournament tree finds the bucket with the earliest deadline. The tree
 * has only lower bounds, so a renewal or a delete does not update it. Runs on the node loop.
 */
final class DeadlineTable {
  /** Bounds the time for which a search delays the node loop. */
  static final int MAX_BUCKETS_PER_STEP = 16_384;

  /** A bucket has 16 to 32 slots, however many of them are occupied. */
  private static final int MIN_BUCKET_BYTES = 256;

  private final LongTable deadlines = new LongTable(0);
  private final LongArrayList bucketHashes = new LongArrayList();

  // Lower bounds for each bucket: of all deadlines, and of those that takeDueHashes has not
  // returned.
  private final MinimumTree bounds = new MinimumTree();
  private final MinimumTree untakenBounds = new MinimumTree();

  boolean isEmpty() {
    return deadlines.getSize() == 0;
  }

  MemorySize getMemorySize() {
    return new MemorySize(2 * bounds.getMemoryBytes(), deadlines.getMemoryBytes());
  }

  /** Returns 0 if the record does not expire. */
  long get(long hash) {
    return deadlines.get(hash);
  }

  /** See {@link LongTable#prefetch}. */
  void prefetch(long hash) {
    deadlines.prefetch(hash);
  }

  /** Returns the deadline of a put at {@code clockMillis}, or 0. {@code ttlMillis} is unsigned. */
  static long computeDeadline(long clockMillis, int ttlMillis) {
    // The entry's stamp is rounded down.
    return ttlMillis == 0 ? 0 : clockMillis + Integer.toUnsignedLong(ttlMillis) + 1;
  }

  /** A {@code deadlineMillis} of 0 removes the record. */
  void put(long hash, long deadlineMillis) {
    if (deadlineMillis == 0) {
      if (!isEmpty()) {
        deadlines.remove(hash);
      }
      return;
    }
    deadlines.put(hash, deadlineMillis);
    while (deadlines.getMemoryBytes() >= 2L * bounds.getLeafCount() * MIN_BUCKET_BYTES) {
      bounds.splitLeaves();
      untakenBounds.splitLeaves();
    }
    int bucket = (int) (((hash >>> 32) * bounds.getLeafCount()) >>> 32);
    bounds.lowerLeaf(bucket, deadlineMillis);
    untakenBounds.lowerLeaf(bucket, deadlineMillis);
  }

  /** Makes {@link #takeDueHashes} return the records again that it has returned before. */
  void resetTakenHashes() {
    untakenBounds.setAllLeaves(0);
  }

  /**
   * Adds the due records of the bucket with the earliest deadline to {@code output}, each once for
   * each put. They stay in the table. Returns false if no bucket can have a due record.
   */
  boolean takeDueHashes(long nowMillis, LongList output) {
    long firstMillis = untakenBounds.getMinimum();
    if (firstMillis > nowMillis) {
      return false;
    }
    int bucket = untakenBounds.findMinimumLeaf();
    long nextMillis = Long.MAX_VALUE;
    loadBucket(bucket);
    for (int hashIndex = 0; hashIndex < bucketHashes.size(); hashIndex++) {
      long hash = bucketHashes.getLong(hashIndex);
      long deadlineMillis = deadlines.get(hash);
      if (deadlineMillis > nowMillis) {
        nextMillis = Math.min(nextMillis, deadlineMillis);
      } else if (deadlineMillis >= firstMillis) {
        output.add(hash);
      }
    }
    untakenBounds.setLeaf(bucket, nextMillis);
    return true;
  }

  /**
   * Returns false if no record has a deadline of at most {@code millis}. One call reads a bounded
   * number of buckets, so a later call may return false for the same records.
   */
  boolean mayHaveDeadlineThrough(long millis) {
    for (int count = 0; count < MAX_BUCKETS_PER_STEP && bounds.getMinimum() <= millis; count++) {
      int bucket = bounds.findMinimumLeaf();
      long firstMillis = Long.MAX_VALUE;
      loadBucket(bucket);
      for (int hashIndex = 0; hashIndex < bucketHashes.size(); hashIndex++) {
        firstMillis = Math.min(firstMillis, deadlines.get(bucketHashes.getLong(hashIndex)));
      }
      bounds.setLeaf(bucket, firstMillis);
      if (firstMillis <= millis) {
        return true;
      }
    }
    return bounds.getMinimum() <= millis;
  }

  private void loadBucket(int bucket) {
    long tagCount = LongTable.TAG_LIMIT / bounds.getLeafCount();
    bucketHashes.clear();
    deadlines.collectRange(bucket * tagCount, (bucket + 1) * tagCount, bucketHashes);
  }
}
