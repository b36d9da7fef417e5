package dev.factd.core.memory;

import com.google.common.primitives.Ints;
import dev.factd.consensus.BatchLimit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides a part of the heap among the kinds of a node's work in progress. That work can wait or be
 * repeated, and it grows faster than a collection would show. Thread-safe.
 */
public final class HeapBudgets {
  /** A queued task takes about a quarter of this. */
  public static final int HEAP_BYTES_PER_TASK = 1024;

  /** A task that keeps an unsuccessful run takes up to 1.6 KiB, and counts as this many. */
  public static final int ATTEMPTED_TASK_WEIGHT = 6;

  // An entry of the queue of tombstones has 16 bytes, and the queue doubles as it grows.
  private static final int HEAP_BYTES_PER_TOMBSTONE = 1024;
  private static final int HISTORY_DIVISOR = 6;
  private static final int FEED_DIVISOR = 32;
  // Above the size of the largest write.
  private static final long MIN_FEED_BYTES = 9 << 20;
  private static final long MAX_FEED_BYTES = 32 << 20;

  // A write also has copies in messages to the root leader, in its queue, and in the log.
  private static final int REQUEST_DIVISOR = 8;
  private static final long MIN_REQUEST_BYTES = 32 << 20;
  private static final long MAX_REQUEST_BYTES = 256 << 20;
  private static final int QUEUED_WRITE_DIVISOR = 12;
  private static final long MIN_QUEUED_WRITE_BYTES = 16 << 20;
  private static final long MAX_QUEUED_WRITE_BYTES = 512 << 20;
  private static final int OFFER_DIVISOR = 12;
  // An offer also has three small objects in each shard that the node leads.
  private static final int OFFER_BYTES = 256;
  private static final int OFFER_BYTES_PER_SHARD = 64;
  private static final int HINT_DIVISOR = 16;
  private static final int LEASE_DIVISOR = 8;
  private static final int WAIT_DIVISOR = 8;
  private static final int CACHE_DIVISOR = 8;
  private static final long MIN_CACHE_BYTES = 128 << 10;
  private static final long MAX_CACHE_BYTES = 8 << 20;
  private static final int MAX_INPUT_COPY_SHARE_COUNT = 4;
  private static final int RESULT_DIVISOR = 32;
  private static final long MAX_RESULT_BYTES = 1L << 30;
  private static final int MAX_SMALL_BATCH_BYTES = 64 << 10;

  private final AtomicLong resultBytes = new AtomicLong();
  private volatile long heapBytes = Long.MAX_VALUE;
  private volatile int replicaCount = 1;
  private volatile int nodeCount = 1;
  private volatile long historyBytes;

  public void update(long smallestHeapBytes, int localReplicaCount) {
    heapBytes = smallestHeapBytes;
    replicaCount = Math.max(1, localReplicaCount);
  }

  public void setNodeCount(int count) {
    nodeCount = Math.max(1, count);
  }

  public int getNodeCount() {
    return nodeCount;
  }

  public void setHistoryBytes(long byteCount) {
    historyBytes = byteCount;
  }

  /** Halves a limit of repairs while the write history takes over a sixth of the heap. */
  public long scaleRepairLimit(long limit) {
    return historyBytes > heapBytes / HISTORY_DIVISOR ? Math.ceilDiv(limit, 2) : limit;
  }

  /** Returns the bytes that a node's unfinished requests may have. */
  public long getMaxRequestBytes() {
    return computeMaxRequestBytes(heapBytes);
  }

  public static long computeMaxRequestBytes(long heapBytes) {
    return Math.clamp(heapBytes / REQUEST_DIVISOR, MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
  }

  /** Returns the heap that writes may take while they wait for an entry of the root log. */
  public long getMaxQueuedWriteBytes() {
    return Math.clamp(
        heapBytes / QUEUED_WRITE_DIVISOR, MIN_QUEUED_WRITE_BYTES, MAX_QUEUED_WRITE_BYTES);
  }

  /** Returns the bytes that the offers of a node's workers may take. */
  public long getMaxOfferBytes() {
    return heapBytes / OFFER_DIVISOR;
  }

  /** Returns the bytes that a worker's offer of one function takes, beside its name. */
  public long estimateOfferBytes() {
    return OFFER_BYTES + (long) OFFER_BYTES_PER_SHARD * replicaCount;
  }

  /** Returns the bytes that one shard's leader may use for the predicted inputs of its repairs. */
  public long getMaxHintBytes() {
    return heapBytes / HINT_DIVISOR / replicaCount;
  }

  /** Returns the bytes that one shard's leases may use for their inputs and expected results. */
  public long getMaxLeaseBytes() {
    return heapBytes / LEASE_DIVISOR / replicaCount;
  }

  /** Returns the bytes that one shard's leader may use for the keys of running waits. */
  public long getMaxWaitBytes() {
    return heapBytes / WAIT_DIVISOR / replicaCount;
  }

  /**
   * Returns the size of a shard leader's largest cache. Its other caches take fractions of that.
   */
  public long getMaxCacheBytes() {
    return Math.clamp(heapBytes / CACHE_DIVISOR / replicaCount, MIN_CACHE_BYTES, MAX_CACHE_BYTES);
  }

  /** Returns the bytes that a node's copies of other nodes' facts may take. */
  public long getMaxInputCopyBytes() {
    return getMaxCacheBytes() * Math.min(replicaCount, MAX_INPUT_COPY_SHARE_COUNT);
  }

  /**
   * Returns the weight of {@code byteCount} in a cache whose fixed capacity suits a large heap. It
   * grows as {@link #getMaxCacheBytes} shrinks.
   */
  public int weighCacheEntry(int byteCount) {
    return Ints.saturatedCast(byteCount * MAX_CACHE_BYTES / getMaxCacheBytes());
  }

  /** Returns the size at which an entry of a shard's log takes no further operation. */
  public int getMaxEntryBytes() {
    return BatchLimit.selectBytes(heapBytes);
  }

  /** Returns the bytes of recent root entries that a node retains for its peers. */
  public long getMaxFeedBytes() {
    return Math.clamp(heapBytes / FEED_DIVISOR, MIN_FEED_BYTES, MAX_FEED_BYTES);
  }

  /** Returns the number of queued tombstones above which the shards sweep early. */
  public long getMaxTombstoneCount() {
    return heapBytes / HEAP_BYTES_PER_TOMBSTONE;
  }

  /** Returns the number of queued tasks that fit into the window of one shard. */
  public long getWindowSize() {
    return scaleRepairLimit(heapBytes / HEAP_BYTES_PER_TASK) / replicaCount;
  }

  /**
   * Returns whether a batch of results may wait for its validation. If so, the caller must call
   * {@link #releaseResults}. A single batch always may, and large batches leave capacity for small
   * ones.
   */
  public boolean tryAcquireResults(long byteCount) {
    long limit = Math.min(MAX_RESULT_BYTES, heapBytes / RESULT_DIVISOR);
    long usedBytes = resultBytes.getAndAdd(byteCount);
    if (usedBytes >= (byteCount > MAX_SMALL_BATCH_BYTES ? limit : 2 * limit)) {
      releaseResults(byteCount);
      return false;
    }
    return true;
  }

  public void releaseResults(long byteCount) {
    resultBytes.addAndGet(-byteCount);
  }
}
