package dev.factd.core.inspect;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Multiset;
import dev.factd.core.api.RequestException;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.ProgressQuery;
import dev.factd.protocol.ErrorCode;

/**
 * Bounds the keys of the waits that one node runs. Every shard's leader keeps them, once for equal
 * waits. The shards do not refuse waits themselves, since two waits that each held some shards
 * would refuse each other for ever. Thread-safe.
 */
public final class WaitBudget {
  private final HeapBudgets budgets;
  private final Interner<ProgressQuery> interner = Interners.newWeakInterner();
  private final Multiset<ProgressQuery> queries = HashMultiset.create();
  private long keyCount;

  public WaitBudget(HeapBudgets budgets) {
    this.budgets = budgets;
  }

  /**
   * Returns the instance of {@code query} that equal waits share. The caller must pass it to {@link
   * #releaseQuery}. Throws OVERLOADED above the share of one of {@code nodeCount} nodes.
   */
  public synchronized ProgressQuery acquireQuery(ProgressQuery query, int nodeCount) {
    int addedCount = query.getKeyHashesCount();
    if (addedCount <= FollowedWrites.EXEMPT_KEY_COUNT) {
      return query;
    }
    if (!queries.contains(query)) {
      long maxKeyCount = budgets.getMaxWaitBytes() / FollowedWrites.BYTES_PER_KEY / nodeCount;
      if (keyCount > 0 && keyCount + addedCount > maxKeyCount) {
        throw new RequestException(
            ErrorCode.ERROR_CODE_OVERLOADED,
            "the node's running waits would have %s keys, but its heap allows %s"
                .formatted(keyCount + addedCount, maxKeyCount));
      }
      keyCount += addedCount;
    }
    ProgressQuery sharedQuery = interner.intern(query);
    queries.add(sharedQuery);
    return sharedQuery;
  }

  public synchronized void releaseQuery(ProgressQuery query) {
    if (queries.remove(query, 1) == 1) {
      keyCount -= query.getKeyHashesCount();
    }
  }
}
