package dev.factd.core.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Stores byte arrays off the Java heap, in pages of equal-sized cells. An empty page is reused for
 * any cell size. One thread writes. A concurrent read of a freed handle is memory-safe, but its
 * result is arbitrary.
 */
final class RecordHeap {
  private static final VarHandle BYTES = ValueLayout.JAVA_BYTE.varHandle();
  private static final int PAGE_BITS = 16;
  private static final int PAGE_BYTES = 1 << PAGE_BITS;
  private static final int MAX_PAGES_PER_ALLOCATION = 256;
  private static final int MAX_CELL_BYTES = 8192;

  // A handle holds the length above this bit, and the page and offset below it. A larger array
  // stays on the Java heap: its handle is negative, and holds an index in largeArrays.
  private static final int LENGTH_SHIFT = 48;

  private static final class Page {
    final int index;
    int cellBytes;
    int liveCount;
    int unusedOffset;
    // The offset of the first freed cell, which holds that of the next; -1 ends the list.
    int freeOffset;

    Page(int index) {
      this.index = index;
    }

    boolean isFull() {
      return freeOffset < 0 && unusedOffset + cellBytes > PAGE_BYTES;
    }
  }

  private static final class SizeClass {
    final SequencedSet<Page> partialPages = new LinkedHashSet<>();
    @Nullable Page currentPage;
  }

  private final List<Page> pages = new ArrayList<>();
  private final List<Page> emptyPages = new ArrayList<>();
  private final SizeClass[] sizeClasses = new SizeClass[MAX_CELL_BYTES / 8 + 1];
  private final IntArrayList freeLargeIndexes = new IntArrayList();
  private volatile MemorySegment[] memory = new MemorySegment[4];
  private volatile byte[][] largeArrays = new byte[4][];
  private int largeCount;
  private long largeBytes;

  long getMemoryBytes() {
    return (long) pages.size() * PAGE_BYTES + largeBytes;
  }

  /** Copies a non-empty array, and returns its non-zero handle. */
  long store(byte[] source, int offset, int length) {
    if (length > MAX_CELL_BYTES) {
      return storeLarge(Arrays.copyOfRange(source, offset, offset + length));
    }
    Page page = findPage(getCellBytes(length));
    MemorySegment segment = memory[page.index];
    int cell = page.freeOffset;
    if (cell >= 0) {
      page.freeOffset = segment.get(ValueLayout.JAVA_INT, cell);
    } else {
      cell = page.unusedOffset;
      page.unusedOffset += page.cellBytes;
    }
    page.liveCount++;
    MemorySegment.copy(source, offset, segment, ValueLayout.JAVA_BYTE, cell, length);
    return (long) length << LENGTH_SHIFT | (long) page.index << PAGE_BITS | cell;
  }

  /** Whether {@link #overwrite} can put an array of this length in the handle's cell. */
  static boolean fitsCell(long handle, int length) {
    return handle > 0 && getCellBytes((int) (handle >>> LENGTH_SHIFT)) == getCellBytes(length);
  }

  /** Reuses a cell, which saves a cache miss, and returns its new handle. */
  long overwrite(long handle, byte[] source, int offset, int length) {
    MemorySegment segment = memory[(int) (handle >>> PAGE_BITS)];
    MemorySegment.copy(source, offset, segment, ValueLayout.JAVA_BYTE, handle % PAGE_BYTES, length);
    return (long) length << LENGTH_SHIFT | (handle & ((1L << LENGTH_SHIFT) - 1));
  }

  /** The caller must not modify the result. */
  byte[] load(long handle) {
    if (handle < 0) {
      return largeArrays[(int) handle];
    }
    byte[] bytes = new byte[(int) (handle >>> LENGTH_SHIFT)];
    MemorySegment segment = memory[(int) (handle >>> PAGE_BITS)];
    MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, handle % PAGE_BYTES, bytes, 0, bytes.length);
    return bytes;
  }

  /** Starts to load the first cache lines of a record. */
  void prefetch(long handle) {
    if (handle > 0) {
      MemorySegment segment = memory[(int) (handle >>> PAGE_BITS)];
      long start = handle % PAGE_BYTES;
      long last = start + Math.min(handle >>> LENGTH_SHIFT, 512) - 1;
      for (long offset = start; offset < last + 64; offset += 64) {
        byte _ = (byte) BYTES.getOpaque(segment, Math.min(offset, last));
      }
    }
  }

  void free(long handle) {
    if (handle < 0) {
      largeBytes -= largeArrays[(int) handle].length;
      largeArrays[(int) handle] = new byte[0];
      freeLargeIndexes.push((int) handle);
      return;
    }
    Page page = pages.get((int) (handle >>> PAGE_BITS));
    SizeClass sizeClass = sizeClasses[page.cellBytes / 8];
    boolean wasFull = page.isFull();
    int cell = (int) (handle % PAGE_BYTES);
    memory[page.index].set(ValueLayout.JAVA_INT, cell, page.freeOffset);
    page.freeOffset = cell;
    page.liveCount--;
    if (page == sizeClass.currentPage) {
      return;
    }
    if (page.liveCount == 0) {
      sizeClass.partialPages.remove(page);
      emptyPages.add(page);
    } else if (wasFull) {
      sizeClass.partialPages.add(page);
    }
  }

  /** Rounds up to 8 bytes, or to between 1/32 and 1/16 of the length if that is more. */
  private static int getCellBytes(int length) {
    int step = Math.max(8, Integer.highestOneBit(length) / 16);
    return (length + step - 1) & -step;
  }

  private Page findPage(int cellBytes) {
    if (sizeClasses[cellBytes / 8] == null) {
      sizeClasses[cellBytes / 8] = new SizeClass();
    }
    SizeClass sizeClass = sizeClasses[cellBytes / 8];
    Page page = sizeClass.currentPage;
    if (page == null || page.isFull()) {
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
      int count = Math.clamp(pages.size() / 8, 1, MAX_PAGES_PER_ALLOCATION);
      MemorySegment block = Arena.ofAuto().allocate((long) count * PAGE_BYTES, Long.BYTES);
      if (pages.size() + count > memory.length) {
        memory = Arrays.copyOf(memory, 2 * (pages.size() + count));
      }
      MemorySegment[] segments = memory;
      for (int index = 0; index < count; index++) {
        segments[pages.size()] = block.asSlice((long) index * PAGE_BYTES, PAGE_BYTES);
        pages.add(new Page(pages.size()));
        emptyPages.add(pages.getLast());
      }
    }
    Page page = emptyPages.removeLast();
    page.cellBytes = cellBytes;
    page.unusedOffset = 0;
    page.freeOffset = -1;
    return page;
  }

  private long storeLarge(byte[] bytes) {
    int index = freeLargeIndexes.isEmpty() ? largeCount++ : freeLargeIndexes.popInt();
    if (index == largeArrays.length) {
      largeArrays = Arrays.copyOf(largeArrays, 2 * index);
    }
    byte[][] arrays = largeArrays;
    arrays[index] = bytes;
    largeBytes += bytes.length;
    return Long.MIN_VALUE | index;
  }
}
