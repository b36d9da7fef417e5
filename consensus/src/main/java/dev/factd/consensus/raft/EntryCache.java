package dev.factd.consensus.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The suffix of a log that is in memory. */
final class EntryCache {
  // A ring whose length is a power of two. An entry's index selects its slot.
  private @Nullable Entry[] slots = new Entry[16];
  private long firstIndex;
  private long lastIndex;
  private long byteCount;

  EntryCache(long lastIndex) {
    this.firstIndex = lastIndex + 1;
    this.lastIndex = lastIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getByteCount() {
    return byteCount;
  }

  void appendEntry(Entry entry) {
    if (entry.index() != lastIndex + 1) {
      throw new IllegalStateException("entry " + entry.index() + " does not follow " + lastIndex);
    }
    if (entry.index() - firstIndex == slots.length) {
      List<Entry> entries = copyEntries(firstIndex, lastIndex, Long.MAX_VALUE);
      slots = new Entry[2 * slots.length];
      entries.forEach(cached -> slots[toSlot(cached.index())] = cached);
    }
    slots[toSlot(++lastIndex)] = entry;
    byteCount += entry.getByteCount();
  }

  /** The result ends with the entry that reaches {@code maxBytes}. */
  List<Entry> copyEntries(long fromIndex, long throughIndex, long maxBytes) {
    List<Entry> entries = new ArrayList<>();
    for (long index = fromIndex, bytes = 0; index <= throughIndex && bytes < maxBytes; index++) {
      Entry entry = Objects.requireNonNull(slots[toSlot(index)]);
      entries.add(entry);
      bytes += entry.getByteCount();
    }
    return entries;
  }

  void removeFirst() {
    clearSlot(firstIndex++);
  }

  void truncateSuffix(long lastKeptIndex) {
    while (lastIndex > lastKeptIndex && lastIndex >= firstIndex) {
      clearSlot(lastIndex--);
    }
    lastIndex = lastKeptIndex;
    firstIndex = Math.min(firstIndex, lastKeptIndex + 1);
  }

  private void clearSlot(long index) {
    byteCount -= Objects.requireNonNull(slots[toSlot(index)]).getByteCount();
    slots[toSlot(index)] = null;
  }

  private int toSlot(long index) {
    return (int) index & (slots.length - 1);
  }
}
