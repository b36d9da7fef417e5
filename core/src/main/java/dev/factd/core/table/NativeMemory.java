package dev.factd.core.table;

import java.lang.foreign.MemorySegment;

/** Access to off-heap memory by address, which saves the cache miss on a segment object. */
public final class NativeMemory {
  /**
   * Its offsets are addresses, and it checks no bounds. The caller keeps the allocation reachable
   * during an access.
   */
  public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final long UNLIKELY_VALUE = 0x9E37_79B9_7F4A_7C15L;

  @SuppressWarnings("unused") // Only the write matters.
  private static volatile long retainedValue;

  private NativeMemory() {}

  /**
   * Turns the load of {@code value} into a prefetch. The compiler removes a load that has no use,
   * even a volatile one, and the processor runs ahead of this predictable branch.
   */
  static void retainLoad(long value) {
    if (value == UNLIKELY_VALUE) {
      retainedValue = value;
    }
  }
}
