package dev.factd.core.table;

/**
 * Divides the facts of a function by their key hashes, so that a rollout can move a few at a time.
 * A closure names the function of each of its facts by a <em>bucket entry</em>, which differs from
 * the function's hash only in 11 low bits. The function's hash itself stands for all buckets; only
 * the commits of formats 1 to 3 have it. These hashes are stored, so they must never change.
 */
public final class FunctionBuckets {
  public static final int COUNT = 1024;
  public static final int ALL_BUCKETS = -1;
  public static final int BUCKET_SHIFT = 2;

  /** The bits in which the entries of one function differ. */
  public static final long BUCKET_MASK = 0x7FFL << BUCKET_SHIFT;

  private static final int TAG_SHIFT = Integer.SIZE - Integer.numberOfTrailingZeros(COUNT);

  private FunctionBuckets() {}

  public static int getBucket(long factHash) {
    return KeyHash.getTag(factHash) >>> TAG_SHIFT;
  }

  /** Returns the lowest unsigned {@link KeyHash#getTag tag} of the facts in {@code bucket}. */
  public static long getFirstTag(int bucket) {
    return (long) bucket << TAG_SHIFT;
  }

  public static long getBucketEntry(long functionHash, int bucket) {
    return functionHash ^ ((bucket + 1L) << BUCKET_SHIFT);
  }

  /** Returns the entry by which a closure names the function of a fact. */
  public static long getFactEntry(long functionHash, long factHash) {
    return getBucketEntry(functionHash, getBucket(factHash));
  }

  /** Returns the bucket of a function's entry, or {@link #ALL_BUCKETS}. */
  public static int getEntryBucket(long functionHash, long entryHash) {
    return (int) ((functionHash ^ entryHash) >>> BUCKET_SHIFT) - 1;
  }

  /** Returns one hash for all entries of a function, and the hash of any other key as it is. */
  public static long removeBucket(long hash) {
    return KeyHash.getKind(hash) == KeyHash.FUNCTION ? hash | BUCKET_MASK : hash;
  }

  /**
   * Returns the pseudo-key that all changes of a function share as the cause of repairs. Its kind
   * is that of a segment, so it never counts as churning. The hash of any other key stays as it is.
   */
  public static long getCauseKey(long hash) {
    return KeyHash.getKind(hash) == KeyHash.FUNCTION ? hash | BUCKET_MASK | KeyHash.SEGMENT : hash;
  }
}
