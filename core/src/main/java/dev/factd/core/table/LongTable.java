package dev.factd.core.table;

import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.StampedLock;

/**
 * A map from key hashes to non-zero longs with one writer thread and any number of readers, which
 * write no shared memory. Slots are ordered by {@link KeyHash#getTag}, so a tag finds its hashes,
 * and a tag range is a scan cursor that survives growth.
 */
public final class LongTable {
  /** One more than the highest unsigned tag. */
  public static final long TAG_LIMIT = 1L << 32;

  private static final VarHandle SLOTS = ValueLayout.JAVA_LONG.arrayElementVarHandle();

  // Only a removal moves entries within an array, so only a removal takes the write lock.
  private final StampedLock removalLock = new StampedLock();

  // Pairs of hash and value, with linear probing. Invariant: at least one slot is empty.
  private volatile MemorySegment slots;
  private int size;

  // Until the first put. The tables of fact and function versions are often empty.
  private volatile boolean isEmpty = true;

  public LongTable(int expectedSize) {
    slots = allocateSlots((int) (expectedSize * 1.6 + 8));
  }

  /** Exact on the writer thread, otherwise recent. */
  public int getSize() {
    return size;
  }

  public long getMemoryBytes() {
    return slots.byteSize();
  }

  /** Returns 0 if {@code hash} is absent. */
  public long get(long hash) {
    if (isEmpty) {
      return 0;
    }
    long stamp = removalLock.tryOptimisticRead();
    long value = find(hash);
    if (removalLock.validate(stamp)) {
      return value;
    }
    stamp = removalLock.readLock();
    try {
      return find(hash);
    } finally {
      removalLock.unlockRead(stamp);
    }
  }

  /**
   * Starts to load the slot of {@code hash} into the cache. The misses of consecutive calls
   * overlap.
   */
  public void prefetch(long hash) {
    if (!isEmpty) {
      MemorySegment array = slots;
      NativeMemory.retainLoad(read(array, getHome(array, hash >>> 32)));
    }
  }

  private long find(long hash) {
    MemorySegment array = slots;
    for (int index = getHome(array, hash >>> 32); ; index = getNext(array, index)) {
      long stored = read(array, index);
      // An empty slot may keep an old value, and a client may ask for hash 0.
      if (stored == 0) {
        return 0;
      } else if (stored == hash) {
        return read(array, index + 1);
      }
    }
  }

  /** Returns the previous value, or 0. */
  public long put(long hash, long value) {
    MemorySegment array = slots;
    int index = findSlot(array, hash);
    long previous = read(array, index) == 0 ? 0 : read(array, index + 1);
    write(array, index + 1, value);
    if (previous == 0) {
      if (isEmpty) {
        isEmpty = false;
      }
      write(array, index, hash);
      if (++size > getLength(array) / 8 * 3) {
        grow(array);
      }
    }
    return previous;
  }

  /** Returns the previous value, or 0. */
  public long remove(long hash) {
    MemorySegment array = slots;
    int gap = findSlot(array, hash);
    if (read(array, gap) == 0) {
      return 0;
    }
    long previous = read(array, gap + 1);
    long stamp = removalLock.writeLock();
    for (int index = getNext(array, gap); read(array, index) != 0; index = getNext(array, index)) {
      int home = getHome(array, read(array, index) >>> 32);
      if (Math.floorMod(index - home, getLength(array))
          >= Math.floorMod(index - gap, getLength(array))) {
        write(array, gap, read(array, index));
        write(array, gap + 1, read(array, index + 1));
        gap = index;
      }
    }
    write(array, gap, 0);
    removalLock.unlockWrite(stamp);
    size--;
    return previous;
  }

  /** Adds the hashes whose unsigned tags are in {@code [firstTag, endTag)} to {@code output}. */
  public void collectRange(long firstTag, long endTag, LongList output) {
    long stamp = removalLock.readLock();
    try {
      MemorySegment array = slots;
      int index = getHome(array, firstTag);
      int homeCount = (getHome(array, endTag - 1) - index) / 2 + 1;
      for (int visited = 1; visited <= getLength(array) / 2; visited++) {
        long hash = read(array, index);
        if (hash == 0 && visited >= homeCount) {
          return;
        } else if (hash != 0 && hash >>> 32 >= firstTag && hash >>> 32 < endTag) {
          output.add(hash);
        }
        index = getNext(array, index);
      }
    } finally {
      removalLock.unlockRead(stamp);
    }
  }

  /**
   * Adds about {@code count} hashes to {@code output}, starting at {@code cursor}, which is 0 for
   * the first page. Returns the next cursor, or 0 after the last page.
   */
  public long collectPage(long cursor, int count, LongList output) {
    long end = Math.min(TAG_LIMIT, cursor + TAG_LIMIT * count / Math.max(1, size) + 1);
    collectRange(cursor, end, output);
    return end % TAG_LIMIT;
  }

  private void grow(MemorySegment array) {
    MemorySegment larger = allocateSlots(getLength(array) / 4 * 3);
    for (int index = 0; index < getLength(array); index += 2) {
      if (read(array, index) != 0) {
        int target = findSlot(larger, read(array, index));
        write(larger, target, read(array, index));
        write(larger, target + 1, read(array, index + 1));
      }
    }
    slots = larger;
  }

  private static int findSlot(MemorySegment array, long hash) {
    int index = getHome(array, hash >>> 32);
    while (read(array, index) != 0 && read(array, index) != hash) {
      index = getNext(array, index);
    }
    return index;
  }

  private static int getHome(MemorySegment array, long unsignedTag) {
    return (int) ((unsignedTag * (getLength(array) >>> 1)) >>> 32) << 1;
  }

  private static int getNext(MemorySegment array, int index) {
    return index + 2 == getLength(array) ? 0 : index + 2;
  }

  // Off the heap, a table gets huge pages whatever the garbage collector.
  private static MemorySegment allocateSlots(int count) {
    return Arena.ofAuto().allocate(2L * Long.BYTES * count, 2 * Long.BYTES);
  }

  private static int getLength(MemorySegment array) {
    return (int) (array.byteSize() >>> 3);
  }

  private static long read(MemorySegment array, int index) {
    return (long) SLOTS.getAcquire(array, 0L, (long) index);
  }

  private static void write(MemorySegment array, int index, long value) {
    SLOTS.setRelease(array, 0L, (long) index, value);
  }
}
