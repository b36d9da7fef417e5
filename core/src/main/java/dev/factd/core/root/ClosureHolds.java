package dev.factd.core.root;

import dev.factd.core.wire.ClosureHold;
import dev.factd.protocol.Limits;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The keys on which starved facts depend, as their shard leaders report them. Writes to all these
 * keys are held until one common deadline, because a commit needs its whole closure unchanged.
 */
public final class ClosureHolds {
  /** Two such holds in a row end before a client's default timeout, which a publisher needs. */
  public static final long SHORT_HOLD_NANOS = TimeUnit.SECONDS.toNanos(8);

  static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.MAX_HOLD_MILLIS);

  /** A leader repeats its report several times within this time. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Report(ClosureHold hold, long receivedNanos) {}

  private final Int2ObjectMap<Report> reportsByShard = new Int2ObjectLinkedOpenHashMap<>();
  // For each key, the number of shards that report it.
  private final Long2IntOpenHashMap shardCounts = new Long2IntOpenHashMap();
  private int allKeysShardCount;
  private int longHoldShardCount;
  private boolean hasDeadline;
  private long startNanos;

  boolean isEmpty() {
    return reportsByShard.isEmpty();
  }

  boolean containsKey(long keyHash) {
    return allKeysShardCount > 0 || shardCounts.containsKey(keyHash);
  }

  /** Replaces the shard's earlier report. */
  void recordReport(ClosureHold hold, long now) {
    countKeys(hold, 1);
    removeReport(hold.getShard());
    if (hold.getKeyHashesCount() > 0 || hold.getHoldsAllKeys()) {
      reportsByShard.put(hold.getShard(), new Report(hold, now));
      longHoldShardCount += hold.getNeedsLongHold() ? 1 : 0;
    }
  }

  /**
   * Returns the time at which all writes to these keys are published. The hold counts from the
   * earliest {@code arrivalNanos} of its writes, which a hot key may have held before.
   */
  long getOrStartDeadline(long arrivalNanos) {
    if (!hasDeadline || arrivalNanos - startNanos < 0) {
      hasDeadline = true;
      startNanos = arrivalNanos;
    }
    return startNanos + (longHoldShardCount > 0 ? MAX_HOLD_NANOS : SHORT_HOLD_NANOS);
  }

  /** Call after publishing the writes that are due at {@code now}. */
  void tick(long now, boolean hasHeldWrite) {
    hasDeadline &= hasHeldWrite;
    for (Report report : List.copyOf(reportsByShard.values())) {
      if (now - report.receivedNanos() > REPORT_TIMEOUT_NANOS) {
        removeReport(report.hold().getShard());
      }
    }
    if (isEmpty()) {
      shardCounts.trim();
    }
  }

  private void removeReport(int shard) {
    Report removed = reportsByShard.remove(shard);
    if (removed != null) {
      countKeys(removed.hold(), -1);
      longHoldShardCount -= removed.hold().getNeedsLongHold() ? 1 : 0;
    }
  }

  private void countKeys(ClosureHold hold, int delta) {
    allKeysShardCount += hold.getHoldsAllKeys() ? delta : 0;
    for (int index = 0; index < hold.getKeyHashesCount(); index++) {
      long keyHash = hold.getKeyHashes(index);
      if (shardCounts.addTo(keyHash, delta) + delta == 0) {
        shardCounts.remove(keyHash);
      }
    }
  }
}
