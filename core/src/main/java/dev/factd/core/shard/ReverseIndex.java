package dev.factd.core.shard;

import dev.factd.core.fact.Closure;
import dev.factd.core.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the closures that may contain a key. A posting is 8 bytes: the tags of the key and of the
 * closure's owner. Postings are never removed, so the caller checks each candidate, and builds a
 * new index when too many are obsolete. Only the leader has one.
 */
final class ReverseIndex {
  private static final int POSTINGS_PER_BUCKET = 24;

  // Element 0 of a bucket is its posting count.
  private long[][] buckets;
  private long postingCount;
  private long obsoleteCount;

  ReverseIndex(long expectedPostingCount) {
    buckets = new long[(int) (expectedPostingCount / POSTINGS_PER_BUCKET) + 1][];
  }

  boolean isMostlyObsolete() {
    return obsoleteCount > 100_000 && obsoleteCount > postingCount / 2;
  }

  /**
   * Records that an owner's closure changed. Functions and the owner's own key get no postings: a
   * function change causes a scan, and the owner is found by its key.
   */
  void update(long ownerHash, @Nullable Closure previous, @Nullable Closure next) {
    int previousCount = previous == null ? 0 : previous.getEntryCount();
    int keptCount = 0;
    if (next != null) {
      int previousIndex = 0;
      for (int index = 0; index < next.getEntryCount(); index++) {
        long hash = next.getHash(index);
        while (previous != null
            && previousIndex < previousCount
            && previous.getHash(previousIndex) < hash) {
          previousIndex++;
        }
        if (previous != null
            && previousIndex < previousCount
            && previous.getHash(previousIndex) == hash) {
          keptCount++;
        } else if (hash != ownerHash && KeyHash.getKind(hash) != KeyHash.FUNCTION) {
          addPosting(hash, ownerHash);
        }
      }
      for (int index = 0; index < next.getSegmentCount(); index++) {
        addPosting(next.getSegmentId(index), ownerHash);
      }
    }
    obsoleteCount += previous == null ? 0 : previousCount - keptCount + previous.getSegmentCount();
  }

  /** Adds the tags of the owners whose closures may contain {@code keyHash} to {@code output}. */
  void collectOwnerTags(long keyHash, IntArrayList output) {
    long[] bucket = buckets[getBucketIndex(keyHash)];
    for (int index = 1; bucket != null && index <= bucket[0]; index++) {
      if (KeyHash.getTag(bucket[index]) == KeyHash.getTag(keyHash)) {
        output.add((int) bucket[index]);
      }
    }
  }

  private void addPosting(long keyHash, long ownerHash) {
    if (++postingCount > 2L * POSTINGS_PER_BUCKET * buckets.length) {
      long[][] previous = buckets;
      buckets = new long[3 * previous.length][];
      for (long[] bucket : previous) {
        for (int index = 1; bucket != null && index <= bucket[0]; index++) {
          insertPosting(bucket[index]);
        }
      }
    }
    insertPosting((keyHash & 0xFFFF_FFFF_0000_0000L) | ownerHash >>> 32);
  }

  private void insertPosting(long posting) {
    int bucketIndex = getBucketIndex(posting);
    long[] bucket = buckets[bucketIndex];
    if (bucket == null) {
      bucket = new long[8];
      buckets[bucketIndex] = bucket;
    } else if (bucket[0] + 1 == bucket.length) {
      bucket = Arrays.copyOf(bucket, bucket.length + Math.max(8, bucket.length / 4));
      buckets[bucketIndex] = bucket;
    }
    bucket[(int) ++bucket[0]] = posting;
  }

  private int getBucketIndex(long keyHash) {
    return (int) (((keyHash >>> 32) * buckets.length) >>> 32);
  }
}
