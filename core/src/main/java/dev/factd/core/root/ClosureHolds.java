package dev.factd.core.root;

import dev.factd.core.wire.ClosureHold;
import dev.factd.protocol.Limits;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The keys on which starved facts depend, as their shard leaders report them. Writes to all these
 * keys are held until one common deadline, because a commit needs its whole closure unchanged.
 */
public final class ClosureHolds {
  /** Two such holds in a row end before a client's default timeout, which a publisher needs. */
  public static final long SHORT_HOLD_NANOS = TimeUnit.SECONDS.toNanos(8);

  static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.MAX_HOLD_MILLIS);

  /** A saturated leader, whose facts need the hold most, may stall for seconds between reports. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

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

  /** Replaces the shard's earlier report. The keys of {@code hold} must be in ascending order. */
  void recordReport(ClosureHold hold, long now) {
    Report previous =
        hold.getKeyHashesCount() > 0 || hold.getHoldsAllKeys()
            ? reportsByShard.put(hold.getShard(), new Report(hold, now))
            : reportsByShard.remove(hold.getShard());
    updateKeyCounts(previous == null ? ClosureHold.getDefaultInstance() : previous.hold(), hold);
    countFlags(previous, -1);
    countFlags(reportsByShard.get(hold.getShard()), 1);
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
        recordReport(ClosureHold.newBuilder().setShard(report.hold().getShard()).build(), now);
      }
    }
    if (isEmpty()) {
      shardCounts.trim();
    }
  }

  private void countFlags(@Nullable Report report, int delta) {
    if (report != null) {
      allKeysShardCount += report.hold().getHoldsAllKeys() ? delta : 0;
      longHoldShardCount += report.hold().getNeedsLongHold() ? delta : 0;
    }
  }

  /** Merges the sorted keys, so that a key which a report repeats costs no access to the map. */
  private void updateKeyCounts(ClosureHold previous, ClosureHold next) {
    int nextIndex = 0;
    int nextCount = next.getKeyHashesCount();
    for (int index = 0; index < previous.getKeyHashesCount(); index++) {
      long keyHash = previous.getKeyHashes(index);
      while (nextIndex < nextCount && next.getKeyHashes(nextIndex) < keyHash) {
        shardCounts.addTo(next.getKeyHashes(nextIndex++), 1);
      }
      if (nextIndex < nextCount && next.getKeyHashes(nextIndex) == keyHash) {
        nextIndex++;
      } else if (shardCounts.addTo(keyHash, -1) == 1) {
        shardCounts.remove(keyHash);
      }
    }
    while (nextIndex < nextCount) {
      shardCounts.addTo(next.getKeyHashes(nextIndex++), 1);
    }
  }
}
