package dev.factd.core.root;

import dev.factd.core.api.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.TimeUnit;

/**
 * The read leases that this node has granted. It counts toward the stability of a revision only
 * after their holders have received that revision. Runs on the node loop.
 */
public final class ReadLeaseGrants {
  /** Starts when the holder sends its request. */
  public static final long HOLDER_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Starts when the request arrives. The grantor's clock may be 25% faster than the holder's. */
  public static final long GRANTOR_DURATION_NANOS = HOLDER_DURATION_NANOS * 5 / 4;

  private final EventLoop loop;
  private final long startNanos;
  private final Int2LongMap expiryNanosByHolder = new Int2LongArrayMap();
  private boolean hasUnknownHolders = true;

  ReadLeaseGrants(EventLoop loop) {
    this.loop = loop;
    this.startNanos = loop.getNanoTime();
  }

  void grantLease(int holderId) {
    expiryNanosByHolder.put(holderId, loop.getNanoTime() + GRANTOR_DURATION_NANOS);
  }

  IntSet getHolderIds() {
    return expiryNanosByHolder.keySet();
  }

  /** Returns whether a lease that this node granted before its restart may still be valid. */
  boolean hasUnknownHolders() {
    return hasUnknownHolders;
  }

  /** Returns whether any lease has expired since the last call. */
  boolean removeExpiredLeases() {
    long now = loop.getNanoTime();
    if (hasUnknownHolders && now - startNanos >= GRANTOR_DURATION_NANOS) {
      hasUnknownHolders = false;
      return true;
    }
    return expiryNanosByHolder.values().removeIf((long expiryNanos) -> now - expiryNanos >= 0);
  }
}
