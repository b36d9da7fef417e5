package dev.factd.core.table;

/**
 * An amount of memory, or a difference of two.
 *
 * @param hugeArrayBytes the part of a table's {@code heapBytes} that is in arrays of at least
 *     {@link #HUGE_ARRAY_BYTES}
 */
public record MemorySize(long heapBytes, long offHeapBytes, long hugeArrayBytes) {
  public static final MemorySize ZERO = new MemorySize(0, 0);

  /** ZGC's small pages take objects of up to 256 KiB, including their headers. */
  static final int HUGE_ARRAY_BYTES = 255 << 10;

  public MemorySize(long heapBytes, long offHeapBytes) {
    this(heapBytes, offHeapBytes, 0);
  }

  /** Returns what a record of {@code length} bytes takes in a {@link RecordTable}, without slot. */
  public static MemorySize ofRecord(long length) {
    return length > RecordHeap.MAX_CELL_BYTES ? new MemorySize(length, 0) : ofOffHeap(length);
  }

  /** Returns what a record adds by changing its length. That is nothing if it keeps its cell. */
  public static MemorySize ofRecordChange(int previousLength, int length) {
    boolean keepsCell =
        length <= RecordHeap.MAX_CELL_BYTES
            && RecordHeap.getCellBytes(length) == RecordHeap.getCellBytes(previousLength);
    return keepsCell ? ZERO : ofRecord(length).minus(ofRecord(previousLength));
  }

  public static MemorySize ofOffHeap(long offHeapBytes) {
    return new MemorySize(0, offHeapBytes);
  }

  public long getTotalBytes() {
    return heapBytes + offHeapBytes;
  }

  public MemorySize plus(MemorySize other) {
    return new MemorySize(
        heapBytes + other.heapBytes,
        offHeapBytes + other.offHeapBytes,
        hugeArrayBytes + other.hugeArrayBytes);
  }

  public MemorySize minus(MemorySize other) {
    return new MemorySize(
        heapBytes - other.heapBytes,
        offHeapBytes - other.offHeapBytes,
        hugeArrayBytes - other.hugeArrayBytes);
  }

  public MemorySize multipliedBy(double factor) {
    return new MemorySize(
        (long) (heapBytes * factor),
        (long) (offHeapBytes * factor),
        (long) (hugeArrayBytes * factor));
  }

  /** Returns this difference with 0 for each negative part. */
  public MemorySize getIncrease() {
    return heapBytes <= 0 && offHeapBytes <= 0
        ? ZERO
        : new MemorySize(Math.max(0, heapBytes), Math.max(0, offHeapBytes));
  }
}
