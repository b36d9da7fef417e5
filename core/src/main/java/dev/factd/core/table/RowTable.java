package dev.factd.core.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Off-heap rows of one size, each an element of a circular, doubly linked list. A list is named by
 * a row that serves as its head. Pages are freed once no row is in use. One thread uses an
 * instance.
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
  private final List<MemorySegment> pages = new ArrayList<>();
  private int lastRow = NO_ROW;
  private int freeRow = NO_ROW;
  private int rowCount;

  /** {@code rowBytes} includes the links, and is a multiple of 8. */
  public RowTable(int rowBytes) {
    this.rowBytes = rowBytes;
  }

  public long getMemoryBytes() {
    return (long) pages.size() * PAGE_ROW_COUNT * rowBytes;
  }

  /** Returns a row of zeros, which is the head of an empty list. */
  public int allocateRow() {
    rowCount++;
    int row = freeRow;
    if (row != NO_ROW) {
      freeRow = getNext(row);
    } else {
      row = ++lastRow;
      if (row >>> PAGE_SHIFT == pages.size()) {
        pages.add(Arena.ofAuto().allocate((long) PAGE_ROW_COUNT * rowBytes, 64));
      }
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
    setInt(row, NEXT, freeRow);
    freeRow = row;
    if (--rowCount == 0 && pages.size() > 1) {
      pages.subList(1, pages.size()).clear();
      lastRow = NO_ROW;
      freeRow = NO_ROW;
    }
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
    return pages.get(row >>> PAGE_SHIFT);
  }

  private long getPageOffset(int row, int offset) {
    return (long) (row & (PAGE_ROW_COUNT - 1)) * rowBytes + offset;
  }
}
