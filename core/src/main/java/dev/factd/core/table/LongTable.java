package dev.factd.core.table;

import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.invoke.MethodHandles;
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

  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  // Only a removal moves entries within an array, so only a removal takes the write lock.
  private final StampedLock removalLock = new StampedLock();

  // Pairs of hash and value, with linear probing. Invariant: at least one slot is empty.
  private volatile long[] slots;
  private int size;

  public LongTable(int expectedSize) {
    slots = new long[2 * (int) (expectedSize * 1.6 + 8)];
  }

  /** Exact on the writer thread, otherwise recent. */
  public int getSize() {
    return size;
  }

  public long getMemoryBytes() {
    return (long) slots.length * Long.BYTES;
  }

  /** Returns 0 if {@code hash} is absent. */
  public long get(long hash) {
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

  private long find(long hash) {
    long[] array = slots;
    for (int index = getHome(array, hash >>> 32); ; index = getNext(array, index)) {
      long stored = (long) SLOTS.getAcquire(array, index);
      // An empty slot may keep an old value, and a client may ask for hash 0.
      if (stored == 0) {
        return 0;
      } else if (stored == hash) {
        return (long) SLOTS.getAcquire(array, index + 1);
      }
    }
  }

  /** Returns the previous value, or 0. */
  public long put(long hash, long value) {
    long[] array = slots;
    int index = findSlot(array, hash);
    long previous = array[index] == 0 ? 0 : array[index + 1];
    SLOTS.setRelease(array, index + 1, value);
    if (previous == 0) {
      SLOTS.setRelease(array, index, hash);
      if (++size > array.length / 8 * 3) {
        grow(array);
      }
    }
    return previous;
  }

  /** Returns the previous value, or 0. */
  public long remove(long hash) {
    long[] array = slots;
    int gap = findSlot(array, hash);
    if (array[gap] == 0) {
      return 0;
    }
    long previous = array[gap + 1];
    long stamp = removalLock.writeLock();
    for (int index = getNext(array, gap); array[index] != 0; index = getNext(array, index)) {
      int home = getHome(array, array[index] >>> 32);
      if (Math.floorMod(index - home, array.length) >= Math.floorMod(index - gap, array.length)) {
        array[gap] = array[index];
        array[gap + 1] = array[index + 1];
        gap = index;
      }
    }
    array[gap] = 0;
    removalLock.unlockWrite(stamp);
    size--;
    return previous;
  }

  /** Adds the hashes whose unsigned tags are in {@code [firstTag, endTag)} to {@code output}. */
  public void collectRange(long firstTag, long endTag, LongList output) {
    long stamp = removalLock.readLock();
    try {
      long[] array = slots;
      int index = getHome(array, firstTag);
      int homeCount = (getHome(array, endTag - 1) - index) / 2 + 1;
      for (int visited = 1; visited <= array.length / 2; visited++) {
        long hash = (long) SLOTS.getAcquire(array, index);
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

  private void grow(long[] array) {
    long[] larger = new long[array.length / 4 * 6];
    for (int index = 0; index < array.length; index += 2) {
      if (array[index] != 0) {
        int target = findSlot(larger, array[index]);
        larger[target] = array[index];
        larger[target + 1] = array[index + 1];
      }
    }
    slots = larger;
  }

  private static int findSlot(long[] array, long hash) {
    int index = getHome(array, hash >>> 32);
    while (array[index] != 0 && array[index] != hash) {
      index = getNext(array, index);
    }
    return index;
  }

  private static int getHome(long[] array, long unsignedTag) {
    return (int) ((unsignedTag * (array.length >>> 1)) >>> 32) << 1;
  }

  private static int getNext(long[] array, int index) {
    return index + 2 == array.length ? 0 : index + 2;
  }
}
