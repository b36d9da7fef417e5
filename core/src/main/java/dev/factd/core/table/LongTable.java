package dev.factd.core.table;

import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A map from key hashes to non-zero longs with one writer thread and any number of readers, which
 * write no shared memory. Slots are ordered by {@link KeyHash#getTag}, so a tag finds its hashes,
 * and a tag range is a scan cursor that survives growth.
 *
 * <p>A large table has partitions, each for an equal range of tags. Their sizes differ, so that
 * they grow at different times and no put copies the whole table. A small table is divided too if
 * its hashes cluster, as those of a rollout's step or of a scan do.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing throws between an access and its fence.
public final class LongTable {
  /** One more than the highest unsigned tag. */
  public static final long TAG_LIMIT = 1L << 32;

  private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

  private static final int WORDS_PER_CACHE_LINE = 8;
  private static final int PARTITION_COUNT = 128;
  private static final int MAX_UNPARTITIONED_SIZE = 300_000;
  private static final int MAX_UNPARTITIONED_SLOT_COUNT = 600_000;
  // Hashes that arrive in table order, as in a split or an import of a scan, fill one end of an
  // array that is sized by their count. So a long probe also grows it, down to the minimum load.
  private static final double MIN_LOAD_FACTOR = 1.0 / 64;

  // Uniform hashes have longer probes too, so this only starts a test for clustering.
  private static final int MIN_CLUSTERED_PROBE_LENGTH = 64;

  // The empty ranges share a partition of one slot, which no put fills.
  private static final int SHARED_SLOT_COUNT = 1;
  private static final int MIN_SLOT_COUNT = 8;

  /** The words of a slot, and how densely slots are filled. */
  private record Layout(
      int wordCount,
      double maxLoadFactor,
      double growthFactor,
      double initialSlack,
      int maxProbeLength) {
    static final Layout PLAIN = new Layout(2, 0.75, 1.5, 1.1, 512);
    // Every node has a slot for every evidence record, so these trade some probes for memory.
    static final Layout STAMPED = new Layout(3, 0.82, 1.25, 1.02, 1024);
  }

  /**
   * An array of slots. It is accessed by address, since the checks of a segment take more
   * instructions than a search, and so leave fewer cache misses in flight.
   */
  private static final class Partition {
    final MemorySegment memory;
    final long address;
    final int wordCount;
    final int slotCount;
    final int length;

    // Off the heap, a table gets huge pages whatever the garbage collector.
    Partition(int wordCount, double slotCount) {
      this.wordCount = wordCount;
      length = Math.toIntExact(wordCount * (long) slotCount);
      memory = Arena.ofAuto().allocate((long) length * Long.BYTES, 2 * Long.BYTES);
      address = memory.address();
      this.slotCount = (int) slotCount;
    }
  }

  private final Layout layout;

  // Only a removal moves entries within an array, so only a removal takes the write lock.
  private final StampedLock removalLock = new StampedLock();
  // Each has slots of hash, value and perhaps stamp, with linear probing, and at least one empty
  // slot. Growth
  // replaces the array.
  private volatile Partition[] partitions;
  private int[] partitionSizes;
  private int size;
  private volatile long memoryBytes;
  // Until the first put. The tables of fact and function versions are often empty.
  private volatile boolean isEmpty = true;

  public LongTable(int expectedSize) {
    this(expectedSize, false, Runnable::run);
  }

  /**
   * With {@code hasStamps}, each hash has a second value, its <em>stamp</em>, which may be 0.
   * {@code allocator} allocates the partitions of a large table.
   */
  LongTable(int expectedSize, boolean hasStamps, Executor allocator) {
    layout = hasStamps ? Layout.STAMPED : Layout.PLAIN;
    partitions = allocatePartitions(expectedSize, allocator);
    partitionSizes = new int[partitions.length];
    memoryBytes = sumMemoryBytes(partitions);
  }

  /** Exact on the writer thread, otherwise recent. */
  public int getSize() {
    return size;
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  private static long sumMemoryBytes(Partition[] arrays) {
    return Arrays.stream(arrays).mapToLong(array -> array.memory.byteSize()).sum();
  }

  /** Returns 0 if {@code hash} is absent. */
  public long get(long hash) {
    return getWord(hash, 1);
  }

  /** Returns 0 if {@code hash} is absent. Requires a table with stamps. */
  long getStamp(long hash) {
    return getWord(hash, 2);
  }

  private long getWord(long hash, int word) {
    if (isEmpty) {
      return 0;
    }
    WorkCounter.addSteps(WorkCounter.SEARCH_STEP_COUNT);
    long stamp = removalLock.tryOptimisticRead();
    long value = find(hash, word);
    return removalLock.validate(stamp) ? value : findWithLock(hash, word);
  }

  private long findWithLock(long hash, int word) {
    long stamp = removalLock.readLock();
    try {
      return find(hash, word);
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
      Partition[] arrays = partitions;
      Partition array = arrays[getPartition(arrays, hash)];
      int home = getHome(arrays, array, hash);
      NativeMemory.retainLoad(read(array, home));
      // Half of the searches among stamped slots reach the next cache line.
      if (array.wordCount > 2) {
        NativeMemory.retainLoad(
            read(array, Math.min(home + WORDS_PER_CACHE_LINE, array.length - 1)));
      }
    }
  }

  private long find(long hash, int word) {
    Partition[] arrays = partitions;
    Partition array = arrays[getPartition(arrays, hash)];
    for (int index = getHome(arrays, array, hash); ; index = getNext(array, index)) {
      long stored = read(array, index);
      // An empty slot may keep an old value, and a client may ask for hash 0.
      if (stored == 0) {
        return 0;
      } else if (stored == hash) {
        return read(array, index + word);
      }
    }
  }

  /** Returns the previous value, or 0. */
  public long put(long hash, long value) {
    return put(hash, value, 0);
  }

  /** A table without stamps ignores {@code stamp}. */
  long put(long hash, long value, long stamp) {
    WorkCounter.addSteps(WorkCounter.SEARCH_STEP_COUNT);
    Partition[] arrays = partitions;
    while (arrays[getPartition(arrays, hash)].slotCount == SHARED_SLOT_COUNT) {
      grow(getPartition(arrays, hash));
      arrays = partitions;
    }
    int partition = getPartition(arrays, hash);
    Partition array = arrays[partition];
    int index = findSlot(arrays, array, hash);
    long previous = read(array, index) == 0 ? 0 : read(array, index + 1);
    write(array, index + 1, value);
    if (array.wordCount > 2) {
      write(array, index + 2, stamp);
    }
    if (previous == 0) {
      if (isEmpty) {
        isEmpty = false;
      }
      write(array, index, hash);
      size++;
      partitionSizes[partition]++;
      int home = getHome(arrays, array, hash);
      int distance = getDistance(array, home, index);
      boolean isProbeLong = distance > layout.maxProbeLength * array.wordCount;
      int partitionCount =
          size > MAX_UNPARTITIONED_SIZE ? 1 : selectPartitionCount(arrays, array, home, distance);
      if (partitionCount > arrays.length) {
        divideTable(partitionCount);
      } else if (partitionSizes[partition]
          > array.slotCount * (isProbeLong ? MIN_LOAD_FACTOR : layout.maxLoadFactor)) {
        grow(partition);
      }
    }
    return previous;
  }

  /** Returns the previous value, or 0. */
  public long remove(long hash) {
    WorkCounter.addSteps(WorkCounter.SEARCH_STEP_COUNT);
    Partition[] arrays = partitions;
    int partition = getPartition(arrays, hash);
    Partition array = arrays[partition];
    int gap = findSlot(arrays, array, hash);
    if (read(array, gap) == 0) {
      return 0;
    }
    long previous = read(array, gap + 1);
    long stamp = removalLock.writeLock();
    for (int index = getNext(array, gap); read(array, index) != 0; index = getNext(array, index)) {
      int home = getHome(arrays, array, read(array, index));
      if (getDistance(array, home, index) >= getDistance(array, gap, index)) {
        copySlot(array, index, array, gap);
        gap = index;
      }
    }
    write(array, gap, 0);
    removalLock.unlockWrite(stamp);
    size--;
    partitionSizes[partition]--;
    return previous;
  }

  /** Adds the hashes whose unsigned tags are in {@code [firstTag, endTag)} to {@code output}. */
  public void collectRange(long firstTag, long endTag, LongList output) {
    collectRange(firstTag, endTag, 0, null, output);
  }

  private void collectRange(
      long firstTag, long endTag, int word, @Nullable LongPredicate filter, LongList output) {
    long stamp = removalLock.readLock();
    try {
      Partition[] arrays = partitions;
      for (long tag = firstTag; tag < endTag; ) {
        long partitionEnd = (getPartition(arrays, tag << 32) + 1) * (TAG_LIMIT / arrays.length);
        collectInPartition(arrays, tag, Math.min(endTag, partitionEnd), word, filter, output);
        tag = partitionEnd;
      }
    } finally {
      removalLock.unlockRead(stamp);
    }
  }

  private static void collectInPartition(
      Partition[] arrays,
      long firstTag,
      long endTag,
      int word,
      @Nullable LongPredicate filter,
      LongList output) {
    Partition array = arrays[getPartition(arrays, firstTag << 32)];
    int index = getHome(arrays, array, firstTag << 32);
    int homeCount = (getHome(arrays, array, (endTag - 1) << 32) - index) / array.wordCount + 1;
    for (int visited = 1; visited <= array.slotCount; visited++) {
      long hash = read(array, index);
      // The predictable conditions come first.
      if (visited >= homeCount && hash == 0) {
        return;
      } else if ((filter == null || filter.test(read(array, index + word)))
          && hash != 0
          && hash >>> 32 >= firstTag
          && hash >>> 32 < endTag) {
        output.add(hash);
      }
      index = getNext(array, index);
    }
  }

  /**
   * Adds about {@code count} hashes to {@code output}, starting at {@code cursor}, which is 0 for
   * the first page. Returns the next cursor, or 0 after the last page.
   */
  public long collectPage(long cursor, int count, LongList output) {
    return collectPage(cursor, count, 0, null, output);
  }

  /** Omits the hashes with a stamp below {@code minStamp}, which is 0 in a table without stamps. */
  long collectPage(long cursor, int count, long minStamp, LongList output) {
    return collectPage(cursor, count, 2, minStamp == 0 ? null : stamp -> stamp >= minStamp, output);
  }

  /** Omits the hashes whose values fail {@code filter}, which may also get removed values. */
  long collectPageByValue(long cursor, int count, LongPredicate filter, LongList output) {
    return collectPage(cursor, count, 1, filter, output);
  }

  private long collectPage(
      long cursor, int count, int word, @Nullable LongPredicate filter, LongList output) {
    long end = Math.min(TAG_LIMIT, cursor + TAG_LIMIT * count / Math.max(1, size) + 1);
    collectRange(cursor, end, word, filter, output);
    return end % TAG_LIMIT;
  }

  /** Returns the number of slots that a search for {@code hash} skips. */
  int getProbeLength(long hash) {
    Partition[] arrays = partitions;
    Partition array = arrays[getPartition(arrays, hash)];
    return getDistance(array, getHome(arrays, array, hash), findSlot(arrays, array, hash))
        / array.wordCount;
  }

  private static void copySlot(Partition source, int index, Partition target, int targetIndex) {
    for (int word = 0; word < source.wordCount; word++) {
      write(target, targetIndex + word, read(source, index + word));
    }
  }

  private static int getDistance(Partition array, int fromIndex, int toIndex) {
    return toIndex - fromIndex + (toIndex < fromIndex ? array.length : 0);
  }

  /**
   * The hashes that a long probe passes are a cluster if few belong in its second half. Returns the
   * number of partitions at which they would fill one or two, or 1 without a cluster.
   */
  private static int selectPartitionCount(
      Partition[] arrays, Partition array, int home, int distance) {
    if (distance < MIN_CLUSTERED_PROBE_LENGTH * array.wordCount
        || arrays.length == FunctionBuckets.COUNT) {
      return 1;
    }
    int probeLength = distance / array.wordCount;
    int lateCount = 0;
    LongSummaryStatistics tags = new LongSummaryStatistics();
    for (int count = 0, index = home; count < probeLength; count++, index = getNext(array, index)) {
      long hash = read(array, index);
      int homeDistance = getDistance(array, home, getHome(arrays, array, hash));
      lateCount += homeDistance > distance / 2 && homeDistance <= distance ? 1 : 0;
      tags.accept(hash >>> 32);
    }
    long rangeCount = TAG_LIMIT / (tags.getMax() - tags.getMin() + 1);
    return lateCount >= probeLength / 8
        ? 1
        : Integer.highestOneBit(Math.clamp(2 * rangeCount, 1, FunctionBuckets.COUNT));
  }

  private void grow(int partition) {
    Partition full = partitions[partition];
    if (partitions.length != PARTITION_COUNT
        && (size > MAX_UNPARTITIONED_SIZE
            || (partitions.length == 1 && full.slotCount > MAX_UNPARTITIONED_SLOT_COUNT))) {
      divideTable(PARTITION_COUNT);
      return;
    }
    Partition[] arrays = partitions.clone();
    arrays[partition] =
        new Partition(
            full.wordCount, Math.max(MIN_SLOT_COUNT, full.slotCount * layout.growthFactor));
    copySlots(full, arrays);
    partitions = arrays;
    long previousBytes = memoryBytes;
    memoryBytes = previousBytes + arrays[partition].memory.byteSize() - full.memory.byteSize();
  }

  /** Replaces all partitions. Keys may fall in a few, so each is sized for what it receives. */
  private void divideTable(int partitionCount) {
    int[] sizes = new int[partitionCount];
    Partition[] arrays = new Partition[partitionCount];
    for (Partition source : partitions) {
      for (int index = 0; index < source.length; index += source.wordCount) {
        sizes[getPartition(arrays, read(source, index))] += read(source, index) == 0 ? 0 : 1;
      }
    }
    Partition empty = new Partition(layout.wordCount, SHARED_SLOT_COUNT);
    Arrays.setAll(
        arrays,
        index ->
            sizes[index] == 0 ? empty : allocatePartition(index % PARTITION_COUNT, sizes[index]));
    for (Partition source : partitions) {
      copySlots(source, arrays);
    }
    partitions = arrays;
    partitionSizes = sizes;
    memoryBytes = sumMemoryBytes(arrays);
  }

  private static void copySlots(Partition source, Partition[] arrays) {
    for (int index = 0; index < source.length; index += source.wordCount) {
      long hash = read(source, index);
      if (hash != 0) {
        Partition target = arrays[getPartition(arrays, hash)];
        copySlot(source, index, target, findSlot(arrays, target, hash));
      }
    }
  }

  private Partition[] allocatePartitions(int expectedSize, Executor allocator) {
    if (expectedSize <= MAX_UNPARTITIONED_SIZE) {
      return new Partition[] {allocatePartition(0, expectedSize)};
    }
    List<CompletableFuture<Partition>> allocations = new ArrayList<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      int partition = index;
      allocations.add(
          CompletableFuture.supplyAsync(
              () -> allocatePartition(partition, expectedSize / PARTITION_COUNT), allocator));
    }
    return allocations.stream().map(NativeMemory::waitForAllocation).toArray(Partition[]::new);
  }

  private Partition allocatePartition(int partition, int expectedSize) {
    double staggering = Math.pow(layout.growthFactor, (double) partition / PARTITION_COUNT);
    return new Partition(
        layout.wordCount,
        layout.initialSlack * staggering * expectedSize / layout.maxLoadFactor + MIN_SLOT_COUNT);
  }

  private static int findSlot(Partition[] arrays, Partition array, long hash) {
    int index = getHome(arrays, array, hash);
    while (read(array, index) != 0 && read(array, index) != hash) {
      index = getNext(array, index);
    }
    return index;
  }

  private static int getPartition(Partition[] arrays, long hash) {
    return (int) (((hash >>> 32) * arrays.length) >>> 32);
  }

  private static int getHome(Partition[] arrays, Partition array, long hash) {
    long position = ((hash >>> 32) * arrays.length) & (TAG_LIMIT - 1);
    return (int) ((position * array.slotCount) >>> 32) * array.wordCount;
  }

  private static int getNext(Partition array, int index) {
    WorkCounter.addSteps(1);
    return index + array.wordCount == array.length ? 0 : index + array.wordCount;
  }

  private static long read(Partition array, int index) {
    long value =
        (long) LONGS.getAcquire(NativeMemory.ALL, array.address + (long) index * Long.BYTES);
    Reference.reachabilityFence(array);
    return value;
  }

  private static void write(Partition array, int index, long value) {
    LONGS.setRelease(NativeMemory.ALL, array.address + (long) index * Long.BYTES, value);
    Reference.reachabilityFence(array);
  }
}
