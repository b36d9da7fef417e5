package dev.factd.core.inspect;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Multiset;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.ProgressQuery;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the keys of the waits that one node runs, and queues the others in FIFO order. Every
 * shard's leader keeps the keys, once for equal waits. The shards do not queue waits themselves,
 * since two waits that each held some shards would deadlock. Runs on the node loop.
 */
public final class WaitBudget {
  private final HeapBudgets budgets;
  private final Interner<ProgressQuery> interner = Interners.newWeakInterner();
  private final Multiset<ProgressQuery> queries = HashMultiset.create();
  private final Queue<QueuedWait> queuedWaits = new ArrayDeque<>();
  private long keyCount;

  private record QueuedWait(ProgressQuery query, Runnable callback) {}

  public WaitBudget(HeapBudgets budgets) {
    this.budgets = budgets;
  }

  /** Returns the instance of {@code query} that equal waits share. Thread-safe. */
  public ProgressQuery internQuery(ProgressQuery query) {
    return FollowedWrites.isLarge(query) ? interner.intern(query) : query;
  }

  /**
   * Runs {@code callback} once {@code query} fits into the node's share, and returns whether it has
   * run already. Each callback needs one later call of {@link #releaseQuery}.
   */
  public boolean acquireQuery(ProgressQuery query, Runnable callback) {
    if (!FollowedWrites.isLarge(query) || (queuedWaits.isEmpty() && tryAddQuery(query))) {
      callback.run();
      return true;
    }
    queuedWaits.add(new QueuedWait(query, callback));
    return false;
  }

  public void releaseQuery(ProgressQuery query) {
    if (queries.remove(query, 1) == 1) {
      keyCount -= query.getKeyHashesCount();
    }
    while (!queuedWaits.isEmpty() && tryAddQuery(queuedWaits.element().query())) {
      queuedWaits.remove().callback().run();
    }
  }

  /** Whether a queued wait needs the share that {@code query} holds. */
  public boolean isContended(ProgressQuery query) {
    return FollowedWrites.isLarge(query) && !queuedWaits.isEmpty();
  }

  private boolean tryAddQuery(ProgressQuery query) {
    if (!queries.contains(query)) {
      long maxKeyCount =
          budgets.getMaxWaitBytes() / FollowedWrites.BYTES_PER_KEY / budgets.getNodeCount();
      if (keyCount > 0 && keyCount + query.getKeyHashesCount() > maxKeyCount) {
        return false;
      }
      keyCount += query.getKeyHashesCount();
    }
    queries.add(query);
    return true;
  }
}
