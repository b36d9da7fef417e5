package dev.factd.core.root;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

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
    final long timeoutNanos;
    final Runnable action;
    int remainingCount;

    Waiter(long endSequence, long timeoutNanos, int remainingCount, Runnable action) {
      this.timeoutNanos = timeoutNanos;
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
   * Runs {@code action} once the key's present writes, all before {@code endSequence}, are gone, or
   * at the time {@code timeoutNanos}.
   */
  void runAfterKey(long keyHash, long endSequence, long timeoutNanos, Runnable action) {
    if (changeCounts.containsKey(keyHash)) {
      waitersByKey
          .computeIfAbsent(keyHash, _ -> new ArrayList<>(1))
          .add(new Waiter(endSequence, timeoutNanos, changeCounts.get(keyHash), action));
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

  void runTimedOutActions(long nowNanos) {
    List<Runnable> dueActions = new ArrayList<>();
    waitersByKey
        .values()
        .removeIf(
            waiters ->
                takeActions(waiters, waiter -> nowNanos - waiter.timeoutNanos >= 0, dueActions));
    dueActions.forEach(Runnable::run);
  }

  /** Moves the actions of the due waiters to {@code output}. Returns whether no waiter remains. */
  private static boolean takeActions(
      List<Waiter> waiters, Predicate<Waiter> isDue, List<Runnable> output) {
    for (Waiter waiter : waiters) {
      if (isDue.test(waiter)) {
        output.add(waiter.action);
      }
    }
    waiters.removeIf(isDue);
    return waiters.isEmpty();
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
      waiter.remainingCount -= sequence < waiter.endSequence ? 1 : 0;
    }
    if (takeActions(waiters, waiter -> waiter.remainingCount == 0, dueActions)) {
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
