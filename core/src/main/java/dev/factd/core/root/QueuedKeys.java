package dev.factd.core.root;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Counts the queued writes of each key, and delays an action until the earlier ones have left, in
 * whatever order. Runs on the node loop.
 */
final class QueuedKeys {
  /** Stands for all keys of a staged write, which the leader does not decode. */
  static final long STAGED_KEY_HASH = 0;

  private static final int HEAP_BYTES_PER_KEY = 32;

  /** Waits for {@code remainingCount} changes of the writes before {@code endSequence}. */
  private static final class Waiter {
    final long endSequence;
    final Runnable action;
    int remainingCount;

    Waiter(long endSequence, int remainingCount, Runnable action) {
      this.endSequence = endSequence;
      this.remainingCount = remainingCount;
      this.action = action;
    }
  }

  private final Long2IntOpenHashMap changeCounts = new Long2IntOpenHashMap();
  private final Long2ObjectOpenHashMap<List<Waiter>> waitersByKey = new Long2ObjectOpenHashMap<>();

  long getHeapBytes() {
    return (long) changeCounts.size() * HEAP_BYTES_PER_KEY;
  }

  void addWrite(FlatWrite write) {
    forEachKey(write, keyHash -> changeCounts.addTo(keyHash, 1));
  }

  /**
   * Runs {@code action} once the key's present writes, all before {@code endSequence}, are gone.
   */
  void runAfterKey(long keyHash, long endSequence, Runnable action) {
    if (changeCounts.containsKey(keyHash)) {
      waitersByKey
          .computeIfAbsent(keyHash, _ -> new ArrayList<>(1))
          .add(new Waiter(endSequence, changeCounts.get(keyHash), action));
    } else {
      action.run();
    }
  }

  /** Removes an added write, and then runs the actions that are due. */
  void removeWrite(FlatWrite write, long sequence) {
    List<Runnable> dueActions = new ArrayList<>();
    forEachKey(write, keyHash -> removeChange(keyHash, sequence, dueActions));
    dueActions.forEach(Runnable::run);
  }

  private void removeChange(long keyHash, long sequence, List<Runnable> dueActions) {
    if (changeCounts.addTo(keyHash, -1) == 1) {
      changeCounts.remove(keyHash);
    }
    List<Waiter> waiters = waitersByKey.get(keyHash);
    if (waiters == null) {
      return;
    }
    for (Waiter waiter : waiters) {
      if (sequence < waiter.endSequence && --waiter.remainingCount == 0) {
        dueActions.add(waiter.action);
      }
    }
    waiters.removeIf(waiter -> waiter.remainingCount == 0);
    if (waiters.isEmpty()) {
      waitersByKey.remove(keyHash);
    }
  }

  private static void forEachKey(FlatWrite write, LongConsumer consumer) {
    for (int index = 0; index < write.getKeyHashCount(); index++) {
      consumer.accept(write.getKeyHash(index));
    }
    if (write.hasStage()) {
      consumer.accept(STAGED_KEY_HASH);
    }
  }
}
