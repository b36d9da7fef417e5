package dev.factd.core.root;

import dev.factd.core.table.LongTable;
import dev.factd.core.table.MemorySize;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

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

  // A power of two.
  private int bucketCount = 1;

  // Element 1 is the root, element i is the minimum of 2i and 2i + 1, and bucketCount + b is a
  // lower bound of the deadlines in bucket b that takeDueHashes has not returned.
  private long[] bounds = new long[2];

  boolean isEmpty() {
    return deadlines.getSize() == 0;
  }

  MemorySize getMemorySize() {
    return new MemorySize((long) bounds.length * Long.BYTES, deadlines.getMemoryBytes());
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
    while (deadlines.getMemoryBytes() >= 2L * bucketCount * MIN_BUCKET_BYTES) {
      splitBuckets();
    }
    int index = bucketCount + (int) (((hash >>> 32) * bucketCount) >>> 32);
    for (; index > 0 && bounds[index] > deadlineMillis; index /= 2) {
      bounds[index] = deadlineMillis;
    }
  }

  private void splitBuckets() {
    bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    bucketCount *= 2;
    for (int index = bucketCount; index < bounds.length; index++) {
      bounds[index] = bounds[index / 2];
    }
  }

  /** Makes {@link #takeDueHashes} return the records again that it has returned before. */
  void resetTakenHashes() {
    Arrays.fill(bounds, 0);
  }

  /**
   * Adds the due records of the bucket with the earliest deadline to {@code output}, each once for
   * each put. They stay in the table. Returns false if no bucket can have a due record.
   */
  boolean takeDueHashes(long nowMillis, LongList output) {
    long firstMillis = bounds[1];
    if (firstMillis > nowMillis) {
      return false;
    }
    int index = 1;
    while (index < bucketCount) {
      index = bounds[2 * index] == firstMillis ? 2 * index : 2 * index + 1;
    }
    long nextMillis = Long.MAX_VALUE;
    loadBucket((index - bucketCount) * getTagsPerBucket());
    for (int hashIndex = 0; hashIndex < bucketHashes.size(); hashIndex++) {
      long hash = bucketHashes.getLong(hashIndex);
      long deadlineMillis = deadlines.get(hash);
      if (deadlineMillis > nowMillis) {
        nextMillis = Math.min(nextMillis, deadlineMillis);
      } else if (deadlineMillis >= firstMillis) {
        output.add(hash);
      }
    }
    bounds[index] = nextMillis;
    for (index /= 2; index > 0; index /= 2) {
      bounds[index] = Math.min(bounds[2 * index], bounds[2 * index + 1]);
    }
    return true;
  }

  /**
   * Returns the first tag from {@code firstTag} on that may have a deadline of at most {@code
   * millis}, or {@link LongTable#TAG_LIMIT}. One call reads a bounded number of buckets.
   */
  long skipLaterDeadlines(long firstTag, long millis) {
    long endTag =
        Math.min(LongTable.TAG_LIMIT, firstTag + MAX_BUCKETS_PER_STEP * getTagsPerBucket());
    for (long tag = firstTag; tag < endTag; tag += getTagsPerBucket()) {
      loadBucket(tag);
      for (int index = 0; index < bucketHashes.size(); index++) {
        if (deadlines.get(bucketHashes.getLong(index)) <= millis) {
          return tag;
        }
      }
    }
    return endTag;
  }

  private long getTagsPerBucket() {
    return LongTable.TAG_LIMIT / bucketCount;
  }

  private void loadBucket(long firstTag) {
    bucketHashes.clear();
    long endTag = Math.min(LongTable.TAG_LIMIT, firstTag + getTagsPerBucket());
    deadlines.collectRange(firstTag, endTag, bucketHashes);
  }
}
