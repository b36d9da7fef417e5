package dev.factd.core.repair;

import dev.factd.core.fact.InputRef;
import it.unimi.dsi.fastutil.objects.Reference2IntLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Bounds the heap that the hints of a shard's tasks take. Hints only save reads, so the oldest are
 * evicted, except for the first required inputs of a task, which it must wait for.
 */
final class HintCache {
  // An InputRef, the header of its key, and its element of the list.
  private static final int HINT_OVERHEAD_BYTES = 56;
  private static final int LIST_OVERHEAD_BYTES = 64;
  private static final int MAX_PINNED_COUNT = 4;

  private final LongSupplier maxBytes;
  // Oldest first.
  private final Reference2IntLinkedOpenHashMap<Task> byteCounts =
      new Reference2IntLinkedOpenHashMap<>();
  private long totalBytes;

  HintCache(LongSupplier maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Sets the task's hints. Only a later call evicts them, whatever their size. */
  void putHints(Task task, List<InputRef> hints) {
    removeHints(task);
    int byteCount = LIST_OVERHEAD_BYTES;
    for (InputRef hint : hints) {
      byteCount += HINT_OVERHEAD_BYTES + hint.getKey().length;
    }
    while (!byteCounts.isEmpty() && totalBytes + byteCount > maxBytes.getAsLong()) {
      evictHints(byteCounts.firstKey());
    }
    task.hints = hints;
    byteCounts.put(task, byteCount);
    totalBytes += byteCount;
  }

  void removeHints(Task task) {
    if (task.hints != null) {
      task.hints = null;
      totalBytes -= byteCounts.removeInt(task);
    }
  }

  private void evictHints(Task task) {
    List<InputRef> pinned =
        Objects.requireNonNull(task.hints).stream()
            .filter(hint -> task.requiresInput(hint.getHash()))
            .limit(MAX_PINNED_COUNT)
            .toList();
    removeHints(task);
    task.hints = pinned.isEmpty() ? null : pinned;
  }
}
