package dev.factd.core.repair;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Decides when the guarded facts are queued again after changes of their other inputs, which may
 * have ended their need for the guarded record. Most such runs cannot commit, so it debounces the
 * changes: those of each key, and beyond a limit of memory those of all keys together.
 */
final class GuardRecheck {
  // The changes of a feed never pause. Its rechecks are further apart the more facts are stale.
  private static final long MIN_FEED_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_FEED_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long FEED_DELAY_NANOS_PER_FACT = TimeUnit.MILLISECONDS.toNanos(10);

  // About 10 times the cost of a recheck that needs no run.
  private static final long DELAY_NANOS_PER_FACT = 20_000;

  // A key's first fact takes about 150 bytes, and each further one 16.
  private static final int MAX_KEY_COUNT = 1024;
  private static final int MAX_FACTS_PER_KEY = 1024;
  private static final int MAX_FACT_COUNT = 16_384;

  private static final class KeyChange {
    final LongSet factHashes = new LongOpenHashSet(1);
    long changedNanos;
  }

  // In the order of changedNanos.
  private final Long2ObjectLinkedOpenHashMap<KeyChange> changesByKey =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private int factCount;
  private Runnable onDue = () -> {};
  private LongConsumer onFactDue = _ -> {};
  private IntSupplier staleCount = () -> 0;
  private boolean hasChange;
  private long firstChangeNanos;
  private long lastChangeNanos;

  /**
   * {@code listener} must queue all guarded facts, and {@code factListener} one, if it is guarded.
   */
  void setListeners(Runnable listener, LongConsumer factListener, IntSupplier staleCountSupplier) {
    onDue = listener;
    onFactDue = factListener;
    staleCount = staleCountSupplier;
  }

  void recordChange(long now) {
    firstChangeNanos = hasChange ? firstChangeNanos : now;
    lastChangeNanos = now;
    hasChange = true;
  }

  /** The fact is due once {@code keyHash} has stopped changing, whatever other keys do. */
  void recordKeyChange(long keyHash, long factHash, long now) {
    KeyChange change = changesByKey.getAndMoveToLast(keyHash);
    if (change == null) {
      if (changesByKey.size() == MAX_KEY_COUNT) {
        return;
      }
      change = new KeyChange();
      changesByKey.put(keyHash, change);
    }
    change.changedNanos = now;
    if (factCount < MAX_FACT_COUNT
        && change.factHashes.size() < MAX_FACTS_PER_KEY
        && change.factHashes.add(factHash)) {
      factCount++;
    }
  }

  void tick(long now) {
    int count = staleCount.getAsInt();
    long quietNanos = Cause.CHURN_INTERVAL_NANOS + DELAY_NANOS_PER_FACT * count;
    long feedDelayNanos =
        Math.min(MAX_FEED_DELAY_NANOS, MIN_FEED_DELAY_NANOS + FEED_DELAY_NANOS_PER_FACT * count);
    if (hasChange
        && (now - lastChangeNanos >= quietNanos || now - firstChangeNanos >= feedDelayNanos)) {
      hasChange = false;
      onDue.run();
    }
    while (!changesByKey.isEmpty()
        && now - changesByKey.get(changesByKey.firstLongKey()).changedNanos >= quietNanos) {
      LongSet factHashes = changesByKey.removeFirst().factHashes;
      factCount -= factHashes.size();
      factHashes.forEach(onFactDue);
    }
  }
}
