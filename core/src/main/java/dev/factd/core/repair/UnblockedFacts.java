package dev.factd.core.repair;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;

/**
 * Numbers the events in which a blocked input continues without a revision: at its first
 * definition, a successful retry, or a worker's arrival. Its reader may then depend on any key, so
 * a wait collects its candidates again. It ignores the readers that became stale after it began,
 * which would keep it from ending.
 */
final class UnblockedFacts {
  private static final int MAX_ENTRY_COUNT = 256;

  private final long termStartNanos;
  // By the time at which the reader became stale. Invariant: the numbers ascend with the keys.
  private final Long2LongSortedMap eventNumbers = new Long2LongAVLTreeMap();
  private long eventCount;

  UnblockedFacts(long termStartNanos) {
    this.termStartNanos = termStartNanos;
  }

  void recordReader(long staleNanos) {
    long key = staleNanos - termStartNanos;
    while (!eventNumbers.isEmpty() && eventNumbers.lastLongKey() >= key) {
      eventNumbers.remove(eventNumbers.lastLongKey());
    }
    eventNumbers.put(key, ++eventCount);
    if (eventNumbers.size() > MAX_ENTRY_COUNT) {
      long oldestKey = eventNumbers.firstLongKey();
      eventNumbers.remove(oldestKey);
      eventNumbers.put(oldestKey, eventNumbers.remove(eventNumbers.firstLongKey()));
    }
  }

  /** Returns at least the number of the last event of a reader that was stale at {@code nanos}. */
  long findLastEvent(long nanos) {
    Long2LongSortedMap earlier = eventNumbers.headMap(nanos - termStartNanos + 1);
    return earlier.isEmpty() ? 0 : earlier.get(earlier.lastLongKey());
  }
}
