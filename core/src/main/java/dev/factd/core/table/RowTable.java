package dev.factd.core.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap rows of one size, each an element of a circular, doubly linked list. A list is named by
 * a row that serves as its head. A page is freed once none of its rows is in use. One thread uses
 * an instance.
 */
public final class RowTable {
  /** No row has this id. */
  public static final int NO_ROW = 0;

  /** The links take the bytes before this offset. */
  public static final int FIRST_OFFSET = 8;

  private static final int NEXT = 0;
  private static final int PREVIOUS = 4;
  private static final int PAGE_SHIFT = 9;
  private static final int PAGE_ROW_COUNT = 1 << PAGE_SHIFT;

  private final int rowBytes;
  private final List<@Nullable Page> pages = new ArrayList<>();
  // The indexes of the pages that have a free row, or are not allocated.
  private final BitSet incompletePages = new BitSet();
  private int pageCount;
  // New rows go to this page until it is full, and then to the first incomplete one.
  private int currentIndex;

  private final class Page {
    final MemorySegment memory = Arena.ofAuto().allocate((long) PAGE_ROW_COUNT * rowBytes, 64);
    int rowCount;
    // The number of rows at the start of the page that have ever been allocated.
    int usedCount;
    int freeRow = NO_ROW;
  }

  /** {@code rowBytes} includes the links, and is a multiple of 8. */
  public RowTable(int rowBytes) {
    this.rowBytes = rowBytes;
  }

  public long getMemoryBytes() {
    return (long) pageCount * PAGE_ROW_COUNT * rowBytes;
  }

  /** Returns a row of zeros, which is the head of an empty list. */
  public int allocateRow() {
    Page page = findIncompletePage();
    int row = page.freeRow;
    if (row != NO_ROW) {
      page.freeRow = getNext(row);
    } else {
      row = currentIndex << PAGE_SHIFT | page.usedCount++;
    }
    if (++page.rowCount == PAGE_ROW_COUNT) {
      incompletePages.clear(currentIndex);
    }
    for (int offset = FIRST_OFFSET; offset < rowBytes; offset += Long.BYTES) {
      setLong(row, offset, 0);
    }
    linkRows(row, row);
    return row;
  }

  /** Also removes the row from its list. */
  public void freeRow(int row) {
    linkRows(getInt(row, PREVIOUS), getNext(row));
    int index = row >>> PAGE_SHIFT;
    Page page = requireNonNull(pages.get(index));
    setInt(row, NEXT, page.freeRow);
    page.freeRow = row;
    incompletePages.set(index);
    if (--page.rowCount == 0 && index != currentIndex) {
      pages.set(index, null);
      pageCount--;
    }
  }

  private Page findIncompletePage() {
    if (!incompletePages.get(currentIndex)) {
      currentIndex = incompletePages.nextSetBit(0);
      if (currentIndex < 0) {
        currentIndex = pages.size();
        pages.add(null);
        incompletePages.set(currentIndex);
      }
    }
    Page page = pages.get(currentIndex);
    if (page == null) {
      page = new Page();
      // The first row of all stands for NO_ROW, and keeps its page allocated.
      page.usedCount = currentIndex == 0 ? 1 : 0;
      page.rowCount = page.usedCount;
      pages.set(currentIndex, page);
      pageCount++;
    }
    return page;
  }

  /** Moves {@code row} from its list to the end of the list of {@code head}. */
  public void appendRow(int head, int row) {
    linkRows(getInt(row, PREVIOUS), getNext(row));
    linkRows(getInt(head, PREVIOUS), row);
    linkRows(row, head);
  }

  /** The head follows the last element of a list. */
  public int getNext(int row) {
    return getInt(row, NEXT);
  }

  private void linkRows(int previous, int next) {
    setInt(previous, NEXT, next);
    setInt(next, PREVIOUS, previous);
  }

  public long getLong(int row, int offset) {
    return getPage(row).get(JAVA_LONG, getPageOffset(row, offset));
  }

  public void setLong(int row, int offset, long value) {
    getPage(row).set(JAVA_LONG, getPageOffset(row, offset), value);
  }

  public int getInt(int row, int offset) {
    return getPage(row).get(JAVA_INT, getPageOffset(row, offset));
  }

  public void setInt(int row, int offset, int value) {
    getPage(row).set(JAVA_INT, getPageOffset(row, offset), value);
  }

  public byte getByte(int row, int offset) {
    return getPage(row).get(JAVA_BYTE, getPageOffset(row, offset));
  }

  /** Stores at most {@link Byte#MAX_VALUE}. */
  public void setByte(int row, int offset, int value) {
    getPage(row).set(JAVA_BYTE, getPageOffset(row, offset), (byte) Math.min(value, Byte.MAX_VALUE));
  }

  private MemorySegment getPage(int row) {
    return requireNonNull(pages.get(row >>> PAGE_SHIFT)).memory;
  }

  private long getPageOffset(int row, int offset) {
    return (long) (row & (PAGE_ROW_COUNT - 1)) * rowBytes + offset;
  }
}
