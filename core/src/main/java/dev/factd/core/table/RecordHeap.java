package dev.factd.core.table;

import static dev.factd.core.table.NativeMemory.ALL;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Stores byte arrays off the Java heap, in pages of equal-sized cells. An empty page is reused for
 * any cell size. One thread writes. A concurrent read of a freed handle is memory-safe after {@link
 * NativeMemory#pinMemory}, but its result is arbitrary.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing throws between an access and its fence.
final class RecordHeap {
  private static final int PAGE_BYTES = 1 << 16;
  private static final int MAX_PREFETCH_BYTES = 256;
  private static final int MAX_PAGES_PER_ALLOCATION = 256;
  private static final int MIN_PREPARED_PAGE_COUNT = 16;
  private static final int PREPARED_ALLOCATION_COUNT = 6;
  private static final int MIN_RELEASED_CAPACITY = 256;
  static final int MAX_CELL_BYTES = 8192;

  // A handle holds the length above this bit, and the address below it. A larger array
  // stays on the Java heap: its handle is negative, and holds an index in largeArrays.
  private static final int LENGTH_SHIFT = 48;

  // Up to one part in this many of the pages may be free before an evacuation starts.
  private static final int SLACK_DIVISOR = 16;
  private static final int TIGHT_SLACK_DIVISOR = 64;

  // Pages are drained once their free cells exceed this part of that slack.
  private static final int DRAIN_DIVISOR = 4;
  private static final int MIN_DRAIN_INTERVAL_BYTES = 2 * PAGE_BYTES;

  /** Pages that are allocated and released together. */
  private static final class Allocation {
    final MemorySegment memory;
    final Page[] pages;
    long liveBytes;
    // Its pages take no new records, and it is released with its last one.
    boolean isEvacuating;

    Allocation(int pageCount) {
      memory = Arena.ofAuto().allocate((long) pageCount * PAGE_BYTES, 64);
      pages = new Page[pageCount];
      Arrays.setAll(pages, index -> new Page(this, memory.address() + (long) index * PAGE_BYTES));
    }

    double getUtilization() {
      return (double) liveBytes / memory.byteSize();
    }
  }

  private static final class Page {
    final Allocation allocation;
    final long address;
    int cellBytes;
    int liveCount;
    int unusedOffset;
    // The offset of the first freed cell, which holds that of the next; -1 ends the list.
    int freeOffset;
    // It takes no new records, and its records move to the free cells of other pages.
    boolean isDraining;

    Page(Allocation allocation, long address) {
      this.allocation = allocation;
      this.address = address;
    }

    boolean isFull() {
      return freeOffset < 0 && unusedOffset + cellBytes > PAGE_BYTES;
    }
  }

  private static final class SizeClass {
    final SequencedSet<Page> partialPages = new LinkedHashSet<>();
    @Nullable Page currentPage;
  }

  // Oldest first, so that no choice depends on addresses.
  private final List<Allocation> allocations = new ArrayList<>();
  // Sorted by address.
  private final LongArrayList addresses = new LongArrayList();
  private final List<Allocation> allocationsByAddress = new ArrayList<>();
  private final List<Page> emptyPages = new ArrayList<>();
  private final SizeClass[] sizeClasses = new SizeClass[MAX_CELL_BYTES / 8 + 1];
  private final IntArrayList freeLargeIndexes = new IntArrayList();
  private volatile byte[][] largeArrays = new byte[4][];
  private final Queue<CompletableFuture<Allocation>> preparedAllocations = new ArrayDeque<>();
  private @Nullable Executor allocator;
  // The cells that snapshots have released. Guarded by itself.
  private final LongArrayList releasedHandles = new LongArrayList();
  private volatile boolean hasReleasedCells;
  // The part of liveCellBytes that belongs to snapshots.
  private long retainedCellBytes;
  private int pageCount;
  private int largeCount;
  private long largeBytes;
  private long hugeArrayBytes;
  private long liveCellBytes;
  // The size classes that have a current page.
  private int sizeClassCount;
  private int evacuatingCount;
  private int drainingCount;
  // A bit for each PAGE_BYTES of the evacuating allocations and the draining pages, modulo its
  // length, a power of two.
  private long[] evacuationFilter = new long[1];
  private volatile int slackDivisor = SLACK_DIVISOR;

  void setTight(boolean isTight) {
    slackDivisor = isTight ? TIGHT_SLACK_DIVISOR : SLACK_DIVISOR;
  }

  /**
   * Until this is called with null, {@code executor} prepares the next allocations of a large heap.
   * The page faults of new memory take longer than the copying of the records into it.
   */
  void setAllocator(@Nullable Executor executor) {
    allocator = executor;
    preparedAllocations.clear();
  }

  MemorySize getMemorySize() {
    return new MemorySize(largeBytes, (long) pageCount * PAGE_BYTES, hugeArrayBytes);
  }

  MemorySize getLiveSize() {
    return new MemorySize(largeBytes, liveCellBytes - retainedCellBytes);
  }

  /** {@code byteCount} is the length of one array, and negative if that is freed. */
  private void addLargeBytes(int byteCount) {
    largeBytes += byteCount;
    hugeArrayBytes += Math.abs(byteCount) >= MemorySize.HUGE_ARRAY_BYTES ? byteCount : 0;
  }

  /** Copies a non-empty array, and returns its non-zero handle. */
  long store(byte[] source, int offset, int length) {
    if (length > MAX_CELL_BYTES) {
      return storeLarge(Arrays.copyOfRange(source, offset, offset + length));
    }
    Page page = findPage(getCellBytes(length));
    int cell = page.freeOffset;
    if (cell >= 0) {
      page.freeOffset = ALL.get(ValueLayout.JAVA_INT, page.address + cell);
    } else {
      cell = page.unusedOffset;
      page.unusedOffset += page.cellBytes;
    }
    page.liveCount++;
    addLiveBytes(page.allocation, getCellShareBytes(length));
    return copyToCell(page.address + cell, source, offset, length);
  }

  /**
   * Whether {@link #overwrite} should put an array of this length in the handle's cell. A shorter
   * array stays there if a smaller cell would need an allocation, which no admission has covered.
   */
  boolean shouldReuseCell(long handle, int length) {
    if (handle <= 0) {
      return false;
    }
    int cellBytes = getCellBytes(length);
    if (cellBytes == getCellBytes(getLength(handle))) {
      return true;
    }
    int currentCellBytes = getPage(handle).cellBytes;
    return cellBytes == currentCellBytes
        || (cellBytes < currentCellBytes && !hasFreeCell(cellBytes));
  }

  private boolean hasFreeCell(int cellBytes) {
    SizeClass sizeClass = sizeClasses[cellBytes / 8];
    return !emptyPages.isEmpty()
        || (sizeClass != null
            && (!sizeClass.partialPages.isEmpty()
                || (sizeClass.currentPage != null && !sizeClass.currentPage.isFull())));
  }

  /** Reuses a cell, which saves a cache miss, and returns its new handle. */
  long overwrite(long handle, byte[] source, int offset, int length) {
    if (getCellBytes(length) != getCellBytes(getLength(handle))) {
      addLiveBytes(
          getAllocation(handle), getCellShareBytes(length) - getCellShareBytes(getLength(handle)));
    }
    return copyToCell(handle, source, offset, length);
  }

  private void addLiveBytes(Allocation allocation, int byteCount) {
    allocation.liveBytes += byteCount;
    liveCellBytes += byteCount;
  }

  private long copyToCell(long handle, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, ALL, ValueLayout.JAVA_BYTE, getAddress(handle), length);
    Reference.reachabilityFence(this);
    return (long) length << LENGTH_SHIFT | getAddress(handle);
  }

  private static long getAddress(long handle) {
    return handle & ((1L << LENGTH_SHIFT) - 1);
  }

  static int getLength(long handle) {
    return (int) (handle >>> LENGTH_SHIFT);
  }

  /** The caller must not modify the result. */
  byte[] getLargeArray(long handle) {
    return largeArrays[(int) handle];
  }

  /** Copies the content of a cell to {@code offset} of {@code destination}. */
  void copyCell(long handle, byte[] destination, int offset) {
    MemorySegment.copy(
        ALL, ValueLayout.JAVA_BYTE, getAddress(handle), destination, offset, getLength(handle));
    Reference.reachabilityFence(this);
  }

  /**
   * Starts to load the first cache lines of records whose heaps the caller keeps reachable. The
   * loop is short, so that many of its misses overlap.
   */
  static void prefetch(long[] handles, int count) {
    for (int index = 0; index < count; index++) {
      long handle = handles[index];
      if (handle > 0) {
        long first = getAddress(handle);
        long last = first + ((Math.min(handle >>> LENGTH_SHIFT, MAX_PREFETCH_BYTES) - 1) & -8);
        NativeMemory.retainLoad(
            ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, first)
                ^ ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, Math.min(first + 64, last))
                ^ ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, Math.min(first + 128, last))
                ^ ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, Math.min(first + 192, last))
                ^ ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, last));
      }
    }
  }

  void free(long handle) {
    if (handle < 0) {
      addLargeBytes(-largeArrays[(int) handle].length);
      largeArrays[(int) handle] = new byte[0];
      freeLargeIndexes.push((int) handle);
      return;
    }
    long address = getAddress(handle);
    Page page = getPage(handle);
    Allocation allocation = page.allocation;
    SizeClass sizeClass = sizeClasses[page.cellBytes / 8];
    boolean wasFull = page.isFull();
    ALL.set(ValueLayout.JAVA_INT, address, page.freeOffset);
    page.freeOffset = (int) (address - page.address);
    page.liveCount--;
    addLiveBytes(allocation, -getCellShareBytes(getLength(handle)));
    if (page.isDraining && page.liveCount == 0) {
      page.isDraining = false;
      drainingCount--;
    }
    if (allocation.isEvacuating) {
      releaseIfEmpty(allocation);
      return;
    }
    if (page == sizeClass.currentPage || page.isDraining) {
      return;
    }
    if (page.liveCount == 0) {
      sizeClass.partialPages.remove(page);
      emptyPages.add(page);
    } else if (wasFull) {
      sizeClass.partialPages.add(page);
    }
  }

  /** The cell has left its table. It stays unchanged until {@link #releaseRetainedCell}. */
  void retainCell(long handle) {
    retainedCellBytes += getCellShareBytes(getLength(handle));
  }

  /** Any thread may call this. {@link #freeReleasedCells} then frees the cell. */
  void releaseRetainedCell(long handle) {
    synchronized (releasedHandles) {
      releasedHandles.add(handle);
      hasReleasedCells = true;
    }
  }

  boolean hasReleasedCells() {
    return hasReleasedCells;
  }

  void freeReleasedCells(int maxCount) {
    if (!hasReleasedCells) {
      return;
    }
    synchronized (releasedHandles) {
      for (int count = Math.min(maxCount, releasedHandles.size()); count > 0; count--) {
        long handle = releasedHandles.popLong();
        retainedCellBytes -= getCellShareBytes(getLength(handle));
        free(handle);
      }
      if (releasedHandles.isEmpty()) {
        releasedHandles.trim(MIN_RELEASED_CAPACITY);
        hasReleasedCells = false;
      }
    }
  }

  private Page getPage(long handle) {
    Allocation allocation = getAllocation(handle);
    long offset = getAddress(handle) - allocation.memory.address();
    return allocation.pages[(int) (offset / PAGE_BYTES)];
  }

  private Allocation getAllocation(long handle) {
    return allocationsByAddress.get(findFloorIndex(getAddress(handle)));
  }

  /** Returns the index of the last allocation that starts at or before {@code address}, or -1. */
  private int findFloorIndex(long address) {
    int index = Arrays.binarySearch(addresses.elements(), 0, addresses.size(), address);
    return index >= 0 ? index : ~index - 1;
  }

  /** Whether an evacuation would release memory. Each size class needs one incomplete page. */
  boolean isFragmented() {
    long pageBytes = (long) pageCount * PAGE_BYTES;
    return pageBytes - liveCellBytes
        > pageBytes / slackDivisor + (long) sizeClassCount * PAGE_BYTES;
  }

  /** Whether any array {@link #needsRelocation}. */
  boolean isEvacuating() {
    return evacuatingCount > 0 || drainingCount > 0;
  }

  boolean isDraining() {
    return drainingCount > 0;
  }

  /** Returns the bytes that may be stored between two calls of {@link #startDrainingIfDue}. */
  long getDrainIntervalBytes() {
    return Math.max(
        MIN_DRAIN_INTERVAL_BYTES, (long) pageCount * PAGE_BYTES / slackDivisor / DRAIN_DIVISOR);
  }

  /**
   * If empty pages are scarce, selects the pages whose records fit into the other pages of their
   * size class. Records that change their class in a random order leave no page empty until nearly
   * all have changed, and would otherwise need their memory twice. Unlike an evacuation, this
   * allocates nothing, and the pages are reused without a garbage collection.
   */
  void startDrainingIfDue() {
    long intervalBytes = getDrainIntervalBytes();
    long emptyBytes = (long) emptyPages.size() * PAGE_BYTES;
    long freeCellBytes = (long) pageCount * PAGE_BYTES - emptyBytes - liveCellBytes;
    if (emptyBytes > 2 * intervalBytes
        || freeCellBytes < intervalBytes + (long) sizeClassCount * PAGE_BYTES) {
      return;
    }
    resetFilterIfUnused();
    for (SizeClass sizeClass : sizeClasses) {
      if (sizeClass != null && sizeClass.partialPages.size() > 1) {
        drainSparsestPages(sizeClass);
      }
    }
  }

  private void drainSparsestPages(SizeClass sizeClass) {
    List<Page> pages = new ArrayList<>(sizeClass.partialPages);
    pages.sort(Comparator.comparingInt(page -> page.liveCount));
    int cellsPerPage = PAGE_BYTES / pages.getFirst().cellBytes;
    long freeCellCount = pages.stream().mapToLong(page -> cellsPerPage - page.liveCount).sum();
    for (Page page : pages.subList(0, (int) (freeCellCount / cellsPerPage))) {
      sizeClass.partialPages.remove(page);
      page.isDraining = true;
      drainingCount++;
      addToEvacuationFilter(page.address, PAGE_BYTES);
    }
  }

  private void resetFilterIfUnused() {
    if (!isEvacuating()) {
      evacuationFilter = new long[Integer.highestOneBit(pageCount / 8 + 1)];
    }
  }

  /** Whether the array must be stored again and freed, so that the evacuation can end. */
  boolean needsRelocation(long handle) {
    if (handle <= 0) {
      return false;
    }
    Page page = getPage(handle);
    return page.isDraining || page.allocation.isEvacuating;
  }

  /** If not, {@link #needsRelocation} is false. It needs no search, and takes any number. */
  boolean mayNeedRelocation(long handle) {
    long bitIndex = getAddress(handle) / PAGE_BYTES;
    return (evacuationFilter[getFilterIndex(bitIndex)] & (1L << bitIndex)) != 0;
  }

  private int getFilterIndex(long bitIndex) {
    return (int) (bitIndex >>> 6) & (evacuationFilter.length - 1);
  }

  private void addToEvacuationFilter(long address, long byteCount) {
    long lastBitIndex = (address + byteCount - 1) / PAGE_BYTES;
    for (long bitIndex = address / PAGE_BYTES; bitIndex <= lastBitIndex; bitIndex++) {
      evacuationFilter[getFilterIndex(bitIndex)] |= 1L << bitIndex;
    }
  }

  /** Selects the emptiest allocations for release. */
  void startEvacuation() {
    List<Allocation> candidates = new ArrayList<>(allocations);
    candidates.removeIf(allocation -> allocation.getUtilization() > 1 - 1.0 / slackDivisor);
    // The newest one is still being filled. Its records would only move to another new one, and
    // could use up the budget of every evacuation.
    Allocation newest = allocations.getLast();
    candidates.sort(
        Comparator.comparing(
                (Allocation allocation) -> allocation.equals(newest) && allocation.liveBytes > 0)
            .thenComparingDouble(Allocation::getUtilization));
    // An evacuation may allocate all that it moves before it releases any memory.
    long pageBytes = (long) pageCount * PAGE_BYTES;
    long budgetBytes = Math.max(pageBytes / 2, pageBytes - liveCellBytes) / slackDivisor;
    resetFilterIfUnused();
    for (Allocation allocation : candidates) {
      if (evacuatingCount > 0 && allocation.liveBytes > budgetBytes) {
        break;
      }
      budgetBytes -= allocation.liveBytes;
      allocation.isEvacuating = true;
      evacuatingCount++;
      addToEvacuationFilter(allocation.memory.address(), allocation.memory.byteSize());
      releaseIfEmpty(allocation);
    }
    emptyPages.removeIf(page -> page.allocation.isEvacuating);
    for (SizeClass sizeClass : sizeClasses) {
      if (sizeClass != null) {
        sizeClass.partialPages.removeIf(page -> page.allocation.isEvacuating);
        if (sizeClass.currentPage != null && sizeClass.currentPage.allocation.isEvacuating) {
          sizeClass.currentPage = null;
          sizeClassCount--;
        }
      }
    }
  }

  private void releaseIfEmpty(Allocation allocation) {
    if (allocation.liveBytes == 0) {
      allocations.remove(allocation);
      int index = findFloorIndex(allocation.memory.address());
      addresses.removeLong(index);
      allocationsByAddress.remove(index);
      pageCount -= allocation.pages.length;
      evacuatingCount--;
      NativeMemory.releaseMemory(allocation.memory);
    }
  }

  /** Rounds up to 8 bytes, or to between 1/32 and 1/16 of the length if that is more. */
  static int getCellBytes(int length) {
    int step = Math.max(8, Integer.highestOneBit(length) / 16);
    return (length + step - 1) & -step;
  }

  /**
   * Returns the live bytes of an array: its smallest cell, with that cell's share of the page's
   * remainder. The rest of a larger cell counts as free, so that an evacuation reclaims it.
   */
  private static int getCellShareBytes(int length) {
    return PAGE_BYTES / (PAGE_BYTES / getCellBytes(length));
  }

  private Page findPage(int cellBytes) {
    if (sizeClasses[cellBytes / 8] == null) {
      sizeClasses[cellBytes / 8] = new SizeClass();
    }
    SizeClass sizeClass = sizeClasses[cellBytes / 8];
    Page page = sizeClass.currentPage;
    if (page == null || page.isFull()) {
      sizeClassCount += page == null ? 1 : 0;
      page =
          sizeClass.partialPages.isEmpty()
              ? takeEmptyPage(cellBytes)
              : sizeClass.partialPages.removeFirst();
      sizeClass.currentPage = page;
    }
    return page;
  }

  private Page takeEmptyPage(int cellBytes) {
    if (emptyPages.isEmpty()) {
      Allocation allocation = takeAllocation();
      allocations.add(allocation);
      int index = findFloorIndex(allocation.memory.address()) + 1;
      addresses.add(index, allocation.memory.address());
      allocationsByAddress.add(index, allocation);
      Collections.addAll(emptyPages, allocation.pages);
      pageCount += allocation.pages.length;
    }
    Page page = emptyPages.removeLast();
    page.cellBytes = cellBytes;
    page.unusedOffset = 0;
    page.freeOffset = -1;
    return page;
  }

  private Allocation takeAllocation() {
    int count = Math.clamp(pageCount / (2 * slackDivisor), 1, MAX_PAGES_PER_ALLOCATION);
    if (allocator == null || count < MIN_PREPARED_PAGE_COUNT) {
      return new Allocation(count);
    }
    while (preparedAllocations.size() < PREPARED_ALLOCATION_COUNT) {
      preparedAllocations.add(
          CompletableFuture.supplyAsync(() -> new Allocation(count), allocator));
    }
    return NativeMemory.waitForAllocation(preparedAllocations.remove());
  }

  private long storeLarge(byte[] bytes) {
    int index = freeLargeIndexes.isEmpty() ? largeCount++ : freeLargeIndexes.popInt();
    if (index == largeArrays.length) {
      largeArrays = Arrays.copyOf(largeArrays, 2 * index);
    }
    byte[][] arrays = largeArrays;
    arrays[index] = bytes;
    addLargeBytes(bytes.length);
    return Long.MIN_VALUE | index;
  }
}
